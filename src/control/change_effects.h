#pragma once

#include "control/admin.pb.h"
#include "meta/meta_store.h"

// Determines the outcome of an interrupted change from the ChangeEffect that its transaction wrote.
namespace varve::control {

// Whether every transaction that applies change writes a ChangeEffect.
bool records_effect(const admin::Change& change);

// error has ended such a change, and effect is the final value of its guard's effect_key. The
// result is neither kUnknown nor kUnavailable.
Result<admin::ChangeResponse> resolve_outcome(const Status& error, const meta::KeyValue& effect);
// Whether that result says that nothing was applied, because the change was interrupted
// (kCancelled) or a part of the cluster stayed unavailable (kDeadlineExceeded).
bool is_unapplied(const Status& outcome);

}  // namespace varve::control
