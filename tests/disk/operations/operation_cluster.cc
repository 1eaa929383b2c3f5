#include "disk/operations/operation_cluster.h"

namespace varve::disk {
namespace {

bool is_step(const meta::Transaction::Mutation& mutation) {
  return std::ranges::any_of(
      std::array{operation_key_prefix, intent_key_prefix, disk_key_prefix, name_key_prefix},
      [&](const char* prefix) { return mutation.key.starts_with(prefix); });
}

bool is_commit_of_operation(const meta::Transaction::Mutation& mutation) {
  OperationRecord record;
  return mutation.key.starts_with(operation_key_prefix) && mutation.value &&
         record.ParseFromString(*mutation.value) && record.state() == OperationRecord::COMMITTED;
}

}  // namespace

OperationCluster::OperationCluster(uint64_t seed, Duration retention, DiskServerOptions options)
    : DiskCluster(seed, options) {
  for (size_t index = 0; index < disk_names.size(); ++index) {
    const std::string name = disk_names[index];
    NewDisk disk = make_new_disk(name, test_disk_size);
    disk.settings.set_retention_ns(retention.count());
    EXPECT_OK(run_admin(get_admin().create_disk(disk)));
    const bool is_gateway = index == 0;
    const TestClient client = clients_.emplace_back(
        attach(index, {.export_name = name, .is_resumable = is_gateway}).value());
    EXPECT_OK(write_text(client, make_text(name, "first"), is_gateway ? 1 : 0));
    EXPECT_OK(write_text(client, make_text(name, "later"), is_gateway ? 2 : 0));
  }
  detach(clients_.back());
  clients_.pop_back();
  OwnerRequest release =
      make_owner_request(DiskId{run_admin(find_live_disk(get_meta(), "c")).value().value.id()});
  release.mutable_release();
  EXPECT_OK(fold_disk("c"));
  EXPECT_OK(run_admin(call_server_node<OwnerResponse>(get_node(node_count - 1).get_context(),
                                                      get_node(2).get_id(), owner_request_method,
                                                      release, 10s)));
  get_etcd().set_commit_hook([this](const simulator::Host&, const meta::Transaction& transaction) {
    return inspect_commit(transaction);
  });
}

simulator::CommitFault OperationCluster::inspect_commit(const meta::Transaction& transaction) {
  if (std::ranges::any_of(transaction.mutations, is_step)) ++step_count_;
  return is_held_ && is_held_(transaction) ? simulator::CommitFault::hold
                                           : simulator::CommitFault::none;
}

std::string OperationCluster::make_text(std::string_view disk_name, std::string_view state) {
  return fmt::format("{:4096}", fmt::format("{} {}", disk_name, state));
}

RestoreMember OperationCluster::make_member(std::string source_name, uint64_t sequence,
                                            std::string new_name) {
  RestoreMember member;
  member.set_source_name(std::move(source_name));
  member.set_sequence(sequence);
  member.set_new_name(std::move(new_name));
  return member;
}

OperationRequest OperationCluster::make_request(const std::vector<RestoreMember>& members,
                                                bool is_forced) {
  OperationRequest request;
  request.mutable_restore_list()->mutable_members()->Add(members.begin(), members.end());
  request.set_is_forced(is_forced);
  request.mutable_new_disk_settings()->set_retention_ns(Duration(72h).count());
  return request;
}

OperationRequest OperationCluster::make_default_request() {
  return make_request(
      {make_member("a", 1), make_member("b", 1), make_member("c", 1), make_member("a", 1, "new")});
}

Status OperationCluster::run_operation(OperationRequest request, std::string id) {
  VARVE_ASSIGN_OR_RETURN(const OperationRecord record,
                         run_admin(get_admin().run_operation(std::move(id), std::move(request))));
  return {static_cast<StatusCode>(record.status_code()), record.status_message()};
}

Task<> OperationCluster::run_and_ignore(OperationRequest request) {
  (co_await get_admin(executor_index).run_operation(operation_id, std::move(request)))
      .IgnoreError();
}

void OperationCluster::start_operation(OperationRequest request) {
  step_count_ = 0;
  get_node(executor_index).get_runtime().spawn(run_and_ignore(std::move(request)));
}

Task<> OperationCluster::run_controller() {
  while (true) {
    (co_await get_admin().resume_operations()).IgnoreError();
    (co_await get_admin().recover_orphans()).IgnoreError();
    co_await sleep_for(1s);
  }
}

void OperationCluster::start_controller() {
  get_node(node_count - 1).get_runtime().spawn(run_controller());
}

bool OperationCluster::run_until_step(size_t step_count) {
  run_until([&] { return step_count_ >= step_count || get_operation().is_finished(); });
  return step_count_ >= step_count;
}

void OperationCluster::hold_commit(std::function<bool(const meta::Transaction&)> predicate) {
  is_held_ = std::move(predicate);
  const size_t held_count = get_etcd().get_held_commit_count();
  EXPECT_TRUE(run_until([&] {
    return get_etcd().get_held_commit_count() > held_count || get_operation().is_finished();
  }));
}

void OperationCluster::hold_decision() {
  hold_commit([](const meta::Transaction& transaction) {
    return std::ranges::any_of(transaction.mutations, is_commit_of_operation);
  });
}

void OperationCluster::release_commits() {
  hold_no_further_commits();
  get_etcd().release_held_commits();
}

OperationRecord OperationCluster::get_operation() {
  return meta::parse_versioned<OperationRecord>(
             get_etcd().get_store().get(get_operation_key(operation_id)))
      ->value;
}

Status OperationCluster::wait_until_finished() {
  if (run_until([&] { return get_operation().is_finished(); }, 2min)) return {};
  return make_error(StatusCode::kDeadlineExceeded, "the operation is not finished: {}",
                    get_operation().ShortDebugString());
}

void OperationCluster::restart_all_nodes() {
  for (size_t index = 0; index < node_count; ++index) get_host(index).kill();
  EXPECT_OK(run(start_stopped_nodes()));
}

Status OperationCluster::check_state(const std::string& name, const std::string& text) {
  VARVE_ASSIGN_OR_RETURN(const SequenceNumber sequence, get_last_sequence(name));
  return check_contents(node_count - 1, fmt::format("{}@{}", name, sequence), text);
}

Status OperationCluster::check_all_or_none() {
  const bool is_committed = get_operation().state() == OperationRecord::COMMITTED;
  const simulator::RevisionedStore& store = get_etcd().get_store();
  for (const meta::KeyValue& entry : store.list(disk_key_prefix).entries) {
    if (meta::parse_versioned<DiskRecord>(entry)->value.has_hold())
      return make_error(StatusCode::kInternal, "key={} still has a hold", entry.key);
  }
  for (const std::string& prefix :
       {std::string(intent_key_prefix), std::string(operation_lease_key_prefix),
        get_payload_prefix(operation_id) + "request"}) {
    if (!store.list(prefix).entries.empty())
      return make_error(StatusCode::kInternal, "a key with prefix={} is left", prefix);
  }
  if (store.get(get_name_key("new")).exists() != is_committed)
    return make_error(StatusCode::kInternal, "the name 'new' contradicts the decision");
  for (const char* name : disk_names) {
    VARVE_ASSIGN_OR_RETURN(const SequenceNumber sequence, get_last_sequence(name));
    if (sequence != SequenceNumber{is_committed ? 3U : 2U}) {
      return make_error(StatusCode::kInternal,
                        "last_sequence={} of '{}' contradicts is_committed={}", sequence, name,
                        is_committed);
    }
    VARVE_RETURN_IF_ERROR(check_state(name, make_text(name, is_committed ? "first" : "later")));
  }
  return is_committed ? check_state("new", make_text("a", "first")) : Status();
}

}  // namespace varve::disk
