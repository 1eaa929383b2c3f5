#pragma once

#include <optional>

#include "meta/transactions.h"
#include "store/engine/local_store.h"
#include "store/placement/store_records.pb.h"

namespace varve::store {

// What a comparison of a store with the WriteMarkRecord of its previous process has shown.
struct StartupFinding {
  // Set if the store may lack any of its objects and fragments. It completes "since ...".
  std::optional<std::string> loss_cause;
  // Set if the store may lack the copies of the puts from this timestamp on.
  std::optional<PutTimestamp> comparison_start;
};

// Also tells store which of its put marks and pack ids it may use.
StartupFinding check_store_at_startup(LocalStore& store,
                                      const meta::Versioned<WriteMarkRecord>& record);

}  // namespace varve::store
