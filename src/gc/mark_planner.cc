#include "gc/mark_planner.h"

#include "gc/gc_protocol.h"
#include "history/history_index.h"
#include "history/history_queries.h"
#include "runtime/combinators.h"

namespace varve::gc {

namespace {

constexpr size_t max_concurrent_head_count = 64;
// The round trips of the smallest walk take as long as this many marks.
constexpr uint64_t marks_per_walk = 256;
constexpr size_t max_walks_per_task = 512;

uint64_t compute_task_id(const std::vector<GcWalk>& walks) {
  GcTaskRequest request;
  request.mutable_walks()->Add(walks.begin(), walks.end());
  return compute_hash(to_bytes(request.SerializeAsString())).get_word(0);
}

}  // namespace

Task<WalkErrors> MarkPlanner::read_roots(const google::protobuf::RepeatedPtrField<GcRoot>& roots) {
  for (const GcRoot& root : roots) {
    if (root.is_head()) {
      disk_names_by_head_[root.hash()].insert(root.disk_name());
      if (!root.accepts_damage()) strict_heads_.insert(root.hash());
    } else {
      root_sources_[root.hash()].walk.set_source(root.hash());
    }
  }
  WalkErrors errors;
  auto next_head = disk_names_by_head_.begin();
  const auto read_next_head = [&](size_t /*index*/) -> Task<Status> {
    const std::string& source = (next_head++)->first;
    const Status status = co_await read_head(source);
    if (is_damage(status)) {
      // The walk finds the missing page again, and decides whether its loss is accepted.
      GcWalk& walk = root_sources_[source].walk;
      walk.set_kind(GcWalk::HISTORY);
      walk.set_source(source);
      walk.set_accepts_damage(accepts_damage(source));
      if (walk.accepts_damage()) co_return Status();
    }
    if (!status.ok()) errors[source] = status;
    // During an outage, each of the remaining heads would wait for its own timeout.
    co_return is_damage(status) ? Status() : status;
  };
  (co_await for_each_concurrently(disk_names_by_head_.size(), max_concurrent_head_count,
                                  read_next_head))
      .IgnoreError();
  for (const auto& [layer, block_count] : base_layers_) reference_count_ += block_count;
  co_return errors;
}

Task<Status> MarkPlanner::read_head(const std::string& source) {
  VARVE_CO_ASSIGN_OR_RETURN(const Hash hash, parse_hash(source));
  VARVE_CO_ASSIGN_OR_RETURN(const history::DiskHead head, co_await load_disk_head(history_, hash));
  VARVE_CO_ASSIGN_OR_RETURN(const auto oldest_interval,
                            co_await find_interval(history_, head, head.oldest_sequence));
  co_await yield_if_due(Priority::marking);
  GcWalk walk;
  walk.set_kind(GcWalk::HISTORY);
  walk.set_source(source);
  walk.set_accepts_damage(accepts_damage(source));
  walk.set_first_key(get_value(head.oldest_sequence));
  walk.set_last_key(get_value(head.last_sequence));
  LayerSizes layers;
  add_layers(oldest_interval->checkpoint, layers);
  for (const auto& [layer, block_count] : layers) {
    heads_by_layer_.emplace(layer, source);
    walk.add_base_layer_hashes(serialize_hash(parse_layer(layer)->root.hash));
  }
  base_layers_.merge(layers);
  const uint64_t block_count = (head.totals - head.oldest_totals).stored_block_count;
  reference_count_ += block_count;
  const uint64_t entry_count = walk.last_key() - walk.first_key();
  root_sources_[source] = {std::move(walk), std::max(block_count, entry_count)};
  co_return Status();
}

bool MarkPlanner::accepts_damage(const std::string& source) const {
  if (disk_names_by_head_.contains(source)) return !strict_heads_.contains(source);
  const auto [begin, end] = heads_by_layer_.equal_range(source);
  return std::none_of(begin, end,
                      [&](const auto& entry) { return strict_heads_.contains(entry.second); });
}

void MarkPlanner::append_layer_sources(const LayerSizes& layers,
                                       std::vector<Source>& sources) const {
  for (const auto& [layer, block_count] : layers) {
    // A malformed layer is not split, and its walk reports it.
    const history::PageReference root = parse_layer(layer).value_or(history::PageTree()).root;
    GcWalk& walk = sources.emplace_back(Source{.mark_count = block_count}).walk;
    walk.set_kind(GcWalk::LAYER);
    walk.set_source(layer);
    walk.set_accepts_damage(accepts_damage(layer));
    walk.set_first_key(root.first_key);
    walk.set_last_key(root.end_key);
  }
}

std::vector<MarkTask> MarkPlanner::plan_roots() const {
  std::vector<Source> sources;
  sources.reserve(root_sources_.size() + base_layers_.size());
  for (const auto& [hash, source] : root_sources_) sources.push_back(source);
  append_layer_sources(base_layers_, sources);
  return create_tasks(sources);
}

std::vector<MarkTask> MarkPlanner::plan_restored_layers(
    const google::protobuf::RepeatedPtrField<GcFinding>& findings) {
  LayerSizes layers;
  for (const GcFinding& finding : findings) {
    const std::string& layer = finding.restored_layer();
    if (layer.empty()) continue;
    // The walk of a base layer may have skipped pages that this disk has not given up.
    const bool is_covered = base_layers_.contains(layer) &&
                            (accepts_damage(finding.source()) || !accepts_damage(layer));
    heads_by_layer_.emplace(layer, finding.source());
    if (!is_covered) layers.emplace(layer, finding.restored_block_count());
  }
  std::vector<Source> sources;
  append_layer_sources(layers, sources);
  return create_tasks(sources);
}

std::vector<MarkTask> MarkPlanner::create_tasks(const std::vector<Source>& sources) const {
  uint64_t total_mark_count = 0;
  for (const Source& source : sources) total_mark_count += source.mark_count + marks_per_walk;
  // Each task ends with two messages to every worker, however few marks it has.
  const uint64_t min_marks_per_task = std::min(
      options_.min_marks_per_task * std::max(worker_count_ / 32, 1U), options_.max_marks_per_task);
  const uint64_t marks_per_task =
      std::clamp(total_mark_count / options_.tasks_per_worker / std::max(worker_count_, 1U),
                 min_marks_per_task, options_.max_marks_per_task);
  std::vector<MarkTask> tasks;
  uint64_t task_mark_count = 0;
  for (const auto& [walk, mark_count] : sources) {
    const uint64_t key_count = walk.last_key() - walk.first_key() + 1;
    const uint64_t part_count =
        std::clamp<uint64_t>(divide_rounding_up(mark_count, marks_per_task), 1, key_count);
    const uint64_t part_mark_count = mark_count / part_count + marks_per_walk;
    const uint64_t keys_per_part = divide_rounding_up(key_count, part_count);
    for (uint64_t index = 0; index < part_count; ++index) {
      task_mark_count += part_mark_count;
      if (tasks.empty() || task_mark_count > marks_per_task ||
          tasks.back().walks.size() == max_walks_per_task) {
        tasks.emplace_back();
        task_mark_count = part_mark_count;
      }
      // The parts cover all keys, so the estimates affect only the balance.
      GcWalk& part = tasks.back().walks.emplace_back(walk);
      const uint64_t first_key = walk.first_key() + index * keys_per_part;
      part.set_first_key(index == 0 ? 0 : first_key);
      part.set_last_key(index + 1 == part_count ? UINT64_MAX : first_key + keys_per_part - 1);
    }
  }
  for (MarkTask& task : tasks) task.id = compute_task_id(task.walks);
  return tasks;
}

std::set<std::string> MarkPlanner::list_disk_names(const std::string& source) const {
  if (const auto names = disk_names_by_head_.find(source); names != disk_names_by_head_.end()) {
    return names->second;
  }
  std::set<std::string> names;
  for (auto [head, end] = heads_by_layer_.equal_range(source); head != end; ++head) {
    names.merge(list_disk_names(head->second));
  }
  return names;
}

}  // namespace varve::gc
