#include "node/directory_generation.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "meta/cluster/etcd_session.h"
#include "meta/etcd_retry.h"
#include "meta/transaction_runner.h"
#include "node/data_directory.h"

namespace varve::node {
namespace {

// Returns zero if text is not a number.
uint64_t parse_generation(const std::string& text) {
  uint64_t generation = 0;
  return absl::SimpleAtoi(text, &generation) ? generation : 0;
}

// The value in etcd is the generation and the address at which it last ran.
std::pair<uint64_t, std::string> parse_generation_entry(const meta::KeyValue& entry) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(entry.value, ' ');
  return {parse_generation(parts.first), parts.second};
}

Result<uint64_t> read_generation(const Path& directory) {
  const Result<std::string> text = read_text_file(get_generation_path(directory));
  if (absl::IsNotFound(text.status())) return 0;
  VARVE_RETURN_IF_ERROR(text.status());
  return parse_generation(*text);
}

// An unreadable file is an error unless another has a generation: a start without any takes the
// next one, which would supersede that file.
Result<uint64_t> read_highest_generation(const std::vector<Path>& directories) {
  uint64_t highest_generation = 0;
  Status error;
  for (const Path& directory : directories) {
    const Result<uint64_t> generation = read_generation(directory);
    highest_generation = std::max(highest_generation, generation.value_or(0));
    error.Update(generation.status());
  }
  if (highest_generation != 0 || error.ok()) return highest_generation;
  return make_error(StatusCode::kFailedPrecondition,
                    "{}; if no other host has replaced this one, delete that file",
                    std::string(error.message()));
}

Status write_generation(const std::vector<Path>& directories, uint64_t generation) {
  for (const Path& directory : directories) {
    if (read_generation(directory).value_or(0) == generation) continue;
    // A full device must not stop the start.
    const Status status =
        write_private_file(get_generation_path(directory), std::to_string(generation));
    if (!absl::IsResourceExhausted(status)) VARVE_RETURN_IF_ERROR(status);
  }
  return {};
}

std::string get_generation_key(NodeId id) { return fmt::format("generations/{}", id); }

}  // namespace

Task<Status> check_directory_generation(meta::MetaStore& meta, NodeId id,
                                        std::vector<Path> directories) {
  VARVE_CO_ASSIGN_OR_RETURN(const uint64_t generation, read_highest_generation(directories));
  if (generation == 0) co_return Status();
  const auto read_entry = [&] { return meta.get_current({get_generation_key(id)}); };
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await meta::retry_through_outage(read_entry));
  if (generation >= parse_generation_entry(entries.front()).first) co_return Status();
  co_return meta::make_superseded_error(describe_superseded_directory(directories.front(), id));
}

Task<Status> record_directory_generation(meta::MetaStore& meta, NodeId id, std::string address,
                                         std::vector<Path> directories) {
  VARVE_CO_ASSIGN_OR_RETURN(uint64_t generation, read_highest_generation(directories));
  const auto record_generation = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const meta::KeyValue entry,
                              co_await attempt.read(get_generation_key(id)));
    const auto [recorded_generation, recorded_address] = parse_generation_entry(entry);
    if (generation == 0 || generation < recorded_generation) {
      // etcd is written first: after a crash, directories without a generation are accepted again.
      generation = recorded_generation + 1;
    } else if (generation == recorded_generation && recorded_address != address) {
      // The directories are written first: after a crash, a higher generation is accepted.
      VARVE_CO_RETURN_IF_ERROR(write_generation(directories, generation + 1));
      VARVE_CO_ASSIGN_OR_RETURN(const uint64_t written_generation,
                                read_highest_generation(directories));
      generation = std::max(generation, written_generation);
    }
    const std::string value = fmt::format("{} {}", generation, address);
    if (value != entry.value) attempt.put(entry.key, value);
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await meta::run_transaction(meta, {.waits_for_etcd = true}, record_generation));
  co_return write_generation(directories, generation);
}

}  // namespace varve::node
