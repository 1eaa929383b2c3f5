#include "store/client/stripe_writer.h"

#include "base/metrics.h"
#include "base/safety_rule.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"
#include "store/protocol/stripe_protocol.h"

namespace varve::store {

namespace {

// Two nodes can fail one attempt each, and a new table another.
constexpr size_t max_attempt_count = 4;
// One stripe is coded while the previous one is sent.
constexpr size_t max_concurrent_stripe_count = 2;
// Coding this many takes about 300 microseconds. A worker would cost a write two more wake-ups.
constexpr size_t max_inline_block_count = 256;
// Fewer blocks do not repay the messages and the index entries of another stripe.
constexpr size_t min_separated_block_count = 256;

// Returns consecutive parts of blocks. Each ends where the lifetime class changes.
std::vector<std::span<const EncodedObject>> split_by_lifetime(
    std::span<const EncodedObject> blocks) {
  std::vector<std::span<const EncodedObject>> parts;
  for (size_t index = min_separated_block_count;
       index + min_separated_block_count <= blocks.size();) {
    if (blocks[index].lifetime_class == blocks[index - 1].lifetime_class) {
      ++index;
      continue;
    }
    parts.push_back(std::exchange(blocks, blocks.subspan(index)).first(index));
    index = min_separated_block_count;
  }
  parts.push_back(blocks);
  return parts;
}

StripeId create_stripe_id(const meta::NodeContext& context, GroupIndex group_index) {
  // A holder acknowledges a put of a key that it already has, whatever the bytes.
  const uint64_t nonce = is_rule_enforced("stripe.id_is_unique") ? context.runtime.get_random() : 0;
  return {static_cast<uint32_t>(context.runtime.get_wall_time().time_since_epoch() / 1s),
          nonce & StripeId::nonce_mask, group_index};
}

Task<EncodedStripe> encode_blocks(StripeId id, StripeCode code,
                                  std::span<const EncodedObject> blocks) {
  if (blocks.size() <= max_inline_block_count) co_return encode_stripe(id, code, blocks);
  co_return co_await run_in_worker([id, code, blocks = std::vector(blocks.begin(), blocks.end())] {
    return encode_stripe(id, code, blocks);
  });
}

}  // namespace

std::vector<GroupIndex> list_usable_groups(const PartitionTable& table,
                                           absl::flat_hash_set<NodeId> writable_ids) {
  absl::erase_if(writable_ids, [&](NodeId id) {
    return !table.members.contains(id) || table.members.at(id).is_draining;
  });
  std::vector<GroupIndex> indexes;
  for (GroupIndex index = 0; index < table.groups.size(); ++index) {
    const StripeGroup& group = table.groups[index];
    if (!group.exceeds_domain_limit && group.is_within(writable_ids)) indexes.push_back(index);
  }
  return indexes;
}

std::vector<GroupIndex> list_preferred_groups(const PlacementView& placement,
                                              absl::flat_hash_set<NodeId> writable_ids) {
  const PartitionTable& table = *placement.get_table();
  const auto is_full = [&](NodeId id) { return placement.is_node_full(id); };
  std::vector<GroupIndex> best_indexes;
  std::pair<bool, size_t> best_rank;
  for (const GroupIndex index : list_usable_groups(table, std::move(writable_ids))) {
    const StripeGroup& group = table.groups[index];
    const std::pair<bool, size_t> rank(std::ranges::none_of(group.members, is_full),
                                       group.code.get_width());
    if (rank > best_rank) best_indexes.clear();
    if (rank >= best_rank) best_indexes.push_back(index);
    best_rank = std::max(best_rank, rank);
  }
  return best_indexes;
}

double estimate_put_expansion(const PlacementView& placement, const StorePeers& peers) {
  const PartitionTable& table = *placement.get_table();
  if (table.layout != BlockLayout::stripes) return copy_count;
  double expansion = 0;
  for (const GroupIndex index : list_preferred_groups(placement, peers.list_writable_nodes())) {
    expansion = std::max(expansion, get_expansion(table.groups[index].code));
  }
  return expansion == 0 ? copy_count : expansion;
}

Task<StripeWriter::Locators> StripeWriter::write_blocks(StorePeers::Request request,
                                                        std::span<const EncodedObject> blocks,
                                                        Status* error) {
  Write write{.request = std::move(request),
              .blocks = blocks,
              .locators = Locators(blocks.size()),
              .send_window = Semaphore(options_.max_bytes_per_put)};
  co_await write_parts(write, split_by_lifetime(blocks), 0);
  if (error != nullptr) *error = write.error;
  co_return std::move(write.locators);
}

Task<> StripeWriter::write_parts(Write& write, std::vector<std::span<const EncodedObject>> parts,
                                 size_t attempt_count) {
  const auto write_stripes = [&](size_t index) -> Task<Status> {
    co_await write_part(write, parts[index], attempt_count);
    co_return Status();
  };
  (co_await for_each_concurrently(parts.size(), max_concurrent_stripe_count, write_stripes))
      .IgnoreError();
}

Task<> StripeWriter::write_part(Write& write, std::span<const EncodedObject> blocks,
                                size_t attempt_count) {
  static prometheus::Counter& striped_blocks =
      get_counter("varve_store_striped_blocks_total", "Blocks that were written into stripes.");
  static prometheus::Counter& abandoned_stripes = get_counter(
      "varve_store_abandoned_stripes_total", "Stripes of which a member was late or failed.");
  for (; attempt_count < max_attempt_count; ++attempt_count) {
    const std::shared_ptr<const PartitionTable> table = placement_.get_table();
    const std::optional<GroupIndex> group_index = select_group(write);
    if (!group_index) co_return;
    const StripeGroup& group = table->groups[*group_index];
    if (auto parts = split_into_stripes(blocks, group.code); parts.size() > 1)
      co_return co_await write_parts(write, std::move(parts), attempt_count);
    const EncodedStripe stripe =
        co_await encode_blocks(create_stripe_id(context_, *group_index), group.code, blocks);
    const Status status = co_await put_fragments(write, table->version, group, stripe.fragments);
    if (status.ok()) {
      std::ranges::copy(stripe.locators, &write.locators[blocks.data() - write.blocks.data()]);
      striped_blocks.Increment(static_cast<double>(blocks.size()));
      co_return;
    }
    abandoned_stripes.Increment();
    if (!absl::IsResourceExhausted(write.error)) write.error = status;
    if (absl::IsFailedPrecondition(status)) co_await placement_.wait_for_newest_table();
  }
}

std::optional<GroupIndex> StripeWriter::select_group(const Write& write) {
  absl::flat_hash_set<NodeId> usable_ids = peers_.list_writable_nodes();
  for (const NodeId id : write.failed_ids) usable_ids.erase(id);
  // The other members would keep their fragments of a stripe that such a node refuses.
  if (write.request.object_class != ObjectClass::metadata && placement_.has_full_nodes() &&
      is_rule_enforced("stripe.put_avoids_node_without_headroom")) {
    absl::erase_if(usable_ids, [&](NodeId id) {
      const auto headroom_bytes = peers_.get_headroom_estimator().find_headroom_bytes(id);
      return placement_.is_node_full(id) &&
             headroom_bytes.value_or(UINT64_MAX) < write.blocks.size() * block_size / 2;
    });
  }
  absl::flat_hash_set<NodeId> full_ids;
  for (const NodeId id : usable_ids) {
    if (placement_.is_node_full(id)) full_ids.insert(id);
  }
  if (choice_.table != placement_.get_table() || choice_.usable_ids != usable_ids ||
      choice_.full_ids != full_ids) {
    choice_ = {placement_.get_table(), usable_ids, std::move(full_ids),
               list_preferred_groups(placement_, usable_ids)};
  }
  const std::vector<GroupIndex>& indexes = choice_.indexes;
  if (indexes.empty()) return std::nullopt;
  return indexes[context_.runtime.get_random() % indexes.size()];
}

Task<Status> StripeWriter::put_fragments(Write& write, TableVersion version,
                                         const StripeGroup& group,
                                         std::span<const EncodedObject> fragments) {
  Status status;
  size_t pending_count = fragments.size();
  Condition has_changed;
  const auto record_outcome = [&](NodeId id, const Status& outcome) {
    if (!outcome.ok() && !absl::IsFailedPrecondition(outcome)) write.failed_ids.insert(id);
    if (outcome.ok()) --pending_count;
    status.Update(outcome);
    has_changed.notify_all();
  };
  const auto put_fragment = [&](NodeId id, const EncodedObject& fragment) -> Task<> {
    const Semaphore::Permit permit = co_await write.send_window.acquire(fragment.size);
    StorePeers::Request request = write.request;
    request.node_id = id;
    request.table_version = version;
    request.handle_hedge_timeout = [&] {
      record_outcome(id, absl::DeadlineExceededError("hedge timeout"));
    };
    BufferChain payload = encode_object_list({fragment});
    const Result<Buffer> response = co_await peers_.write(std::move(request), put_fragment_method,
                                                          std::move(payload), fragment.size);
    record_outcome(id, response.status());
  };
  TaskGroup puts;
  for (size_t index = 0; index < fragments.size(); ++index) {
    puts.spawn(put_fragment(group.members[index], fragments[index]));
  }
  const size_t max_pending_count =
      is_rule_enforced("stripe.write_awaits_every_fragment") ? 0 : group.code.parity_count;
  while (pending_count > max_pending_count && status.ok()) co_await has_changed.wait();
  co_return status;
}

}  // namespace varve::store
