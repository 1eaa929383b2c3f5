#include "store/stripe/stripe_scrubber.h"

#include <spdlog/spdlog.h>

#include "runtime/cross_thread.h"
#include "store/protocol/erasure_code.h"
#include "store/protocol/stripe_format.h"

namespace varve::store {

StripeScrubber::StripeScrubber(meta::NodeContext context, LocalStore& store,
                               PlacementView& placement, StorePeers& peers,
                               StripeRepairer& repairer)
    : context_(context),
      store_(store),
      placement_(placement),
      repairer_(repairer),
      fragments_(context, placement, peers),
      ranges_(context.runtime, placement, peers, Priority::scrub) {}

Task<Status> StripeScrubber::scrub_fragments(StoreScrubResponse& response) {
  Status status;
  for (GroupIndex index = 0; index < placement_.get_table()->groups.size(); ++index) {
    status.Update(co_await scrub_group(index, response));
  }
  co_return status;
}

Task<Status> StripeScrubber::scrub_group(GroupIndex group_index, StoreScrubResponse& response) {
  const StripeGroup group = placement_.get_table()->groups[group_index];
  if (!group.has_member(context_.node_id)) co_return Status();
  const InventoryRange range = get_group_range(group_index);
  Status status;
  for (std::optional<uint64_t> cursor = range.first_key; cursor;) {
    VARVE_CO_ASSIGN_OR_RETURN(const HashPage page,
                              co_await store_.list_fragments(*cursor, range.last_key));
    for (const Hash& key : page.hashes) {
      const Result<bool> was_wrong = co_await scrub_fragment(group, key);
      status.Update(was_wrong.status());
      if (!was_wrong.value_or(false)) continue;
      repairer_.invalidate_group(group_index);
      response.set_damaged_copy_count(response.damaged_copy_count() + 1);
    }
    cursor = page.next_cursor;
  }
  co_return status;
}

Task<Result<bool>> StripeScrubber::scrub_fragment(const StripeGroup& group, Hash key) {
  const std::vector<Hash> keys{key};
  const FragmentId id = decode_fragment_key(key);
  VARVE_CO_ASSIGN_OR_RETURN(const auto records,
                            co_await store_.get(keys, Verification::hash, Priority::scrub));
  const std::optional<EncodedObject>& record = records.front();
  if (!record) co_return false;
  if (co_await is_fragment_plausible(group, id, record->bytes)) co_return false;
  // Parity was compared with unverified ranges, which a damaged or dropped fragment falsifies.
  const bool is_parity = id.index >= group.code.data_count;
  if (!is_parity) spdlog::warn("fragment_key={} disagrees with its hashes", format_hash(key));

  // The fragment may still have intact blocks, or the fault may be another one's. It is dropped
  // only if the others yield all data of the stripe.
  StripeInventory others;
  for (FragmentIndex index = 0; index < group.members.size(); ++index) {
    if (index != id.index) others.copies.insert({index, group.members[index]});
  }
  const FragmentClient::Request request{.priority = Priority::scrub};
  FragmentMap verified_data;
  for (FragmentId data_id{id.stripe_id, 0}; data_id.index < group.code.data_count;
       ++data_id.index) {
    VARVE_CO_ASSIGN_OR_RETURN(
        const Buffer data, co_await fragments_.load_fragment(request, data_id, group.code, others));
    if (!co_await is_fragment_plausible(group, data_id, data)) co_return false;
    verified_data[data_id.index] = data;
  }
  VARVE_CO_ASSIGN_OR_RETURN(Buffer expected, compute_fragment(group.code, verified_data, id.index));
  expected = create_fragment_record(id, std::move(expected)).bytes;
  if (to_string_view(expected) == to_string_view(record->bytes)) co_return false;
  if (is_parity) spdlog::warn("fragment_key={} disagrees with its stripe", format_hash(key));
  VARVE_CO_RETURN_IF_ERROR(co_await store_.drop(keys, store_.get_epoch()));
  co_return true;
}

Task<bool> StripeScrubber::is_fragment_plausible(const StripeGroup& group, FragmentId id,
                                                 Buffer fragment) {
  if (id.index < group.code.data_count) {
    auto verify = [id, fragment] { return verify_data_fragment(id, fragment).ok(); };
    co_return co_await run_in_worker(std::move(verify));
  }
  const size_t coded_size = fragment.size() - fragment_trailer_size;
  FragmentRange range{id, 0, static_cast<uint32_t>(std::min(coded_size, block_size))};
  range.offset = context_.runtime.get_random() % (coded_size - range.size + 1);
  const Result<Buffer> expected = co_await ranges_.decode_range(range);
  co_return !expected.ok() ||
      std::ranges::equal(*expected, fragment.slice(range.offset, range.size));
}

}  // namespace varve::store
