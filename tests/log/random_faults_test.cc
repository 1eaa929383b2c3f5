// Writers, folds and concurrent recoverers under random faults. At most two fixed nodes lose data.
// VARVE_FIRST_SEED and VARVE_SEED_COUNT select other seeds than the default ones.

#include <algorithm>

#include "log/log_cluster.h"
#include "runtime/combinators.h"
#include "support/seed_range.h"
#include "support/status_matchers.h"

namespace varve::log {
namespace {

constexpr size_t writer_count = 2;
constexpr Duration fault_phase_duration = 8s;

// What a writer has been told, kept outside its process.
struct StreamModel {
  StreamWriter* writer = nullptr;  // Null once its process has ended.
  const simulator::Host* host = nullptr;
  StreamId id{};
  std::vector<BatchNumber> batch_numbers;  // Per entry.
  uint64_t acknowledged_count = 0;
  uint64_t folded_count = 0;
  bool is_recovered = false;
  bool has_stale_confirmation = false;  // Of a round that began after the recovery.
  std::vector<RecoveredRange> recovered_ranges;
};

class RandomFaultRun {
 public:
  explicit RandomFaultRun(uint64_t seed, const StreamOptions& options = {})
      : cluster_(5 + seed % 3, seed, create_log_options(seed)),
        random_(cluster_.get_random()),
        options_(options) {
    options_.max_batch_size = random_.draw_one_of({4 * kibibyte, 64 * kibibyte});
    options_.pipeline_depth = random_.draw_between(1, 4);
    options_.max_in_flight_bytes = 64 * kibibyte;
    options_.arena_chunk_size = 32 * kibibyte;
    options_.max_read_size = 32 * kibibyte;
    for (size_t& index : lossy_nodes_) index = random_.draw_below(cluster_.get_log_node_count());
    snapshots_.resize(cluster_.get_log_node_count());
    is_starting_.resize(cluster_.get_node_count());
  }

  Status run() {
    enable_background_faults();
    tasks_.spawn(inject_faults());
    VARVE_RETURN_IF_ERROR(cluster_.run(
        for_each_concurrently(writer_count, writer_count,
                              [this](size_t index) { return run_stream_sequence(index); }),
        2min));
    // Each stale read delays the dropping of a deleted stream, so only that runs without them.
    cluster_.get_etcd().get_options().stale_read_probability = 0;
    cluster_.run_for(10s);
    for (const StreamModel& model : models_) VARVE_RETURN_IF_ERROR(check_model(model));
    for (size_t index = 0; index < cluster_.get_log_node_count(); ++index) {
      if (cluster_.get_log_status(index).batch_bytes == 0) continue;
      return make_error(StatusCode::kInternal, "node_index={} keeps deleted batches", index);
    }
    return {};
  }

  uint64_t get_trace_digest() const { return cluster_.get_trace_digest(); }

 private:
  static LogNodeOptions create_log_options(uint64_t seed) {
    LogNodeOptions options = create_small_log_options();
    if (seed % 4 == 0) options.capacity_bytes = 1 * mebibyte;
    options.max_frame_size = 16 * kibibyte;
    options.maintenance_interval = seed % 2 == 0 ? 200ms : 2s;
    options.idle_timeout = 500ms;
    return options;
  }

  bool is_fault_phase() const { return cluster_.get_time() < fault_phase_duration; }

  Task<Status> run_stream_sequence(size_t writer_index) {
    for (bool is_last = false; !is_last;) {
      is_last = !is_fault_phase();
      StreamModel& model = models_.emplace_back();
      SimulatedNode& node = cluster_.get_client(writer_index);
      if (!node.get_host().is_running()) {
        VARVE_CO_RETURN_IF_ERROR(
            co_await cluster_.start_node(cluster_.get_log_node_count() + writer_index));
      }
      model.writer = &node.adopt_object(
          co_await node.call(StreamWriter::create(node.get_context(), writer_index, options_)));
      model.host = &node.get_host();
      model.id = model.writer->get_id();
      node.get_runtime().spawn(append_entries(model));
      node.get_runtime().spawn(record_acknowledgements(model));
      node.get_runtime().spawn(fold_entries(model));
      node.get_runtime().spawn(confirm_reads(model));
      co_await sleep_for(random_.draw_duration({10ms, 3s}));
      // Once the faults have healed, a new stream must make progress.
      while (is_last && model.acknowledged_count == 0) co_await sleep_for(100ms);
      if (random_.draw_bool(0.3)) kill_writer(node.get_host());
      VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
          2, 2, [&](size_t index) { return recover_stream(model, writer_count + index); }));
      SimulatedNode& deleter = cluster_.get_client(writer_count);
      while (!(co_await deleter.call(delete_stream(deleter.get_context(), model.id))).ok()) {
        co_await sleep_for(100ms);
      }
    }
    co_return Status();
  }

  void kill_writer(simulator::Host& host) {
    for (StreamModel& model : models_) {
      if (model.host == &host) model.writer = nullptr;
    }
    random_.draw_bool(0.5) ? host.kill() : host.cut_power();
  }

  Task<> append_entries(StreamModel& model) {
    while (!model.writer->is_fenced()) {
      for (size_t count = random_.draw_between(1, 4);
           count > 0 && model.batch_numbers.size() < model.acknowledged_count + 50; --count) {
        const TestEntry entry =
            create_test_entry(model.batch_numbers.size() + 1,
                              random_.draw_one_of({0, 1, 512, 4096, 4096, 12288, 20000}));
        const WriteClass write_class = model.batch_numbers.size() % 16 == 0
                                           ? WriteClass::synchronous
                                           : WriteClass::asynchronous;
        model.batch_numbers.push_back(
            model.writer->append(entry.header, entry.payload, write_class).batch_number);
      }
      co_await sleep_for(random_.draw_duration({0s, random_.draw_bool(0.7) ? 500us : 100ms}));
    }
  }

  static uint64_t count_durable_entries(const StreamModel& model) {
    return std::ranges::upper_bound(model.batch_numbers, model.writer->get_durable_batch_number()) -
           model.batch_numbers.begin();
  }

  static Task<> record_acknowledgements(StreamModel& model) {
    while (true) {
      co_await model.writer->wait_for_progress();
      model.acknowledged_count = count_durable_entries(model);
    }
  }

  static Task<> confirm_reads(StreamModel& model) {
    while (!model.writer->is_fenced()) {
      const bool was_recovered = model.is_recovered;
      const bool is_confirmed =
          co_await model.writer->wait_until_confirmed(model.writer->request_confirmation());
      model.has_stale_confirmation |= was_recovered && is_confirmed;
      co_await sleep_for(20ms);
    }
  }

  Task<> fold_entries(StreamModel& model) {
    while (!model.writer->is_fenced()) {
      co_await sleep_for(50ms);
      if (!random_.draw_bool(model.writer->is_fold_high_priority() ? 0.3 : 0.03)) continue;
      const uint64_t entry_count = count_durable_entries(model);
      const FoldPoint point{model.writer->get_durable_batch_number(),
                            create_test_root(entry_count)};
      if ((co_await model.writer->commit({}, point)).ok()) model.folded_count = entry_count;
    }
  }

  Task<Status> recover_stream(StreamModel& model, size_t client_index) {
    SimulatedNode& node = cluster_.get_client(client_index);
    co_await sleep_for(random_.draw_duration({0s, random_.draw_bool(0.5) ? 1ms : 700ms}));
    while (true) {
      Result<RecoveredRange> range = co_await node.call(recover_and_read(node, model));
      if (range.ok()) model.recovered_ranges.push_back(*range);
      if (range.status().code() != StatusCode::kUnavailable) co_return range.status();
      co_await sleep_for(100ms);
    }
  }

  Task<Result<RecoveredRange>> recover_and_read(SimulatedNode& node, StreamModel& model) {
    VARVE_CO_RETURN_IF_ERROR(
        (co_await RecoveredStream::recover(node.get_context(), model.id, options_)).status());
    model.is_recovered = true;
    co_return co_await recover_range(node.get_context(), model.id, options_);
  }

  static Status check_model(const StreamModel& model) {
    if (model.has_stale_confirmation)
      return absl::InternalError("a read was confirmed after the recovery");
    const RecoveredRange& range = model.recovered_ranges.front();
    if (range == model.recovered_ranges.back() && range.folded_count >= model.folded_count &&
        range.entry_count >= model.acknowledged_count &&
        range.entry_count <= model.batch_numbers.size() &&
        (model.writer == nullptr || model.writer->is_fenced())) {
      return {};
    }
    return make_error(StatusCode::kInternal,
                      "stream_id={} appended={} acknowledged={} folded={} was recovered with "
                      "entry_count={} and {}, folded_count={}, or its writer is not fenced",
                      model.id, model.batch_numbers.size(), model.acknowledged_count,
                      model.folded_count, range.entry_count,
                      model.recovered_ranges.back().entry_count, range.folded_count);
  }

  void enable_background_faults() {
    cluster_.enable_random_fault_points();
    simulator::SimulatedEtcdOptions& etcd = cluster_.get_etcd().get_options();
    etcd.stale_read_probability = random_.draw_one_of({0.0, 0.3});
    etcd.commit_fault_probability = random_.draw_one_of({0.0, 0.02, 0.1});
    simulator::SimulatedNetworkOptions& network = cluster_.get_network().get_options();
    network.loss_probability = random_.draw_one_of({0.0, 0.01});
    network.reset_probability = random_.draw_one_of({0.0, 0.003});
    for (size_t index = 0; index < cluster_.get_log_node_count(); ++index) {
      cluster_.get_host(index).get_disk().get_options().stall_probability =
          random_.draw_one_of({0.0, 0.01});
    }
  }

  Task<> inject_faults() {
    const Duration max_gap = random_.draw_one_of<Duration>({100ms, 400ms, 1500ms});
    while (is_fault_phase()) {
      co_await sleep_for(random_.draw_duration({0s, max_gap}));
      if (is_fault_phase()) tasks_.spawn(inject_fault(random_.draw_duration({1ms, 1500ms})));
    }
    cluster_.enable_random_fault_points(false);
    cluster_.get_etcd().get_options().commit_fault_probability = 0;
    cluster_.get_network().get_options() = {};
  }

  Task<> inject_fault(Duration duration) {
    const size_t log_index = random_.draw_below(cluster_.get_log_node_count());
    simulator::Host& host = cluster_.get_host(random_.draw_below(cluster_.get_node_count()));
    switch (random_.draw_below(10)) {
      case 0:
        host.pause();
        co_await sleep_for(duration);
        host.resume();
        break;
      case 1:
        co_await block_traffic(host, duration);
        break;
      case 2:
        cluster_.get_etcd().get_options().is_available = false;
        co_await sleep_for(duration);
        cluster_.get_etcd().get_options().is_available = true;
        break;
      case 3:
        co_await crash_node(log_index, duration, false);
        break;
      case 4:
        co_await crash_node(random_.draw_element(lossy_nodes_), duration, true);
        break;
      case 5:
        cluster_.get_host(random_.draw_element(lossy_nodes_)).get_disk().flip_random_bit();
        break;
      case 6:
        co_await fail_disk(log_index, duration);
        break;
      case 7:
        for (const size_t index : lossy_nodes_) {
          snapshots_[index] = cluster_.get_host(index).get_disk().take_snapshot();
        }
        break;
      case 8:
        co_await drain_nodes(duration);
        break;
      default:
        for (size_t index = 0; index < cluster_.get_log_node_count(); ++index) {
          if (log_index == 0) tasks_.spawn(crash_node(index, duration, false));
        }
    }
  }

  Task<> block_traffic(const simulator::Host& host, Duration duration) {
    std::vector<simulator::LinkFilter> filters;
    for (size_t index = 0; index <= cluster_.get_node_count(); ++index) {
      const simulator::Host* peer = index < cluster_.get_node_count()
                                        ? &cluster_.get_host(index)
                                        : &cluster_.get_etcd().get_host();
      if (random_.draw_bool(0.4)) filters.push_back({&host, peer});
      if (random_.draw_bool(0.4)) filters.push_back({peer, &host});
    }
    const simulator::SimulatedNetwork::BlockId block =
        cluster_.get_network().block(std::move(filters));
    co_await sleep_for(duration);
    cluster_.get_network().unblock(block);
  }

  // Makes writers roll away from healthy members.
  Task<> drain_nodes(Duration duration) {
    for (const double probability : {0.5, 0.0}) {
      for (size_t index = 0; index < cluster_.get_log_node_count(); ++index) {
        cluster_.get_node(index).update_record([&](meta::NodeRecord& record) {
          record.set_is_draining(random_.draw_bool(probability));
        });
      }
      co_await sleep_for(duration);
    }
  }

  void set_node_state(size_t node_index, meta::NodeState state) {
    cluster_.get_node(node_index).update_record([&](auto& record) { record.set_state(state); });
  }

  Task<> fail_disk(size_t node_index, Duration duration) {
    simulator::SimulatedDisk& disk = cluster_.get_host(node_index).get_disk();
    const bool is_full = random_.draw_bool(0.4);
    if (is_full) {
      disk.get_options().capacity_bytes = disk.get_used_bytes();
    } else {
      disk.get_options().write_error_probability = disk.get_options().sync_error_probability = 0.2;
      if (node_index == lossy_nodes_[0]) disk.get_options().read_error_probability = 0.2;
    }
    co_await sleep_for(duration);
    disk.get_options() = {};
    if (!is_full) co_await crash_node(node_index, 1ms, false);
  }

  // A crash interrupts a start that is in progress; that start's own task then retries.
  Task<> crash_node(size_t node_index, Duration downtime, bool loses_data) {
    simulator::Host& host = cluster_.get_host(node_index);
    random_.draw_bool(0.5) ? host.kill() : host.cut_power();
    if (loses_data) {
      host.get_disk().roll_back(random_.draw_bool(0.3) ? simulator::SimulatedDisk::Snapshot()
                                                       : snapshots_[node_index]);
    }
    if (is_starting_[node_index]) co_return;
    is_starting_[node_index] = true;
    if (loses_data && random_.draw_bool(0.5)) set_node_state(node_index, meta::NODE_STATE_LOST);
    co_await sleep_for(downtime);
    while (!(co_await cluster_.start_node(node_index)).ok() || !host.is_running()) {
      co_await sleep_for(100ms);
    }
    is_starting_[node_index] = false;
    set_node_state(node_index, meta::NODE_STATE_UP);
  }

  // Declared before the cluster, whose tasks refer to it.
  std::deque<StreamModel> models_;
  LogCluster cluster_;
  simulator::Random& random_;
  StreamOptions options_;
  std::array<size_t, tolerated_loss_count> lossy_nodes_{};
  std::vector<simulator::SimulatedDisk::Snapshot> snapshots_;
  std::vector<bool> is_starting_;
  TaskGroup tasks_;
};

TEST(LogRandomFaultsTest, KeepsEveryAcknowledgedEntry) {
  const uint64_t first_seed = get_first_seed();
  const uint64_t seed_count = get_seed_count(60);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    EXPECT_OK(RandomFaultRun(seed).run()) << "seed=" << seed;
  }
}

TEST(LogRandomFaultsTest, KeepsEveryAcknowledgedEntryOfCodedBatches) {
  const uint64_t first_seed = get_first_seed();
  const uint64_t seed_count = get_seed_count(60);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    EXPECT_OK(RandomFaultRun(seed, {.min_coded_batch_size = 0}).run()) << "seed=" << seed;
  }
}

TEST(LogRandomFaultsTest, ReplaysSeedExactly) {
  const auto run_seed = [] {
    RandomFaultRun run(1);
    EXPECT_OK(run.run());
    return run.get_trace_digest();
  };
  const uint64_t first_digest = run_seed();
  EXPECT_EQ(run_seed(), first_digest);
}

}  // namespace
}  // namespace varve::log
