#pragma once

#include "store/client/store_peers.h"
#include "store/protocol/drop_list.h"

namespace varve::store {

// Creates and removes drop lists in etcd. Thread: owned by one event loop.
class DropListWriter {
 public:
  DropListWriter(meta::NodeContext context, PlacementView& placement, StorePeers& peers)
      : context_(context), placement_(placement), peers_(peers) {}

  // ids are of one group, and not empty.
  Task<Result<DropList>> commit_victims(TableVersion table_version, GcEpoch epoch,
                                        std::vector<StripeId> ids);
  // ids is a subset of victims. Returns kUnavailable if victims is no longer in etcd.
  Task<Result<DropList>> commit_verdict(const DropList& victims, std::vector<StripeId> ids);
  // Has the responsive members and holder_ids drop their fragments, and removes verdict if every
  // member in the table has done so. Returns kUnavailable if verdict has become void.
  Task<Status> deliver_verdict(const DropList& verdict, std::set<NodeId> holder_ids = {});
  // After a failure, the DropLists of a member removes the list.
  Task<> remove_list(const DropList& list);

 private:
  Task<Result<DropList>> commit_list(DropList list, meta::Transaction transaction);

  meta::NodeContext context_;
  PlacementView& placement_;
  StorePeers& peers_;
};

}  // namespace varve::store
