#include "meta/etcd/etcd_identity.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "meta/cluster/membership.h"
#include "runtime/combinators.h"

namespace varve::meta {
namespace {

// Exists in an etcd that any node of the cluster has joined.
constexpr const char* cluster_identity_key = "identity/cluster";
constexpr Duration poll_interval = 100ms;
// How long the first node to join waits for the members outside a majority.
constexpr Duration minority_timeout = 1s;

MonotonicTime get_current_time() { return Runtime::get_current().get_monotonic_time(); }

// What one endpoint last responded.
struct MemberState {
  uint64_t etcd_cluster_id = 0;
  bool has_node_identity = false;
  Revision cluster_identity_revision{};
  Revision node_record_revision{};
  // Of all members of that etcd. They are read only if it lacks the node's identity key.
  std::vector<std::string> member_urls;
};

struct Member {
  std::unique_ptr<EtcdClient> client;
  Result<MemberState> state = absl::UnavailableError("no etcd member has responded");
};

class EtcdJoiner {
 public:
  EtcdJoiner(std::vector<Member> members, NodeId id, bool has_local_state,
             PeerFinder find_running_peer)
      : members_(std::move(members)),
        id_(id),
        has_local_state_(has_local_state),
        find_running_peer_(std::move(find_running_peer)) {}

  Task<> join_etcd() {
    TaskGroup polls;
    for (Member& member : members_) polls.spawn(poll_member(member));
    uint64_t logged_second_count = 0;
    while (count_members(&MemberState::has_node_identity) == 0) {
      const Result<Member*> member = select_member();
      Status status = member.status();
      if (member.ok()) status = co_await create_identity_keys(**member);
      if (status.ok()) break;
      const uint64_t second_count = (get_current_time() - start_time_) / 1s;
      if (std::bit_floor(second_count) > logged_second_count) {
        logged_second_count = second_count;
        spdlog::warn("event=waiting_for_etcd error=\"{}\"", status);
      }
      co_await has_response_.wait_for(poll_interval);
    }
  }

 private:
  static MonotonicTime compute_deadline(const Member& member) {
    return get_current_time() + member.client->get_options().request_timeout;
  }

  size_t count_members(const std::function<bool(const MemberState&)>& predicate) const {
    return std::ranges::count_if(members_, [&](const Member& member) {
      return member.state.ok() && predicate(*member.state);
    });
  }

  Task<Result<MemberState>> read_state(Member& member) const {
    const std::vector<std::string> keys{get_identity_key(id_), cluster_identity_key,
                                        get_node_key(id_)};
    VARVE_CO_ASSIGN_OR_RETURN(const EtcdResponse response,
                              co_await member.client->send_read(
                                  encode_get_request(member.client->get_options().key_prefix, keys),
                                  compute_deadline(member)));
    if (response.ranges.size() != keys.size()) {
      co_return make_error(StatusCode::kUnavailable,
                           "etcd returned range_count={} for key_count={}", response.ranges.size(),
                           keys.size());
    }
    const auto get_revision = [&](size_t index) {
      const std::vector<KeyValue>& entries = response.ranges[index].entries;
      return entries.empty() ? Revision{} : entries.front().revision;
    };
    MemberState state{.etcd_cluster_id = response.etcd_cluster_id,
                      .has_node_identity = get_revision(0) != Revision{},
                      .cluster_identity_revision = get_revision(1),
                      .node_record_revision = get_revision(2)};
    if (state.has_node_identity) co_return state;
    const auto urls =
        co_await run_with_timeout(minority_timeout, member.client->list_member_urls());
    if (urls.ok()) state.member_urls = *urls;
    co_return state;
  }

  Task<> poll_member(Member& member) {
    for (;; co_await sleep_for(poll_interval)) {
      member.state = co_await read_state(member);
      has_response_.notify_all();
    }
  }

  // Counts the endpoints that respond as that etcd, and those that are down but are its members.
  size_t count_endpoints(const MemberState& etcd) const {
    return std::ranges::count_if(members_, [&](const Member& member) {
      if (member.state.ok()) return member.state->etcd_cluster_id == etcd.etcd_cluster_id;
      return std::ranges::count(etcd.member_urls, member.client->get_endpoint_urls().front()) > 0;
    });
  }

  // A node that runs has registered, so an etcd without any node has lost its data.
  Task<Status> check_may_start_cluster(Member& member) const {
    const EtcdOptions& options = member.client->get_options();
    VARVE_CO_ASSIGN_OR_RETURN(
        const EtcdResponse nodes,
        co_await member.client->send_read(
            encode_list_request(options.key_prefix, {{.prefix = node_key_prefix, .limit = 1}}),
            compute_deadline(member)));
    if (std::ranges::any_of(nodes.ranges, &RangeResponse::key_count) || !find_running_peer_)
      co_return Status();
    const std::optional<NodeId> peer_id = co_await find_running_peer_();
    if (!peer_id) co_return Status();
    co_return make_error(StatusCode::kUnavailable,
                         "node {} is running, but etcd member={} has no record of any node; that "
                         "etcd belongs to another cluster or has lost its data",
                         *peer_id, options.endpoints.front());
  }

  // Selects the etcd that other nodes have joined, or else that of a majority of the endpoints.
  // A joined etcd at a minority can be an older snapshot, unless all other endpoints are foreign.
  Result<Member*> select_member() {
    const size_t response_count = count_members([](const MemberState& /*state*/) { return true; });
    if (response_count == 0) return members_.front().state.status();
    const auto is_joined = [](const MemberState& state) {
      return state.cluster_identity_revision != Revision{};
    };
    const bool may_be_first_node =
        count_members(is_joined) == 0 &&
        (response_count == members_.size() || get_current_time() >= start_time_ + minority_timeout);
    Status status = make_error(
        StatusCode::kUnavailable,
        "no responding etcd cluster that this node may join has members at a majority of the {} "
        "endpoints",
        members_.size());
    for (Member& member : members_) {
      if (!member.state.ok()) continue;
      const size_t endpoint_count = count_endpoints(*member.state);
      const bool has_majority = 2 * endpoint_count > members_.size();
      const bool is_only_joined_etcd =
          response_count == members_.size() && count_members(is_joined) == endpoint_count;
      const bool is_eligible = is_joined(*member.state) ? has_majority || is_only_joined_etcd
                                                        : has_majority && may_be_first_node;
      if (!is_eligible) continue;
      if (!has_local_state_ || member.state->node_record_revision != Revision{}) return &member;
      status = make_error(StatusCode::kUnavailable,
                          "node {} has run before, but etcd member={} has no record of it; that "
                          "etcd belongs to another cluster or has lost its data",
                          id_, member.client->get_options().endpoints.front());
    }
    return status;
  }

  Task<Status> create_identity_keys(Member& member) {
    const MemberState state = *member.state;
    Transaction transaction;
    transaction.mutations.push_back({get_identity_key(id_), ""});
    if (state.cluster_identity_revision == Revision{}) {
      VARVE_CO_RETURN_IF_ERROR(co_await check_may_start_cluster(member));
      transaction.mutations.push_back({cluster_identity_key, ""});
    } else {
      transaction.require_revision(cluster_identity_key, state.cluster_identity_revision);
    }
    if (has_local_state_)
      transaction.require_revision(get_node_key(id_), state.node_record_revision);
    const Result<EtcdResponse> response =
        co_await member.client->send_commit(transaction, compute_deadline(member));
    if (response.ok() && response->has_succeeded) co_return Status();
    // Until its next response, the other members are selected instead.
    member.state = response.ok() ? absl::AbortedError("another node has joined etcd concurrently")
                                 : response.status();
    co_return member.state.status();
  }

  std::vector<Member> members_;
  const NodeId id_;
  const bool has_local_state_;
  const PeerFinder find_running_peer_;
  const MonotonicTime start_time_ = get_current_time();
  Condition has_response_;
};

}  // namespace

Task<Status> join_etcd(EtcdOptions options, NodeId id, bool has_local_state,
                       PeerFinder find_running_peer) {
  options.required_key.clear();
  std::vector<Member> members;
  for (std::string& endpoint : std::exchange(options.endpoints, {})) {
    options.endpoints = {std::move(endpoint)};
    VARVE_CO_ASSIGN_OR_RETURN(members.emplace_back().client, EtcdClient::create(options));
  }
  if (members.empty()) co_return absl::InvalidArgumentError("etcd needs at least one endpoint");
  EtcdJoiner joiner(std::move(members), id, has_local_state, std::move(find_running_peer));
  co_await joiner.join_etcd();
  co_return Status();
}

}  // namespace varve::meta
