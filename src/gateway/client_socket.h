#pragma once

#include "gateway/attachment_record.pb.h"
#include "runtime/file_descriptor.h"

// The client's end of a Unix connection, by sock_diag(7). It exists until the client closes it,
// even if the gateway's end and the gateway itself are gone.
namespace varve::gateway {

// The inode is zero if the kernel does not show the socket, as in another network namespace.
ClientSocket identify_client_socket(const FileDescriptor& accepted_socket);
// False if the inode is zero.
bool is_socket_open(const ClientSocket& socket);
// Sends one byte with a new socket of this network namespace, and returns that proxy socket. It is
// open until the client reads the byte or closes its end. The inode is zero if nothing was sent.
// Precondition: the byte cannot complete a reply, and no output follows it.
ClientSocket send_proxy_socket(const FileDescriptor& accepted_socket, char byte);

}  // namespace varve::gateway
