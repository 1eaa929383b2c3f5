#include "gateway/origins/client_origin.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <csignal>
#include <fstream>
#include <sstream>
#include <vector>

#include "runtime/unix_peer.h"

namespace varve::gateway {
namespace {

// Returns field 22 of proc_pid_stat(5), or zero. Field 2 is in parentheses, and may contain any.
uint64_t read_start_time(int32_t process_id) {
  constexpr size_t field_index = 22 - 2;
  std::ostringstream contents;
  contents << std::ifstream(fmt::format("/proc/{}/stat", process_id)).rdbuf();
  const std::string text = contents.str();
  const std::vector<std::string> fields =
      absl::StrSplit(text.substr(std::min(text.rfind(')'), text.size())), ' ');
  uint64_t start_time = 0;
  return fields.size() > field_index && absl::SimpleAtoi(fields[field_index], &start_time)
             ? start_time
             : 0;
}

}  // namespace

ClientOrigin ClientOrigin::identify_peer(std::string_view peer_address) {
  int32_t process_id = 0;
  if (!peer_address.starts_with(unix_peer_prefix) ||
      !absl::SimpleAtoi(std::string(peer_address.substr(unix_peer_prefix.size())), &process_id) ||
      process_id == 0) {
    return {};
  }
  return {process_id, read_start_time(process_id)};
}

bool ClientOrigin::has_exited() const {
  if (process_id == 0) return false;
  if (::kill(process_id, 0) != 0 && errno == ESRCH) return true;
  return !is_same({process_id, read_start_time(process_id)});
}

std::string ClientOrigin::format() const {
  return process_id == 0 ? "any" : fmt::format("pid:{}", process_id);
}

}  // namespace varve::gateway
