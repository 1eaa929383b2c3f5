#pragma once

#include "gc/gc_records.pb.h"
#include "meta/operation_guard.h"

// A missing page can refer to any object, so it suspends collection until an administrator states
// that it will not return. That consent covers some disks, and the partitions in which pages were
// missing at the time. It ends with the first cycle that misses no page.
namespace varve::gc {

inline constexpr const char* all_disks_name = "*";

// Adds disk_name, which is NAME:ID or all_disks_name, and requests a cycle. Returns
// kFailedPrecondition unless the last cycle found a page missing, and that disk damaged.
Task<Status> record_accepted_damage(meta::MetaStore& meta, std::string disk_name,
                                    meta::OperationGuard guard = {});

// Sets accepts_damage of the roots in work, and the accepted partitions of cycle.
Task<Status> apply_accepted_damage(meta::MetaStore& meta, GcWorkRecord& work, GcOpenCycle& cycle);

// Ends the consent, if the cycle of epoch began after it and has left report without missing pages.
Task<Status> remove_unused_acceptance(meta::MetaStore& meta, GcEpoch epoch, GcDamageReport report);

}  // namespace varve::gc
