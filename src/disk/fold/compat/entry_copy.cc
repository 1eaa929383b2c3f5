#include "disk/fold/compat/entry_copy.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <set>

#include "log/failure_domains.h"
#include "log/payload_compression.h"
#include "log/stream_redundancy.h"
#include "meta/gc_epoch.h"
#include "runtime/combinators.h"

namespace varve::disk {

namespace {

// The copy blocks its stream's folds, and only a fold may be able to free log space for it.
constexpr Duration progress_timeout = 5s;
// Lets the controller delete an abandoned or replaced copy before the next one takes log space.
constexpr Duration copy_retry_delay = 15s;

Task<Result<std::unique_ptr<log::StreamWriter>>> create_writer(ServerContext& context) {
  co_return co_await log::StreamWriter::create(context, context.thread_index,
                                               context.options.stream);
}

Task<Status> wait_for_next_batch(log::StreamWriter& writer) {
  const BatchNumber durable_batch = writer.get_durable_batch_number();
  while (writer.get_durable_batch_number() == durable_batch) {
    if (writer.is_fenced()) co_return absl::AbortedError("the copy of the entries was fenced");
    co_await writer.wait_for_progress();
  }
  co_return Status();
}

struct WrittenCopy {
  StreamId stream_id{};
  bool is_in_one_domain = false;
};

// Returns a stream that has the entries through last_sequence durably, and no writer.
Task<Result<WrittenCopy>> write_copy(StreamState& stream, OwnedDisk& disk,
                                     SequenceNumber last_sequence) {
  ServerContext& context = stream.context;
  // A writer requires a second failure domain only while one is available.
  bool lacked_second_domain = !log::has_two_available_domains(context);
  VARVE_CO_ASSIGN_OR_RETURN(const auto writer,
                            co_await run_with_timeout(progress_timeout, create_writer(context)));
  stream.copy_stream_id = writer->get_id();
  uint64_t in_flight_bytes = 0;
  for (auto sequence = disk.unfolded.get_folded_sequence(); sequence < last_sequence;) {
    sequence = get_next(sequence);
    auto [header, payload, hashes] = disk.unfolded.get_entry(sequence);
    header.disk_epoch = disk.get_epoch();
    if (header.operation == Operation::write && !header.has_reference) {
      payload = log::read_payload_range(payload, header.length, 0, header.length);
    }
    const BatchNumber batch =
        writer->append(header, payload, log::WriteClass::synchronous).batch_number;
    in_flight_bytes += Backlog::compute_entry_bytes(header);
    if (in_flight_bytes >= context.options.max_disk_in_flight_bytes || sequence == last_sequence) {
      while (writer->get_durable_batch_number() < batch) {
        VARVE_CO_RETURN_IF_ERROR(
            co_await run_with_timeout(progress_timeout, wait_for_next_batch(*writer)));
        lacked_second_domain |= !log::has_two_available_domains(context);
      }
      in_flight_bytes = 0;
    }
  }
  co_return WrittenCopy{writer->get_id(),
                        lacked_second_domain || writer->has_single_domain_batches()};
}

// Returns the conditions under which a record may name the stream copy_id in place of the others.
Task<Result<meta::Transaction>> prepare_transaction(StreamState& stream, StreamId copy_id,
                                                    MarkReferences mark_references) {
  ServerContext& context = stream.context;
  // A running cycle does not know the copy, and skips the streams that no record names any more.
  VARVE_CO_ASSIGN_OR_RETURN(const GcEpoch gc_epoch, co_await meta::read_gc_epoch(context.meta));
  VARVE_CO_RETURN_IF_ERROR(co_await mark_references(gc_epoch));
  // The controller deletes a stream that it has once seen fenced and unnamed.
  VARVE_CO_ASSIGN_OR_RETURN(const auto copy,
                            co_await read_record<log::StreamRecord>(
                                context.meta, log::get_stream_key(copy_id), ReadMode::current));
  if (!copy.exists() || copy.value.is_fenced()) {
    co_return absl::AbortedError("the copy of the entries was fenced");
  }
  meta::Transaction transaction;
  meta::require_gc_epoch(transaction, gc_epoch);
  transaction.require_revision(log::get_stream_key(copy_id), copy.revision);
  co_return transaction;
}

// Fails with kAborted while an operation runs on the disk.
Task<Status> copy_unfolded_entries(StreamState& stream, std::shared_ptr<OwnedDisk> disk,
                                   MarkReferences mark_references) {
  // An operation may be waiting for a fold, so waiting for it here could last until its timeout.
  const std::optional<Semaphore::Permit> lock = disk->operation_mutex.try_acquire();
  if (!lock || disk->is_closed()) co_return absl::AbortedError("an operation runs on the disk");
  const SequenceNumber last_sequence = disk->unfolded.get_visible_sequence();
  VARVE_CO_RETURN_IF_ERROR(
      co_await disk->recovered.load_payloads_through(disk->unfolded, last_sequence));
  const absl::Cleanup end_copy = [&] { stream.copy_stream_id = {}; };
  VARVE_CO_ASSIGN_OR_RETURN(const WrittenCopy copy,
                            co_await write_copy(stream, *disk, last_sequence));
  const StreamId copy_id = copy.stream_id;
  VARVE_CO_ASSIGN_OR_RETURN(meta::Transaction transaction,
                            co_await prepare_transaction(stream, copy_id, mark_references));

  DiskRecord record = disk->record.value;
  record.clear_fenced_streams();
  FencedStream& entries = *record.add_fenced_streams();
  entries.set_stream_id(get_value(copy_id));
  entries.set_epoch(record.epoch());
  entries.set_last_sequence(get_value(last_sequence));
  transaction.put(get_disk_key(disk->get_id()), disk->record.revision, record.SerializeAsString());
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision,
                            co_await stream.writer->commit(std::move(transaction), std::nullopt));
  disk->record = {std::move(record), revision};
  disk->fold_failure.copy.last_sequence = last_sequence;
  disk->fold_failure.copy.is_in_one_domain = copy.is_in_one_domain;
  spdlog::warn("copied the entries that cannot be folded disk={} stream_id={} last_sequence={}",
               disk->record.value.name(), copy_id, last_sequence);
  // The controller fences the copy, since the probes of its stream are denied from now on.
  co_return Status();
}

Task<Result<bool>> has_impaired_copy(ServerContext& context, const OwnedDisk& disk) {
  if (disk.fold_failure.copy.is_in_one_domain && log::has_two_available_domains(context)) {
    co_return true;
  }
  VARVE_CO_ASSIGN_OR_RETURN(const auto log_nodes,
                            co_await log::list_log_node_records(context.meta));
  const auto fenced_streams = disk.record.value.fenced_streams();
  for (const FencedStream& entries : fenced_streams) {
    const std::string key = log::get_stream_key(StreamId{entries.stream_id()});
    VARVE_CO_ASSIGN_OR_RETURN(const auto copy, co_await read_record<log::StreamRecord>(
                                                   context.meta, key, ReadMode::current));
    const auto& nodes = context.membership.get_nodes();
    if (!log::find_impaired_holders(copy.value, nodes, log_nodes).empty()) co_return true;
    // Every holder is in nodes, since an unknown one counts as impaired.
    for (const log::SegmentMember& holder : log::list_batch_holders(copy.value)) {
      const meta::NodeRecord& node = nodes.at(NodeId{holder.node_id()});
      if (node.is_draining() || node.is_removed()) co_return true;
    }
  }
  co_return false;
}

// Until a copy succeeds the disk is folded like any other, since only that frees its log space.
Task<Status> copy_or_include_disk(StreamState& stream, std::shared_ptr<OwnedDisk> disk,
                                  MarkReferences mark_references) {
  FoldFailure& failure = disk->fold_failure;
  if (stream.context.runtime.get_monotonic_time() >= failure.copy.next_copy_time) {
    const Status status = co_await copy_unfolded_entries(stream, disk, mark_references);
    if (status.ok()) co_return status;
    if (absl::IsAborted(status)) {
      co_return make_error(StatusCode::kUnavailable, "{}, and its entries were not copied: {}",
                           failure.error, status);
    }
    spdlog::warn("cannot copy the entries that cannot be folded disk={} error={}",
                 disk->record.value.name(), status);
    failure.copy.next_copy_time = stream.context.get_deadline(copy_retry_delay);
  }
  failure.is_skipped = false;
  co_return Status();
}

// A failure leaves the former copy in place, so it does not fail the fold.
Task<> repair_copy(StreamState& stream, std::shared_ptr<OwnedDisk> disk,
                   MarkReferences mark_references) {
  FoldFailure& failure = disk->fold_failure;
  if (stream.context.runtime.get_monotonic_time() < failure.copy.next_repair_time) co_return;
  if (!(co_await has_impaired_copy(stream.context, *disk)).value_or(false)) co_return;
  if (const Status status = co_await copy_unfolded_entries(stream, disk, mark_references);
      !status.ok()) {
    spdlog::warn("cannot repair the copy of the entries that cannot be folded disk={} error={}",
                 disk->record.value.name(), status);
  }
  failure.copy.next_repair_time = stream.context.get_deadline(copy_retry_delay);
}

}  // namespace

Task<Status> update_entry_copy(StreamState& stream, std::shared_ptr<OwnedDisk> disk,
                               MarkReferences mark_references) {
  if (disk->unfolded.get_visible_sequence() > disk->fold_failure.copy.last_sequence)
    co_return co_await copy_or_include_disk(stream, disk, mark_references);
  co_await repair_copy(stream, disk, mark_references);
  co_return Status();
}

bool has_single_domain_copy(const ServerContext& context, const OwnedDisk& disk) {
  if (!disk.fold_failure.copy.is_in_one_domain || disk.record.value.has_stored_entries() ||
      disk.fold_failure.copy.last_sequence <= disk.unfolded.get_folded_sequence()) {
    return false;
  }
  std::set<std::string> domains;
  for (const auto& [node_id, node] : context.membership.get_nodes()) {
    if (!node.log_address().empty() && !node.is_removed()) domains.insert(node.failure_domain());
  }
  return domains.size() > 1;
}

}  // namespace varve::disk
