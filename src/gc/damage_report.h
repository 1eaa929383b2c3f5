#pragma once

#include "gc/mark_planner.h"

// Attributes missing and unreadable objects to disks. These functions perform no I/O.
namespace varve::gc {

// True unless some walk has failed for a reason that may pass.
bool has_only_damage(const WalkErrors& errors);

// Replaces report with what a cycle has found that checked the report's suspect partitions. If the
// cycle could not check everything, it only adds to report.
void update_damage_report(const MarkPlanner& planner, const GcWorkRecord& work,
                          const WalkErrors& errors, GcDamageReport& report);

// Returns an error that names the disks. Precondition: errors is not empty.
Status describe_walk_errors(const MarkPlanner& planner, const WalkErrors& errors);

// Returns a sentence that names the disks. Precondition: report has some.
std::string describe_damage(const GcDamageReport& report);

// Quotes the first few of names, and counts the others together with omitted_count.
std::string format_disk_names(const std::set<std::string>& names, size_t omitted_count);

}  // namespace varve::gc
