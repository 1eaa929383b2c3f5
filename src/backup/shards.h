#pragma once

#include "backup/repository.h"
#include "backup/source.h"

// A backup consists of shards. Each is a chain of manifests with its own packs and its own writer,
// and saves the disks whose group name, or else disk id, hashes to it. A disk that joins or leaves
// a group changes its shard, and both shards have a point of it until the new one has saved it.
namespace varve::backup {

inline constexpr uint32_t max_shard_count = 256;

uint32_t get_shard_count(const format::Settings& settings);
uint32_t get_shard_index(const format::Disk& disk, uint32_t shard_count);

// Writes the first manifest of each of repositories. It can be repeated after a failure.
Task<Status> initialize_shards(std::vector<Repository*> repositories, format::Settings settings);

// Keeps the disks of the shard of settings in catalog, and the images that they descend from.
// Returns the shard index of each other disk, by id.
std::map<uint64_t, uint32_t> select_shard_disks(SourceCatalog& catalog,
                                                const format::Settings& settings);

// Orders two points of one disk. It is false in at least one direction.
bool is_newer_point(const format::Point& point, const format::Point& other);

// Removes from the states of all shards each point of which another shard has a newer one, with the
// same disk id or name.
void remove_superseded_points(std::vector<BackupState>& states);

}  // namespace varve::backup
