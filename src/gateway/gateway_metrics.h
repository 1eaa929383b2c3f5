#pragma once

#include "base/metrics.h"
#include "base/result.h"
#include "base/units.h"

namespace varve::gateway {

// The requests of one kind that the cluster has completed.
class RequestMetrics {
 public:
  explicit RequestMetrics(const std::string& operation)
      : latency_(get_latency_histogram("varve_gateway_request_seconds",
                                       "Time from a client's request to the cluster's reply.",
                                       {{"operation", operation}})),
        byte_count_(get_counter("varve_gateway_bytes_total",
                                "Bytes that clients have read or written.",
                                {{"operation", operation}})),
        error_count_(get_counter("varve_gateway_errors_total",
                                 "Requests that the cluster has refused.",
                                 {{"operation", operation}})) {}

  void record_reply(Duration latency, size_t size, const Status& status) {
    latency_.Observe(std::chrono::duration<double>(latency).count());
    status.ok() ? byte_count_.Increment(static_cast<double>(size)) : error_count_.Increment();
  }

 private:
  prometheus::Histogram& latency_;
  prometheus::Counter& byte_count_;
  prometheus::Counter& error_count_;
};

struct GatewayMetrics {
  RequestMetrics reads{"read"};
  RequestMetrics writes{"write"};
  prometheus::Counter& resumption_count =
      get_counter("varve_gateway_resumptions_total", "Attachments resumed on a new connection.");
  prometheus::Gauge& attachment_count =
      get_gauge("varve_gateway_attachments", "Client connections that are served.");
  prometheus::Gauge& failed_attachment_count =
      get_gauge("varve_gateway_failed_attachments",
                "Client connections whose every request fails: fenced, deleted or not granted.");
  prometheus::Gauge& server_count =
      get_gauge("varve_gateway_servers", "Nodes that serve this gateway's disks.");
  prometheus::Gauge& longest_stall =
      get_gauge("varve_gateway_stall_seconds",
                "The longest time for which a disk has had requests pending and no reply.");
  prometheus::Gauge& is_credential_refused = get_gauge(
      "varve_gateway_credential_refused", "1 if the nodes refuse this gateway's credential.");
};

}  // namespace varve::gateway
