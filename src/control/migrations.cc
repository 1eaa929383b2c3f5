#include "control/migrations.h"

#include "disk/catalog/catalog_index.h"

namespace varve::control {
namespace {

Task<Status> index_images(MigrationContext context) {
  return disk::complete_image_index(context.node.meta);
}

}  // namespace

std::vector<Migration> list_migrations() {
  return {
      {"index_images", MigrationPhase::before_switch, index_images},
  };
}

}  // namespace varve::control
