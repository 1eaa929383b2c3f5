#pragma once

#include "exports/attachment.h"
#include "nbd/wire_format.h"

namespace varve::gateway {

// A request that the owner of the disk must serve. Its range is valid and not empty.
struct ClientRequest {
  // Positive, and increasing within the session. A request keeps its number across restarts of the
  // gateway, so that the owner applies a write once.
  uint64_t number = 0;
  uint64_t offset = 0;
  uint32_t length = 0;
  nbd::NbdCommand command = nbd::NbdCommand::read;
  bool is_client_waiting = false;  // For a write: see nbd::FlushHistory.
  bool is_replayed = false;        // An earlier gateway process may have forwarded it.
  bool needs_one_extent = false;   // For a block status request.
};

// The protocol that a gateway speaks with one client. It keeps the bytes of each request until it
// is complete, and everything behind it refers to a request by its number. Its methods do not call
// the RequestForwarder. Thread: the event loop of the gateway.
class FrontEnd {
 public:
  // The contiguous bytes of a pending write's payload from offset on. They are valid until the
  // calling task suspends. If there are none, the payload is unreadable, and the front end is
  // closing.
  virtual ByteSpan get_payload(uint64_t number, uint32_t offset) = 0;
  // Returns the ranges that take the data of a read, none of which is empty. They are valid until
  // complete_request for that read, or cancel_read_reply, which precede the next call.
  virtual std::span<const MutableByteSpan> begin_read_reply(uint64_t number) = 0;
  virtual void cancel_read_reply() = 0;
  // Once it returns, no later gateway process forwards a write whose status is an error. That write
  // would count as applied as soon as a later one has been.
  virtual void complete_request(uint64_t number, const Status& status) = 0;
  virtual void complete_block_status(uint64_t number,
                                     std::span<const exports::AllocationExtent> extents) = 0;

  // Succeeds only if the client had not closed its connection when this was called.
  virtual Task<Status> probe_client() = 0;
  // How many more probes can succeed before the client gets another reply.
  virtual size_t get_remaining_probe_count() const = 0;

 protected:
  ~FrontEnd() = default;
};

}  // namespace varve::gateway
