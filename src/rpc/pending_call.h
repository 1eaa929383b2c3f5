#pragma once

#include <boost/intrusive/set.hpp>

#include "base/buffer.h"
#include "base/result.h"

namespace varve::rpc {

class ClientConnection;

// Receives the outcome of one request at a time. Destroying it earlier abandons the request.
// Thread: the event loop of its RpcClient.
class PendingCall : public boost::intrusive::set_base_hook<
                        boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  PendingCall() = default;
  PendingCall(const PendingCall&) = delete;

  bool is_pending() const { return is_linked(); }
  // Drops the response of the pending request, if there is one. It does not withdraw the request.
  void abandon();

 protected:
  ~PendingCall() { abandon(); }

 private:
  friend class ClientConnection;
  friend class PendingCalls;

  // It runs inside the connection, so it must not start a call. It may destroy this object.
  virtual void handle_response(Result<Buffer> response) = 0;

  ClientConnection* connection_ = nullptr;  // Valid while pending. Null for a local request.
  uint64_t call_id_ = 0;
  uint64_t initial_frame_count_ = 0;
};

// The pending calls of one connection, by id.
class PendingCalls {
 public:
  uint64_t allocate_id() { return ++last_call_id_; }
  // Returns the id of call. Precondition: !call.is_pending().
  uint64_t add_call(PendingCall& call, ClientConnection* connection) {
    call.connection_ = connection;
    call.call_id_ = allocate_id();
    calls_.push_back(call);
    return call.call_id_;
  }
  // Has no effect if that call has been abandoned.
  void complete_call(uint64_t call_id, Result<Buffer> response) {
    const auto position = calls_.find(call_id);
    if (position == calls_.end()) return;
    PendingCall& call = *position;
    call.unlink();
    call.handle_response(std::move(response));
  }
  void fail_all_calls(const Status& error) {
    while (!calls_.empty()) complete_call(calls_.begin()->call_id_, error);
  }

 private:
  struct CallIdOf {
    using type = uint64_t;
    uint64_t operator()(const PendingCall& call) const { return call.call_id_; }
  };

  boost::intrusive::set<PendingCall, boost::intrusive::key_of_value<CallIdOf>,
                        boost::intrusive::constant_time_size<false>>
      calls_;
  uint64_t last_call_id_ = 0;
};

}  // namespace varve::rpc
