#pragma once

#include "disk/ownership/disk_acquirer.h"
#include "disk/ownership/owner_checker.h"
#include "disk/ownership/stream_supervisor.h"
#include "disk/protocol/owner_protocol.h"
#include "exports/export_provider.h"

namespace varve::disk {

struct LocateRequest {
  DiskId disk_id{};
  // How long the caller has already waited for the owner.
  Duration owner_unresponsive_duration{};
  // Whether to ask a live owner without clients to release the disk.
  bool takes_idle_disk = false;
  // A gateway is resuming an attachment, so the owner has probably failed.
  bool is_resumption = false;
  // The client follows redirects, so a slow node need not become the owner.
  bool is_resumable = false;
  uint64_t gateway_id = 0;
};

using DiskLocation = std::variant<LocalDisk, exports::RemoteOwner, exports::LocalOwner>;

// Finds the live owner of a disk. If there is none, this node becomes it.
class DiskLocator {
 public:
  DiskLocator(ServerContext& context, StreamSupervisor& streams, DiskAcquirer& acquirer)
      : context_(context), streams_(streams), acquirer_(acquirer) {}

  // A LocalDisk is open when this returns. kNotFound means that the disk has been deleted.
  Task<Result<DiskLocation>> locate_disk(LocateRequest request);

 private:
  // These return kAborted if the state has changed and must be read again.
  Task<Result<DiskLocation>> try_locate_disk(LocateRequest& request, ReadMode read_mode);
  // Returns nothing if the owner has failed.
  Task<Result<std::optional<DiskLocation>>> check_owner(LocateRequest& request,
                                                        const DiskRecord& record,
                                                        ReadMode read_mode);
  Task<Result<DiskLocation>> acquire_disk(const LocateRequest& request, VersionedDisk record);
  // Returns the other thread or node that would acquire the disk instead of this thread.
  Task<std::optional<DiskLocation>> find_other_acquirer(const LocateRequest& request,
                                                        const DiskRecord& record);
  Task<Result<DiskLocation>> describe_remote_owner(NodeId node_id);
  // Returns whether the node that a disk is being moved to responds.
  Task<bool> is_node_reachable(NodeId node_id);

  ServerContext& context_;
  StreamSupervisor& streams_;
  DiskAcquirer& acquirer_;
  OwnerChecker checker_{context_};
};

}  // namespace varve::disk
