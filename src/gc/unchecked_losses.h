#pragma once

#include "gc/gc_records.pb.h"
#include "store/placement/redundancy_ledger.h"

namespace varve::gc {

// Returns the partitions that may have lost an object since the last cycle of record began. The
// next cycle checks their references.
store::PartitionSet find_unchecked_losses(const store::RedundancyLedger& ledger,
                                          const GcCycleRecord& record);

// True if the checks through the last cycle of record were conclusive, and found every object.
bool has_found_all_objects(const GcCycleRecord& record);

// True if such a check would end a suspicion of ledger, but was not recorded there.
bool has_unrecorded_check(const store::RedundancyLedger& ledger, const GcCycleRecord& record);

}  // namespace varve::gc
