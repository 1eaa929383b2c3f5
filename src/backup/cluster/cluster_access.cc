#include "backup/cluster/cluster_access.h"

#include "runtime/combinators.h"

namespace varve::backup {
namespace {

constexpr Duration connect_timeout = 30s;
// Of the connection, since a request can wait behind others for a disk's bandwidth limit.
constexpr Duration progress_timeout = 30s;
constexpr int max_failure_count = 10;
constexpr uint64_t head_page_size = 8 * mebibyte;

}  // namespace

Task<Result<admin::QueryResponse>> list_heads(ClusterAccess cluster) {
  admin::ListHeads request;
  request.set_page_bytes(head_page_size);
  admin::QueryResponse listing;
  while (true) {
    admin::Query query;
    *query.mutable_list_heads() = request;
    Result<admin::QueryResponse> response = co_await cluster.admin.run_query(query);
    // A node of an earlier release knows no field of the request, and returns all heads at once.
    if (absl::IsUnimplemented(response.status())) {
      query.mutable_list_heads()->Clear();
      response = co_await cluster.admin.run_query(query);
    }
    VARVE_CO_ASSIGN_OR_RETURN(admin::QueryResponse page, std::move(response));
    if (!page.has_catalog()) co_return page;
    listing.mutable_heads()->MergeFrom(page.heads());
    listing.mutable_warnings()->MergeFrom(page.warnings());
    if (!listing.has_catalog()) *listing.mutable_catalog() = page.catalog();
    if (page.catalog().next_after_id() == 0) break;
    request.set_revision(page.catalog().revision());
    request.set_after_id(page.catalog().next_after_id());
  }
  for (const std::string& address : listing.catalog().control_addresses())
    cluster.admin.add_address(address);
  co_return listing;
}

Task<Status> ExportConnection::connect_client() {
  VARVE_CO_ASSIGN_OR_RETURN(const auto disk, co_await cluster_.admin.describe_disk(disk_name_));
  if (disk.nbd_addresses().empty()) co_return absl::UnavailableError("no server is available");
  const auto index = static_cast<int>(attempt_count_++ % disk.nbd_addresses_size());
  VARVE_CO_ASSIGN_OR_RETURN(
      client_, co_await run_with_timeout(
                   connect_timeout,
                   nbd::NbdClient::connect(cluster_.runtime, disk.nbd_addresses(index),
                                           export_name_, cluster_.tls, cluster_.cluster_id)));
  co_return Status();
}

Task<Result<std::shared_ptr<nbd::NbdClient>>> ExportConnection::get_client() {
  const Semaphore::Permit lock = co_await connect_mutex_.acquire();
  for (int failure_count = 1; client_ == nullptr; ++failure_count) {
    VARVE_CO_RETURN_IF_ERROR(connect_error_);
    const Status status = co_await connect_client();
    if (is_transient_error(status) && failure_count < max_failure_count) {
      co_await sleep_for(100ms * failure_count);
    } else {
      connect_error_ = status;
    }
  }
  co_return client_;
}

Task<Result<uint64_t>> ExportConnection::open_export() {
  VARVE_CO_ASSIGN_OR_RETURN(const auto client, co_await get_client());
  co_return client->get_info().size_bytes;
}

Task<Result<nbd::NbdReply>> ExportConnection::send_request(nbd::NbdRequest request,
                                                           uint64_t* sent_count) {
  for (int failure_count = 1;; ++failure_count) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto client, co_await get_client());
    std::optional<Result<nbd::NbdReply>> reply;
    Condition has_reply;
    TaskGroup tasks;
    if (sent_count != nullptr) ++*sent_count;
    tasks.spawn(store_result(client->call(request), reply, has_reply));
    while (!reply) {
      const uint64_t former_reply_count = reply_count_;
      if (co_await has_reply.wait_for(progress_timeout) || reply) continue;
      if (reply_count_ == former_reply_count || client != client_)
        reply = absl::DeadlineExceededError("the NBD server does not respond");
    }
    if (reply->ok()) ++reply_count_;
    if (!is_transient_error(reply->status()) || failure_count == max_failure_count)
      co_return *std::move(reply);
    if (client == client_) client_ = nullptr;
  }
}

Task<> ExportConnection::close_export() {
  const auto client = std::exchange(client_, nullptr);
  if (client == nullptr) co_return;
  client->request_disconnect();
  (co_await run_with_timeout(progress_timeout, client->wait_until_closed())).IgnoreError();
}

}  // namespace varve::backup
