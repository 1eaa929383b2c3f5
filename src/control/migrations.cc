#include "control/migrations.h"

#include "disk/catalog/catalog_index.h"
#include "meta/transaction_runner.h"
#include "store/compat/loss_counts.h"

namespace varve::control {
namespace {

Task<Status> index_images(MigrationContext context) {
  return disk::complete_image_index(context.node.meta);
}

// A removed node may be paused, and would resume with the code of the previous version. Each of its
// transactions compares its incarnation.
Task<Status> fence_removed_nodes(MigrationContext context) {
  std::vector<std::string> keys;
  for (const auto& [id, node] : context.node.membership.get_nodes()) {
    if (node.is_removed()) keys.push_back(fmt::format("incarnations/{}", id));
  }
  for (const std::string& key : keys) {
    const auto body = [&](meta::Attempt& attempt) -> Task<Status> {
      VARVE_CO_ASSIGN_OR_RETURN(const meta::KeyValue entry, co_await attempt.read(key));
      if (entry.exists()) attempt.put(key, "removed");
      co_return Status();
    };
    VARVE_CO_RETURN_IF_ERROR(
        co_await meta::run_transaction(context.node.meta, {.guard = context.guard}, body));
  }
  co_return Status();
}

// The redundancy ledger has replaced this key.
Task<Status> remove_last_loss_report(MigrationContext context) {
  const auto body = [](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const meta::KeyValue entry,
                              co_await attempt.read(store::last_loss_report_key));
    if (entry.exists()) attempt.remove(entry.key);
    co_return Status();
  };
  co_return (co_await meta::run_transaction(context.node.meta, {.guard = context.guard}, body))
      .status();
}

}  // namespace

std::vector<Migration> list_migrations() {
  return {
      {"fence_removed_nodes", MigrationPhase::before_switch, fence_removed_nodes},
      {"index_images", MigrationPhase::before_switch, index_images},
      {"remove_last_loss_report", MigrationPhase::after_switch, remove_last_loss_report},
  };
}

}  // namespace varve::control
