#pragma once

#include "runtime/file_descriptor.h"

// Keeps descriptors for a process's own files and outgoing connections. Thread: any.
namespace varve {

// False if only the last eighth of RLIMIT_NOFILE is free, which accepted connections must not take.
bool has_unreserved_descriptor();

// Spare sockets are unconnected TCP sockets. They need no new descriptor, so they also outlast a
// lowered RLIMIT_NOFILE and a full file table of the host.

// Adds one, unless there are enough. Call it for each new connection, which it may later replace.
void add_spare_socket(int family);
// Returns null if there is none.
SharedDescriptor take_spare_socket(int family);
// For a result of take_spare_socket that could not be connected.
void return_spare_socket(int family, SharedDescriptor descriptor);

}  // namespace varve
