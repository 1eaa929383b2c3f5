#include "nbd/batch_transport.h"

#include <atomic>
#include <deque>

#include "runtime/cross_thread.h"
#include "runtime/socket_error.h"

namespace varve::nbd {
namespace {

constexpr Duration sample_duration = 100ms;
// The rate is evaluated only after this many bytes, so a quiet connection reads no clock.
constexpr uint64_t min_sampled_size = 256 * kibibyte;
constexpr size_t helper_buffer_size = 256 * kibibyte;
constexpr size_t max_unconsumed_count = 4;

}  // namespace

struct BatchTransport::SharedState {
  explicit SharedState(NbdConnection transport) : connection(std::move(transport)) {}

  NbdConnection connection;
  Runtime& home = Runtime::get_current();
  // The inputs that the helper has posted, and that the home loop has not taken.
  std::atomic<size_t> unconsumed_count = 0;
  std::atomic<bool> is_stop_requested = false;
  Condition can_helper_continue;  // Used only on the helper loop.

  // These are used only on the home loop.
  std::deque<Result<Buffer>> inputs;
  bool has_helper_stopped = false;
  Condition has_changed;
};

BatchTransport::BatchTransport(NbdConnection connection, HelperChooser choose_helper)
    : state_(std::make_shared<SharedState>(std::move(connection))),
      socket_(state_->connection.get_socket()),
      reader_(state_->connection.get_reader()),
      choose_helper_(std::move(choose_helper)) {}

void BatchTransport::shutdown() {
  socket_.shutdown();
  if (helper_) stop_helper();
}

// The helper stops after its pending receive, since a cancelled one would end the stream.
void BatchTransport::stop_helper() {
  if (state_->is_stop_requested.exchange(true)) return;
  helper_->runtime->post([state = state_] { state->can_helper_continue.notify_all(); });
}

Task<Status> BatchTransport::receive_input() {
  sampled_size_ += get_input().size();
  helper_input_ = {};
  reader_.skip(reader_.get_buffered_bytes().size());
  if (choose_helper_ && (helper_ || sampled_size_ >= min_sampled_size)) choose_loop();
  return helper_ ? receive_from_helper() : reader_.fill(1);
}

void BatchTransport::choose_loop() {
  const MonotonicTime now = state_->home.get_monotonic_time();
  if (now - sample_start_time_ < sample_duration || (!helper_ && is_sending_)) return;
  const double rate = static_cast<double>(std::exchange(sampled_size_, 0)) /
                      ((now - std::exchange(sample_start_time_, now)) / 1.0s);
  if (helper_) return rate < min_bytes_per_second ? stop_helper() : void();
  if (rate >= 2 * min_bytes_per_second) helper_ = choose_helper_();
  if (!helper_) return;
  state_->is_stop_requested = state_->has_helper_stopped = false;
  socket_.move_to(*helper_->runtime);
  helper_->runtime->post(
      [tasks = helper_->tasks, state = state_] { tasks->spawn(receive_ahead(state)); });
}

// Thread: the helper loop.
Task<> BatchTransport::receive_ahead(std::shared_ptr<SharedState> state) {
  // The home loop can still be reading the last input that it has taken.
  std::array<Buffer, max_unconsumed_count + 1> buffers;
  bool has_failed = false;
  for (size_t index = 0; !has_failed && !state->is_stop_requested;) {
    if (state->unconsumed_count == max_unconsumed_count) {
      co_await state->can_helper_continue.wait();
      continue;
    }
    Buffer& buffer = buffers[index++ % buffers.size()];
    if (!buffer.is_unique()) buffer = Buffer::allocate(helper_buffer_size);
    Result<size_t> size = co_await state->connection.get_socket().receive(buffer);
    if (size.ok() && *size == 0) size = make_end_of_stream_error();
    has_failed = !size.ok();
    Result<Buffer> input = size.ok() ? Result<Buffer>(buffer.slice(0, *size)) : size.status();
    ++state->unconsumed_count;
    state->home.post([state, input = std::move(input)]() mutable {
      state->inputs.push_back(std::move(input));
      state->has_changed.notify_all();
    });
  }
  state->home.post([state] {
    state->has_helper_stopped = true;
    state->has_changed.notify_all();
  });
}

Task<Status> BatchTransport::receive_from_helper() {
  SharedState& state = *state_;
  // The clients get the replies of one input before the next is copied, while those are in the
  // cache.
  if (!state.inputs.empty()) co_await state.home.wait_for_end_of_iteration();
  while (state.inputs.empty() && (!state.has_helper_stopped || is_sending_))
    co_await state.has_changed.wait();
  if (state.inputs.empty()) {
    helper_.reset();
    socket_.move_to(state.home);
    co_return co_await reader_.fill(1);
  }
  VARVE_CO_ASSIGN_OR_RETURN(helper_input_, std::move(state.inputs.front()));
  state.inputs.pop_front();
  if (state.unconsumed_count-- == max_unconsumed_count)
    helper_->runtime->post([state = state_] { state->can_helper_continue.notify_all(); });
  co_return Status();
}

std::optional<Task<Status>> BatchTransport::start_send(std::span<const ByteSpan> pieces) {
  for (const ByteSpan piece : pieces) sampled_size_ += piece.size();
  std::optional<Task<Status>> send;
  if (helper_) {
    send =
        run_on(*helper_->runtime, *helper_->tasks, [state = state_, bytes = gather_pieces(pieces)] {
          return state->connection.get_socket().send({bytes});
        });
  } else {
    send = sender_ != nullptr ? sender_->start_send(pieces) : socket_.send({gather_pieces(pieces)});
  }
  if (!send) return std::nullopt;
  is_sending_ = true;
  return finish_send(*std::move(send));
}

Task<Status> BatchTransport::finish_send(Task<Status> send) {
  const Status status = co_await send;
  is_sending_ = false;
  state_->has_changed.notify_all();
  co_return status;
}

}  // namespace varve::nbd
