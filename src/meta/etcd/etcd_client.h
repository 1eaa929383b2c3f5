#pragma once

#include <atomic>

#include "meta/etcd/etcd_messages.h"
#include "meta/etcd/http_client.h"
#include "meta/recovery_count.h"
#include "meta/revision_floor.h"

namespace varve::meta {

struct EtcdOptions {
  // HOST:PORT of each member, optionally after http:// or https://. tls decides the scheme.
  std::vector<std::string> endpoints;
  std::string key_prefix = "/varve/";
  // Selects the offset of all revisions, except for those in the bodies of requests.
  RecoveryCount recovery_count{};
  // If not empty, a member that lacks this key counts as unresponsive. See etcd_identity.h.
  std::string required_key;
  std::optional<rpc::TlsFiles> tls;
  Duration request_timeout = 5s;
  // A read that is pending for this long is also sent to the next member. The delay grows with
  // etcd's latency, so that hedges do not add to an overload.
  Duration hedge_delay = 150ms;
  // While any watch is open, the process probes its member after this long without a response.
  Duration watch_probe_interval = 2s;
  // Of the first page of a list. The later pages of a long list have up to ten times as many keys.
  size_t list_page_size = 1000;
  // A member that has a leader serves plain reads without asking it, at a third of the cost. One
  // that is cut off from its peers then responds for another election timeout.
  bool uses_local_reads = false;
};

// Sends requests to the members of an etcd cluster, preferring the one that last responded to a
// read. Protocol code uses it through an EtcdStore. Thread: one per process, shared by all event
// loops.
class EtcdClient {
 public:
  static Result<std::unique_ptr<EtcdClient>> create(EtcdOptions options);

  const EtcdOptions& get_options() const { return options_; }
  // Removes the offset. A revision of a lower recovery count becomes 1, which no key has.
  Revision convert_to_etcd_revision(Revision revision) const;

  // Hedges and retries a read-only transaction until deadline. A member that is below floor, whose
  // identity_revision is that of the required_key, counts as unresponsive. hedge_factor
  // multiplies the hedge delay, for a read that is known to be large.
  Task<Result<EtcdResponse>> send_read(std::string body, MonotonicTime deadline,
                                       EtcdProgress floor = {}, int64_t hedge_factor = 1);
  // Sends a transaction to at most one member, once. Fails before deadline if that member turns out
  // to be unresponsive, or if a change of leader has probably dropped the proposal.
  Task<Result<EtcdResponse>> send_commit(const Transaction& transaction, MonotonicTime deadline,
                                         EtcdProgress floor = {});
  // Passes the changes of the keys with prefix after revision to handle_changes. Returns when the
  // watch has failed, or when its member has not responded to a probe.
  Task<> watch_prefix(std::string prefix, Revision revision, ChangeHandler handle_changes);
  // Like MetaStore::follow_changes, on a member that is not below floor.
  Task<Status> follow_changes(Revision revision, EtcdProgress floor, ChangeHandler handle_changes);
  // Returns the client URLs of all members of the first endpoint's etcd. It has no timeout.
  Task<Result<std::vector<std::string>>> list_member_urls();
  // With the scheme, in the order of the endpoints.
  const std::vector<std::string>& get_endpoint_urls() const { return member_urls_; }

 private:
  struct Outcome;
  struct MemberHealth {
    std::atomic<MonotonicTime> last_probe_time;
    std::atomic<uint64_t> failed_probe_count = 0;
  };

  explicit EtcdClient(EtcdOptions options);

  void add_revision_offset(Revision& revision) const;
  Duration get_hedge_delay() const;
  bool take_early_hedge();
  void prefer_next_member(size_t failed_index);
  Task<HttpResponse> post_transaction(size_t member_index, std::string body, bool is_idempotent);
  Task<Result<EtcdResponse>> decode_http_response(size_t member_index, HttpResponse response);
  void record_response(size_t member_index, const EtcdResponse& response);
  Status make_missing_key_error(size_t member_index, EtcdProgress floor) const;
  Status check_revision(size_t member_index, const EtcdResponse& response,
                        EtcdProgress floor) const;
  Task<Result<EtcdResponse>> post_read(size_t member_index, std::string body, EtcdProgress floor);
  // Fails if the member that sent response is below floor. has_comparison says that the
  // commit compared that key, whose range is then removed from response.
  Task<Status> verify_commit_response(size_t member_index, bool has_comparison, EtcdProgress floor,
                                      EtcdResponse& response);
  Task<> read_from_member(size_t member_index, std::string body, Outcome& outcome);
  Task<> commit_on_member(const Transaction& transaction, Outcome& outcome);
  Task<> abandon_stalled_commit(Outcome& outcome);
  // Returns only with an error.
  Task<Status> watch_on_member(size_t member_index, std::string prefix, Revision revision,
                               ChangeHandler handle_changes);
  Task<> probe_member_if_due(size_t member_index);
  // Moves the preference to a member that completes a linearizable read.
  Task<Status> probe_members(EtcdProgress floor);

  const EtcdOptions options_;
  std::vector<std::string> member_urls_;
  std::vector<MemberHealth> member_healths_;
  std::atomic<size_t> preferred_index_ = 0;
  std::atomic<int64_t> raft_term_ = 0;
  std::atomic<MonotonicTime> last_probe_time_;
  std::atomic<MonotonicTime> last_early_hedge_time_;
  std::atomic<Duration> mean_latency_;  // Of completed requests; a lost update does no harm.
  HttpClient http_;
};

}  // namespace varve::meta
