#include "gc/work_records.h"

#include "base/hash.h"
#include "base/slices.h"
#include "meta/gc_epoch.h"
#include "meta/transaction_runner.h"

namespace varve::gc {

namespace {

constexpr const char* work_key_prefix = "gc/work/";
constexpr size_t max_record_size = 128 * kibibyte;

// The prefixes sort as their epochs do.
std::string get_epoch_prefix(GcEpoch epoch) {
  return fmt::format("{}{:020}/", work_key_prefix, get_value(epoch));
}

}  // namespace

Task<Status> save_work(meta::MetaStore& meta, GcEpoch epoch, GcWorkRecord work) {
  while (!work.roots().empty() || !work.findings().empty()) {
    GcWorkRecord record;
    size_t size = 0;
    const auto move_elements = [&](auto& source, auto& destination) {
      while (!source.empty() && size < max_record_size) {
        size += source.rbegin()->ByteSizeLong();
        destination.AddAllocated(source.ReleaseLast());
      }
    };
    move_elements(*work.mutable_roots(), *record.mutable_roots());
    move_elements(*work.mutable_findings(), *record.mutable_findings());
    const std::string value = record.SerializeAsString();
    meta::Transaction transaction;
    transaction.put(get_epoch_prefix(epoch) + format_hash(compute_hash(to_bytes(value))), {},
                    value);
    transaction.require_revision(meta::gc_epoch_key, static_cast<meta::Revision>(epoch));
    VARVE_CO_ASSIGN_OR_RETURN(const meta::CommitResult result,
                              co_await meta::commit_transaction(meta, {}, std::move(transaction)));
    if (!result.is_applied && !result.current_values.front().exists()) {
      co_return make_error(StatusCode::kAborted, "another epoch has followed gc_epoch={}", epoch);
    }
  }
  co_return Status();
}

Task<Result<GcWorkRecord>> load_work(meta::MetaStore& meta, GcEpoch epoch,
                                     meta::Revision revision) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                            co_await meta.list(get_epoch_prefix(epoch), revision));
  GcWorkRecord work;
  for (const meta::KeyValue& entry : listing.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto record, meta::parse_versioned<GcWorkRecord>(entry));
    work.MergeFrom(record.value);
  }
  co_return work;
}

Task<Status> remove_work(meta::MetaStore& meta, GcEpoch ended_epoch) {
  VARVE_CO_ASSIGN_OR_RETURN(meta::ListResult listing, co_await meta.list(work_key_prefix));
  const std::string first_kept_key = get_epoch_prefix(get_next(ended_epoch));
  std::erase_if(listing.entries, [&](const auto& entry) { return entry.key >= first_kept_key; });
  for (const auto entries :
       split_into_slices(std::span(listing.entries), meta::max_transaction_operation_count / 2)) {
    meta::Transaction transaction;
    for (const meta::KeyValue& entry : entries) transaction.remove(entry.key, entry.revision);
    VARVE_CO_RETURN_IF_ERROR(co_await meta::commit_transaction(meta, {}, std::move(transaction)));
  }
  co_return Status();
}

}  // namespace varve::gc
