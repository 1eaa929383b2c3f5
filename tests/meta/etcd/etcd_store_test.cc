#include "meta/etcd/etcd_store.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <deque>

#include "base/ids.h"
#include "base/metrics.h"
#include "meta/cluster/membership.h"
#include "meta/etcd/etcd_identity.h"
#include "meta/transaction_runner.h"
#include "runtime/file_descriptor.h"
#include "support/uring_test.h"

namespace varve::meta {
namespace {

// Runs against real etcd processes on loopback.
class EtcdStoreTest : public UringTest {
 protected:
  ~EtcdStoreTest() override {
    for (const pid_t pid : pids_) {
      ::kill(pid, SIGKILL);
      ::waitpid(pid, nullptr, 0);
    }
  }

  // Binds a socket without listening. The kernel then gives the port to no other test, while etcd,
  // which also sets SO_REUSEADDR, can listen on it.
  std::string reserve_address() {
    const int descriptor =
        port_reservations_.emplace_back(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0))
            .get_number();
    const int is_enabled = 1;
    EXPECT_EQ(::setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(int)), 0);
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    EXPECT_EQ(::bind(descriptor, reinterpret_cast<sockaddr*>(&address), size), 0);
    EXPECT_EQ(::getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size), 0);
    return fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
  }

  void start_cluster(size_t member_count, const std::vector<std::string>& extra_arguments = {}) {
    std::vector<std::string> peer_urls;
    std::vector<std::string> members;
    for (size_t index = 0; index < member_count; ++index) {
      options_.endpoints.push_back((options_.tls ? "https://" : "http://") + reserve_address());
      peer_urls.push_back("http://" + reserve_address());
      members.push_back(fmt::format("m{}={}", index, peer_urls.back()));
    }
    for (size_t index = 0; index < member_count; ++index) {
      std::vector<std::string> arguments{
          "etcd",
          fmt::format("--name=m{}", index),
          fmt::format("--data-dir={}m{}", directory_.get_path(), pids_.size()),
          "--listen-client-urls=" + options_.endpoints[index],
          "--advertise-client-urls=" + options_.endpoints[index],
          "--listen-peer-urls=" + peer_urls[index],
          "--initial-advertise-peer-urls=" + peer_urls[index],
          fmt::format("--initial-cluster={}", fmt::join(members, ",")),
          "--logger=zap",
          "--log-level=fatal"};
      arguments.insert(arguments.end(), extra_arguments.begin(), extra_arguments.end());
      start_process(std::move(arguments));
    }
    connect_client();
    put("started", "");
  }

  void start_process(std::vector<std::string> arguments) {
    std::vector<char*> pointers(arguments.size() + 1);
    std::ranges::transform(arguments, pointers.begin(),
                           [](std::string& text) { return text.data(); });
    pids_.push_back(::fork());
    ASSERT_GE(pids_.back(), 0);
    if (pids_.back() > 0) return;
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::execvp(pointers[0], pointers.data());
    ::_exit(EXIT_FAILURE);
  }

  void connect_client() {
    store_.reset();
    client_ = EtcdClient::create(options_).value();
    store_.emplace(*client_);
  }

  Task<Result<Revision>> commit_put(std::string key, std::string value,
                                    Revision expected_revision) {
    Transaction transaction;
    transaction.put(std::move(key), expected_revision, std::move(value));
    VARVE_CO_ASSIGN_OR_RETURN(const CommitResult result,
                              co_await commit_transaction(*store_, {}, std::move(transaction)));
    EXPECT_TRUE(result.is_applied);
    co_return result.revision;
  }
  Revision put(std::string key, std::string value, Revision expected_revision = {}) {
    return run(run_with_timeout(1min,
                                commit_put(std::move(key), std::move(value), expected_revision)))
        .value();
  }

  static double count_requests(const char* kind) {
    return get_counter("varve_etcd_requests_total", "Requests sent to etcd members",
                       {{"kind", kind}})
        .Value();
  }

  Task<> watch_prefix(std::string prefix, Revision revision) {
    co_await store_->wait_for_change(std::move(prefix), revision);
  }
  Task<Status> wait_for_watches() {
    co_await watches_.wait_until_empty();
    co_return Status();
  }

  EtcdOptions options_{.request_timeout = 1min};  // Long enough for a busy machine.
  std::deque<FileDescriptor> port_reservations_;
  std::vector<pid_t> pids_;
  std::unique_ptr<EtcdClient> client_;
  std::optional<EtcdStore> store_;
  TaskGroup watches_;
};

TEST_F(EtcdStoreTest, CommitsOnlyIfEveryRevisionMatches) {
  start_cluster(1);
  const std::string binary_value("\0\xff\n\"", 4);
  const Revision revision = put("a", binary_value);
  Transaction conflicting;
  conflicting.put("b", Revision{}, "1");
  conflicting.remove("a", Revision{});
  const CommitResult failure = run(store_->commit(conflicting)).value();
  EXPECT_FALSE(failure.is_applied);
  ASSERT_EQ(failure.current_values.size(), 2);
  EXPECT_EQ(failure.current_values[0].key, "b");
  EXPECT_FALSE(failure.current_values[0].exists());
  EXPECT_EQ(failure.current_values[1].value, binary_value);
  EXPECT_EQ(failure.current_values[1].revision, revision);

  conflicting.comparisons[1].expected_revision = revision;
  const CommitResult success = run(store_->commit(conflicting)).value();
  EXPECT_TRUE(success.is_applied);
  const auto values = run(store_->get_current({"a", "b"})).value();
  EXPECT_FALSE(values[0].exists());
  EXPECT_EQ(values[1].revision, success.revision);
}

TEST_F(EtcdStoreTest, TransactionBeyondTheLimitsOfEtcdFailsInsteadOfBeingResent) {
  start_cluster(1);
  std::vector<Transaction> transactions(3);
  transactions[0].put("a", Revision{}, std::string(max_transaction_size + 1, 'x'));
  transactions[1].put("a", Revision{}, std::string(2 * max_transaction_size, 'x'));
  for (size_t index = 0; index <= max_transaction_operation_count; ++index)
    transactions[2].mutations.push_back({std::to_string(index), ""});
  for (const Transaction& transaction : transactions) {
    const auto result = run(run_with_timeout(1min, commit_transaction(*store_, {}, transaction)));
    EXPECT_EQ(result.status().code(), StatusCode::kInvalidArgument) << result.status();
  }
}

TEST_F(EtcdStoreTest, ListsOnlyChangedKeysAndCountsAllKeys) {
  options_.list_page_size = 3;
  start_cluster(1);
  std::vector<Revision> revisions(6);
  for (size_t index = 0; index < 6; ++index)
    revisions[index] = put(fmt::format("d/{}", index), "v");
  const Revision last_revision = put("e/0", "outside");
  // The longer lists exceed one page.
  for (size_t index = 0; index < 6; ++index) {
    const ChangeList list = run(store_->list_changes("d/", revisions[index])).value();
    EXPECT_EQ(list.key_count, 6);
    EXPECT_EQ(list.changes.revision, last_revision);
    ASSERT_EQ(list.changes.entries.size(), 5 - index);
    if (index < 5) EXPECT_EQ(list.changes.entries.front().key, fmt::format("d/{}", index + 1));
  }
}

TEST_F(EtcdStoreTest, ListsOneSnapshotAcrossPagesWithinItsPrefix) {
  options_.list_page_size = 7;
  start_cluster(1);
  // A page exceeds gRPC's default message limit of 4 MiB.
  const std::string value(700 * kibibyte, 'v');
  Revision revision{};
  for (int index = 10; index < 30; ++index)
    revision = put(fmt::format("d/{}", index), index < 17 ? value : "");
  put("d0", "outside");
  put("d/29", "newer", revision);
  const ListResult snapshot = run(store_->list("d/", revision)).value();
  ASSERT_EQ(snapshot.entries.size(), 20);
  EXPECT_EQ(snapshot.revision, revision);
  EXPECT_EQ(snapshot.entries.front().key, "d/10");
  EXPECT_EQ(snapshot.entries.back().value, "");
  EXPECT_EQ(run(store_->list("d/2")).value().entries.back().value, "newer");
  EXPECT_EQ(run(store_->list("d/", get_next(revision, 100))).status().code(),
            StatusCode::kUnavailable);
  options_.key_prefix = "/other/";
  connect_client();
  EXPECT_TRUE(run(store_->list("")).value().entries.empty());
}

TEST_F(EtcdStoreTest, LoggedReadReturnsTheValueAndCreatesNoRevision) {
  start_cluster(1);
  const Revision revision = put("a", "1");
  const std::string request =
      convert_to_logged_read(encode_get_request(options_.key_prefix, {"a"}));
  const EtcdResponse response =
      run(client_->send_read(request, runtime_->get_monotonic_time() + 1min)).value();
  EXPECT_EQ(response.ranges.at(0).entries.at(0).value, "1");
  EXPECT_EQ(response.revision, revision);
}

TEST_F(EtcdStoreTest, CoalescesConcurrentGets) {
  options_.hedge_delay = 1min;
  start_cluster(1);
  put("k299", "last");
  const auto& read_counter =
      get_counter("varve_etcd_requests_total", "Requests sent to etcd members", {{"kind", "read"}});
  const double initial_read_count = read_counter.Value();
  std::vector<Task<Result<KeyValue>>> gets;
  gets.reserve(300);
  for (int index = 0; index < 300; ++index) gets.push_back(store_->get(fmt::format("k{}", index)));
  const auto values = run(wait_for_all(std::move(gets)));
  EXPECT_EQ(values[200].value().key, "k200");
  EXPECT_EQ(values[299].value().value, "last");
  EXPECT_EQ(read_counter.Value() - initial_read_count, 3);
}

TEST_F(EtcdStoreTest, ConcurrentGetsOfOneKeyReadItOnce) {
  options_.hedge_delay = 1min;
  start_cluster(1);
  put("k1", "value");
  const double initial_read_count = count_requests("read");
  std::vector<Task<Result<KeyValue>>> gets;
  gets.reserve(300);
  for (int index = 0; index < 300; ++index)
    gets.push_back(store_->get(fmt::format("k{}", index % 2)));
  const auto values = run(wait_for_all(std::move(gets)));
  for (size_t index = 0; index < values.size(); ++index)
    EXPECT_EQ(values[index].value().value, index % 2 == 1 ? "value" : "") << "index=" << index;
  EXPECT_EQ(count_requests("read") - initial_read_count, 1);
}

TEST_F(EtcdStoreTest, CoalescesConcurrentCurrentGetsWithoutChangingTheRevision) {
  start_cluster(1);
  const Revision revision = put("k99", "last");
  std::vector<Task<Result<std::vector<KeyValue>>>> gets;
  gets.reserve(100);
  for (int index = 0; index < 100; ++index)
    gets.push_back(store_->get_current({"a", "b", fmt::format("k{}", index)}));
  const auto values = run(wait_for_all(std::move(gets)));
  EXPECT_EQ(values[42].value().at(2).key, "k42");
  EXPECT_EQ(values[99].value().at(2).value, "last");
  EXPECT_EQ(put("next", ""), get_next(revision));
}

TEST_F(EtcdStoreTest, ConcurrentListsShareARequestUnlessTheyNameASnapshot) {
  options_.hedge_delay = 1min;
  options_.list_page_size = 2;
  start_cluster(1);
  const Revision revision = put("a/1", "");
  for (const char* key : {"a/2", "a/3", "b/1"}) put(key, "");
  const double initial_read_count = count_requests("read");
  std::vector<Task<Result<ListResult>>> lists;
  for (const char* prefix : {"a/", "b/", "c/"}) lists.push_back(store_->list(prefix));
  lists.push_back(store_->list("a/", revision));
  std::vector<size_t> sizes;
  for (const Result<ListResult>& list : run(wait_for_all(std::move(lists))))
    sizes.push_back(list.value().entries.size());
  EXPECT_THAT(sizes, testing::ElementsAre(3, 1, 0, 1));
  // The shared request, the second page of "a/", and the snapshot.
  EXPECT_EQ(count_requests("read") - initial_read_count, 3);
}

TEST_F(EtcdStoreTest, PagesOfALongListGrow) {
  options_.hedge_delay = 1min;
  options_.list_page_size = 2;
  start_cluster(1);
  Transaction transaction;
  for (int index = 100; index < 180; ++index) transaction.put(fmt::format("d/{}", index), {}, "");
  ASSERT_TRUE(run(commit_transaction(*store_, {}, transaction)).value().is_applied);
  const double initial_read_count = count_requests("read");
  const ListResult list = run(store_->list("d/")).value();
  ASSERT_EQ(list.entries.size(), 80);
  EXPECT_EQ(list.entries.back().key, "d/179");
  EXPECT_EQ(count_requests("read") - initial_read_count, 9);
}

TEST_F(EtcdStoreTest, OneWatchServesSuccessiveWaits) {
  options_.watch_probe_interval = 1h;
  start_cluster(1);
  const Revision first_revision = put("w/a", "");
  const double initial_watch_count = count_requests("watch");
  Revision revision = first_revision;
  for (int count = 0; count < 3; ++count) {
    watches_.spawn(watch_prefix("w/", revision));
    run_for(50ms);
    EXPECT_EQ(watches_.size(), 1);
    revision = put("w/a", "", revision);
    EXPECT_OK(run(run_with_timeout(1min, wait_for_watches())));
  }
  // It remembers a change that had no waiter, too.
  put("w/b", "");
  run_for(50ms);
  watches_.spawn(watch_prefix("w/", revision));
  EXPECT_OK(run(run_with_timeout(1min, wait_for_watches())));
  EXPECT_EQ(count_requests("watch") - initial_watch_count, 1);
  watches_.spawn(watch_prefix("w/", get_next(first_revision, -1)));
  EXPECT_OK(run(run_with_timeout(1min, wait_for_watches())));
  EXPECT_EQ(count_requests("watch") - initial_watch_count, 2);
}

TEST_F(EtcdStoreTest, LocalReadNeedsAMemberWithALeader) {
  start_cluster(2);
  put("a", "1");
  options_.uses_local_reads = true;
  options_.request_timeout = 1s;
  options_.endpoints.pop_back();
  connect_client();
  const auto wait_until_read_result_is = [&](bool is_ok) -> Task<Status> {
    while ((co_await store_->get("a")).ok() != is_ok) co_await sleep_for(10ms);
    co_return Status();
  };
  EXPECT_OK(run(run_with_timeout(1min, wait_until_read_result_is(true))));
  ::kill(pids_[1], SIGKILL);
  EXPECT_OK(run(run_with_timeout(1min, wait_until_read_result_is(false))));
}

TEST_F(EtcdStoreTest, WatchFiresForItsPrefixAndForACompactedRevision) {
  start_cluster(1);
  const Revision revision = put("w/a", "1");
  watches_.spawn(watch_prefix("w/", revision));
  put("x", "");
  run_for(300ms);
  EXPECT_EQ(watches_.size(), 1);
  const Revision last_revision = put("w/b", "");
  EXPECT_OK(run(run_with_timeout(1min, wait_for_watches())));

  HttpClient http(std::nullopt);
  const HttpRequest compaction{.url = options_.endpoints[0] + "/v3/kv/compaction",
                               .body = fmt::format(R"({{"revision": {}}})", last_revision)};
  ASSERT_EQ(run(http.post_request(compaction)).status_code, 200);
  watches_.spawn(watch_prefix("unchanged/", Revision{1}));
  EXPECT_OK(run(run_with_timeout(1min, wait_for_watches())));
  EXPECT_EQ(run(store_->list("w/", revision)).status().code(), StatusCode::kOutOfRange);
}

TEST_F(EtcdStoreTest, ContinuesWhileAnyOneMemberIsPausedOrKilled) {
  options_.request_timeout = EtcdOptions{}.request_timeout;
  start_cluster(3);
  Revision revision = put("w/key", "initial");
  for (const pid_t pid : pids_) {
    watches_.spawn(watch_prefix("w/", revision));
    ::kill(pid, SIGSTOP);
    revision = put("w/key", std::to_string(pid), revision);
    // The member that was resumed last may serve an older revision.
    EXPECT_TRUE(run(store_->get("w/key")).value().exists());
    EXPECT_EQ(run(store_->get_current({"w/key"})).value().front().revision, revision);
    EXPECT_OK(run(run_with_timeout(1min, wait_for_watches())));
    ::kill(pid, SIGCONT);
  }
  ::kill(pids_[0], SIGKILL);
  put("w/key", "after kill", revision);
  ::kill(pids_[1], SIGKILL);
  EXPECT_EQ(run(store_->get("w/key")).status().code(), StatusCode::kUnavailable);
}

TEST_F(EtcdStoreTest, MutualTlsAdmitsOnlyCredentialsOfTheEtcdAuthority) {
  const auto authority = rpc::CertificateAuthority::create("etcd").value();
  const rpc::TlsFiles member = issue_credential(authority, {rpc::PeerRole::node, "member"});
  options_.tls = issue_credential(authority, {rpc::PeerRole::node, "node1"});
  start_cluster(
      1, {"--client-cert-auth", "--trusted-ca-file=" + member.ca_certificate_path,
          "--cert-file=" + member.certificate_path, "--key-file=" + member.private_key_path});
  watches_.spawn(watch_prefix("w/", put("w/a", "")));
  put("w/b", "");
  EXPECT_OK(run(run_with_timeout(1min, wait_for_watches())));

  options_.tls = issue_credential(rpc::CertificateAuthority::create("cluster").value(),
                                  {rpc::PeerRole::admin, "admin"});
  options_.tls->ca_certificate_path = member.ca_certificate_path;
  options_.request_timeout = 500ms;
  connect_client();
  EXPECT_EQ(run(store_->get("started")).status().code(), StatusCode::kUnavailable);
}

TEST_F(EtcdStoreTest, MemberWithoutTheRequiredKeyAnswersNoRequest) {
  start_cluster(1);
  Transaction creation;
  creation.put("a", Revision{}, "1");
  Transaction full_conflict;
  for (size_t index = 0; index < max_transaction_operation_count; ++index)
    full_conflict.put(std::to_string(index), Revision{1}, "");
  EtcdOptions options = options_;
  options.required_key = "required";
  const auto client = EtcdClient::create(options).value();
  EtcdStore store(*client);
  for (const Transaction& transaction : {creation, full_conflict}) {
    EXPECT_THAT(run(store.commit(transaction)).status().ToString(),
                testing::HasSubstr("lacks key"));
  }
  // Reads are retried until their deadline.
  options.request_timeout = 500ms;
  const auto reading_client = EtcdClient::create(options).value();
  EtcdStore reader(*reading_client);
  for (const Status& status :
       {run(reader.get("a")).status(), run(reader.get_current({"a"})).status(),
        run(reader.list("a")).status(), run(reader.list_changes("a", {})).status()}) {
    EXPECT_EQ(status.code(), StatusCode::kUnavailable);
  }

  put("required", "");
  EXPECT_TRUE(run(store.commit(creation)).value().is_applied);
  EXPECT_EQ(run(store.commit(creation)).value().current_values.size(), 1);
  EXPECT_EQ(run(store.commit(full_conflict)).value().current_values.size(),
            max_transaction_operation_count);
  EXPECT_EQ(run(store.get_current({"a"})).value().front().value, "1");
}

TEST_F(EtcdStoreTest, MemberBelowTheFloorAnswersNoRequest) {
  start_cluster(1);
  const Revision revision = put(get_identity_key(NodeId{1}), "");
  EtcdOptions options = options_;
  options.required_key = get_identity_key(NodeId{1});
  const auto client = EtcdClient::create(options).value();
  // Reads are retried until their deadline.
  options.request_timeout = 500ms;
  const auto reading_client = EtcdClient::create(options).value();
  EtcdStore store(*client);
  EtcdStore reader(*reading_client);
  Transaction creation;
  creation.put("a", Revision{}, "1");
  for (const EtcdProgress progress : {EtcdProgress{.identity_revision = get_next(revision)},
                                      EtcdProgress{.revision = get_next(revision, 100)}}) {
    // The failed comparison of the identity key has neither applied a commit nor deleted that key.
    EXPECT_EQ(run(store_->get_current_snapshot({})).value().revision, revision);
    RevisionFloor floor(NodeId{1});
    floor.raise_to(progress);
    store.set_floor(&floor);
    reader.set_floor(&floor);
    for (const Status& status :
         {run(store.commit(creation)).status(), run(reader.get("a")).status(),
          run(reader.get_current({"a"})).status(), run(reader.list("a")).status(),
          run(reader.list_changes("a", {})).status()}) {
      EXPECT_EQ(status.code(), StatusCode::kUnavailable);
    }
    EXPECT_EQ(floor.get_progress(), progress);
  }
  RevisionFloor floor(NodeId{1});
  floor.raise_to({revision, revision});
  store.set_floor(&floor);
  const Revision last_revision = put("b", "");
  EXPECT_OK(run(store.get_current({"a"})));
  EXPECT_EQ(floor.get_progress().revision, last_revision);
}

TEST_F(EtcdStoreTest, NodesJoinTheEtcdOfAMajorityOrOfAnotherNode) {
  start_cluster(1);
  const std::string foreign_endpoint = std::exchange(options_.endpoints, {}).front();
  start_cluster(2);
  EtcdOptions options = options_;
  options.endpoints.insert(options.endpoints.begin(), foreign_endpoint);
  const auto has_joined = [&](NodeId id, bool has_local_state, Duration timeout) {
    const Status status = run(run_with_timeout(timeout, join_etcd(options, id, has_local_state)));
    return status.ok() && run(store_->get_current({get_identity_key(id)}))->front().exists();
  };
  EXPECT_FALSE(has_joined(NodeId{1}, true, 2s));
  // As an older release leaves it.
  put(get_node_key(NodeId{1}), "");
  EXPECT_TRUE(has_joined(NodeId{1}, true, 1min));
  options.endpoints.pop_back();
  EXPECT_TRUE(has_joined(NodeId{2}, false, 1min));
}

// Responds to the first request of each connection, and closes it on the second.
Task<> serve_then_close(Listener& listener, size_t& request_count) {
  const std::string body = R"({"header": {"revision": "5"}, "succeeded": true})";
  const std::string response =
      fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body);
  while (true) {
    const auto socket = (co_await listener.accept()).value();
    if ((co_await socket->receive(Buffer::allocate(block_size))).value_or(0) == 0) continue;
    ++request_count;
    EXPECT_OK(co_await socket->send({Buffer::copy_from(to_bytes(response))}));
    if ((co_await socket->receive(Buffer::allocate(block_size))).value_or(0) > 0) ++request_count;
  }
}

TEST_F(EtcdStoreTest, NeverResendsACommitWhoseConnectionCloses) {
  const auto listener = runtime_->listen("127.0.0.1:0").value();
  size_t request_count = 0;
  TaskGroup server;
  server.spawn(serve_then_close(*listener, request_count));
  options_ = {.endpoints = {listener->get_address(), listener->get_address()},
              .request_timeout = 1min,
              .hedge_delay = 1min};
  connect_client();
  Transaction transaction;
  transaction.put("a", Revision{}, "1");
  EXPECT_TRUE(run(store_->commit(transaction)).value().is_applied);
  EXPECT_EQ(run(store_->commit(transaction)).status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(request_count, 2);
}

TEST(EtcdMessagesTest, RejectsMalformedResponses) {
  for (const char* body :
       {"", "[]", "{}", "Bad Gateway", R"({"header": {"revision": 5}})",
        R"({"header": {}, "responses": [{"response_range": {"kvs": [{"key": "!"}]}}]})"}) {
    EXPECT_EQ(decode_response("/varve/", body).status().code(), StatusCode::kUnavailable) << body;
  }
}

TEST_F(EtcdStoreTest, FollowsChangesInOrderUntilACompaction) {
  start_cluster(1);
  const Revision start_revision = put("first", "1");
  const Revision put_revision = put("large", std::string(mebibyte, 'v'));
  std::vector<Change> changes;
  Condition has_changes;
  const auto append_changes = [&](std::vector<Change> new_changes) {
    std::ranges::move(new_changes, std::back_inserter(changes));
    has_changes.notify_all();
  };
  const auto follow_and_commit = [&]() -> Task<Status> {
    std::optional<Status> status;
    TaskGroup watch;
    watch.spawn(
        store_result(store_->follow_changes(start_revision, append_changes), status, has_changes));
    while (changes.empty() && !status) co_await has_changes.wait();
    Transaction transaction;
    transaction.remove("first", start_revision);
    transaction.put("empty", {}, "");
    VARVE_CO_RETURN_IF_ERROR(co_await commit_transaction(*store_, {}, std::move(transaction)));
    while (changes.size() < 3 && !status) co_await has_changes.wait();
    co_return status.value_or(Status());
  };
  ASSERT_EQ(run(run_with_timeout(1min, follow_and_commit())), Status());
  const Revision last_revision = get_next(put_revision);
  EXPECT_THAT(
      changes,
      testing::ElementsAre(
          testing::FieldsAre("large", testing::Optional(testing::SizeIs(mebibyte)), put_revision),
          testing::FieldsAre("first", std::nullopt, last_revision),
          testing::FieldsAre("empty", testing::Optional(testing::IsEmpty()), last_revision)));
  HttpClient http(std::nullopt);
  const HttpResponse compaction = run(http.post_request(
      {.url = options_.endpoints[0] + "/v3/kv/compaction",
       .body = fmt::format(R"({{"revision": "{}", "physical": true}})", last_revision)}));
  ASSERT_EQ(compaction.status_code, 200);
  EXPECT_TRUE(absl::IsOutOfRange(
      run(run_with_timeout(1min, store_->follow_changes(start_revision, append_changes)))));
}

TEST_F(EtcdStoreTest, RecoveryCountOffsetsAllRevisions) {
  start_cluster(1);
  const Revision former_revision = put("key", "former");
  options_.recovery_count = RecoveryCount{1};
  connect_client();
  const Revision revision = get_next(former_revision, int64_t{1} << 44);
  EXPECT_EQ(run(store_->get("key")).value().revision, revision);
  Transaction stale_transaction;
  stale_transaction.put("key", former_revision, "stale");
  EXPECT_FALSE(run(commit_transaction(*store_, {}, stale_transaction)).value().is_applied);
  EXPECT_EQ(put("key", "new", revision), get_next(revision));
  EXPECT_EQ(run(store_->list("key", revision)).value().entries.at(0).value, "former");
  EXPECT_TRUE(absl::IsOutOfRange(run(store_->list("key", former_revision)).status()));
  EXPECT_THAT(run(store_->list_changes("", revision)).value().changes.entries, testing::SizeIs(1));
}

}  // namespace
}  // namespace varve::meta
