#pragma once

#include "gateway/replay_buffer.h"
#include "nbd/nbd_session.h"
#include "runtime/semaphore.h"
#include "runtime/uring_runtime.h"

namespace varve::gateway {

// A client's socket in the transmission phase, all of whose bytes pass through a ReplayBuffer.
// Thread: the event loop of runtime.
class ReplayingSocket final : public Socket, public ListHook {
 public:
  // transport belongs to runtime. While the client leaves replies unread, its stored requests,
  // whose buffer space the session may have released, take bytes of blocked_input_budget.
  ReplayingSocket(UringRuntime& runtime, std::unique_ptr<Socket> transport,
                  std::unique_ptr<ReplayBuffer> buffer,
                  std::shared_ptr<Semaphore> blocked_input_budget);
  ~ReplayingSocket() override { buffer_->set_session_state(SessionState::ended); }

  Task<Result<size_t>> receive(Buffer destination) override;
  Task<Status> send(BufferChain chain) override;
  Task<Status> confirm_peer() override { return transport_->confirm_peer(); }
  void shutdown() override;
  Task<> shutdown_output() override;
  void move_to(Runtime& runtime) override;
  std::string get_peer_address() const override { return transport_->get_peer_address(); }

  // session makes every receive, and gets whole requests directly from the buffer.
  void set_session(nbd::NbdSession& session) { session_ = &session; }
  ReplayBuffer& get_buffer() const { return *buffer_; }
  const SharedDescriptor& get_descriptor() const { return descriptor_; }

 private:
  bool try_reserve_input_space();
  Task<Status> flush_output();
  Task<> finish_earlier_output();

  UringRuntime& runtime_;
  const std::unique_ptr<Socket> transport_;
  const SharedDescriptor descriptor_;
  const std::unique_ptr<ReplayBuffer> buffer_;
  const std::shared_ptr<Semaphore> blocked_input_budget_;
  std::vector<Semaphore::Permit> blocked_input_permits_;
  nbd::NbdSession* session_ = nullptr;
  const bool allows_deferred_input_ = runtime_.get_deferred_input().register_socket(*descriptor_);
  bool is_shut_down_ = false;
  Condition has_input_space_;
  TaskGroup earlier_output_;
};

}  // namespace varve::gateway
