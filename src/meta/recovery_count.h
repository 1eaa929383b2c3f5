#pragma once

#include "base/safety_rule.h"
#include "meta/meta_store.h"

namespace varve::meta {

// Numbers the recoveries from a loss of etcd; zero before the first. Each count has a key prefix of
// its own, and a range of revisions above those of all lower counts. So epochs and incarnations
// keep growing, and no revision from before a recovery equals that of a key after it.
enum class RecoveryCount : uint32_t {};

inline constexpr int revision_bits_per_recovery = 44;

// A MetaStore adds this to each nonzero revision of etcd.
inline int64_t get_revision_offset(RecoveryCount count) {
  if (!is_rule_enforced("meta.recovery_offsets_revisions")) return 0;
  return int64_t{get_value(count)} << revision_bits_per_recovery;
}

inline RecoveryCount get_recovery_count(Revision revision) {
  return static_cast<RecoveryCount>(get_value(revision) >> revision_bits_per_recovery);
}

}  // namespace varve::meta
