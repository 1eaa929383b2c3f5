#pragma once

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "sim_harness/node_cluster.h"
#include "support/status_matchers.h"

namespace varve::api {

struct TestRequest {
  std::string method;
  std::string path;
  std::string body = {};
  std::string token = {};    // Empty for the cluster's administrator.
  std::string headers = {};  // Each ends with CRLF.
  size_t node_index = 0;
};

struct TestResponse {
  int status = 0;  // Zero if the connection has ended without a response.
  std::string header;
  nlohmann::json body;
};

inline void PrintTo(const TestResponse& response, std::ostream* output) {
  *output << response.status << " " << response.body.dump();
}

MATCHER_P(HasStatus, status, "") { return arg.status == status; }

// A simulated cluster with an HTTP client, and the project "acme".
class ApiCluster : public NodeCluster {
 public:
  explicit ApiCluster(uint64_t seed = 1);

  // Returns all that the node sends until it closes the connection.
  Task<std::string> exchange_bytes(std::string bytes, size_t node_index = 0);
  Task<TestResponse> send_request(TestRequest request);
  TestResponse call(TestRequest request) { return run(send_request(std::move(request))); }
  // Expects the status 200, and returns the body.
  nlohmann::json expect_success(TestRequest request);
  // Polls the operation of a response with the status 202 until it is finished.
  nlohmann::json wait_for_operation(const TestResponse& response, size_t node_index);

  std::string issue_token(const std::string& project_name, const std::string& role,
                          bool allows_attach = false);
  // path is that of a project.
  void create_disk(const std::string& path, const std::string& name,
                   uint64_t size_bytes = mebibyte);
  // Writes text at offset, with one request of a new connection.
  void write_text(const std::string& export_name, const std::string& text, uint64_t offset = 0);
  Result<std::string> read_text(const std::string& export_name, size_t size, uint64_t offset = 0);

  // Calls inject_fault once, for the next commit that changes a key with key_prefix.
  void set_commit_fault(std::string key_prefix,
                        std::function<simulator::CommitFault()> inject_fault);
  size_t count_keys(const std::string& key_prefix);

 private:
  int token_count_ = 0;
};

inline const std::string acme = "/v1/projects/acme";

}  // namespace varve::api
