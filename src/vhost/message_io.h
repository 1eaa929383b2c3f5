#pragma once

#include <string>
#include <vector>

#include "runtime/uring_runtime.h"
#include "vhost/protocol.h"

namespace varve::vhost {

struct Message {
  MessageHeader header;
  std::string payload;
  std::vector<SharedDescriptor> descriptors;
};

// The end of the stream is kUnavailable, and a malformed header kInvalidArgument.
Task<Result<Message>> receive_message(UringRuntime& runtime, SharedDescriptor socket);
// Sets header.size. It fails instead of waiting for a peer that does not read.
Status send_message(const FileDescriptor& socket, MessageHeader header, ByteSpan payload = {},
                    std::span<const SharedDescriptor> descriptors = {});

}  // namespace varve::vhost
