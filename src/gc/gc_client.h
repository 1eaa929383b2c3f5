#pragma once

#include "gc/gc_options.h"
#include "gc/gc_protocol.h"
#include "rpc/rpc_client.h"

namespace varve::gc {

// Calls the GcService at address, repeating the request while the connection fails.
template <typename Response, typename Request>
Task<Result<Response>> call_gc_service(rpc::RpcClient& rpc, const GcOptions& options,
                                       std::string address, rpc::Method method, Request request) {
  for (size_t attempt_count = 1;; ++attempt_count) {
    Result<Response> response =
        co_await rpc.call_with_message<Response>(address, method, request, options.request_timeout);
    if (!absl::IsUnavailable(response.status()) || attempt_count >= options.max_attempt_count) {
      co_return response;
    }
    co_await sleep_for(options.retry_delay);
  }
}

// Repeats the request for a long job until the response has is_finished.
template <typename Response, typename Request>
Task<Result<Response>> wait_for_gc_job(rpc::RpcClient& rpc, const GcOptions& options,
                                       std::string address, rpc::Method method, Request request) {
  while (true) {
    Result<Response> response =
        co_await call_gc_service<Response>(rpc, options, address, method, request);
    if (!response.ok() || response->is_finished()) co_return response;
  }
}

}  // namespace varve::gc
