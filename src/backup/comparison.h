#pragma once

#include "backup/repository.h"
#include "backup/source.h"

namespace varve::backup {

struct ComparisonReport {
  uint64_t compared_point_count = 0;
  uint64_t skipped_point_count = 0;   // The source no longer has their states.
  std::vector<std::string> problems;  // Sorted.
};

// Compares every byte of each point of state with the same state of the source. An error means that
// the comparison did not finish.
Task<Result<ComparisonReport>> compare_points(Repository& repository, Source& source,
                                              const BackupState& state);

}  // namespace varve::backup
