#pragma once

#include "runtime/file_descriptor.h"

namespace varve::gateway {

// Returns true if the other end of the TCP connection socket is a socket of this network namespace
// that its process has neither closed nor shut down for output. It asks the kernel, and sends
// nothing on the connection.
bool is_local_tcp_peer_open(const FileDescriptor& socket);

}  // namespace varve::gateway
