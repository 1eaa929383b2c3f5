#pragma once

#include "control/admin.pb.h"
#include "control/disk_admin_proxy.h"
#include "history/history_context.h"

// The admin API's queries by which a backup finds and selects new states. Thread: the control loop.
namespace varve::control {

// Lists the live and the sealed disks, and the images. The response has a warning if a backup must
// not save it, but a restore may use it. Reads one table per stream, and nothing per disk. From
// cluster version 4 on, the first page creates the CatalogIdentity.
Task<Result<admin::QueryResponse>> list_disk_heads(meta::NodeContext context,
                                                   store::ObjectStore& store,
                                                   admin::ListHeads request);

// A backup calls it after it has read what a manifest saves, and before it writes that. So an etcd
// whose record is below a written manifest lacks changes that may be saved, whatever its revision.
// Then the CatalogIdentity is replaced, which stops the other shards too.
Task<Result<admin::QueryResponse>> record_manifest(meta::NodeContext context,
                                                   admin::RecordManifest request);

// Selects the folded state of one disk, or a cut that includes the folded states of several. It
// holds their writes only if no cut at a past time is exact.
Task<Result<admin::QueryResponse>> select_folded_cut(meta::NodeContext context,
                                                     DiskAdminProxy disks,
                                                     history::HistoryContext& history,
                                                     admin::SelectCut request);

// Nothing pins the two heads, so a page can fail with kNotFound, and succeed when it is repeated.
Task<Result<admin::QueryResponse>> read_image_diff(DiskAdminProxy disks,
                                                   history::HistoryContext& history,
                                                   admin::ReadImageDiff request);

}  // namespace varve::control
