#pragma once

#include "exports/export_provider.h"
#include "nbd/remote_server.h"

namespace varve::nbd {

// Copies the transmission phase between a client and the owner of its disk, without parsing it.
// It never resends: it ends when the owner closes or a send to the client fails, or when
// the owner has been replaced.
// Thread: the event loop of provider.
class Relay {
 public:
  Relay(NbdConnection& client, OpenedExport& owner, exports::ExportProvider& provider,
        RemoteServer& server)
      : client_(client), owner_(owner), provider_(provider), server_(server) {}

  // Returns why both connections must close.
  Task<Status> run();

 private:
  Task<Status> forward_requests();
  Task<> wait_for_end_of_client_input();
  Task<Status> copy_stream(NbdConnection& source, NbdConnection& destination,
                           MonotonicTime& last_receive_time);
  Task<Status> confirm_client();
  bool is_reply_expected() const { return last_request_time_ > last_reply_time_; }
  bool is_idle() const;
  Task<Status> wait_until_owner_replaced();
  // Returns an error if the disk is gone or has another owner. It may start a takeover.
  Task<Status> check_owner(Duration owner_unresponsive_duration);

  NbdConnection& client_;
  OpenedExport& owner_;
  exports::ExportProvider& provider_;
  RemoteServer& server_;
  MonotonicTime last_request_time_;
  MonotonicTime last_reply_time_;
  bool has_client_input_ended_ = false;
  Condition has_traffic_;
};

}  // namespace varve::nbd
