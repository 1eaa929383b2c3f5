#include "store/engine/pack_list.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/safety_rule.h"
#include "store/engine/local_store_space.h"

namespace varve::store {

namespace {

constexpr uint32_t pack_ids_per_range = 4096;
// The changes that are applied between two yields.
constexpr size_t slice_change_count = 256;

struct ListedPack {
  PackId pack_id;
  uint32_t length;
};

PackListToken generate_token() { return PackListToken{Runtime::get_current().get_random() | 1}; }

uint32_t get_range_index(PackId pack_id) { return get_value(pack_id) / pack_ids_per_range; }

}  // namespace

Task<Status> PackList::load() {
  const Status status = co_await load_files();
  has_unsaved_additions_ = has_unsaved_removals_ = false;
  if (absl::IsNotFound(status) || absl::IsDataLoss(status)) {
    tokens_ = {};
    lengths_.clear();
    ranges_.clear();
    changed_id_count_ = 0;
    co_return Status();
  }
  if (!lengths_.empty()) last_saved_id_ = lengths_.rbegin()->first;
  co_return status;
}

Task<Status> PackList::load_files() {
  Result<Buffer> payload = co_await files_.load_envelope(FileKind::ranged_pack_list, 0);
  const bool has_ranges = !absl::IsDataLoss(payload.status());
  if (!has_ranges) payload = co_await files_.load_envelope(FileKind::pack_list, 0);
  VARVE_CO_RETURN_IF_ERROR(payload.status());
  ByteReader reader(*payload);
  tokens_ = reader.read<Tokens>();
  if (has_ranges) {
    for (auto count = reader.read<uint32_t>(); count > 0 && reader.is_valid(); --count) {
      VARVE_CO_RETURN_IF_ERROR(co_await load_range(reader.read<RangeFile>()));
    }
    for (auto count = reader.read<uint32_t>(); count > 0 && reader.is_valid(); --count) {
      set_length(reader.read<PackId>(), std::nullopt);
    }
  }
  while (reader.get_remaining_size() >= sizeof(ListedPack)) {
    const auto pack = reader.read<ListedPack>();
    set_length(pack.pack_id, pack.length);
  }
  co_return reader.is_valid() ? Status() : absl::DataLossError("the pack list is malformed");
}

Task<Status> PackList::load_range(RangeFile file) {
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer payload,
                            co_await files_.load_envelope(FileKind::pack_list_range, file.number));
  ByteReader reader(payload);
  // An earlier file of this number lacks the packs that were added since.
  if (reader.read<uint64_t>() != file.nonce && is_rule_enforced("store.pack_list_names_ranges")) {
    co_return make_error(StatusCode::kDataLoss, "the pack list has a stale range file_number={}",
                         file.number);
  }
  while (reader.get_remaining_size() >= sizeof(ListedPack)) {
    const auto pack = reader.read<ListedPack>();
    lengths_.insert(lengths_.end(), {pack.pack_id, pack.length});
  }
  ranges_[file.number / 2] = {.file = file, .saved_file = file};
  co_return Status();
}

// The table reports its own packs as changed.
void PackList::finish_recovery() {
  std::vector<PackId> missing_ids;
  for (const auto& [pack_id, length] : lengths_) {
    if (table_.find_pack(pack_id) == nullptr) missing_ids.push_back(pack_id);
  }
  for (const PackId pack_id : missing_ids) set_length(pack_id, std::nullopt);
}

void PackList::set_length(PackId pack_id, std::optional<uint32_t> length) {
  const auto entry = lengths_.find(pack_id);
  if (length == (entry == lengths_.end() ? std::nullopt : std::optional(entry->second))) return;
  is_token_current_ = false;
  has_unsaved_additions_ |= entry == lengths_.end();
  has_unsaved_removals_ |= !length;
  if (length) {
    lengths_[pack_id] = *length;
  } else {
    lengths_.erase(entry);
  }
  changed_id_count_ += ranges_[get_range_index(pack_id)].changed_ids.insert(pack_id).second ? 1 : 0;
}

// It ends only when no change is left. So a list without a victim has the pack of its survivors.
Task<> PackList::apply_table_changes() {
  for (size_t count = 1; const std::optional<PackId> pack_id = table_.take_changed_pack();
       ++count) {
    const PackState* pack = table_.find_pack(*pack_id);
    const bool is_required = pack != nullptr && (pack->is_open || pack->live_count > 0);
    set_length(*pack_id, is_required ? std::optional<uint32_t>(pack->length) : std::nullopt);
    if (count % slice_change_count == 0) co_await yield_if_due(Priority::fold);
  }
}

Task<PackListToken> PackList::prepare_token(PackListToken published_token) {
  const Semaphore::Permit lock = co_await save_mutex_.acquire();
  co_await apply_table_changes();
  if (is_token_current_) co_return tokens_.current;
  // A store that lacks the published token must not acquire it before its loss is published.
  const PackListToken previous = has_token(published_token) ? published_token : PackListToken{};
  const Status status = co_await save_list({.previous = previous, .current = generate_token()});
  is_token_current_ = status.ok();
  if (status.ok()) co_return tokens_.current;
  spdlog::warn("cannot save the pack list: error={}", status);
  co_return has_token(previous) && !has_unsaved_additions_ ? previous : generate_token();
}

Task<Status> PackList::remove_dead_packs(PackId highest_deleted_id) {
  const Semaphore::Permit lock = co_await save_mutex_.acquire();
  co_await apply_table_changes();
  const bool has_list = tokens_.current != PackListToken{};
  if (!has_list || (highest_deleted_id <= last_saved_id_ && !has_unsaved_removals_)) {
    co_return Status();
  }
  co_return co_await save_list(tokens_);
}

Task<Status> PackList::save_list(Tokens tokens) {
  // The old list may be the only record of a loss, until the table has saved its loss marker.
  if (table_.has_volatile_loss()) VARVE_CO_RETURN_IF_ERROR(co_await table_.save());
  while (changed_id_count_ > options_.max_pack_list_change_count) {
    auto& [range_index, range] = *std::ranges::max_element(
        ranges_, {}, [](const auto& entry) { return entry.second.changed_ids.size(); });
    const Status status = co_await save_range(range_index, range);
    // The root can hold any number of changes, and takes its space from the reserve file.
    if (absl::IsResourceExhausted(status)) break;
    VARVE_CO_RETURN_IF_ERROR(status);
  }
  const Buffer payload = encode_root(tokens);
  const auto save_root = [&] {
    return files_.save_envelope(FileKind::ranged_pack_list, 0, payload);
  };
  Status status = co_await save_root();
  if (absl::IsResourceExhausted(status)) {
    status = co_await space_.write_with_reserve(get_envelope_size(payload.size()), save_root());
  }
  VARVE_CO_RETURN_IF_ERROR(status);
  tokens_ = tokens;
  last_saved_id_ = lengths_.empty() ? PackId{} : lengths_.rbegin()->first;
  has_unsaved_additions_ = has_unsaved_removals_ = false;
  // A failure is the permanent device status, and the list is saved all the same.
  (co_await remove_replaced_files()).IgnoreError();
  co_return Status();
}

Task<Status> PackList::save_range(uint32_t range_index, Range& range) {
  RangeFile file{.number = 2 * uint64_t{range_index} + (range.saved_file.number + 1) % 2,
                 .nonce = Runtime::get_current().get_random() | 1};
  ByteWriter writer;
  writer.write(file.nonce);
  for (auto entry = lengths_.lower_bound(PackId{range_index * pack_ids_per_range});
       entry != lengths_.end() && get_range_index(entry->first) == range_index; ++entry) {
    writer.write(ListedPack{entry->first, entry->second});
  }
  if (writer.size() == sizeof(file.nonce)) {
    file = {};
    co_await yield_if_due(Priority::fold);
  } else {
    VARVE_CO_RETURN_IF_ERROR(
        co_await files_.save_envelope(FileKind::pack_list_range, file.number, writer.to_buffer()));
  }
  range.file = file;
  changed_id_count_ -= std::exchange(range.changed_ids, {}).size();
  co_return Status();
}

Buffer PackList::encode_root(Tokens tokens) const {
  std::vector<RangeFile> range_files;
  std::vector<PackId> removed_ids;
  std::vector<ListedPack> changed_packs;
  for (const auto& [range_index, range] : ranges_) {
    if (range.file.nonce != 0) range_files.push_back(range.file);
    for (const PackId pack_id : range.changed_ids) {
      if (const auto entry = lengths_.find(pack_id); entry != lengths_.end()) {
        changed_packs.push_back({pack_id, entry->second});
      } else if (range.file.nonce != 0) {
        removed_ids.push_back(pack_id);
      }
    }
  }
  ByteWriter writer;
  writer.write(tokens);
  writer.write(static_cast<uint32_t>(range_files.size()));
  writer.write_bytes(std::as_bytes(std::span(range_files)));
  writer.write(static_cast<uint32_t>(removed_ids.size()));
  writer.write_bytes(std::as_bytes(std::span(removed_ids)));
  writer.write_bytes(std::as_bytes(std::span(changed_packs)));
  return writer.to_buffer();
}

Task<Status> PackList::remove_replaced_files() {
  std::vector<uint64_t> numbers;
  for (auto& [range_index, range] : ranges_) {
    const RangeFile replaced_file = std::exchange(range.saved_file, range.file);
    if (replaced_file.nonce != 0 && replaced_file != range.file)
      numbers.push_back(replaced_file.number);
  }
  std::erase_if(ranges_, [](const auto& entry) {
    return entry.second.file.nonce == 0 && entry.second.changed_ids.empty();
  });
  for (const uint64_t number : numbers) {
    VARVE_CO_RETURN_IF_ERROR(co_await files_.remove_file(FileKind::pack_list_range, number));
  }
  co_return Status();
}

}  // namespace varve::store
