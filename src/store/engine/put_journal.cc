#include "store/engine/put_journal.h"

#include "runtime/runtime.h"
#include "store/record_key.h"

namespace varve::store {

namespace {

constexpr size_t max_file_count = 64;
constexpr size_t max_listed_hash_count = 16 * 1024 * 1024;
// Lets concurrent requests share a sync.
constexpr Duration min_commit_interval = 2ms;

struct JournalHeader {
  PutTimestamp previous_timestamp;  // No request that began before this file had a later one.
  WriteMark start_mark;
};

struct JournalFile {
  std::optional<JournalHeader> header;  // Empty if the file's first write was torn.
  std::vector<Hash> hashes;
};

// Each frame is synced before the next is written, so only the last one can be torn.
Result<JournalFile> decode_journal_file(const Buffer& bytes) {
  JournalFile file;
  bool has_invalid_frame = false;
  for (size_t offset = 0; offset < bytes.size();) {
    const Result<Buffer> payload = decode_envelope(FileKind::journal, bytes.slice(offset));
    if (!payload.ok()) {
      has_invalid_frame = true;
      offset += io_alignment;
      continue;
    }
    if (has_invalid_frame) {
      return make_error(StatusCode::kDataLoss, "the journal is damaged before offset={}", offset);
    }
    ByteReader reader(*payload);
    if (offset == 0) file.header = reader.read<JournalHeader>();
    while (reader.get_remaining_size() >= sizeof(Hash)) file.hashes.push_back(reader.read<Hash>());
    offset += get_envelope_size(payload->size());
  }
  return file;
}

Task<Result<JournalFile>> read_journal_file(StoreFiles& files, uint64_t number) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto file, co_await files.open_file(FileKind::journal, number));
  VARVE_CO_ASSIGN_OR_RETURN(const uint64_t size, co_await file->get_size());
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await read_with_retries(*file, 0, size));
  co_return decode_journal_file(bytes);
}

}  // namespace

Task<Result<HashesByPartition>> list_hashes(const RecentPuts& puts, const PartitionSet& partitions,
                                            const PackTable& table, PackReader& reader) {
  HashesByPartition hashes(partition_count);
  size_t hash_count = 0;
  const auto add_hash = [&](const Hash& hash) {
    if (!partitions[get_partition(hash)] || is_fragment_key(hash)) return;
    hashes[get_partition(hash)].push_back(hash);
    ++hash_count;
  };
  std::ranges::for_each(puts.duplicates, add_hash);
  for (const PackId pack_id : table.list_packs()) {
    if (to_write_mark({get_next(pack_id)}) <= puts.start_mark) continue;
    if (hash_count > max_listed_hash_count) {
      co_return make_error(StatusCode::kNotFound, "hash_count={} is too large to list", hash_count);
    }
    VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await reader.read_live_entries(pack_id));
    for (const IndexEntry& entry : entries) {
      if (to_write_mark(entry.location) >= puts.start_mark) add_hash(entry.hash);
    }
  }
  for (std::vector<Hash>& partition_hashes : hashes) {
    if (partition_hashes.size() < 2) continue;
    std::ranges::sort(partition_hashes);
    partition_hashes.erase(std::ranges::unique(partition_hashes).begin(), partition_hashes.end());
    co_await yield_if_due(Priority::repair);
  }
  co_return hashes;
}

Task<Status> PutJournal::open() {
  VARVE_CO_ASSIGN_OR_RETURN(const auto files, co_await files_.list_files(FileKind::journal));
  for (const auto& [number, directory_index] : files) {
    file_numbers_.push_back(number);
    next_file_number_ = number + 1;
  }
  tasks_.spawn(run_commits());
  co_return Status();
}

Task<Status> PutJournal::record_duplicates(PutTimestamp timestamp, std::vector<Hash> hashes) {
  if (timestamp == PutTimestamp{}) co_return Status();
  // Losing a rotation only makes find_recent_puts start at an earlier file.
  const bool must_wait = !hashes.empty() || !is_writable_;
  if (!must_wait && !is_rotation_due()) co_return Status();
  queued_hashes_.insert(queued_hashes_.end(), hashes.begin(), hashes.end());
  if (!next_commit_) next_commit_.emplace();
  has_commit_.notify_all();
  if (!must_wait) co_return Status();
  co_return co_await next_commit_->wait_for_value();
}

Task<std::optional<RecentPuts>> PutJournal::find_recent_puts(PutTimestamp timestamp) {
  RecentPuts puts{.start_mark = WriteMark{UINT64_MAX}};
  for (uint64_t number = next_file_number_; number-- > 0;) {
    const Result<JournalFile> file = co_await read_journal_file(files_, number);
    if (!file.ok()) break;
    puts.duplicates.insert(puts.duplicates.end(), file->hashes.begin(), file->hashes.end());
    if (!file->header) continue;
    // Damage can lower the write mark between two processes.
    puts.start_mark = std::min(puts.start_mark, file->header->start_mark);
    if (file->header->previous_timestamp < timestamp) co_return puts;
  }
  co_return std::nullopt;
}

bool PutJournal::is_rotation_due() const {
  const Duration age = Scheduler::get_current().get_monotonic_time() - rotation_time_;
  return !is_writable_ || file_size_ >= options_.min_pack_size ||
         (age >= options_.journal_rotation_interval && newest_timestamp_ > rotation_timestamp_);
}

Task<> PutJournal::run_commits() {
  while (true) {
    while (!next_commit_) co_await has_commit_.wait();
    const MonotonicTime start_time = Scheduler::get_current().get_monotonic_time();
    const Future<Status> commit = *std::exchange(next_commit_, std::nullopt);
    Status status = co_await commit_hashes(std::exchange(queued_hashes_, {}));
    // A full device must still respond to probes. Without files, a comparison covers all objects.
    if (absl::IsResourceExhausted(status)) status = co_await discard_files();
    is_writable_ = status.ok();
    commit.set_value(status);
    co_await sleep_until(start_time + min_commit_interval);
  }
}

Task<Status> PutJournal::commit_hashes(std::vector<Hash> hashes) {
  if (is_rotation_due()) VARVE_CO_RETURN_IF_ERROR(co_await rotate_file());
  if (hashes.empty() || file_ == nullptr) co_return Status();
  co_return co_await append_frame(std::as_bytes(std::span(hashes)));
}

Task<Status> PutJournal::rotate_file() {
  rotation_time_ = Scheduler::get_current().get_monotonic_time();
  rotation_timestamp_ = newest_timestamp_;
  start_mark_ = writer_.get_write_mark();
  const JournalHeader header{rotation_timestamp_, start_mark_};
  // The file gets its name after its header is durable. Otherwise a crash could leave the header of
  // a deleted file in it. Stale frames after the header only add hashes to a comparison.
  VARVE_CO_RETURN_IF_ERROR(co_await files_.save_envelope(
      FileKind::journal, next_file_number_, Buffer::copy_from(get_object_bytes(header))));
  file_numbers_.push_back(next_file_number_++);
  file_size_ = get_envelope_size(sizeof(header));
  VARVE_CO_ASSIGN_OR_RETURN(file_,
                            co_await files_.open_file(FileKind::journal, file_numbers_.back()));
  co_return co_await remove_oldest_files(max_file_count);
}

Task<Status> PutJournal::append_frame(ByteSpan payload) {
  const Buffer frame = encode_envelope(FileKind::journal, payload);
  const uint64_t offset = std::exchange(file_size_, file_size_ + frame.size());
  co_return files_.check_write(co_await file_->write(offset, frame, Durability::synced));
}

Task<Status> PutJournal::remove_oldest_files(size_t kept_count) {
  for (; file_numbers_.size() > kept_count; file_numbers_.pop_front()) {
    VARVE_CO_RETURN_IF_ERROR(co_await files_.remove_file(FileKind::journal, file_numbers_.front()));
  }
  co_return Status();
}

Task<Status> PutJournal::discard_files() {
  file_.reset();
  file_size_ = 0;
  // An older file that survived a power loss without the newest one would pass for the newest.
  for (const size_t kept_count : {1, 0}) {
    VARVE_CO_RETURN_IF_ERROR(co_await remove_oldest_files(kept_count));
    VARVE_CO_RETURN_IF_ERROR(co_await files_.sync_directory());
  }
  co_return Status();
}

}  // namespace varve::store
