#pragma once

#include "runtime/file_descriptor.h"

// The messages between a gateway and its keeper, on a Unix socket of type SOCK_SEQPACKET
// (docs/formats/gateway.md). A keeper outlasts upgrades, so they must never change.
namespace varve::gateway {

struct KeptConnection {
  SharedDescriptor socket;  // Null in the message that ends the keeper's list.
  SharedDescriptor memory_file;
};

// These return false with errno. The end of the stream is EPIPE.
bool send_kept_connection(const FileDescriptor& peer, const KeptConnection& connection);
bool receive_kept_connection(const FileDescriptor& peer, KeptConnection& connection);
// Any process can bind or connect to an abstract socket, so both sides check this first.
bool has_same_user(const FileDescriptor& peer);

}  // namespace varve::gateway
