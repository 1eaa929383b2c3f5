#pragma once

// The block device of virtio 1.2, section 5.2.

#include <linux/virtio_blk.h>

#include "vhost/virtqueue.h"

namespace varve::vhost {

enum class BlockCommand { read, write, flush, get_id, discard, write_zeroes };

struct BlockRequest {
  // Of a write, from payload_offset to the end of its segment.
  ByteSpan get_payload(uint32_t payload_offset) const {
    return chain.input.get_contiguous_bytes(sizeof(virtio_blk_outhdr) + payload_offset);
  }
  // Appends the ranges that take the data of a read.
  void list_read_destinations(std::vector<MutableByteSpan>& destinations) const;
  // status is a VIRTIO_BLK_S_ value. Returns the size for the used ring.
  uint32_t write_status(uint8_t status, const DirtyLog& log) const;

  DescriptorChain chain;
  BlockCommand command = BlockCommand::flush;
  // The range is within the disk, and may be empty.
  uint64_t offset = 0;
  uint32_t length = 0;
  // Unless it is VIRTIO_BLK_S_OK, the request must fail with it, and only chain is valid.
  uint8_t refusal = VIRTIO_BLK_S_OK;
};

uint64_t get_block_features();
virtio_blk_config make_block_config(uint64_t disk_size_bytes);
// Fails if chain has no space for a header and a status.
Result<BlockRequest> parse_block_request(DescriptorChain chain, uint64_t disk_size_bytes);

}  // namespace varve::vhost
