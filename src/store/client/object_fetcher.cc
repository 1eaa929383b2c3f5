#include "store/client/object_fetcher.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "base/safety_rule.h"
#include "base/slices.h"
#include "store/mark.h"

namespace varve::store {

namespace {

constexpr size_t max_slice_fetch_count = 512;
// The local replica is preferred until it has this many more objects in flight than another.
constexpr size_t local_load_allowance = 4;
constexpr size_t max_read_repair_count = 16;
// A round of a search can miss an object that moves, and a paused node delays the next round by a
// whole timeout. So the nodes that have responded are asked again, at doubling intervals.
constexpr Duration min_search_repetition_delay = 500ms;

// Calls send with consecutive parts of elements that fit one get request, and clears elements.
template <typename Element, typename Function>
void send_in_batches(std::vector<Element>& elements, Function send) {
  for (const std::span<Element> batch : split_into_slices(std::span(elements), max_get_count)) {
    send(std::vector<Element>(std::make_move_iterator(batch.begin()),
                              std::make_move_iterator(batch.end())));
  }
  elements.clear();
}

}  // namespace

ObjectFetcher::ObjectFetcher(meta::NodeContext context, PlacementView& placement, StorePeers& peers,
                             ObjectCache& cache, const StoreClientOptions& options)
    : context_(context), placement_(placement), peers_(peers), cache_(cache), options_(options) {
  claim_listener_ = std::make_shared<ObjectCache::ClaimListener::element_type>(
      [&runtime = context.runtime, self = std::weak_ptr(self_)](const std::vector<Hash>& hashes) {
        runtime.post([self, hashes] {
          if (const auto fetcher = self.lock()) (*fetcher)->resume_fetches(hashes);
        });
      });
  tasks_.spawn(dispatch_fetches());
}

ObjectFetcher::~ObjectFetcher() {
  for (const auto& [hash, fetch] : fetches_) {
    if (fetch->has_claim) ended_claims_.push_back(hash);
  }
  std::ranges::sort(ended_claims_);  // The order of fetches_ is not reproducible.
  release_ended_claims();
}

void ObjectFetcher::start_fetch(const Hash& hash, CachePolicy cache_policy,
                                std::shared_ptr<Receiver> receiver, size_t index) {
  const bool is_cached = should_cache(cache_policy);
  std::shared_ptr<Fetch>& fetch = fetches_[hash];
  if (!fetch) {
    fetch = std::make_shared<Fetch>(Fetch{.hash = hash});
    fetch->is_first_of_read = receiver->missing_count == 0;
    fetch->has_claim = is_cached && cache_.try_claim(hash, claim_listener_);
    if (fetch->has_claim || !is_cached) enqueue_fetch(fetch);
  }
  fetch->should_cache |= is_cached;
  fetch->is_used |= cache_policy != CachePolicy::prefetch;
  ++receiver->missing_count;
  fetch->receivers.emplace_back(std::move(receiver), index);
}

// The failure of another loop's fetch is never shared, since it may have begun before a put.
void ObjectFetcher::resume_fetches(std::span<const Hash> released_hashes) {
  for (const Hash& hash : released_hashes) {
    std::shared_ptr<Fetch> fetch = fetches_.at(hash);
    if (const std::optional<Buffer> contents = cache_.find(hash, fetch->is_used)) {
      fetch->should_cache = false;
      finish_fetch(*fetch, *contents);
    } else {
      enqueue_fetch(std::move(fetch));
    }
  }
}

void ObjectFetcher::enqueue_fetch(std::shared_ptr<Fetch> fetch) {
  dispatch_queue_.push_back(std::move(fetch));
  has_queued_fetches_.notify_all();
}

Task<> ObjectFetcher::dispatch_fetches() {
  while (true) {
    while (dispatch_queue_.empty()) co_await has_queued_fetches_.wait();
    co_await context_.runtime.wait_for_end_of_iteration();
    dispatch_slice();
    if (!dispatch_queue_.empty()) co_await context_.runtime.wait_for_next_iteration();
  }
}

void ObjectFetcher::dispatch_slice() {
  FetchList unlocated_fetches;
  std::vector<NodeId> destinations;
  ++slice_number_;
  const size_t queued_count = dispatch_queue_.size();
  for (size_t count = 0; count < max_slice_fetch_count && !dispatch_queue_.empty(); ++count) {
    if (try_start_run()) continue;
    std::shared_ptr<Fetch> fetch = std::move(dispatch_queue_.front());
    dispatch_queue_.pop_front();
    fetch->may_join_run = false;
    if (fetch->is_finished || fetch->is_searching) continue;
    const NodeId id = select_owner(*fetch);
    if (id == NodeId{}) {
      fetch->is_searching = true;
      fetch->early_receiver_count = fetch->receivers.size();
      unlocated_fetches.push_back(std::move(fetch));
      continue;
    }
    fetch->asked_owners.push_back(id);
    NodeQueue& queue = node_queues_[id];
    if (queue.unsent_fetches.empty()) destinations.push_back(id);
    queue.unsent_fetches.push_back(std::move(fetch));
    ++queue.load;
  }
  for (const NodeId id : destinations) {
    send_in_batches(node_queues_[id].unsent_fetches,
                    [&](FetchList batch) { tasks_.spawn(ask_owner(id, std::move(batch))); });
  }
  send_in_batches(unlocated_fetches,
                  [&](FetchList batch) { tasks_.spawn(search_all_nodes(std::move(batch))); });
  if (!destinations.empty())
    peers_.defer_responses(fetches_.size(), queued_count, destinations.front());
}

ObjectFetcher::NodeRank ObjectFetcher::get_rank(NodeId id) {
  NodeQueue& queue = node_queues_[id];
  if (std::exchange(queue.ranked_slice_number, slice_number_) != slice_number_) {
    queue.rank = {.is_unreadable = !peers_.is_readable(id),
                  .load = queue.load + (id == context_.node_id ? 0 : local_load_allowance),
                  .tie_breaker = mix_bits(mix_bits(get_value(context_.node_id)) + get_value(id))};
  }
  return queue.rank;
}

// All fetches of a slice rank the nodes alike. They therefore go to few nodes, and blocks that were
// written together are read from adjacent records of one pack.
NodeId ObjectFetcher::select_owner(const Fetch& fetch) {
  NodeId best_id{};
  NodeRank best_rank;
  for (const NodeId id : placement_.get_table()->get_entry(fetch.hash).owners) {
    if (id == NodeId{} || std::ranges::count(fetch.asked_owners, id) > 0) continue;
    const NodeRank rank = get_rank(id);
    if (best_id == NodeId{} || rank < best_rank) std::tie(best_id, best_rank) = std::tie(id, rank);
  }
  // An unresponsive owner is worth waiting for only while no node has denied having the object.
  return best_rank.is_unreadable && !fetch.lacking_nodes.empty() ? NodeId{} : best_id;
}

Task<> ObjectFetcher::ask_owner(NodeId id, FetchList fetches) {
  bool has_continued = false;
  const auto continue_unfinished_fetches = [&] {
    if (std::exchange(has_continued, true)) return;
    for (const std::shared_ptr<Fetch>& fetch : fetches) {
      if (!fetch->is_finished) enqueue_fetch(fetch);
    }
  };
  StorePeers::Request request{.node_id = id, .handle_hedge_timeout = continue_unfinished_fetches};
  // If all nodes fail, the search reports the error.
  (co_await request_objects(std::move(request), fetches)).IgnoreError();
  node_queues_[id].load -= fetches.size();
  continue_unfinished_fetches();
}

Task<> ObjectFetcher::search_all_nodes(FetchList fetches) {
  const MonotonicTime deadline = context_.runtime.get_monotonic_time() + options_.retry_timeout;
  std::optional<TableVersion> previous_complete_version;
  Status status;
  while (true) {
    status = co_await run_search_round(fetches);
    std::erase_if(fetches, [](const std::shared_ptr<Fetch>& fetch) { return fetch->is_finished; });
    if (fetches.empty()) co_return;
    // One round can miss an object that moves: the new holders respond before they have it, the old
    // ones after dropping it. The new holders keep it until the table changes, so a second round
    // under the same version finds it.
    const TableVersion version = placement_.get_newest_version();
    const bool is_confirmed =
        previous_complete_version == version || !is_rule_enforced("store.absence_needs_two_rounds");
    if (status.ok() && is_confirmed) break;
    previous_complete_version = status.ok() ? std::optional(version) : std::nullopt;
    if (status.ok()) continue;
    if (context_.runtime.get_monotonic_time() >= deadline) break;
    co_await sleep_for(options_.retry_delay);
  }
  for (const std::shared_ptr<Fetch>& fetch : fetches) {
    const std::string hash = format_hash(fetch->hash);
    fail_fetch(*fetch, status.ok()
                           ? make_error(StatusCode::kNotFound, "no store node has hash={}", hash)
                           : make_error(StatusCode::kUnavailable,
                                        "no responsive store node has hash={}: {}", hash, status));
  }
}

Task<Status> ObjectFetcher::run_search_round(const FetchList& fetches) {
  const std::shared_ptr<const PartitionTable> table = placement_.get_table();
  const std::set<NodeId> ids = list_possible_holders(*table, context_.membership);
  if (ids.empty()) co_return make_error(StatusCode::kUnavailable, "no store node is known");
  SearchRound round{.pending_count = ids.size()};
  std::vector<NodeId> idle_ids;
  const auto ask_node = [&](NodeId id, bool is_repetition) -> Task<> {
    if (is_repetition) {
      (co_await request_objects({.node_id = id}, fetches)).IgnoreError();
    } else {
      co_await ask_during_search(id, fetches, round);
    }
    idle_ids.push_back(id);
    round.has_changed.notify_all();
  };
  TaskGroup requests;
  for (const NodeId id : ids) requests.spawn(ask_node(id, /*is_repetition=*/false));
  Duration repetition_delay = min_search_repetition_delay;
  while (round.pending_count > 0 && !std::ranges::all_of(fetches, &Fetch::is_finished)) {
    if (co_await round.has_changed.wait_for(repetition_delay)) continue;
    repetition_delay *= 2;
    for (const NodeId id : std::exchange(idle_ids, {}))
      requests.spawn(ask_node(id, /*is_repetition=*/true));
  }
  if (table->version < placement_.get_newest_version()) {
    round.status.Update(
        make_error(StatusCode::kUnavailable, "table_version={} is stale", table->version));
  }
  co_return round.status;
}

Task<> ObjectFetcher::ask_during_search(NodeId id, const FetchList& fetches, SearchRound& round) {
  Status status = co_await request_objects({.node_id = id}, fetches);
  if (peers_.has_excluded_device(id)) {
    status.Update(
        make_error(StatusCode::kUnavailable, "store node_id={} runs without a failed device", id));
  }
  // A lost node can return with the object, so only its removal makes up for its response.
  const meta::NodeRecord* const record = context_.membership.find_node(id);
  const bool is_dispensable =
      record != nullptr && (is_rule_enforced("store.absence_needs_every_node")
                                ? record->is_removed()
                                : record->state() == meta::NODE_STATE_LOST);
  if (!is_dispensable) round.status.Update(status);
  --round.pending_count;
}

Task<Status> ObjectFetcher::request_objects(StorePeers::Request request, const FetchList& fetches) {
  const NodeId id = request.node_id;
  std::vector<Hash> hashes(fetches.size());
  std::ranges::transform(fetches, hashes.begin(), &Fetch::hash);
  VARVE_CO_ASSIGN_OR_RETURN(auto records,
                            co_await peers_.get(std::move(request), std::move(hashes)));
  co_return co_await accept_records(id, fetches, std::move(records));
}

void ObjectFetcher::count_fetched_objects(size_t object_count) {
  static prometheus::Counter& fetched_objects =
      get_counter("varve_store_fetched_objects_total", "Objects received from store nodes.");
  fetched_objects.Increment(static_cast<double>(object_count));
}

Task<Status> ObjectFetcher::accept_records(NodeId id, const FetchList& fetches,
                                           std::vector<EncodedObject> records) {
  const auto record_absence = [id](Fetch& fetch) {
    if (!fetch.is_finished && !fetch.is_searching) fetch.lacking_nodes.push_back(id);
  };
  std::vector<Fetch*> object_fetches;  // One for each object that is moved to the front of records.
  std::vector<LocatedFetch> located_fetches;
  auto record = records.begin();
  for (const std::shared_ptr<Fetch>& fetch : fetches) {
    LocatedFetch located{.fetch = fetch.get()};
    const auto first_record = record;
    for (; record != records.end() && have_same_prefix(record->hash, fetch->hash); ++record) {
      if (record->hash == fetch->hash) {
        std::swap(records[object_fetches.size()], *record);
        object_fetches.push_back(fetch.get());
      } else if (std::ranges::count(fetch->dead_locators, decode_locator_key(record->hash)) == 0) {
        located.locators.push_back(decode_locator_key(record->hash));
      }
    }
    if (record == first_record) record_absence(*fetch);
    std::ranges::sort(located.locators, std::greater());
    if (located.locators.empty()) continue;
    const FragmentId& fragment_id = located.locators.front().fragment_id;
    if (fetch->is_first_of_read && cache_.get_locators().record_miss(fragment_id)) {
      tasks_.spawn(cache_manifest(fragment_id));
    }
    located_fetches.push_back(std::move(located));
  }
  records.resize(object_fetches.size());
  count_fetched_objects(records.size());
  ObjectVerifier::Contents contents;
  if (!records.empty()) contents = co_await verifier_.verify_objects(records);
  for (size_t index = 0; index < contents.size(); ++index) {
    Fetch& fetch = *object_fetches[index];
    if (!contents[index].ok()) {
      spdlog::error("store node_id={} returned a bad copy: {}", id, contents[index].status());
      record_absence(fetch);
    } else if (!fetch.is_finished) {
      finish_fetch(fetch, *contents[index]);
      repair_lacking_owners(fetch, records[index]);
    }
  }
  release_ended_claims();
  if (located_fetches.empty()) co_return Status();
  co_return co_await read_located_blocks(std::move(located_fetches));
}

void ObjectFetcher::remove_fetch(Fetch& fetch) {
  fetch.is_finished = true;
  fetches_.erase(fetch.hash);
  if (fetch.has_claim) ended_claims_.push_back(fetch.hash);
}

void ObjectFetcher::release_ended_claims() {
  cache_.release_claims(ended_claims_);
  ended_claims_.clear();
}

void ObjectFetcher::finish_fetch(Fetch& fetch, const Buffer& contents) {
  remove_fetch(fetch);
  if (fetch.should_cache) cache_.insert(fetch.hash, contents, fetch.is_used);
  for (const auto& [receiver, index] : std::exchange(fetch.receivers, {})) {
    receiver->contents[index] = contents;
    if (--receiver->missing_count == 0) receiver->is_done.notify_all();
  }
}

void ObjectFetcher::fail_fetch(Fetch& fetch, const Status& error) {
  remove_fetch(fetch);
  release_ended_claims();
  size_t receiver_count = 0;
  for (const auto& [receiver, index] : std::exchange(fetch.receivers, {})) {
    --receiver->missing_count;
    // The object may have been put after the nodes responded, but before a later receiver joined.
    if (++receiver_count > fetch.early_receiver_count) {
      start_fetch(fetch.hash, fetch.should_cache ? CachePolicy::retain : CachePolicy::bypass,
                  receiver, index);
      continue;
    }
    receiver->status.Update(error);
    receiver->is_done.notify_all();
  }
}

// Best effort: durability rests on the nodes' own repair, which this only overtakes.
void ObjectFetcher::repair_lacking_owners(const Fetch& fetch, const EncodedObject& object) {
  for (const NodeId id : fetch.lacking_nodes) {
    if (read_repairs_.size() < max_read_repair_count && !placement_.is_node_full(id)) {
      read_repairs_.spawn(send_read_repair(id, object));
    }
  }
}

Task<> ObjectFetcher::send_read_repair(NodeId id, EncodedObject object) {
  const PartitionTable& table = *placement_.get_table();
  if (!table.get_entry(object.hash).has_owner(id)) co_return;
  std::vector<EncodedObject> objects{std::move(object)};
  (co_await peers_.put({id, Priority::repair, table.version}, std::move(objects))).IgnoreError();
}

}  // namespace varve::store
