#pragma once

#include "disk/state/stream_state.h"

// A large write is acknowledged before etcd has the durable offsets of its blocks. If its
// PutSession ends, a store node may have lost a copy without knowing it. The entry then counts as
// degraded until its fold has probed the blocks again. The session of a recovered entry is another
// server's.
namespace varve::disk {

// True if an unfolded entry of stream refers to blocks that were put in another session.
bool has_references_outside_session(const StreamState& stream, store::PutSession session);

// Like that for the present session, after checking in etcd whether it has ended. It is also true
// if stream has references and etcd does not respond.
Task<bool> has_unconfirmed_references(const StreamState& stream);

}  // namespace varve::disk
