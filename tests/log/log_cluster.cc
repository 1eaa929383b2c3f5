#include "log/log_cluster.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/combinators.h"

namespace varve::log {
namespace {

Status check_entry(const RecoveredEntry& entry, ByteSpan payload, uint64_t expected_sequence) {
  const TestEntry expected = create_test_entry(expected_sequence, payload.size());
  if (std::ranges::equal(
          get_object_bytes(encode_entry(entry.header, payload, test_checksum_key)),
          get_object_bytes(encode_entry(expected.header, expected.payload, test_checksum_key)))) {
    return {};
  }
  return make_error(StatusCode::kInternal, "entry with sequence={} differs from entry {}",
                    entry.header.sequence, expected_sequence);
}

Task<Result<std::vector<RecoveredEntry>>> read_all_entries(RecoveredStream& stream) {
  std::vector<RecoveredEntry> entries;
  const auto read_disk = [&](size_t disk_index) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const auto disk_entries,
                              co_await stream.read_entries(DiskId{disk_index + 1}));
    entries.insert(entries.end(), disk_entries.begin(), disk_entries.end());
    co_return std::ranges::is_sorted(disk_entries, {},
                                     [](const auto& entry) { return entry.header.sequence; })
        ? Status()
        : make_error(StatusCode::kInternal, "disk_index={} is out of order", disk_index);
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(test_disk_count, test_disk_count, read_disk));
  std::ranges::sort(entries, {}, [](const auto& entry) { return entry.header.sequence; });
  co_return entries;
}

}  // namespace

Hash create_test_root(uint64_t folded_count) {
  Hash root;
  std::memcpy(root.bytes.data(), &folded_count, sizeof(folded_count));
  return root;
}

Task<Result<RecoveredRange>> recover_range(meta::NodeContext context, StreamId id,
                                           StreamOptions options) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto stream,
                            co_await RecoveredStream::recover(context, id, options));
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await read_all_entries(*stream));
  std::vector<PayloadLocation> locations;
  locations.reserve(entries.size());
  for (const RecoveredEntry& entry : entries) locations.push_back(entry.payload_location);
  VARVE_CO_ASSIGN_OR_RETURN(const auto payloads, co_await stream->read_payloads(locations));
  const uint64_t folded_count = stream->get_root().get_word(0);
  for (size_t index = 0; index < entries.size(); ++index) {
    VARVE_CO_RETURN_IF_ERROR(
        check_entry(entries[index], payloads[index], folded_count + index + 1));
  }
  co_return RecoveredRange{folded_count, folded_count + entries.size()};
}

LogNodeOptions create_small_log_options() {
  return {.directory = "/data/log",
          .capacity_bytes = 256 * mebibyte,
          .min_file_size = 64 * kibibyte,
          .max_file_size = 256 * kibibyte};
}

LogCluster::LogCluster(size_t log_node_count, uint64_t seed, LogNodeOptions options)
    : SimulatedCluster(seed, log_node_count + client_count,
                       [this](SimulatedNode& node) { return open_log_node(node); }),
      options_(std::move(options)),
      log_nodes_(log_node_count) {
  spdlog::set_level(spdlog::level::off);
  for (size_t index = 0; index < client_count; ++index) {
    get_client(index).update_record([](meta::NodeRecord& record) { record.clear_log_address(); });
  }
  const Status status = run(start_stopped_nodes());
  VARVE_CHECK(status.ok(), "cannot start the cluster: {}", status);
}

Task<Status> LogCluster::open_log_node(SimulatedNode& node) {
  if (node.get_record().log_address().empty()) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(
      auto log_node, co_await LogNode::open(node.get_context(), node.get_rpc_server(), options_));
  log_nodes_.at(get_value(node.get_id()) - 1) = &node.adopt_object(std::move(log_node));
  co_return Status();
}

StreamRecord LogCluster::get_stream_record(StreamId id) {
  return meta::parse_versioned<StreamRecord>(get_etcd().get_store().get(get_stream_key(id)))->value;
}

void LogCluster::restart_node(size_t node_index) {
  const Status status = run(start_node(node_index));
  VARVE_CHECK(status.ok(), "cannot start node_index={}: {}", node_index, status);
}

void LogCluster::wipe_node(size_t node_index) {
  get_host(node_index).kill();
  get_host(node_index).get_disk().wipe();
  restart_node(node_index);
}

void LogCluster::restart_log_nodes() {
  for (size_t index = 0; index < get_log_node_count(); ++index) restart_node(index);
}

std::pair<simulator::FileContents*, size_t> LogCluster::find_payload(size_t node_index,
                                                                     uint64_t sequence) {
  const Buffer payload = create_test_entry(sequence, TestStream::default_payload_size).payload;
  simulator::SimulatedDisk& disk = get_host(node_index).get_disk();
  for (const std::string& path : disk.list_files()) {
    simulator::FileContents& contents = disk.get_contents(path);
    const Buffer bytes = contents.read(0, contents.get_size());
    const size_t offset = to_string_view(bytes).find(to_string_view(payload));
    if (offset != std::string_view::npos) return {&contents, offset};
  }
  VARVE_CHECK(false, "node_index={} does not hold sequence={}", node_index, sequence);
  return {};
}

void LogCluster::make_entry_unreadable(size_t node_index, uint64_t sequence) {
  const auto [contents, offset] = find_payload(node_index, sequence);
  contents->make_page_unreadable(offset);
}

void LogCluster::damage_entry(size_t node_index, uint64_t sequence) {
  const auto [contents, offset] = find_payload(node_index, sequence);
  contents->flip_bit(offset, 0);
}

void LogCluster::tear_entry(size_t node_index, uint64_t sequence, uint64_t stale_sequence) {
  constexpr size_t sector_size = 512;
  const auto [contents, offset] = find_payload(node_index, sequence);
  const Buffer stale = create_test_entry(stale_sequence, TestStream::default_payload_size).payload;
  const Buffer frame = contents->read(align_down(offset, log_frame_alignment), log_frame_alignment);
  copy_bytes(stale.slice(sector_size - offset % log_frame_alignment), frame.data() + sector_size);
  contents->write(align_down(offset, log_frame_alignment), frame);
  contents->sync(contents->get_sync_point());
}

TestStream::TestStream(size_t log_node_count, StreamOptions options, LogNodeOptions log_options)
    : cluster_(log_node_count, 1, std::move(log_options)), options_(options) {
  SimulatedNode& node = cluster_.get_client(0);
  writer_ = &node.adopt_object(
      cluster_.run(node.call(StreamWriter::create(node.get_context(), 0, options_))));
  id_ = writer_->get_id();
  const StreamRecord record = get_record();
  for (const SegmentMember& member : record.segments(0).members()) {
    members_.push_back(member.node_id() - 1);
  }
  cluster_.run_for(5ms);
}

AppendedEntry TestStream::append_entry(uint32_t payload_size, WriteClass write_class) {
  const TestEntry entry = create_test_entry(batch_numbers_.size() + 1, payload_size);
  AppendedEntry appended = writer_->append(entry.header, entry.payload, write_class);
  batch_numbers_.push_back(appended.batch_number);
  return appended;
}

uint64_t TestStream::get_acknowledged_count() {
  if (writer_ != nullptr) durable_through_ = writer_->get_durable_batch_number();
  return std::ranges::upper_bound(batch_numbers_, durable_through_) - batch_numbers_.begin();
}

bool TestStream::wait_until_acknowledged(Duration time_limit) {
  return cluster_.run_until([&] { return get_acknowledged_count() == batch_numbers_.size(); },
                            time_limit);
}

Status TestStream::write_entries(size_t entry_count, uint32_t payload_size) {
  for (size_t index = 0; index < entry_count; ++index) {
    append_entry(payload_size);
    if (!wait_until_acknowledged()) {
      return make_error(StatusCode::kDeadlineExceeded, "sequence={} was not acknowledged",
                        batch_numbers_.size());
    }
  }
  return {};
}

Result<meta::Revision> TestStream::commit_fold(meta::Transaction transaction) {
  const FoldPoint fold_point{writer_->get_durable_batch_number(),
                             create_test_root(get_acknowledged_count())};
  return cluster_.run(
      cluster_.get_client(0).call(writer_->commit(std::move(transaction), fold_point)));
}

void TestStream::kill_writer() {
  get_acknowledged_count();
  writer_ = nullptr;
  get_writer_host().kill();
}

void TestStream::block_members(const simulator::Host& host,
                               std::initializer_list<size_t> member_indexes) {
  for (const size_t index : member_indexes) {
    cluster_.get_network().partition(host, get_member_host(index));
  }
}

void TestStream::block_writer_from_etcd() {
  cluster_.get_network().partition(get_writer_host(), cluster_.get_etcd().get_host());
}

Task<Result<RecoveredRange>> TestStream::start_recovery(size_t client_index) {
  SimulatedNode& node = cluster_.get_client(client_index);
  return node.call(recover_range(node.get_context(), id_, options_));
}

Result<RecoveredRange> TestStream::recover(size_t client_index) {
  return cluster_.run(start_recovery(client_index));
}

Status TestStream::check_range(const RecoveredRange& range) {
  if (range.entry_count >= get_acknowledged_count()) return {};
  return make_error(StatusCode::kDataLoss,
                    "recovered entry_count={} is below acknowledged_count={}", range.entry_count,
                    get_acknowledged_count());
}

Status TestStream::recover_and_check() {
  VARVE_ASSIGN_OR_RETURN(const RecoveredRange range, recover());
  return check_range(range);
}

}  // namespace varve::log
