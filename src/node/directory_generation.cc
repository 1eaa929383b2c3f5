#include "node/directory_generation.h"

#include <absl/strings/numbers.h>

#include "meta/transactions.h"
#include "node/data_directory.h"
#include "runtime/scheduler.h"

namespace varve::node {
namespace {

constexpr Duration etcd_retry_delay = 100ms;

// Returns zero if text is not a number.
uint64_t parse_generation(const std::string& text) {
  uint64_t generation = 0;
  return absl::SimpleAtoi(text, &generation) ? generation : 0;
}

uint64_t read_generation(const Path& directory) {
  return parse_generation(read_text_file(get_generation_path(directory)).value_or(""));
}

uint64_t read_highest_generation(const std::vector<Path>& directories) {
  uint64_t generation = 0;
  for (const Path& directory : directories) {
    generation = std::max(generation, read_generation(directory));
  }
  return generation;
}

Task<meta::KeyValue> fetch_generation_entry(meta::MetaStore& meta, NodeId id) {
  const std::vector<std::string> keys{fmt::format("generations/{}", id)};
  for (;; co_await sleep_for(etcd_retry_delay)) {
    const Result<std::vector<meta::KeyValue>> entries = co_await meta.get_current(keys);
    if (entries.ok()) co_return entries->front();
  }
}

}  // namespace

Task<Status> check_directory_generation(meta::MetaStore& meta, NodeId id,
                                        std::vector<Path> directories) {
  const uint64_t generation = read_highest_generation(directories);
  if (generation == 0) co_return Status();
  const meta::KeyValue entry = co_await fetch_generation_entry(meta, id);
  if (generation >= parse_generation(entry.value)) co_return Status();
  co_return absl::AlreadyExistsError(describe_superseded_directory(directories.front(), id));
}

Task<Status> record_directory_generation(meta::MetaStore& meta, NodeId id,
                                         std::vector<Path> directories) {
  uint64_t generation = read_highest_generation(directories);
  // etcd is written first: after a crash, directories without a generation are accepted again.
  while (true) {
    const meta::KeyValue entry = co_await fetch_generation_entry(meta, id);
    const uint64_t recorded_generation = parse_generation(entry.value);
    if (generation == 0 || generation < recorded_generation) generation = recorded_generation + 1;
    if (generation == recorded_generation) break;
    meta::Transaction transaction;
    transaction.put(entry.key, entry.revision, std::to_string(generation));
    const meta::CommitResult result =
        co_await meta::commit_until_settled(meta, std::move(transaction));
    if (result.is_applied) break;
  }
  for (const Path& directory : directories) {
    if (read_generation(directory) == generation) continue;
    // A full device must not stop the start.
    const Status status =
        write_private_file(get_generation_path(directory), std::to_string(generation));
    if (!absl::IsResourceExhausted(status)) VARVE_CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

}  // namespace varve::node
