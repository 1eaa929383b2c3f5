#include "history_model/model_disk.h"

#include <set>

#include "history/history_queries.h"

namespace varve::history {

namespace {

Buffer create_model_contents(uint64_t content_id) {
  const bool is_whole_block = content_id >= first_whole_block_content_id;
  Buffer contents = Buffer::allocate_zeroed(is_whole_block ? block_size : sizeof(content_id));
  copy_bytes(get_object_bytes(content_id), contents.data());
  return contents;
}

Status make_mismatch_error(SequenceNumber sequence, std::string_view subject) {
  return make_error(StatusCode::kInternal, "{} differs from the model at sequence={}", subject,
                    sequence);
}

Task<Status> verify_runs(const BlockMap& map, const ModelState& state, SequenceNumber sequence) {
  const uint64_t block_count = divide_rounding_up(state.size_bytes, block_size);
  for (uint64_t block = 0; block < block_count;) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto runs, co_await map.get_runs(block, block_count - block));
    for (const BlockRun& run : runs) {
      const uint64_t stored_count = std::distance(
          state.blocks.lower_bound(block), state.blocks.lower_bound(block + run.block_count));
      block += run.block_count;
      if (stored_count != (run.is_zero ? 0 : run.block_count) || block > block_count) {
        co_return make_mismatch_error(sequence, "a run");
      }
    }
  }
  co_return Status();
}

bool are_equal(const HistoryEntry& left, const HistoryEntry& right) {
  const auto get_fields = [](const HistoryEntry& entry) {
    return std::tie(entry.sequence, entry.timestamp, entry.operation, entry.offset, entry.length,
                    entry.block_hashes, entry.compressed_percent);
  };
  return get_fields(left) == get_fields(right);
}

}  // namespace

Buffer create_model_block(uint64_t content_id) { return create_model_contents(content_id); }

Hash get_model_hash(uint64_t content_id) {
  return content_id == 0 ? Hash{} : compute_hash(create_model_contents(content_id));
}

Task<Result<std::unique_ptr<ModelDisk>>> ModelDisk::open_new_head(std::unique_ptr<ModelDisk> disk,
                                                                  Checkpoint checkpoint,
                                                                  meta::ClusterTime now,
                                                                  store::ObjectWriter& writer,
                                                                  DiskId image_id) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const Hash hash,
      co_await create_disk_head(disk->context_, std::move(checkpoint), now, writer, image_id));
  VARVE_CO_RETURN_IF_ERROR(co_await writer.flush());
  VARVE_CO_ASSIGN_OR_RETURN(disk->history_,
                            co_await DiskHistory::open(disk->context_, hash, disk->options_));
  co_return disk;
}

Task<Result<std::unique_ptr<ModelDisk>>> ModelDisk::create_empty(HistoryContext& context,
                                                                 uint64_t size_bytes,
                                                                 meta::ClusterTime now,
                                                                 store::ObjectWriter& writer,
                                                                 HistoryOptions options) {
  return open_new_head(
      std::make_unique<ModelDisk>(context, options, ModelState{.size_bytes = size_bytes}),
      {.size_bytes = size_bytes}, now, writer, {});
}

Task<Result<std::unique_ptr<ModelDisk>>> ModelDisk::create_clone(SequenceNumber sequence,
                                                                 meta::ClusterTime now,
                                                                 store::ObjectWriter& writer,
                                                                 DiskId image_id) {
  VARVE_CO_ASSIGN_OR_RETURN(Checkpoint checkpoint,
                            co_await write_checkpoint_at(context_, get_head(), sequence, writer));
  co_return co_await open_new_head(
      std::make_unique<ModelDisk>(context_, options_, get_state(sequence)), std::move(checkpoint),
      now, writer, image_id);
}

HistoryEntry& ModelDisk::add_entry(WallTime time, Operation operation, uint64_t offset,
                                   uint64_t length) {
  states_.push_back(states_.back());
  return entries_.emplace_back(HistoryEntry{.sequence = SequenceNumber{entries_.size() + 1},
                                            .timestamp = time,
                                            .operation = operation,
                                            .offset = offset,
                                            .length = length});
}

void ModelDisk::set_block(HistoryEntry& entry, uint64_t block, uint64_t content_id) {
  entry.block_hashes.push_back(get_model_hash(content_id));
  states_.back().blocks.erase(block);
  if (content_id == 0) return;
  states_.back().blocks[block] = entry.block_hashes.back();
  unfolded_content_ids_.push_back(content_id);
}

void ModelDisk::add_write(WallTime time, uint64_t offset, uint64_t length,
                          uint64_t first_content_id) {
  HistoryEntry& entry = add_entry(time, Operation::write, offset, length);
  entry.compressed_percent = first_content_id % 101;
  for (uint64_t block = offset / block_size; block * block_size < offset + length; ++block) {
    set_block(entry, block,
              first_content_id == 0 ? 0 : first_content_id + entry.block_hashes.size());
  }
}

void ModelDisk::add_trim(WallTime time, uint64_t offset, uint64_t length,
                         uint64_t edge_content_id) {
  HistoryEntry& entry = add_entry(time, Operation::trim, offset, length);
  const auto is_covered = [&](uint64_t block) {
    return block * block_size >= offset && (block + 1) * block_size <= offset + length;
  };
  std::erase_if(states_.back().blocks, [&](const auto& item) { return is_covered(item.first); });
  for (const uint64_t block : std::set{offset / block_size, (offset + length - 1) / block_size}) {
    if (!is_covered(block)) set_block(entry, block, edge_content_id);
  }
}

void ModelDisk::add_resize(WallTime time, uint64_t size_bytes) {
  add_entry(time, Operation::resize, 0, size_bytes);
  states_.back().size_bytes = size_bytes;
}

void ModelDisk::add_restore(WallTime time, SequenceNumber sequence) {
  const HistoryEntry& entry =
      add_entry(time, Operation::restore, 0, get_state(sequence).size_bytes);
  restore_sources_[entry.sequence] = sequence;
  states_.back() = get_state(sequence);
}

SequenceNumber ModelDisk::draw_retained_sequence(simulator::Random& random) const {
  if (random.draw_bool(0.2)) return get_head().oldest_sequence;
  return SequenceNumber{random.draw_between(get_value(get_head().oldest_sequence),
                                            get_value(get_head().last_sequence))};
}

void ModelDisk::add_random_entry(WallTime time, simulator::Random& random, uint64_t content_count) {
  const uint64_t size_bytes = states_.back().size_bytes;
  const uint64_t unit = random.draw_one_of<uint64_t>({1, block_size, block_size});
  const uint64_t offset = align_down(random.draw_below(size_bytes), unit);
  const uint64_t max_length = random.draw_one_of<uint64_t>({1, 1, 1, 3, 20}) * block_size;
  const uint64_t length =
      std::min(align_up(random.draw_between(1, max_length), unit), size_bytes - offset);
  const uint64_t content_id = random.draw_bool(0.05) ? 0 : random.draw_below(content_count);
  const uint64_t choice = random.draw_below(200);
  if (choice < 2) {
    add_restore(time, draw_retained_sequence(random));
  } else if (choice < 4) {
    add_resize(time, size_bytes + length);
  } else if (choice < 5) {
    add_trim(time, offset, size_bytes - offset, content_id);
  } else if (choice < 30) {
    add_trim(time, offset, length, content_id);
  } else {
    add_write(time, offset, length, content_id);
  }
}

Task<Result<bool>> ModelDisk::run_merge(store::ObjectWriter& writer) {
  merge_.reset();
  std::optional<MergePlan> plan = history_->plan_merge(is_image_live);
  if (!plan) co_return false;
  VARVE_CO_ASSIGN_OR_RETURN(merge_, co_await merge_layers(context_, std::move(*plan), writer));
  VARVE_CO_RETURN_IF_ERROR(co_await writer.flush());
  co_return true;
}

Task<Result<Hash>> ModelDisk::prepare_fold(meta::ClusterTime now, Duration retention,
                                           store::ObjectWriter& writer) {
  HistoryChange change{.merge = merge_, .now = now, .retention = {retention}};
  change.entries.assign(entries_.begin() + get_value(get_head().last_sequence), entries_.end());
  for (HistoryEntry& entry : change.entries) {
    if (entry.operation != Operation::restore) continue;
    VARVE_CO_ASSIGN_OR_RETURN(
        Checkpoint checkpoint,
        co_await write_checkpoint_at(context_, get_head(), restore_sources_.at(entry.sequence),
                                     writer));
    entry.restored_checkpoint = std::make_shared<const Checkpoint>(std::move(checkpoint));
  }
  for (const uint64_t id : unfolded_content_ids_) writer.add_object(create_model_block(id));
  VARVE_CO_ASSIGN_OR_RETURN(update_, co_await history_->prepare_update(std::move(change), writer));
  VARVE_CO_RETURN_IF_ERROR(co_await writer.flush());
  co_return update_.head_hash;
}

void ModelDisk::apply_fold() {
  history_->apply_update(std::move(update_));
  unfolded_content_ids_.clear();
  merge_.reset();
}

Task<Status> ModelDisk::fold_entries(meta::ClusterTime now, Duration retention) {
  store::ObjectWriter writer(context_.get_store(), GcEpoch{});
  VARVE_CO_RETURN_IF_ERROR((co_await prepare_fold(now, retention, writer)).status());
  apply_fold();
  co_return Status();
}

Task<Status> ModelDisk::run_maintenance(meta::ClusterTime now, Duration retention) {
  for (int round_count = 0; round_count < 20; ++round_count) {
    VARVE_CO_RETURN_IF_ERROR(co_await fold_entries(now, retention));
    store::ObjectWriter writer(context_.get_store(), GcEpoch{});
    VARVE_CO_ASSIGN_OR_RETURN(const bool has_merged, co_await run_merge(writer));
    if (!has_merged && !history_->is_maintenance_due(now, {retention})) co_return Status();
  }
  co_return absl::InternalError("maintenance is still due after 20 rounds");
}

Task<Status> ModelDisk::reopen_history() {
  VARVE_CO_ASSIGN_OR_RETURN(
      history_, co_await DiskHistory::open(context_, history_->get_head_hash(), options_));
  co_return Status();
}

Task<Status> ModelDisk::verify_map(const BlockMap& map, SequenceNumber sequence) const {
  const ModelState& state = get_state(sequence);
  if (map.get_size_bytes() != state.size_bytes) co_return make_mismatch_error(sequence, "the size");
  std::vector<Hash> expected_hashes(divide_rounding_up(state.size_bytes, block_size));
  for (const auto& [block, hash] : state.blocks) expected_hashes.at(block) = hash;
  VARVE_CO_ASSIGN_OR_RETURN(const auto hashes, co_await map.get_hashes(0, expected_hashes.size()));
  if (hashes != expected_hashes) co_return make_mismatch_error(sequence, "a hash");
  co_return co_await verify_runs(map, state, sequence);
}

Task<Status> ModelDisk::verify_state(HistoryContext& reader, SequenceNumber sequence) const {
  VARVE_CO_ASSIGN_OR_RETURN(const DiskHead head,
                            co_await load_disk_head(reader, history_->get_head_hash()));
  VARVE_CO_ASSIGN_OR_RETURN(const auto map, co_await open_block_map_at(reader, head, sequence));
  co_return co_await verify_map(*map, sequence);
}

Task<Status> ModelDisk::verify_entries(HistoryContext& reader) const {
  for (SequenceNumber sequence = get_head().oldest_sequence; sequence < get_head().last_sequence;) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await read_history_entries(
                                                      reader, get_head(), get_next(sequence), 7));
    if (entries.empty() || entries.size() > 7) co_return make_mismatch_error(sequence, "the count");
    for (const HistoryEntry& entry : entries) {
      sequence = get_next(sequence);
      if (!are_equal(entry, get_entry(sequence))) co_return make_mismatch_error(sequence, "entry");
    }
  }
  co_return Status();
}

Task<Status> ModelDisk::verify_history(store::ObjectStore& store) const {
  HistoryContext reader(store, mebibyte);
  std::set<Hash> block_hashes;
  for (SequenceNumber sequence = get_head().oldest_sequence; sequence <= get_head().last_sequence;
       sequence = get_next(sequence)) {
    VARVE_CO_RETURN_IF_ERROR(co_await verify_state(reader, sequence));
    for (const auto& [block, hash] : get_state(sequence).blocks) block_hashes.insert(hash);
  }
  std::vector<Hash> hashes(block_hashes.begin(), block_hashes.end());
  VARVE_CO_RETURN_IF_ERROR((co_await store.get_many(hashes, store::CachePolicy::bypass)).status());
  co_return co_await verify_entries(reader);
}

}  // namespace varve::history
