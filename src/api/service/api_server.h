#pragma once

#include <memory>

#include "api/service/backend.h"

namespace varve::api {

// The HTTP API of one node. Each request is routed, authenticated, authorized for its project,
// admitted and parsed, in that order, and then handled. Thread: the event loop of backend.
class ApiServer {
 public:
  explicit ApiServer(Backend backend);
  ~ApiServer();

  Status listen(const std::string& address);

 private:
  class Pipeline;

  std::unique_ptr<Pipeline> pipeline_;
};

}  // namespace varve::api
