#include <absl/strings/str_replace.h>

#include "api/api_cluster.h"
#include "api/router.h"
#include "base/parse.h"
#include "runtime/combinators.h"

// Who may call what, and that no request leaves its project.

namespace varve::api {
namespace {

using testing::HasSubstr;

// The expectation is written down here, and not derived from the schema.
enum class Need { any_role, member, attach, admin, certificate };

struct Step {
  const char* method_name;
  Need need;
  const char* path;  // $P is the project's path, $A an attachment's id, and $O an operation's.
  const char* body = "";
};

// Every step succeeds after the earlier ones.
constexpr Step steps[] = {
    {"GetCluster", Need::certificate, "/v1/cluster"},
    {"ListProjects", Need::certificate, "/v1/projects"},
    {"CreateProject", Need::certificate, "/v1/projects", R"({"name": "new"})"},
    {"GetProject", Need::any_role, "$P"},
    {"GetUsage", Need::any_role, "$P/usage"},
    {"UpdateProject", Need::certificate, "$P", R"({"max_disks": 100})"},
    {"IssueToken", Need::admin, "$P/tokens", R"({"name": "t", "role": "viewer"})"},
    {"ListTokens", Need::admin, "$P/tokens"},
    {"RevokeToken", Need::admin, "$P/tokens/t"},
    {"GetOperation", Need::any_role, "$P/operations/$O"},
    {"CreateDisk", Need::member, "$P/disks", R"({"name": "b", "source": "a"})"},
    {"ListDisks", Need::any_role, "$P/disks?activity=true"},
    {"GetDisk", Need::any_role, "$P/disks/a"},
    {"UpdateDisk", Need::member, "$P/disks/b", R"({"size_bytes": 2097152, "max_iops": 500})"},
    {"CreateAttachment", Need::attach, "$P/disks/b/attachments", R"({"host": "vm"})"},
    {"ListAttachments", Need::any_role, "$P/disks/b/attachments"},
    {"DeleteAttachment", Need::attach, "$P/disks/b/attachments/$A"},
    {"UnblockDisk", Need::attach, "$P/disks/b:unblock"},
    {"GetTimeline", Need::any_role, "$P/disks/a/timeline"},
    {"ReadLog", Need::any_role, "$P/disks/a/log"},
    {"ReadDiff", Need::any_role, "$P/disks/a/diff?from_sequence=0&to_sequence=1"},
    {"ReplayDisk", Need::member, "$P/disks/a:replay",
     R"({"onto": "b", "from_sequence": 1, "to_sequence": 1})"},
    {"CreateSnapshot", Need::member, "$P/disks/a/snapshots", R"({"name": "s"})"},
    {"ListSnapshots", Need::any_role, "$P/disks/a/snapshots"},
    {"GetSnapshot", Need::any_role, "$P/disks/a/snapshots/s"},
    {"RestoreDisk", Need::member, "$P/disks/a:restore", R"({"snapshot": "s", "in_place": true})"},
    {"RestoreDisks", Need::member, "$P/disks:restore",
     R"({"restores": [{"name": "a", "sequence": 0, "as": "c"}]})"},
    {"DeleteSnapshot", Need::member, "$P/disks/a/snapshots/s"},
    {"CreateGroup", Need::member, "$P/groups", R"({"name": "g", "disks": ["a"]})"},
    {"AddGroupDisks", Need::member, "$P/groups/g:add", R"({"disks": ["b", "c"]})"},
    {"RemoveGroupDisks", Need::member, "$P/groups/g:remove", R"({"disks": ["c"]})"},
    {"SetGroupDisks", Need::member, "$P/groups/g", R"({"disks": ["b", "a"]})"},
    {"ListGroups", Need::any_role, "$P/groups"},
    {"GetGroup", Need::any_role, "$P/groups/g"},
    {"GetGroupTimeline", Need::any_role, "$P/groups/g/timeline"},
    {"SnapshotGroup", Need::member, "$P/groups/g/snapshots", R"({"name": "n"})"},
    {"RestoreGroup", Need::member, "$P/groups/g:restore", R"({"snapshot": "n", "as": "h"})"},
    {"DeleteGroupSnapshot", Need::member, "$P/groups/g/snapshots/n"},
    {"DeleteGroup", Need::member, "$P/groups/g"},
    {"CreateImage", Need::member, "$P/images", R"({"name": "i", "source": "a@1"})"},
    {"UploadImage", Need::member, "$P/images/u", "contents"},
    {"ListImages", Need::any_role, "$P/images"},
    {"ListPublishedImages", Need::any_role, "/v1/images"},
    {"GetImage", Need::any_role, "$P/images/u"},
    {"UpdateImage", Need::member, "$P/images/i", R"({"labels": {"os": "linux"}})"},
    {"DeleteImage", Need::member, "$P/images/i"},
    {"UndeleteImage", Need::member, "$P/images/i:undelete"},
    {"DeleteImage", Need::member, "$P/images/i"},
    {"PurgeImage", Need::certificate, "$P/images/i:purge"},
    {"DeleteDisk", Need::member, "$P/disks/c"},
    {"UndeleteDisk", Need::member, "$P/disks/c:undelete"},
    {"DeleteDisk", Need::member, "$P/disks/c?force=true"},
    {"PurgeDisk", Need::certificate, "$P/disks/c:purge"},
    {"DeleteProject", Need::certificate, "/v1/projects/new"},
};

struct Caller {
  const char* name;
  const char* target_project;
  const char* token_project;  // Null for a token that was never issued.
  const char* role;
  bool allows_attach;
  std::set<Need> allowed_needs;
};

void PrintTo(const Caller& caller, std::ostream* output) { *output << caller.name; }

constexpr Need any_role = Need::any_role;
constexpr Need member = Need::member;
constexpr Need attach = Need::attach;
const Caller callers[] = {
    {"Viewer", "acme", "acme", "viewer", true, {any_role}},
    {"Member", "acme", "acme", "member", false, {any_role, member}},
    {"AttachingMember", "acme", "acme", "member", true, {any_role, member, attach}},
    {"Admin", "acme", "acme", "admin", false, {any_role, member, Need::admin}},
    {"AttachingAdmin", "acme", "acme", "admin", true, {any_role, member, attach, Need::admin}},
    {"AdminOfDefault",
     "default",
     "default",
     "admin",
     true,
     {any_role, member, attach, Need::admin}},
    {"ForeignAdmin", "acme", "default", "admin", true, {}},
    {"ForeignAdminAtDefault", "default", "acme", "admin", true, {}},
    {"ForgedToken", "acme", nullptr, "admin", true, {}}};

TEST(AccessStepsTest, HasEveryEndpoint) {
  for (const Endpoint& endpoint : list_endpoints()) {
    EXPECT_TRUE(std::ranges::any_of(steps, [&](const Step& step) {
      return step.method_name == endpoint.method.name();
    })) << endpoint.method.name();
  }
}

class AccessMatrixTest : public testing::TestWithParam<Caller> {
 protected:
  int get_expected_status(const Step& step) const {
    const Caller& caller = GetParam();
    if (caller.token_project == nullptr) return 401;
    const std::string_view path = step.path;
    if (path == "/v1/images") return 200;
    if (path == "/v1/projects" || path == "/v1/cluster") return 403;
    const bool is_foreign = std::string_view(caller.token_project) != caller.target_project;
    if (is_foreign || !path.starts_with("$P")) return 404;
    return caller.allowed_needs.contains(step.need) ? 200 : 403;
  }

  std::string make_token() {
    const Caller& caller = GetParam();
    const char* project = caller.token_project != nullptr ? caller.token_project : "acme";
    std::string token = cluster_.issue_token(project, caller.role, caller.allows_attach);
    if (caller.token_project == nullptr) token.back() ^= 1;
    return token;
  }

  ApiCluster cluster_;
};

TEST_P(AccessMatrixTest, CallerGetsExactlyItsEndpoints) {
  const std::string project = GetParam().target_project;
  const std::string project_path = "/v1/projects/" + project;
  const std::string token = make_token();
  const std::string operation_id =
      cluster_
          .call({"POST", project_path + "/disks", R"({"name": "a", "size_bytes": 1048576})", "",
                 "Prefer: respond-async\r\n"})
          .body["id"];
  cluster_.run_for(1s);
  cluster_.write_text(project == "default" ? "a" : "acme/a", "text");
  std::string attachment_id;
  for (const Step& step : steps) {
    SCOPED_TRACE(step.method_name);
    const auto make_path = [&](const std::string& path) {
      return absl::StrReplaceAll(step.path,
                                 {{"$P", path}, {"$A", attachment_id}, {"$O", operation_id}});
    };
    TestRequest request{find_endpoint(step.method_name)->route.method(), make_path(project_path),
                        step.body, token};
    ASSERT_EQ(match_route(request.method, request.path)->endpoint->method.name(), step.method_name);
    const size_t change_count = cluster_.count_keys("audit/");
    TestResponse response = cluster_.call(request);
    ASSERT_THAT(response, HasStatus(get_expected_status(step)));
    if (response.status == 404 && request.path.starts_with(project_path)) {
      TestRequest other = request;
      other.path = make_path("/v1/projects/absent");
      EXPECT_EQ(absl::StrReplaceAll(cluster_.call(other).body.dump(), {{"absent", project}}),
                response.body.dump());
    }
    if (response.status != 200) {
      EXPECT_EQ(cluster_.count_keys("audit/"), change_count);
      request.token.clear();
      response.body = cluster_.expect_success(request);
    }
    if (step.method_name == std::string_view("CreateAttachment"))
      attachment_id = response.body["id"];
  }
}

INSTANTIATE_TEST_SUITE_P(Callers, AccessMatrixTest, testing::ValuesIn(callers),
                         testing::PrintToStringParamName());

class IsolationTest : public testing::Test {
 protected:
  IsolationTest() {
    cluster_.create_disk(acme, "secret");
    cluster_.write_text("acme/secret", "text");
    cluster_.expect_success({"POST", acme + "/images", R"({"name": "i", "source": "secret"})"});
    cluster_.create_disk(own_, "own");
  }

  TestResponse call(const std::string& method, const std::string& path,
                    const std::string& body = "") {
    return cluster_.call({method, own_ + path, body, token_});
  }

  ApiCluster cluster_;
  const std::string own_ = "/v1/projects/default";
  const std::string token_ = cluster_.issue_token("default", "admin", true);
};

// In the default project a name has no prefix, so "acme/secret" would be the other's disk.
TEST_F(IsolationTest, NoFieldAcceptsTheNameOfAForeignDisk) {
  const std::string export_name = cluster_.expect_success(
      {"POST", acme + "/disks/secret/attachments", R"({"host": "vm"})"})["export_name"];
  const TestRequest requests[] = {
      {"GET", "/disks/acme%2Fsecret"},
      {"GET", "/disks/acme%2Fsecret/snapshots"},
      {"POST", "/disks", R"({"name": "acme/new", "size_bytes": 1})"},
      {"POST", "/disks/own:restore", R"({"sequence": 0, "as": "acme/new"})"},
      {"POST", "/disks:restore",
       R"({"restores": [{"name": "acme/secret", "sequence": 1, "as": "x"}]})"},
      {"POST", "/disks/own:replay",
       R"({"onto": "acme/secret", "from_sequence": 1, "to_sequence": 1})"},
      {"POST", "/groups", R"({"name": "g", "disks": ["acme/secret"]})"},
      {"POST", "/disks", R"({"project": "acme", "name": "new", "size_bytes": 1})"},
      {"GET", "/disks?project=acme"},
      {"DELETE", "/disks/own/attachments/" + absl::StrReplaceAll(export_name, {{"/", "%2F"}})},
      {"DELETE", "/disks/own/attachments/" + export_name.substr(export_name.find('/') + 1)}};
  for (const TestRequest& request : requests)
    EXPECT_THAT(call(request.method, request.path, request.body), HasStatus(400)) << request.path;
}

TEST_F(IsolationTest, ForeignIdsAndPageTokensSelectNothing) {
  const std::string id = cluster_.expect_success({"GET", acme + "/disks/secret"})["id"];
  cluster_.write_text("acme/secret", "more");
  const std::string page_token =
      cluster_.expect_success({"GET", acme + "/disks/secret/log?page_size=1"})["next_page_token"];
  EXPECT_THAT(call("GET", "/disks/secret:" + id), HasStatus(404));
  EXPECT_THAT(call("GET", "/disks/own:" + id), HasStatus(404));
  EXPECT_THAT(call("GET", "/disks/own/log?page_token=" + page_token), HasStatus(404));
  EXPECT_EQ(call("GET", "/disks").body["disks"].size(), 1);
  EXPECT_EQ(call("GET", "/images").body["images"].size(), 0);
}

TEST_F(IsolationTest, OnlyAPublishedImageOfAnotherProjectCanBeCloned) {
  const auto clone = [&](const std::string& source) {
    return call("POST", "/disks", nlohmann::json{{"name", "copy"}, {"source", source}}.dump());
  };
  const auto set_published = [&](const std::string& value, const std::string& token = "") {
    return cluster_.call({"PATCH", acme + "/images/i", R"({"published": )" + value + "}", token});
  };
  for (const std::string source : {"acme/secret", "acme/secret@1", "acme/i", "acme/no", "no/no"}) {
    EXPECT_EQ(clone(source).body["error"], "no published image is named '" + source + "'");
  }
  EXPECT_THAT(set_published("true", cluster_.issue_token("acme", "admin")), HasStatus(403));
  EXPECT_THAT(set_published("true"), HasStatus(200));
  EXPECT_EQ(cluster_.call({"GET", "/v1/images", "", token_}).body["images"][0]["project"], "acme");
  EXPECT_THAT(clone("acme/i"), HasStatus(200));
  EXPECT_EQ(cluster_.read_text("copy", 4).value(), "text");
  EXPECT_THAT(set_published("false"), HasStatus(200));
  EXPECT_THAT(clone("acme/i"), HasStatus(404));
  EXPECT_EQ(cluster_.call({"GET", "/v1/images", "", token_}).body["images"].size(), 0);
}

TEST_F(IsolationTest, EqualNamesDenoteDifferentDisks) {
  cluster_.create_disk(own_, "secret");
  cluster_.create_disk(own_, "acme");
  EXPECT_EQ(cluster_.read_text("secret", 4).value(), std::string(4, 0));
  EXPECT_EQ(cluster_.read_text("acme/secret", 4).value(), "text");
  cluster_.expect_success({"DELETE", acme + "/disks/secret"});
  EXPECT_EQ(call("GET", "/disks?deleted=true").body["disks"].size(), 0);
  EXPECT_THAT(call("POST", "/disks/acme:undelete"), HasStatus(404));
  EXPECT_EQ(cluster_.read_text("acme/secret@1", 4).value(), "text");
}

// The node is paused during the revocation, so it knows no revision that would expose a stale read.
TEST(TokenTest, RevokedTokenIsRefusedWithinASecondDespiteStaleReads) {
  expect_rule_is_necessary("api.token_reads_are_current", "the revoked token", [] {
    ApiCluster cluster;
    simulator::SimulatedEtcdOptions& etcd = cluster.get_etcd().get_options();
    etcd.max_stale_revision_count = 100;
    for (int number = 1; number <= 20; ++number) {
      etcd.stale_read_probability = 0;
      const std::string token = cluster.issue_token("acme", "viewer");
      cluster.expect_success({"GET", acme, "", token, "", 1});
      cluster.get_host(1).pause();
      meta::Transaction revocation;
      revocation.mutations.push_back({fmt::format("tokens/acme/viewer-{}", number), std::nullopt});
      cluster.get_etcd().apply(revocation);
      etcd.stale_read_probability = 1;
      cluster.schedule_after(600ms, [&] { cluster.get_host(1).resume(); });
      if (cluster.call({"GET", "/v1/images", "", token, "", 1}).status != 401)
        return absl::InternalError("the revoked token was accepted");
    }
    return Status();
  });
}

TEST(TokenTest, RevocationReachesANodeThatHasCachedTheToken) {
  ApiCluster cluster;
  const std::string token = cluster.issue_token("acme", "viewer");
  cluster.expect_success({"GET", acme, "", token, "", 1});
  cluster.expect_success({"DELETE", acme + "/tokens/viewer-1"});
  cluster.run_for(500ms);
  EXPECT_THAT(cluster.call({"GET", acme, "", token, "", 1}), HasStatus(401));
}

Task<Result<std::string>> issue_token_with_late_body(ApiCluster& cluster, std::string token) {
  const std::string body = R"({"name": "successor", "role": "admin"})";
  const std::string header = fmt::format(
      "POST {}/tokens HTTP/1.1\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n\r\n", acme,
      token, body.size());
  VARVE_CO_ASSIGN_OR_RETURN(const auto socket, co_await cluster.get_driver().connect(
                                                   cluster.get_host(0).get_name() + ":10815"));
  BufferChain header_chain{Buffer::copy_from(to_bytes(header))};
  VARVE_CO_RETURN_IF_ERROR(co_await socket->send(std::move(header_chain)));
  co_await sleep_for(1s);
  TestRequest revocation{"DELETE", acme + "/tokens/admin-1"};
  const TestResponse response = co_await cluster.send_request(std::move(revocation));
  EXPECT_THAT(response, HasStatus(200));
  co_await sleep_for(1s);
  BufferChain body_chain{Buffer::copy_from(to_bytes(body))};
  VARVE_CO_RETURN_IF_ERROR(co_await socket->send(std::move(body_chain)));
  const Buffer buffer = Buffer::allocate(kibibyte);
  std::string received;
  while (received.find('\r') == std::string::npos) {
    VARVE_CO_ASSIGN_OR_RETURN(const size_t size, co_await socket->receive(buffer));
    if (size == 0) co_return absl::UnavailableError("the connection ended before the status line");
    received += to_string_view(buffer.get_span().first(size));
  }
  co_return received;
}

TEST(TokenTest, TokenThatIsRevokedBeforeItsBodyArrivesIssuesNoOther) {
  expect_rule_is_necessary("api.credential_is_checked_after_the_body", "the revoked token", [] {
    ApiCluster cluster;
    const std::string token = cluster.issue_token("acme", "admin");
    VARVE_ASSIGN_OR_RETURN(const std::string response,
                           cluster.run(issue_token_with_late_body(cluster, token)));
    if (response.starts_with("HTTP/1.1 401") && cluster.count_keys("tokens/acme/") == 0)
      return Status();
    return make_error(StatusCode::kInternal, "the revoked token got the response '{}'", response);
  });
}

TEST(TokenTest, TokenIsNotStoredAndIssuesNoStrongerOne) {
  ApiCluster cluster;
  const auto issue = [&](const std::string& token, nlohmann::json request) {
    request["role"] = "admin";
    return cluster.call({"POST", acme + "/tokens", request.dump(), token,
                         "Idempotency-Key: " + request.dump() + "\r\n"});
  };
  const nlohmann::json request{{"name", "first"},
                               {"expires_at", format_time(cluster.get_wall_time() + 1min)}};
  const std::string first = issue("", request).body["token"];
  EXPECT_FALSE(issue("", request).body.contains("token"));
  for (const meta::KeyValue& entry : cluster.get_etcd().get_store().list("").entries)
    EXPECT_THAT(entry.value, testing::Not(HasSubstr(first.substr(first.rfind('~'))))) << entry.key;

  EXPECT_THAT(issue(first, {{"name", "a"}, {"allow_attach", true}}), HasStatus(403));
  EXPECT_THAT(issue(first, {{"name", "b"}, {"expires_at", "2100-01-01T00:00:00Z"}}),
              HasStatus(403));
  const std::string second = issue(first, {{"name", "second"}}).body["token"];
  cluster.expect_success({"GET", acme, "", second});
  cluster.run_for(1min);
  EXPECT_THAT(cluster.call({"GET", acme, "", second}).body["error"], HasSubstr("expired"));
}

TEST(TokenTest, TokenDoesNotPassToALaterProjectOfItsName) {
  ApiCluster cluster;
  const std::string token = cluster.issue_token("acme", "admin");
  cluster.expect_success({"DELETE", acme});
  cluster.expect_success({"POST", "/v1/projects", R"({"name": "acme"})"});
  EXPECT_THAT(cluster.call({"GET", acme, "", token}), HasStatus(401));
}

TEST(TokenTest, BrowserGetsNoAmbientAuthority) {
  ApiCluster cluster;
  EXPECT_THAT(cluster.call({"DELETE", acme, "", "", "Origin: https://example.org\r\n"}),
              HasStatus(401));
}

// Ransomware has stolen the strongest token, and does all that it can.
TEST(TokenTest, NoTokenShortensExistingHistory) {
  ApiCluster cluster;
  const std::string member_token = cluster.issue_token("acme", "member");
  const std::string admin_token = cluster.issue_token("acme", "admin", true);
  const std::string disk = acme + "/disks/a";
  cluster.expect_success(
      {"POST", acme + "/disks", R"({"name": "a", "size_bytes": 8192, "retention_seconds": 3600})"});
  cluster.write_text("acme/a", "old!");
  cluster.expect_success({"POST", disk + "/snapshots", R"({"name": "s"})"});
  cluster.write_text("acme/a", "good");

  EXPECT_THAT(cluster.call({"PATCH", disk, R"({"retention_seconds": 1})", member_token}),
              HasStatus(403));
  cluster.expect_success({"PATCH", disk, R"({"retention_seconds": 1})", admin_token});
  cluster.write_text("acme/a", "evil");
  cluster.expect_success({"DELETE", disk + "/snapshots/s", "", admin_token});
  cluster.expect_success({"DELETE", disk + "?force=true", "", admin_token});
  EXPECT_THAT(cluster.call({"POST", disk + ":purge", "", admin_token}), HasStatus(403));
  EXPECT_THAT(cluster.call({"DELETE", acme, "", admin_token}), HasStatus(403));
  admin::Query collection;
  collection.mutable_collect_garbage();
  for (int count = 0; count < 3; ++count) {
    cluster.run_for(20s);
    ASSERT_OK(cluster.run(cluster.get_admin().run_query(collection)));
  }

  cluster.expect_success(
      {"POST", disk + ":restore", R"({"sequence": 2, "as": "b"})", member_token});
  EXPECT_EQ(cluster.read_text("acme/b", 4).value(), "good");
  cluster.expect_success(
      {"POST", disk + ":restore", R"({"snapshot": "s", "as": "c"})", member_token});
  EXPECT_EQ(cluster.read_text("acme/c", 4).value(), "old!");
}

TEST(ProjectLimitTest, FloodOfOneProjectIsRefusedWhileAnotherIsServed) {
  ApiCluster cluster;
  const std::string flooding_token = cluster.issue_token("acme", "viewer");
  const std::string other_token = cluster.issue_token("default", "viewer");
  cluster.get_etcd().get_options().latency = {20ms, 20ms};
  std::vector<Task<TestResponse>> requests;
  requests.reserve(301);
  for (int count = 0; count < 300; ++count)
    requests.push_back(cluster.send_request({"GET", acme + "/disks", "", flooding_token}));
  requests.push_back(cluster.send_request({"GET", "/v1/projects/default/disks", "", other_token}));
  const std::vector<TestResponse> responses = cluster.run(wait_for_all(std::move(requests)));
  EXPECT_THAT(responses.back(), HasStatus(200));
  EXPECT_THAT(responses, testing::Each(testing::AnyOf(HasStatus(200), HasStatus(429))));
  EXPECT_THAT(responses, testing::Contains(HasStatus(429)));
}

}  // namespace
}  // namespace varve::api
