#include "disk/catalog/catalog_index.h"

#include "disk/disk_cluster.h"

namespace varve::disk {
namespace {

// A quota sums such a listing and the reservations of its revision.
TEST(CatalogIndexTest, ListingHasTheRecordsOfItsRevision) {
  expect_rule_is_necessary("disk.listing_has_one_revision", "the listing has", [] {
    DiskCluster cluster;
    for (const char* name : {"deleted", "grown", "purged"})
      VARVE_RETURN_IF_ERROR(cluster.create_disk(name, block_size));
    meta::MetaStore& meta = cluster.get_node(DiskCluster::node_count - 1).get_context().meta;
    VARVE_ASSIGN_OR_RETURN(const meta::Revision revision,
                           cluster.run_admin(read_current_revision(meta)));
    DiskAdmin& admin = cluster.get_admin();
    VARVE_RETURN_IF_ERROR(cluster.run_admin(admin.resize_disk("grown", 2 * block_size)));
    for (const char* name : {"deleted", "purged"})
      VARVE_RETURN_IF_ERROR(cluster.run_admin(admin.delete_disk(name)));
    VARVE_RETURN_IF_ERROR(cluster.run_admin(admin.purge_disk("purged")));
    VARVE_ASSIGN_OR_RETURN(const DiskPage page,
                           cluster.run_admin(list_disk_page(meta, {}, revision)));
    const auto count = std::ranges::count(page.records, block_size, &DiskRecord::size_bytes);
    return count == 3
               ? Status()
               : make_error(StatusCode::kInternal, "the listing has {} of the 3 records", count);
  });
}

}  // namespace
}  // namespace varve::disk
