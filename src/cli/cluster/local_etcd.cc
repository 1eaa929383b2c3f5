#include "cli/cluster/local_etcd.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

namespace varve::cli {
namespace {

// Go's monitor thread otherwise wakes every 20 microseconds for a while after each event.
constexpr Duration timer_slack = 5ms;

constexpr size_t member_count = 5;
constexpr size_t quorum_size = member_count / 2 + 1;
constexpr uint32_t first_port_offset = 980;
constexpr Duration membership_change_timeout = 30s;

// Returns the id on the line of `etcdctl member list` that has the peer URL of member.
std::optional<std::string> find_member_id(const std::string& listing, const EtcdMember& member) {
  for (const absl::string_view line : absl::StrSplit(listing, '\n')) {
    if (line.find(" " + member.get_peer_url() + ",") != absl::string_view::npos) {
      return std::string(line.substr(0, line.find(',')));
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<EtcdMember> list_local_etcd_members(uint32_t base_port) {
  std::vector<EtcdMember> members;
  members.reserve(member_count);
  for (uint32_t index = 0; index < member_count; ++index) {
    members.push_back({.name = fmt::format("etcd-{}", index + 1),
                       .host = "127.0.0.1",
                       .client_port = base_port + first_port_offset + 2 * index,
                       .is_plaintext = true});
  }
  return members;
}

LocalEtcd::LocalEtcd(const node::ClusterConfig& config)
    : config_(config),
      token_(config.cluster_id),
      members_(list_local_etcd_members(config.local_base_port)) {
  for (const EtcdMember& member : members_) processes_.emplace_back(config, member.name);
}

node::Path LocalEtcd::get_directory(size_t member_index) const {
  return config_.directory / members_[member_index].name;
}

bool LocalEtcd::has_data(size_t member_index) const {
  return node::has_directory_entries(get_directory(member_index) / etcd_data_directory_name /
                                     "member/wal");
}

// A node creates subdirectories only after it has registered in etcd.
bool LocalEtcd::has_node_data() const {
  return std::ranges::any_of(config_.nodes, [](const node::NodeConfig& node) {
    return node::is_existing_path(node.get_store_directories().front());
  });
}

Task<Status> LocalEtcd::start_stopped_members() {
  std::vector<size_t> stopped_indexes;
  std::vector<size_t> empty_indexes;
  for (size_t index = 0; index < member_count; ++index) {
    if (!processes_[index].find_pid())
      (has_data(index) ? stopped_indexes : empty_indexes).push_back(index);
  }
  const bool is_new = !empty_indexes.empty() && !has_node_data();
  if (is_new && empty_indexes.size() > member_count - quorum_size) {
    stopped_indexes.insert(stopped_indexes.end(), empty_indexes.begin(), empty_indexes.end());
    empty_indexes.clear();
  }
  if (empty_indexes.size() > member_count - quorum_size) {
    co_return make_error(StatusCode::kDataLoss,
                         "{} of the {} etcd members in '{}' have lost their data, and at most 2 "
                         "may; restore their directories, or run `varve cluster reset-etcd` and "
                         "`varve cluster recover`",
                         empty_indexes.size(), member_count, config_.directory.string());
  }
  VARVE_CO_RETURN_IF_ERROR(co_await start_initial_members(std::move(stopped_indexes)));
  if (empty_indexes.empty()) co_return Status();
  co_return co_await replace_members(std::move(empty_indexes));
}

Task<Status> LocalEtcd::start_empty_members() {
  token_ = generate_etcd_token(config_.cluster_id);
  const std::string former_name =
      fmt::format("{}.former-{}", etcd_data_directory_name, node::generate_cluster_id());
  std::vector<size_t> indexes;
  for (size_t index = 0; index < member_count; ++index) {
    indexes.push_back(index);
    const node::Path path = get_directory(index) / etcd_data_directory_name;
    if (!node::is_existing_path(path)) continue;
    VARVE_CO_RETURN_IF_ERROR(node::rename_durably(path, get_directory(index) / former_name));
  }
  co_return co_await start_initial_members(std::move(indexes));
}

Task<bool> LocalEtcd::lacks_cluster_keys() {
  const Result<std::string> keys =
      co_await run_etcdctl({"get", "/varve/", "--prefix", "--keys-only", "--limit=1"});
  co_return keys.ok() && !absl::StrContains(*keys, "/varve/");
}

Task<Status> LocalEtcd::start_initial_members(std::vector<size_t> member_indexes) {
  for (const size_t index : member_indexes) {
    VARVE_CO_RETURN_IF_ERROR(co_await start_member(index, members_, /*is_joining=*/false));
    // A new member first queries its peers, and waits a second for each that is doing the same.
    while (!has_data(index)) {
      VARVE_CO_RETURN_IF_ERROR(processes_[index].check_running());
      co_await sleep_for(5ms);
    }
  }
  co_return Status();
}

Task<Status> LocalEtcd::start_member(size_t member_index, std::vector<EtcdMember> members,
                                     bool is_joining) {
  const EtcdMember& member = members_[member_index];
  const node::Path directory = get_directory(member_index);
  VARVE_CO_RETURN_IF_ERROR(write_etcd_config(directory, token_, member, members, is_joining));
  // With a thread per processor, each member spends most of its CPU time waking idle threads.
  co_return co_await processes_[member_index].start(
      {"env", "GOMAXPROCS=1", "GOGC=400", "etcd", "--config-file",
       directory / etcd_config_file_name},
      directory, member.list_addresses(), timer_slack);
}

// All are removed before any is added, so that the intact members are a quorum throughout.
Task<Status> LocalEtcd::replace_members(std::vector<size_t> member_indexes) {
  VARVE_CO_ASSIGN_OR_RETURN(const std::string listing, co_await run_etcdctl({"member", "list"}));
  std::vector<EtcdMember> joined_members = members_;
  for (const size_t index : member_indexes) {
    std::erase_if(joined_members,
                  [&](const auto& member) { return member.name == members_[index].name; });
    if (const auto id = find_member_id(listing, members_[index])) {
      VARVE_CO_RETURN_IF_ERROR((co_await run_etcdctl({"member", "remove", *id})).status());
    }
  }
  for (const size_t index : member_indexes) {
    const EtcdMember& member = members_[index];
    VARVE_CO_RETURN_IF_ERROR(
        (co_await run_etcdctl({"member", "add", member.name, "--peer-urls", member.get_peer_url()}))
            .status());
    joined_members.push_back(member);
    // The new member compares its list of peers with that of any one running member.
    VARVE_CO_RETURN_IF_ERROR((co_await run_etcdctl({"endpoint", "health"})).status());
    std::filesystem::remove_all(get_directory(index) / etcd_data_directory_name);
    VARVE_CO_RETURN_IF_ERROR(co_await start_member(index, joined_members, /*is_joining=*/true));
    VARVE_CO_RETURN_IF_ERROR((co_await run_etcdctl({"endpoint", "health"})).status());
  }
  co_return Status();
}

// Runs etcdctl against the running members, until it succeeds or finds its change already made.
Task<Result<std::string>> LocalEtcd::run_etcdctl(ProgramArguments arguments) {
  std::vector<std::string> endpoints;
  for (size_t index = 0; index < member_count; ++index) {
    if (processes_[index].find_pid()) endpoints.push_back(members_[index].get_client_url());
  }
  arguments.insert(arguments.begin(), {"etcdctl", "--command-timeout=3s",
                                       fmt::format("--endpoints={}", fmt::join(endpoints, ","))});
  Runtime& runtime = Runtime::get_current();
  const MonotonicTime deadline = runtime.get_monotonic_time() + membership_change_timeout;
  while (true) {
    Result<std::string> output = run_program(arguments);
    const std::string error = output.status().ToString();
    if (absl::StrContains(error, "member not found") ||
        absl::StrContains(error, "already exists")) {
      co_return "";
    }
    if (!absl::IsUnknown(output.status()) || runtime.get_monotonic_time() > deadline)
      co_return output;
    for (const LocalProcess& process : processes_)
      VARVE_CO_RETURN_IF_ERROR(process.check_running());
    co_await sleep_for(100ms);
  }
}

}  // namespace varve::cli
