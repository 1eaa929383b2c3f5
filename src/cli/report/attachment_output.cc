#include "cli/report/attachment_output.h"

#include <fmt/ranges.h>

#include <set>

#include "exports/tracked_session.h"

namespace varve::cli {
namespace {

const char* get_state_name(bool is_revoked) { return is_revoked ? "revoked" : "valid"; }

}  // namespace

Task<Result<disk::AttachmentReport>> query_attachments(Session& session, std::string disk_name) {
  admin::Query query;
  query.set_report_attachments(std::move(disk_name));
  const Result<admin::QueryResponse> response = co_await session.admin.run_query(query);
  // A node of cluster version 2 has neither named attachments nor origins.
  if (absl::IsUnimplemented(response.status())) co_return disk::AttachmentReport();
  VARVE_CO_RETURN_IF_ERROR(response.status());
  co_return response->attachment_report();
}

Json convert_attachments_to_json(const disk::AttachmentReport& report) {
  Json value{
      {"named_attachments", Json::array()}, {"origins", Json::array()}, {"last_refusal", Json()}};
  for (const disk::AttachmentReport::Named& named : report.named_attachments()) {
    value["named_attachments"].push_back({{"export_name", named.export_name()},
                                          {"host", named.host()},
                                          {"state", get_state_name(named.is_revoked())}});
  }
  for (const disk::AttachmentReport::Origin& origin : report.origins()) {
    value["origins"].push_back({{"origin", origin.origin()},
                                {"export_name", origin.export_name()},
                                {"state", get_state_name(origin.is_revoked())},
                                {"has_lost_session", origin.has_lost_session()}});
  }
  if (!report.has_last_refusal()) return value;
  const disk::HandshakeRefusal& refusal = report.last_refusal();
  value["last_refusal"] = {
      {"time", format_time_ns(refusal.time_ns())},
      {"client", refusal.client_name().empty() ? Json() : Json(refusal.client_name())},
      {"address", refusal.client_address()},
      {"reason", refusal.reason()}};
  return value;
}

std::vector<TableRow> format_attachment_rows(const disk::AttachmentReport& report) {
  std::vector<TableRow> rows;
  for (const disk::AttachmentReport::Named& named : report.named_attachments()) {
    rows.push_back({"attachment", fmt::format("{} for {} ({})", named.export_name(), named.host(),
                                              get_state_name(named.is_revoked()))});
  }
  for (const disk::AttachmentReport::Origin& origin : report.origins()) {
    if (!origin.is_revoked() && !origin.has_lost_session()) continue;
    rows.push_back({"origin", fmt::format("{} of {} ({}{})", origin.origin(), origin.export_name(),
                                          get_state_name(origin.is_revoked()),
                                          origin.has_lost_session() ? ", lost a connection" : "")});
  }
  if (report.has_last_refusal()) {
    const disk::HandshakeRefusal& refusal = report.last_refusal();
    rows.push_back(
        {"last refusal", fmt::format("{} at {}: {}", refusal.client_address(),
                                     format_time_ns(refusal.time_ns()), refusal.reason())});
  }
  return rows;
}

Task<> add_revocation_effects(Session& session, std::string disk_name, Json& value,
                              std::string& text) {
  const Result<disk::AttachmentReport> report = co_await query_attachments(session, disk_name);
  if (!report.ok()) co_return;
  value["export_names"] = Json::array();
  for (const disk::AttachmentReport::Named& named : report->named_attachments()) {
    if (named.is_revoked()) continue;
    value["export_names"].push_back({{"export_name", named.export_name()}, {"host", named.host()}});
    text += fmt::format("\nThe export name for {} is now {}", named.host(), named.export_name());
  }
  std::set<std::string> origins;
  for (const disk::AttachmentReport::Origin& origin : report->origins()) {
    if (origin.is_revoked()) origins.insert(origin.origin());
  }
  value["blocked_origins"] = origins;
  if (origins.empty()) co_return;
  text += fmt::format(
      "\nA client without a gateway has not disconnected (origin: {}). If it loses or has lost its "
      "connection, that origin is refused until you stop it and run `varve disk unblock {}`",
      fmt::join(origins, ", "), exports::get_base_name(disk_name));
}

}  // namespace varve::cli
