#include "api/api_cluster.h"

#include "nbd/nbd_client.h"

namespace varve::api {
namespace {

Task<Status> write_through_nbd(Runtime& runtime, std::string address, std::string export_name,
                               std::string text, uint64_t offset) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto client,
                            co_await nbd::NbdClient::connect(runtime, address, export_name));
  VARVE_CO_RETURN_IF_ERROR(co_await client->write(offset, Buffer::copy_from(to_bytes(text))));
  co_await client->disconnect();
  co_return Status();
}

Task<Result<std::string>> read_through_nbd(Runtime& runtime, std::string address,
                                           std::string export_name, size_t size, uint64_t offset) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto client,
                            co_await nbd::NbdClient::connect(runtime, address, export_name));
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await client->read(offset, size));
  co_await client->disconnect();
  co_return std::string(to_string_view(bytes.get_span()));
}

}  // namespace

ApiCluster::ApiCluster(uint64_t seed) : NodeCluster(seed, 5) {
  run_for(5s);
  expect_success({"POST", "/v1/projects", R"({"name": "acme"})"});
}

Task<std::string> ApiCluster::exchange_bytes(std::string bytes, size_t node_index) {
  std::string received;
  const auto socket = co_await get_driver().connect(get_host(node_index).get_name() + ":10815");
  if (!socket.ok()) co_return received;
  BufferChain chain{Buffer::copy_from(to_bytes(bytes))};
  (co_await (*socket)->send(std::move(chain))).IgnoreError();
  for (const Buffer buffer = Buffer::allocate(64 * kibibyte);;) {
    const size_t size = (co_await (*socket)->receive(buffer)).value_or(0);
    if (size == 0) co_return received;
    received += to_string_view(buffer.get_span().first(size));
  }
}

Task<TestResponse> ApiCluster::send_request(TestRequest request) {
  if (!request.token.empty()) request.headers += "Authorization: Bearer " + request.token + "\r\n";
  const std::string text = co_await exchange_bytes(
      fmt::format("{} {} HTTP/1.1\r\nConnection: close\r\nContent-Length: {}\r\n{}\r\n{}",
                  request.method, request.path, request.body.size(), request.headers, request.body),
      request.node_index);
  const size_t body_index = text.find("\r\n\r\n");
  if (body_index == std::string::npos) co_return TestResponse();
  co_return TestResponse{std::stoi(text.substr(text.find(' '))), text.substr(0, body_index + 2),
                         nlohmann::json::parse(text.substr(body_index))};
}

nlohmann::json ApiCluster::expect_success(TestRequest request) {
  TestResponse response = call(request);
  EXPECT_THAT(response, HasStatus(200)) << request.method << " " << request.path;
  return std::move(response.body);
}

nlohmann::json ApiCluster::wait_for_operation(const TestResponse& response, size_t node_index) {
  EXPECT_THAT(response, HasStatus(202));
  const std::string path = acme + "/operations/" + response.body.value("id", "");
  EXPECT_THAT(response.header, testing::HasSubstr("Location: " + path + "\r\n"));
  nlohmann::json operation = response.body;
  for (int count = 0; count < 100 && operation["state"] == "running"; ++count)
    operation = expect_success({"GET", path, "", "", "", node_index});
  return operation;
}

std::string ApiCluster::issue_token(const std::string& project_name, const std::string& role,
                                    bool allows_attach) {
  const nlohmann::json request{{"name", fmt::format("{}-{}", role, ++token_count_)},
                               {"role", role},
                               {"allow_attach", allows_attach}};
  return expect_success({"POST", "/v1/projects/" + project_name + "/tokens", request.dump()})
      .value("token", "");
}

void ApiCluster::create_disk(const std::string& path, const std::string& name,
                             uint64_t size_bytes) {
  const nlohmann::json request{{"name", name}, {"size_bytes", size_bytes}};
  expect_success({"POST", path + "/disks", request.dump()});
}

void ApiCluster::write_text(const std::string& export_name, const std::string& text,
                            uint64_t offset) {
  EXPECT_OK(
      run(write_through_nbd(get_driver(), draw_nbd_address(true), export_name, text, offset)));
}

Result<std::string> ApiCluster::read_text(const std::string& export_name, size_t size,
                                          uint64_t offset) {
  return run(read_through_nbd(get_driver(), draw_nbd_address(true), export_name, size, offset));
}

void ApiCluster::set_commit_fault(std::string key_prefix,
                                  std::function<simulator::CommitFault()> inject_fault) {
  auto has_fired = std::make_shared<bool>(false);
  get_etcd().set_commit_hook(
      [has_fired, key_prefix = std::move(key_prefix), inject_fault = std::move(inject_fault)](
          const simulator::Host& /*client*/, const meta::Transaction& transaction) {
        const bool matches = std::ranges::any_of(transaction.mutations, [&](const auto& mutation) {
          return mutation.key.starts_with(key_prefix);
        });
        return matches && !std::exchange(*has_fired, true) ? inject_fault()
                                                           : simulator::CommitFault::none;
      });
}

size_t ApiCluster::count_keys(const std::string& key_prefix) {
  return get_etcd().get_store().list(key_prefix).entries.size();
}

}  // namespace varve::api
