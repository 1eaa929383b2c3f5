#pragma once

#include <set>

#include "disk/catalog/disk_roots.h"
#include "history/history_context.h"

namespace varve::gc {

// Collection keeps every block of the layers of a head's oldest checkpoint and of its restore
// entries, also one that a newer layer shadows and that no retained state shows. Returns the names
// of the heads that have such a layer, unless another head shows all of it, and of those that
// cannot be read. It reads the addresses of the layers, and one chunk of each interval.
Task<std::set<std::string>> list_disks_with_shadowed_blocks(history::HistoryContext& context,
                                                            disk::DiskRoots roots);

}  // namespace varve::gc
