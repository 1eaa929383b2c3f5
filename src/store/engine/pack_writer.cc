#include "store/engine/pack_writer.h"

#include <algorithm>
#include <numeric>

#include "base/metrics.h"
#include "base/safety_rule.h"

namespace varve::store {

namespace {

constexpr size_t max_spare_buffer_count = 2;
// Each commit has a buffer and is searched for duplicates, however small its objects are.
constexpr size_t max_queued_commit_count = 8;
constexpr uint64_t min_pack_count = 32;

uint64_t sum_bytes(std::span<const uint64_t> byte_counts) {
  return std::accumulate(byte_counts.begin(), byte_counts.end(), uint64_t{0});
}

}  // namespace

Task<Status> CommitSet::wait_until_durable() {
  for (const auto& [commit_number, outcome] : outcomes_) {
    VARVE_CO_RETURN_IF_ERROR(co_await outcome.wait_for_value());
  }
  co_return Status();
}

void PackWriter::start(PackId next_pack_id) {
  next_pack_id_ = next_pack_id;
  newest_pack_ = table_.get_last_pack_id();
  if (const PackState* pack = table_.find_pack(newest_pack_))
    newest_object_count_ = pack->object_count;
  tasks_.spawn(run_commits());
}

void PackWriter::set_pack_id_limit(PackId limit) {
  pack_id_limit_ = limit;
  has_new_pack_id_limit_.notify_all();
}

void PackWriter::append(const EncodedObject& object, Priority priority, CommitSet& commits) {
  // A repeated locator costs less than the search for it, and the newer entry replaces the older.
  Commit* commit = object.bytes.empty() ? &enqueue(object, priority, /*is_relocation=*/false)
                                        : find_queued_put(object.hash);
  if (commit == nullptr) {
    commit = &enqueue(object, priority, /*is_relocation=*/false);
    commit->put_hashes.insert({&commit->extent->get_entries().back().hash});
  }
  join_commit(*commit, priority, commits);
}

void PackWriter::relocate(const EncodedObject& object, const Location& source, Priority priority,
                          CommitSet& commits) {
  Commit& commit = enqueue(object, priority, /*is_relocation=*/true);
  commit.sources.push_back(source);
  join_commit(commit, priority, commits);
}

void PackWriter::join_commit(Commit& commit, Priority priority, CommitSet& commits) {
  commit.priority = std::min(commit.priority, priority);
  commits.add(commit.number, commit.outcome);
  if (is_commit_due()) has_due_commit_.notify_all();
}

Task<Status> PackWriter::rotate_pack() {
  Commit& commit = add_commit(commits_.end());
  commit.accepts_objects = false;
  commit.priority = Priority::client;
  has_due_commit_.notify_all();
  return commit.outcome.wait_for_value();
}

bool PackWriter::has_capacity(Priority priority) const {
  const size_t index = get_value(priority);
  const size_t commit_count = std::ranges::count_if(
      commits_, [&](const Commit& commit) { return commit.byte_counts[index] > 0; });
  return commit_count < max_queued_commit_count &&
         queued_byte_counts_[index] <=
             options_.max_queued_bytes * priority_weights[index] / priority_weights.front();
}

Task<> PackWriter::wait_for_capacity(Priority priority) {
  if (capacity_queue_.empty() && has_capacity(priority)) co_return;
  const Semaphore::Permit position = co_await capacity_queue_.enter_queue(priority);
  while (!has_capacity(priority)) co_await has_capacity_.wait();
}

uint64_t PackWriter::get_queued_bytes() const { return sum_bytes(queued_byte_counts_); }

bool PackWriter::has_open_garbage() const {
  const auto has_garbage = [&](const std::optional<OpenPack>& pack) {
    return pack && table_.find_pack(pack->pack_id)->live_count < pack->entries.size();
  };
  return has_garbage(pack_) || has_garbage(survivor_pack_);
}

uint64_t PackWriter::get_target_pack_size() const {
  return std::clamp(table_.get_file_bytes() / min_pack_count, options_.min_pack_size,
                    options_.max_pack_size);
}

PackWriter::Commit* PackWriter::find_queued_put(const Hash& hash) {
  for (Commit& commit : commits_) {
    if (commit.put_hashes.contains({&hash})) return &commit;
  }
  return nullptr;
}

PackWriter::Commit& PackWriter::add_commit(CommitIterator position) {
  has_commits_.notify_all();
  return *commits_.insert(position, Commit{.number = next_commit_number_++});
}

PackWriter::Commit& PackWriter::add_data_commit(CommitIterator position,
                                                const EncodedObject& object, bool is_relocation) {
  Buffer buffer;
  if (!spare_buffers_.empty()) {
    buffer = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
  }
  Commit& commit = add_commit(position);
  commit.extent.emplace(std::max(options_.max_commit_size, get_record_size(object.bytes.size())),
                        std::move(buffer));
  commit.is_relocation = is_relocation;
  if (!is_relocation) commit.put_hashes.reserve(last_put_count_);
  return commit;
}

// An expedited commit costs a sync, so it passes at least max_io_size bytes of other classes.
PackWriter::Commit* PackWriter::find_expedited_commit(const EncodedObject& object) {
  // An object does not pass a rotation.
  if (std::ranges::any_of(commits_, [](const Commit& commit) { return !commit.extent; }))
    return nullptr;
  auto position = commits_.end();
  uint64_t passed_bytes = 0;
  for (auto commit = commits_.begin(); commit != commits_.end(); ++commit) {
    if (commit->accepts_objects && position == commits_.end()) {
      if (commit->is_expedited && commit->extent->has_space_for(object)) return &*commit;
      if (!commit->is_expedited && !commit->follows_expedited) position = commit;
    }
    if (position != commits_.end())
      passed_bytes += sum_bytes(commit->byte_counts) - commit->byte_counts.front();
  }
  if (passed_bytes < options_.max_io_size) return nullptr;
  Commit& commit = add_data_commit(position, object, /*is_relocation=*/false);
  commit.is_expedited = true;
  position->follows_expedited = true;
  return &commit;
}

PackWriter::Commit& PackWriter::enqueue(const EncodedObject& object, Priority priority,
                                        bool is_relocation) {
  Commit* commit =
      priority == Priority::client && !is_relocation ? find_expedited_commit(object) : nullptr;
  if (commit == nullptr) {
    const auto last = std::find_if(commits_.rbegin(), commits_.rend(), [&](const Commit& other) {
      return !other.accepts_objects ||
             (other.is_relocation == is_relocation && !other.is_expedited);
    });
    const bool has_space =
        last != commits_.rend() && last->accepts_objects && last->extent->has_space_for(object);
    commit = has_space ? &*last : &add_data_commit(commits_.end(), object, is_relocation);
  }
  commit->extent->add_object(object);
  commit->byte_counts[get_value(priority)] += get_packed_size(object.bytes.size());
  queued_byte_counts_[get_value(priority)] += get_packed_size(object.bytes.size());
  return *commit;
}

bool PackWriter::is_commit_due() const {
  const Commit& commit = commits_.front();
  // Repair and compaction wait for each commit, so they are deferred only to spare other work.
  const bool is_deferrable =
      commit.priority == Priority::fold || device_.is_contended(commit.priority);
  return commits_.size() > 1 || !is_deferrable ||
         sum_bytes(commit.byte_counts) >= options_.max_commit_size / 2;
}

// Commits are written in order, so the first inherits the priority of those behind it.
Priority PackWriter::get_write_priority() const {
  const Priority priority = std::ranges::min_element(commits_, {}, &Commit::priority)->priority;
  // A longer queue would make the senders hedge, which adds to the load.
  const bool is_behind = get_queued_bytes() >= options_.max_queued_bytes / 2;
  return priority == Priority::fold && is_behind ? Priority::client : priority;
}

Task<Status> PackWriter::write_extent(File& file, uint64_t offset, Buffer extent) {
  for (uint64_t position = 0; position < extent.size();) {
    const Priority priority = get_write_priority();
    const Buffer piece =
        extent.slice(position, std::min(device_.get_step_size(priority, options_.max_write_size),
                                        extent.size() - position));
    // The sender deletes its log once the put is acknowledged.
    const bool is_synced = position + piece.size() == extent.size() &&
                           is_rule_enforced("store.sync_before_acknowledging");
    Task<Status> write = is_synced ? file.write_and_sync(offset + position, piece)
                                   : file.write(offset + position, piece, Durability::unsynced);
    VARVE_CO_RETURN_IF_ERROR(co_await write);
    position += piece.size();
  }
  co_return Status();
}

Task<> PackWriter::run_commits() {
  prometheus::Counter& written_bytes =
      get_counter("varve_store_pack_written_bytes_total", "Bytes appended to packs.");
  Scheduler& scheduler = Scheduler::get_current();
  MonotonicTime deferral_deadline;
  while (true) {
    while (commits_.empty()) co_await has_commits_.wait();
    co_await scheduler.wait_for_end_of_iteration();
    if (!is_commit_due() && scheduler.get_monotonic_time() < deferral_deadline) {
      co_await has_due_commit_.wait_until(deferral_deadline);
      co_await scheduler.wait_for_end_of_iteration();
    }
    // All nodes get their shares of a put at once. Without jitter, those that share a device or a
    // switch port would keep committing at the same moments.
    const int64_t percent = 50 + static_cast<int64_t>(Runtime::get_current().get_random() % 100);
    deferral_deadline =
        scheduler.get_monotonic_time() + options_.deferred_commit_interval * percent / 100;
    Commit& commit = commits_.front();
    commit.accepts_objects = false;
    const Status status = co_await execute_commit(commit);
    if (status.ok()) written_bytes.Increment(sum_bytes(commit.byte_counts));
    if (commit.extent && spare_buffers_.size() < max_spare_buffer_count) {
      spare_buffers_.push_back(commit.extent->take_buffer());
    }
    if (!commit.put_hashes.empty()) last_put_count_ = commit.put_hashes.size();
    for (size_t index = 0; index < priority_count; ++index)
      queued_byte_counts_[index] -= commit.byte_counts[index];
    commit.outcome.set_value(status);
    commits_.pop_front();
    has_capacity_.notify_all();
    if (pack_ && (is_full(pack_) || is_full(survivor_pack_) ||
                  Runtime::get_current().should_inject_fault("store.seal_pack_early"))) {
      // The objects are durable without a footer, and the next commit reports a failed device.
      (co_await seal_packs()).IgnoreError();
    }
  }
}

Task<Status> PackWriter::execute_commit(Commit& commit) {
  VARVE_CO_RETURN_IF_ERROR(files_.get_device_status());
  if (!commit.extent) {
    if (pack_) VARVE_CO_RETURN_IF_ERROR(ignore_full_device(co_await seal_packs()));
    co_return co_await create_put_pack();
  }
  if (!pack_) VARVE_CO_RETURN_IF_ERROR(co_await create_put_pack());
  if (commit.is_relocation && !survivor_pack_) {
    const PackId pack_id{get_value(pack_->pack_id) - 1};
    VARVE_CO_RETURN_IF_ERROR(co_await create_pack(pack_id, survivor_pack_));
  }
  OpenPack& pack = commit.is_relocation ? *survivor_pack_ : *pack_;
  ExtentHeader header = make_extent_header(pack, ExtentKind::data);
  header.first_ordinal = pack.entries.size();
  const Buffer extent = commit.extent->finish(header);
  const Status status =
      files_.check_write(co_await write_extent(*pack.file, header.offset, extent));
  if (!status.ok()) co_return co_await abandon_packs(pack, status);
  publish_objects(pack, header, commit);
  co_return Status();
}

ExtentHeader PackWriter::make_extent_header(const OpenPack& pack, ExtentKind kind) const {
  return {.version = keyed_extent_version,
          .salt = files_.get_store_id(),
          .pack_id = pack.pack_id,
          .kind = kind,
          .offset = static_cast<uint32_t>(pack.size)};
}

void PackWriter::publish_objects(OpenPack& pack, const ExtentHeader& header, const Commit& commit) {
  const std::span<const PackEntry> entries = commit.extent->get_entries();
  pack.size += header.size;
  pack.entries.insert(pack.entries.end(), entries.begin(), entries.end());
  newest_object_count_ = pack_->entries.size();
  files_.consume_space(pack.directory_index, header.size);
  table_.extend_pack(pack.pack_id, entries, pack.size);
  if (!commit.is_relocation && is_rule_enforced("store.mark_on_put_and_probe")) {
    table_.mark_tail({pack.pack_id, header.first_ordinal});
  }
  // The payloads have displaced the index from the cache.
  constexpr size_t distance = 2 * prefetch_distance;
  for (const PackEntry& entry : entries.first(std::min(distance, entries.size())))
    index_.prefetch(entry.hash);
  for (uint32_t index = 0; index < entries.size(); ++index) {
    if (index + distance < entries.size()) index_.prefetch(entries[index + distance].hash);
    const PackEntry& entry = entries[index];
    const Location location{pack.pack_id, header.first_ordinal + index, entry.offset,
                            entry.stored_size};
    if (commit.is_relocation && !table_.is_live(commit.sources[index])) {
      table_.mark_deleted(location);
      continue;
    }
    if (commit.is_relocation) table_.supersede(commit.sources[index], location);
    index_.insert({entry.hash, location});
  }
}

Task<Status> PackWriter::create_put_pack() {
  if (next_pack_id_ >= PackId{UINT32_MAX - 1}) {
    co_return make_error(StatusCode::kResourceExhausted,
                         "the store of directory={} has used all pack ids; empty its directories",
                         options_.directories.front());
  }
  while (get_next(next_pack_id_) >= pack_id_limit_ &&
         is_rule_enforced("store.pack_ids_are_reserved")) {
    co_await has_new_pack_id_limit_.wait();
  }
  const PackId pack_id = get_next(next_pack_id_);
  next_pack_id_ = get_next(pack_id);
  VARVE_CO_RETURN_IF_ERROR(co_await create_pack(pack_id, pack_));
  newest_pack_ = pack_id;
  newest_object_count_ = 0;
  co_return Status();
}

Task<Status> PackWriter::create_pack(PackId pack_id, std::optional<OpenPack>& pack) {
  const size_t directory_index = files_.get_emptiest_directory();
  VARVE_CO_ASSIGN_OR_RETURN(
      auto file, co_await files_.create_file(FileKind::pack, get_value(pack_id), directory_index));
  pack = OpenPack{.pack_id = pack_id, .directory_index = directory_index, .file = std::move(file)};
  table_.open_pack(pack_id, directory_index);
  const Status status = co_await files_.sync_directory(directory_index);
  if (!status.ok()) co_return co_await abandon_packs(*pack, status);
  co_return Status();
}

bool PackWriter::is_full(const std::optional<OpenPack>& pack) const {
  return pack && (pack->size >= get_target_pack_size() ||
                  pack->entries.size() + ExtentBuilder::max_object_count > max_pack_object_count);
}

Task<Status> PackWriter::write_footer(OpenPack& pack) {
  if (pack.entries.empty()) co_return Status();
  ExtentHeader header = make_extent_header(pack, ExtentKind::footer);
  header.size = align_up(compute_directory_size(header.version, pack.entries), io_alignment);
  const Buffer footer = Buffer::allocate_aligned(header.size);
  std::ranges::fill(footer, std::byte{0});
  encode_extent_directory(header, pack.entries, footer.get_span());
  const Status status =
      files_.check_write(co_await pack.file->write_and_sync(header.offset, footer));
  if (!status.ok()) co_return co_await abandon_packs(pack, status);
  files_.consume_space(pack.directory_index, header.size);
  table_.extend_pack(pack.pack_id, {}, pack.size + header.size);
  co_return Status();
}

Task<Status> PackWriter::seal_packs() {
  if (survivor_pack_) VARVE_CO_RETURN_IF_ERROR(co_await write_footer(*survivor_pack_));
  VARVE_CO_RETURN_IF_ERROR(co_await write_footer(*pack_));
  close_packs();
  co_return Status();
}

Task<Status> PackWriter::abandon_packs(OpenPack& pack, Status write_status) {
  if (absl::IsResourceExhausted(write_status)) {
    files_.consume_space(pack.directory_index, UINT64_MAX);
    const Status status = files_.check_write(co_await pack.file->truncate(pack.size));
    if (!status.ok()) write_status = status;
  }
  close_packs();
  co_return write_status;
}

void PackWriter::close_packs() {
  if (survivor_pack_) table_.close_pack(survivor_pack_->pack_id);
  table_.close_pack(pack_->pack_id);
  index_.finish_pack(pack_->pack_id);
  survivor_pack_.reset();
  pack_.reset();
}

}  // namespace varve::store
