#include "cli/report/attachment_output.h"

#include <fmt/ranges.h>

#include <set>

#include "api/json_codec.h"
#include "api/service/presentation.h"
#include "exports/tracked_session.h"

namespace varve::cli {

std::vector<TableRow> format_attachment_rows(const disk::AttachmentReport& report) {
  std::vector<TableRow> rows;
  for (const disk::AttachmentReport::Named& named : report.named_attachments()) {
    rows.push_back({"attachment", fmt::format("{} for {} ({})", named.export_name(), named.host(),
                                              api::get_attachment_state(named.is_revoked()))});
  }
  for (const disk::AttachmentReport::Origin& origin : report.origins()) {
    if (!origin.is_revoked() && !origin.has_lost_session()) continue;
    rows.push_back({"origin", fmt::format("{} of {} ({}{})", origin.origin(), origin.export_name(),
                                          api::get_attachment_state(origin.is_revoked()),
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
  const auto report = co_await api::query_attachments(session.get_query_function(), disk_name);
  if (!report.ok()) co_return;
  const v1::RevocationEffects effects = api::present_revocation_effects(*report);
  value.update(api::convert_to_json(effects));
  for (const v1::ExportName& name : effects.export_names())
    text += fmt::format("\nThe export name for {} is now {}", name.host(), name.export_name());
  const auto& origins = effects.blocked_origins();
  if (origins.empty()) co_return;
  text += fmt::format(
      "\nA client without a gateway has not disconnected (origin: {}). If it loses or has lost its "
      "connection, that origin is refused until you stop it and run `varve disk unblock {}`",
      fmt::join(origins, ", "), exports::get_base_name(disk_name));
}

}  // namespace varve::cli
