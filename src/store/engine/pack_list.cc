#include "store/engine/pack_list.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/engine/local_store_space.h"

namespace varve::store {

namespace {

struct ListedPack {
  PackId pack_id;
  uint32_t length;
};

PackListToken generate_token() { return PackListToken{Runtime::get_current().get_random() | 1}; }

bool includes_packs(const PackList::PackLengths& superset, const PackList::PackLengths& subset) {
  return std::ranges::all_of(subset, [&](auto& pack) { return superset.contains(pack.first); });
}

}  // namespace

Task<Status> PackList::load() {
  const Result<Buffer> payload = co_await files_.load_envelope(FileKind::pack_list, 0);
  if (absl::IsNotFound(payload.status()) || absl::IsDataLoss(payload.status())) co_return Status();
  VARVE_CO_RETURN_IF_ERROR(payload.status());
  ByteReader reader(*payload);
  tokens_ = reader.read<Tokens>();
  while (reader.get_remaining_size() >= sizeof(ListedPack)) {
    const auto pack = reader.read<ListedPack>();
    saved_lengths_[pack.pack_id] = pack.length;
  }
  co_return Status();
}

Task<PackListToken> PackList::prepare_token(PackListToken published_token) {
  const Semaphore::Permit lock = co_await save_mutex_.acquire();
  if (token_lengths_ == list_required_packs()) co_return tokens_.current;
  // A store that lacks the published token must not acquire it before its loss is published.
  const PackListToken previous = has_token(published_token) ? published_token : PackListToken{};
  const Status status = co_await save_list({.previous = previous, .current = generate_token()});
  if (status.ok()) {
    token_lengths_ = saved_lengths_;
    co_return tokens_.current;
  }
  spdlog::warn("cannot save the pack list: error={}", status);
  const bool is_list_complete = includes_packs(saved_lengths_, list_required_packs());
  co_return has_token(previous) && is_list_complete ? previous : generate_token();
}

Task<Status> PackList::remove_dead_packs(PackId highest_deleted_id) {
  const Semaphore::Permit lock = co_await save_mutex_.acquire();
  const bool has_list = tokens_.current != PackListToken{};
  const bool is_deletion_covered = !has_list || highest_deleted_id <= get_last_listed_id();
  if (is_deletion_covered && includes_packs(list_required_packs(), saved_lengths_)) {
    co_return Status();
  }
  co_return co_await save_list(tokens_);
}

PackList::PackLengths PackList::list_required_packs() const {
  PackLengths lengths;
  for (const PackId pack_id : table_.list_packs()) {
    const PackState& pack = *table_.find_pack(pack_id);
    if (pack.is_open || pack.live_count > 0) lengths[pack_id] = pack.length;
  }
  return lengths;
}

Task<Status> PackList::save_list(Tokens tokens) {
  // The old list may be the only record of a loss, until the table has saved its loss marker.
  if (table_.has_volatile_loss()) VARVE_CO_RETURN_IF_ERROR(co_await table_.save());
  PackLengths lengths = list_required_packs();
  ByteWriter writer;
  writer.write(tokens);
  for (const auto& [pack_id, length] : lengths) {
    writer.write(ListedPack{pack_id, static_cast<uint32_t>(length)});
  }
  const Buffer payload = writer.to_buffer();
  Status status = co_await files_.save_envelope(FileKind::pack_list, 0, payload);
  if (absl::IsResourceExhausted(status)) {
    status = co_await space_.write_with_reserve(
        get_envelope_size(payload.size()), files_.save_envelope(FileKind::pack_list, 0, payload));
  }
  VARVE_CO_RETURN_IF_ERROR(status);
  tokens_ = tokens;
  saved_lengths_ = std::move(lengths);
  co_return Status();
}

}  // namespace varve::store
