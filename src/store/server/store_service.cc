#include "store/server/store_service.h"

#include <absl/cleanup/cleanup.h>

#include "base/metrics.h"
#include "base/safety_rule.h"
#include "runtime/device_scheduler.h"
#include "store/compat/previous_release_sender.h"
#include "store/placement/space_budget.h"
#include "store/protocol/stripe_protocol.h"
#include "store/server/repair_progress.h"

namespace varve::store {

namespace {

constexpr Duration publication_timeout = 2s;
// See read_queue_advances_flag. With the age that a client accepts, it is the request_timeout.
constexpr Duration read_progress_lifetime = 3s;
// Three times the reads that a device has in flight. The steps of more requests would interleave,
// so that all complete late.
constexpr size_t max_read_objects_per_device = 128;

bool acknowledges_copies(rpc::Method method) {
  return method == put_objects_method || method == probe_objects_method ||
         method == put_fragment_method || method == put_unused_fragment_method ||
         method == probe_fragments_method;
}

}  // namespace

Status check_space_for_repair(const LocalStore& store, const meta::Membership& membership,
                              Priority priority, uint64_t byte_count) {
  if (priority != Priority::repair) return {};
  const StoreUsage usage = store.get_usage();
  const bool needs_client_space =
      usage.headroom_bytes <= compute_repair_floor(usage.capacity_bytes) + byte_count &&
      has_departing_store_nodes(membership) && is_rule_enforced("store.repair_leaves_client_space");
  if (!usage.is_full && !needs_client_space) return {};
  return absl::ResourceExhaustedError("a store node is too full for repair");
}

StoreService::StoreService(meta::NodeContext context, LocalStore& store, PlacementView& placement,
                           PartitionAdmission& admission, DurableOffsetPublisher& offsets,
                           const StoreNodeOptions& options)
    : context_(context),
      store_(store),
      placement_(placement),
      admission_(admission),
      offsets_(offsets),
      has_excluded_device_(options.has_excluded_device),
      read_window_(max_read_objects_per_device * options.local_store.directories.size()) {}

void StoreService::register_handlers(rpc::RpcServer& server) {
  register_handler(server, put_objects_method, std::bind_front(&StoreService::put_objects, this));
  register_handler(server, probe_objects_method,
                   std::bind_front(&StoreService::probe_objects, this));
  register_handler(server, get_objects_method, std::bind_front(&StoreService::get_objects, this));
}

void StoreService::register_handler(rpc::RpcServer& server, rpc::Method method,
                                    PayloadHandler handler) {
  server.register_handler(
      method, std::bind_front(&StoreService::handle_request, this, method, std::move(handler)));
}

Task<StoreService::WriteNumber> StoreService::wait_for_earlier_writes() {
  const WriteNumber number = last_write_number_;
  while (!active_write_numbers_.empty() && *active_write_numbers_.begin() <= number) {
    co_await has_write_ended_.wait();
  }
  co_return number;
}

Task<Result<BufferChain>> StoreService::handle_request(rpc::Method method,
                                                       const PayloadHandler& handler,
                                                       rpc::RpcRequest rpc_request) {
  VARVE_CO_ASSIGN_OR_RETURN(Request request,
                            parse_store_message<StoreRequestHeader>(rpc_request.body));
  rpc_request.body = {};
  // A replacement can have the address of a removed node, and would then count as two copies.
  if (request.header.node_id != context_.node_id && is_rule_enforced("store.requests_name_node")) {
    co_return make_error(StatusCode::kUnavailable, "a request for node_id={} reached node_id={}",
                         request.header.node_id, context_.node_id);
  }
  if (!request.header.has_valid_priority()) {
    co_return make_error(StatusCode::kInvalidArgument, "the request has the unknown priority={}",
                         get_value(request.header.priority));
  }
  store_.get_device_scheduler().record_request(request.header.priority);
  placement_.observe_version(request.header.table_version);
  Task<Result<BufferChain>> handling = handler(request);
  const bool is_client_read = is_read_method(method) && request.header.priority == Priority::client;
  Task<Result<BufferChain>> task =
      is_client_read ? track_read(std::move(handling), request.payload.size() / sizeof(Hash))
                     : std::move(handling);
  Result<BufferChain> payload = co_await task;
  admission_.observe_store();
  const bool is_acknowledgement = payload.ok() && acknowledges_copies(method);
  const bool has_offset = is_acknowledgement && (request.header.flags & accepts_offset_flag) != 0;
  if (has_offset) {
    const ResponseOffset offset{.offset = offsets_.get_durable_offset()};
    payload->insert(payload->begin(), Buffer::copy_from(get_object_bytes(offset)));
  } else if (is_acknowledgement && (request.header.awaits_publication != 0 ||
                                    relies_on_unpublished_copies(method, request.header))) {
    const Status status = co_await offsets_.publish_durable_offset(publication_timeout);
    if (!status.ok()) payload = status;
  }
  const bool is_table_stale = absl::IsFailedPrecondition(payload.status());
  if (!payload.ok() && !is_table_stale) co_return payload.status();
  StoreResponseHeader header{.is_table_stale = is_table_stale,
                             .is_busy = store_.is_busy(),
                             .table_version = placement_.get_newest_version(),
                             .process_id = offsets_.get_process_id(),
                             .headroom_bytes = store_.get_usage().headroom_bytes};
  if (has_offset) header.flags |= has_offset_flag;
  if ((request.header.flags & accepts_seal_token_flag) != 0)
    header.seal_token = get_value(context_.seal_tokens.get_own_token());
  if (has_excluded_device_) header.flags |= excluded_device_flag;
  if (!pending_reads_.empty() &&
      context_.runtime.get_monotonic_time() < oldest_read_end_time_ + read_progress_lifetime) {
    header.flags |= read_queue_advances_flag;
  }
  co_return encode_store_message(header, std::move(payload).value_or(BufferChain()));
}

// Only the oldest read shows progress, since the later ones may be for another device.
Task<Result<BufferChain>> StoreService::track_read(Task<Result<BufferChain>> read,
                                                   size_t object_count) {
  const auto position = pending_reads_.emplace(pending_reads_.end());
  const absl::Cleanup remove_read = [&] { pending_reads_.erase(position); };
  std::optional<Semaphore::Permit> permit = read_window_.try_acquire(object_count);
  if (!permit) permit = co_await read_window_.acquire(object_count);
  Result<BufferChain> payload = co_await read;
  if (position == pending_reads_.begin())
    oldest_read_end_time_ = context_.runtime.get_monotonic_time();
  co_return payload;
}

Task<Result<BufferChain>> StoreService::put_objects(Request& request) {
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<EncodedObject> objects, parse_object_list(request.payload));
  VARVE_CO_RETURN_IF_ERROR(check_space_for_repair(store_, context_.membership,
                                                  request.header.priority, request.payload.size()));
  request.payload = {};  // LocalStore::put releases the last references before it waits.
  const std::vector<Hash> hashes = collect_hashes(objects);
  VARVE_CO_ASSIGN_OR_RETURN(const WriteNumber number, co_await begin_write(request, hashes));
  const absl::Cleanup write_guard = [&] { end_write(number); };
  VARVE_CO_RETURN_IF_ERROR(co_await store_.put(std::move(objects),
                                               request.header.get_object_class(),
                                               request.header.gc_epoch, request.header.priority));
  co_return BufferChain();
}

Task<Result<BufferChain>> StoreService::probe_objects(Request& request) {
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<Hash> hashes,
                            parse_hash_list(request.payload, max_list_length));
  VARVE_CO_ASSIGN_OR_RETURN(const WriteNumber number, co_await begin_write(request, hashes));
  const absl::Cleanup write_guard = [&] { end_write(number); };
  const StoreRequestHeader& header = request.header;
  auto lookup = header.priority == Priority::repair && header.gc_epoch == GcEpoch{}
                    ? store_.contains(std::move(hashes))
                    : store_.probe(std::move(hashes), header.gc_epoch);
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<bool> is_present, co_await lookup);
  // Without this rule, an older locator of a block passes for a newer one, which is then dropped.
  if (!is_rule_enforced("stripe.locators_form_a_set")) {
    VARVE_CO_ASSIGN_OR_RETURN(hashes, parse_hash_list(request.payload, max_list_length));
    VARVE_CO_ASSIGN_OR_RETURN(const auto matches, co_await store_.find_by_prefix(hashes));
    for (const PrefixMatch& match : matches) is_present[match.hash_index] = true;
  }
  co_return BufferChain{encode_presence_list(is_present)};
}

Task<Result<BufferChain>> StoreService::get_objects(Request& request) {
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<Hash> hashes,
                            parse_hash_list(request.payload, max_get_count));
  count_requested_objects(hashes.size());
  VARVE_CO_ASSIGN_OR_RETURN(
      auto objects, co_await store_.get_or_locate(std::move(hashes), request.header.priority));
  if (request.header.priority == Priority::repair) {
    uint64_t byte_count = 0;
    for (const EncodedObject& object : objects) byte_count += object.bytes.size();
    get_repaired_bytes_counter().Increment(static_cast<double>(byte_count));
  }
  co_return encode_object_list(std::move(objects));
}

std::vector<DirectRead> StoreService::plan_direct_reads(std::span<const Hash> hashes) {
  std::vector<DirectRead> reads;
  context_.runtime.try_run_between_iterations([&] {
    reads = store_.plan_direct_reads(hashes);
    if (reads.empty()) return;
    store_.get_device_scheduler().record_request(Priority::client);
    count_requested_objects(hashes.size());
  });
  return reads;
}

void StoreService::count_requested_objects(size_t object_count) {
  static prometheus::Counter& requested_objects = get_counter(
      "varve_store_requested_objects_total", "Objects that gets requested from this store node.");
  requested_objects.Increment(static_cast<double>(object_count));
  requested_object_count_ += object_count;
}

Task<Result<StoreService::WriteNumber>> StoreService::begin_write(const Request& request,
                                                                  std::span<const Hash> hashes) {
  PartitionSet partitions;
  for (const Hash& hash : hashes) partitions.set(get_partition(hash));
  // Without this rule, nobody repairs the objects of a fallback node that is lost before its
  // handoff.
  if (!admission_.are_admitted(partitions) && is_rule_enforced("store.inventory_precedes_copies")) {
    VARVE_CO_RETURN_IF_ERROR(check_routing(request, hashes));
    VARVE_CO_RETURN_IF_ERROR(co_await admission_.admit_partitions(partitions));
  }
  VARVE_CO_RETURN_IF_ERROR(check_routing(request, hashes));
  active_write_numbers_.insert(++last_write_number_);
  const LastWrite write{last_write_number_, context_.runtime.get_monotonic_time()};
  for (const Hash& hash : hashes) last_writes_[get_partition(hash)] = write;
  co_return last_write_number_;
}

Status StoreService::check_routing(const Request& request, std::span<const Hash> hashes) const {
  const PartitionTable& table = *placement_.get_table();
  const TableVersion version = request.header.table_version;
  // Without this rule, an object can arrive after this node has copied its partition to the new
  // owners, while another of its three copies is on a node that has been lost.
  if (version >= table.version || !is_rule_enforced("store.stale_table_is_refused")) return {};
  const bool is_member = table.members.contains(context_.node_id);
  const auto is_routed_correctly = [&](const Hash& hash) {
    return is_member && table.get_entry(hash).get_required_version() <= version;
  };
  if (std::ranges::all_of(hashes, is_routed_correctly)) return {};
  return make_error(StatusCode::kFailedPrecondition, "table_version={} is stale", version);
}

void StoreService::end_write(WriteNumber number) {
  active_write_numbers_.erase(number);
  has_write_ended_.notify_all();
}

}  // namespace varve::store
