#pragma once

#include <functional>
#include <string>

#include "base/result.h"
#include "runtime/condition.h"

namespace varve::exports {

// Connects a client's connection to the record of its origin (docs/nbd.md). A session is open from
// the reply to its handshake. It is then closed, by NBD_CMD_DISC, or else lost, and its client may
// return. Thread: one event loop.
class TrackedSession : public ListHook {
 public:
  // It is called once, at the latest by the destructor. Its result is set once the end is recorded.
  using EndHandler = std::function<Future<Status>(bool is_lost)>;

  explicit TrackedSession(EndHandler handle_end) : handle_end_(std::move(handle_end)) {}
  TrackedSession(const TrackedSession&) = delete;
  ~TrackedSession() {
    if (handle_end_ != nullptr) end_session(is_open_);
  }

  // The result is true if no connection that began before this call can be the client's return: the
  // client was connected after the call, or has closed the session. It may never be set.
  Future<bool> request_confirmation();

  // The connection calls these.
  void record_reply() { is_open_ = true; }
  Future<Status> record_disconnect() { return end_session(/*is_lost=*/false); }
  // Never returns. probe returns kResourceExhausted if it cannot check a working connection.
  Task<Status> serve_confirmations(std::function<Task<Status>()> probe);

 private:
  Future<Status> end_session(bool is_lost);

  EndHandler handle_end_;
  bool is_open_ = false;
  std::optional<Future<bool>> requested_result_;
  std::optional<Future<bool>> running_result_;
  Condition has_request_;
};

Future<Status> make_ready_future();

// Returns false unless every result is true within timeout.
Task<bool> wait_for_confirmations(std::vector<Future<bool>> results, Duration timeout);

// The refusal of a connection that may be the return of a client whose attachment is revoked.
// unblock_options follows the disk's name in the command that the message recommends.
Status make_blocked_origin_error(std::string_view origin, std::string_view export_name,
                                 std::string_view unblock_options = "");

// Returns the name of the disk or image in export_name, without its id, point or attachment.
inline std::string_view get_base_name(std::string_view export_name) {
  return export_name.substr(0, export_name.find_first_of(":@+"));
}

}  // namespace varve::exports
