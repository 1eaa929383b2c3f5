#pragma once

#include "runtime/file_descriptor.h"
#include "runtime/socket.h"
#include "runtime/socket_address.h"

namespace varve {

class UringRuntime;

Task<Result<std::unique_ptr<Socket>>> connect_socket(UringRuntime& runtime, SocketAddress address);
std::unique_ptr<Socket> adopt_socket(UringRuntime& runtime, SharedDescriptor descriptor);
// socket is one that a UringRuntime has created.
SharedDescriptor get_socket_descriptor(const Socket& socket);
// Waits until descriptor has one of the events of poll(2), or an error.
Task<> poll_descriptor(UringRuntime& runtime, SharedDescriptor descriptor, uint32_t events);
// Replaces the file of a Unix socket on which no process listens.
Result<std::unique_ptr<Listener>> create_listener(UringRuntime& runtime,
                                                  const SocketAddress& address);

}  // namespace varve
