#include "cli/revoked_nodes.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <random>
#include <set>

#include "cli/session.h"
#include "nbd/client_handshake.h"
#include "rpc/revocation_list.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"

namespace varve::cli {
namespace {

constexpr const char* names_file_name = "revoked-nodes";
// An empty file, last modified by a gateway's last complete check.
constexpr const char* check_file_name = "revoked-nodes-checked";
// One of them may be the revoked node.
constexpr size_t report_count = rpc::RevocationList::required_report_count + 1;
// Only two nodes may fail, so a third slow handshake means overload, to which hedges would add.
constexpr size_t max_early_hedge_count = 2;
constexpr Duration early_hedge_delay = 25ms;
constexpr Duration hedge_delay = 2s;
constexpr Duration start_timeout = 500ms;
constexpr Duration check_timeout = 10s;
constexpr Duration check_interval = 1min;

// A missing file has no lines.
std::vector<std::string> read_lines(const node::Path& path) {
  return absl::StrSplit(node::read_text_file(path).value_or(""), '\n', absl::SkipEmpty());
}

}  // namespace

RevokedNodeMonitor::RevokedNodeMonitor(Runtime& runtime, const node::ClusterConfig& config,
                                       const rpc::TlsContext& tls, node::Path state_directory,
                                       bool is_gateway)
    : runtime_(runtime),
      config_(config),
      tls_(tls),
      state_directory_(std::move(state_directory)),
      is_gateway_(is_gateway) {
  tls.get_revocations().add_names(read_lines(state_directory_ / names_file_name));
  tls.get_revocations().learn_from_reports(std::bind_front(&RevokedNodeMonitor::save_names, this));
  tasks_.spawn(check_periodically());
}

Task<> RevokedNodeMonitor::wait_for_first_check() {
  (co_await run_with_timeout(start_timeout, first_check_.wait_for_value())).IgnoreError();
}

std::optional<Duration> RevokedNodeMonitor::read_check_age() const {
  std::error_code error;
  const auto time = std::filesystem::last_write_time(state_directory_ / check_file_name, error);
  if (!is_gateway_ || error) return std::nullopt;
  return std::filesystem::file_time_type::clock::now() - time;
}

// A failure only makes the next gateway check at its start.
Task<> RevokedNodeMonitor::save_check_time() {
  (co_await run_in_worker([path = state_directory_ / check_file_name] {
    return node::HostFile::open(path, O_WRONLY | O_CREAT | O_TRUNC).status();
  })).IgnoreError();
}

Task<> RevokedNodeMonitor::check_periodically() {
  const auto draw_interval = [this] {
    return check_interval / 2 + Duration(runtime_.get_random() % (check_interval / 2).count());
  };
  if (const auto age = read_check_age(); age >= Duration::zero() && age < check_interval) {
    first_check_.set_value({});
    co_await sleep_for(std::max(draw_interval() - *age, (check_interval - *age) / 2));
  }
  while (true) {
    const Status status =
        co_await run_with_timeout(check_timeout, collect_reports(!first_check_.is_ready()));
    if (status.ok() && is_gateway_ && pending_save_.empty()) pending_save_.spawn(save_check_time());
    first_check_.set_value(status);
    co_await sleep_for(draw_interval());
  }
}

// Uses the NBD port, which every command and gateway may reach, and which a node opens only once it
// has read the revoked names.
Task<Status> RevokedNodeMonitor::collect_reports(bool is_awaited) {
  std::vector<std::string> addresses = config_.list_server_addresses(node::Service::nbd);
  for (std::string& address : read_lines(state_directory_ / known_servers_file_name)) {
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(std::move(address));
  }
  std::ranges::shuffle(addresses, std::mt19937_64(runtime_.get_random()));
  size_t received_count = 0;
  Condition has_ended;
  const auto request_report = [&](std::string address) -> Task<> {
    if ((co_await nbd::ClientHandshake::connect(runtime_, std::move(address), &tls_)).ok())
      ++received_count;
    has_ended.notify_all();
  };
  TaskGroup handshakes;
  for (const std::string& address : addresses) {
    const bool is_early =
        is_awaited && received_count + handshakes.size() < report_count + max_early_hedge_count;
    while (received_count < report_count && received_count + handshakes.size() >= report_count &&
           co_await has_ended.wait_for(is_early ? early_hedge_delay : hedge_delay)) {
    }
    if (received_count >= report_count) break;
    handshakes.spawn(request_report(address));
  }
  while (received_count < report_count && !handshakes.empty()) co_await has_ended.wait();
  if (received_count >= report_count) co_return Status();
  co_return make_error(StatusCode::kUnavailable, "only {} servers have reported", received_count);
}

// Another process may have added names to the file meanwhile.
void RevokedNodeMonitor::save_names(const std::vector<std::string>& new_names) const {
  spdlog::warn("the cluster has revoked {}", fmt::join(new_names, ", "));
  const node::Path path = state_directory_ / names_file_name;
  std::set<std::string> names(new_names.begin(), new_names.end());
  for (std::string& name : read_lines(path)) names.insert(std::move(name));
  const Status status = node::write_private_file(path, fmt::format("{}\n", fmt::join(names, "\n")));
  if (!status.ok()) spdlog::warn("cannot save the names of the revoked nodes: {}", status);
}

}  // namespace varve::cli
