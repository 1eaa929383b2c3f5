#pragma once

#include "disk/catalog/disk_point.h"
#include "disk/catalog/head_pins.h"
#include "disk/io/origin_table.h"
#include "disk/io/snapshot_map_loader.h"
#include "disk/ownership/disk_locator.h"

namespace varve::disk {

// A state of a disk that is folded, and inside its window or a snapshot.
struct ResolvedVersion {
  // Returns a point that denotes this state for as long as it exists.
  DiskPoint get_fixed_point() const { return snapshot ? DiskPoint(*snapshot) : sequence; }

  DiskRecord record;
  Hash head_hash;
  history::DiskHead head;
  SequenceNumber sequence{};
  std::optional<SnapshotPoint> snapshot;  // NAME:ID. If it is set, head has only this state.
  bool may_be_unordered = false;          // That of the snapshot.
};

struct PinnedVersion {
  ResolvedVersion version;
  std::unique_ptr<HeadPins::Pin> pin;
  std::shared_ptr<OwnedStream> holder;
};

// The disks of one server thread, and its access to all others. Thread: that event loop;
// the constructor starts no task, and may run on another.
class DiskServer final : public exports::ExportProvider {
 public:
  DiskServer(meta::NodeContext node, uint32_t thread_index, store::ObjectStore& store,
             ThreadAssignment& thread_assignment, const DiskServerOptions& options);

  ServerContext& get_context() { return context_; }
  StreamSupervisor& get_streams() { return streams_; }
  DiskAcquirer& get_acquirer() { return acquirer_; }
  OriginTable& get_origins() { return origins_; }
  // The tasks that other threads start on this one.
  TaskGroup& get_remote_tasks() { return remote_tasks_; }

  // For a DiskServer of the admin loop, which owns no disk: delegate then acquires the disks that
  // requests need. Nothing may attach to this one, or pin through it.
  void delegate_ownership(DiskServer& delegate) { ownership_delegate_ = &delegate; }

  Task<Result<exports::AttachResult>> attach(exports::AttachRequest request) override;
  Task<Result<exports::ExportInfo>> describe_export(std::string export_name) override;
  Task<Result<std::vector<std::string>>> list_exports() override;

  // Sends request to the disk's owner, wherever that is or comes to be. kUnknown means that the
  // owner did not respond to a request that is not safe to repeat.
  Task<Result<OwnerResponse>> call_owner(OwnerRequest request);
  // Resolves point against a head that was a root of garbage collection during the call, having
  // the owner fold if the point is not folded yet.
  Task<Result<ResolvedVersion>> resolve_version(DiskRecord record, DiskPoint point);
  // session_id is not zero if a gateway is to resume the pin.
  Task<Result<PinnedVersion>> pin_version(DiskRecord record, DiskPoint point,
                                          SessionId session_id = {}, std::string gateway_name = {});

  // The receiving side of owner_protocol.h.
  ProbeResponse handle_probe(const ProbeRequest& request);
  Task<Result<std::variant<OwnerResponse, exports::LocalOwner>>> serve_owner_request(
      OwnerRequest request);
  Task<Status> mark_stream(MarkRequest request);
  Task<Status> fold_and_maintain(MaintenanceRequest request);
  Task<DiskServerStatus> get_status() const;
  ThreadLoad get_load() const { return streams_.get_load(); }

 private:
  struct NamedVersion {
    DiskRecord record;
    DiskPoint point;
    std::string name;           // As requested, which may be NAME:ID.
    bool is_unlimited = false;  // See exports/unlimited_name.h.

    bool is_live_disk() const {
      return !record.is_image() && std::holds_alternative<LatestPoint>(point);
    }
  };

  Task<Result<NamedVersion>> find_export(std::string export_name);
  Task<Result<exports::AttachResult>> open_snapshot_session(NamedVersion version,
                                                            exports::AttachRequest request);
  Task<Result<exports::AttachResult>> attach_snapshot(NamedVersion version, SessionId session_id,
                                                      std::string gateway_name, bool is_resumption);
  // Fails for the present state of a disk. The name of the result has the disk's id.
  Task<Result<NamedVersion>> find_compared_version(std::string export_name);
  Task<Result<exports::AttachResult>> attach_comparison(exports::AttachRequest request);
  Task<Result<exports::ExportInfo>> describe_comparison(std::string export_name);
  Task<Result<exports::AttachResult>> resume_snapshot(exports::AttachRequest request);
  Task<Result<OwnerResponse>> try_call_owner(OwnerRequest request);
  Task<Result<NodeId>> find_owner(DiskId disk_id);
  // Returns the result of call, or kUnavailable once owner_id has failed or lost the disk.
  Task<Result<OwnerResponse>> wait_while_owned(DiskId disk_id, NodeId owner_id,
                                               Task<Result<OwnerResponse>> call);
  Task<Result<OwnerResponse>> watch_owner(DiskId disk_id, NodeId owner_id);
  Task<Result<ResolvedVersion>> try_resolve_version(DiskRecord record, DiskPoint point);

  history::HistoryContext history_;
  ServerContext context_;
  SnapshotMapLoader snapshot_maps_{history_, context_.options.history_cache_bytes};
  HeadPins pins_{context_.meta};
  OriginTable origins_{context_};
  StreamSupervisor streams_{context_};
  HoldResolver holds_{context_};
  DiskAcquirer acquirer_{context_, holds_};
  DiskLocator locator_{context_, streams_, acquirer_};
  DiskServer* ownership_delegate_ = nullptr;
  TaskGroup remote_tasks_;
};

}  // namespace varve::disk
