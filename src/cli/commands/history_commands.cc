// The `varve disk` commands that read or apply history.

#include "api/service/presentation.h"
#include "cli/command.h"
#include "cli/commands/operation_client.h"
#include "cli/report/attachment_output.h"
#include "cli/report/disk_output.h"
#include "cli/report/timeline_chart.h"

namespace varve::cli {
namespace {

struct RangeArguments {
  admin::Range range;
};

void add_range_options(CLI::App& app, admin::Range& range, const std::string& first_description,
                       const std::string& last_description, bool are_required) {
  add_disk_option(app, "name", *range.mutable_name(), "The disk");
  const auto select_group = [&](const std::string& title) -> CLI::App& {
    return are_required ? *app.add_option_group(title)->require_option(1) : app;
  };
  add_point_options(select_group("Start"), "from-", *range.mutable_first(), first_description);
  add_point_options(select_group("End"), "to-", *range.mutable_last(), last_description);
}

// Passes each page of query to handle_page. request is the ReadHistory inside query.
Task<Status> read_pages(Session& session, admin::Query& query, admin::ReadHistory& request,
                        std::function<void(const admin::QueryResponse&)> handle_page) {
  while (true) {
    VARVE_CO_ASSIGN_OR_RETURN(
        const admin::QueryResponse page,
        co_await run_with_progress("Reading the history", session.admin.run_query(query)));
    handle_page(page);
    VARVE_CO_RETURN_IF_ERROR(flush_output());
    if (!page.has_next_cursor()) co_return Status();
    *request.mutable_cursor() = page.next_cursor();
  }
}

Task<Status> run_log(Session& session, const RangeArguments& arguments) {
  admin::Query query;
  *query.mutable_read_log()->mutable_range() = arguments.range;
  co_return co_await read_pages(session, query, *query.mutable_read_log(), [](const auto& page) {
    // No field needs escaping, and a log can have millions of lines.
    for (const admin::LogEntry& entry : page.entries()) {
      print_line(fmt::format(R"({{"sequence":{},"time":"{}","op":"{}","offset":{},"length":{}}})",
                             entry.sequence(), format_time_ns(entry.time_ns()),
                             api::get_operation_name(entry.operation()), entry.offset(),
                             entry.length()));
    }
  });
}

Task<Status> run_diff(Session& session, const RangeArguments& arguments) {
  admin::Query query;
  *query.mutable_read_diff()->mutable_range() = arguments.range;
  std::vector<std::pair<uint64_t, uint64_t>> extents;
  const auto append_extents = [&](const admin::QueryResponse& page) {
    for (const admin::Extent& extent : page.extents()) {
      if (extents.empty() || extents.back().first + extents.back().second != extent.offset()) {
        extents.emplace_back(extent.offset(), 0);
      }
      extents.back().second += extent.length();
    }
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await read_pages(session, query, *query.mutable_read_diff(), append_extents));

  if (session.is_json) {
    // A Json value per extent would take 200 bytes, and a diff can have millions.
    std::string text;
    for (const auto& [offset, length] : extents) {
      fmt::format_to(std::back_inserter(text), R"({}{{"offset":{},"length":{}}})",
                     text.empty() ? "" : ",", offset, length);
    }
    print_line(fmt::format("[{}]", text));
    co_return Status();
  }
  uint64_t changed_bytes = 0;
  print_line(fmt::format("{:>16}  {:>14}", "OFFSET", "LENGTH"));
  for (const auto& [offset, length] : extents) {
    changed_bytes += length;
    print_line(fmt::format("{:>16}  {:>14}", offset, length));
  }
  print_line(fmt::format("{} changed in {} extents", format_size(changed_bytes), extents.size()));
  co_return Status();
}

struct TimelineArguments {
  admin::Range range;
  uint32_t bucket_count = api::default_timeline_row_count;
};

Task<Status> run_timeline(Session& session, const TimelineArguments& arguments) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const api::TimelineReport report,
      co_await run_with_progress(
          "Reading the history",
          api::report_disk_timeline(session.get_query_function(), arguments.range,
                                    arguments.bucket_count)));
  print_timeline(arguments.range.name(), report, session.is_json);
  co_return Status();
}

void add_query_commands(CommandLine& command_line, CLI::App& group) {
  auto log = command_line.add_command(
      group,
      {"log", "Print a disk's entries as JSON Lines", "varve disk log web-1 --from-sequence 1000"},
      run_log);
  add_range_options(log.app, log.arguments.range, "The first entry", "The last entry", false);

  auto diff =
      command_line.add_command(group,
                               {"diff", "List the extents in which two states of a disk differ",
                                "varve disk diff web-1 --from-sequence 1000 --to-sequence 2000"},
                               run_diff);
  admin::Range& ends = diff.arguments.range;
  add_range_options(diff.app, ends, "The earlier state", "The later state", true);
  add_snapshot_option(*diff.app.get_option_group("Start"), *ends.mutable_first(),
                      "The earlier state", "--from-snapshot");
  add_snapshot_option(*diff.app.get_option_group("End"), *ends.mutable_last(), "The later state",
                      "--to-snapshot");

  auto [app, arguments] = command_line.add_command(
      group,
      {"timeline", "Chart write rate and compressibility over time, to choose a restore point",
       "varve disk timeline web-1 --from-time '2h ago'"},
      run_timeline);
  add_range_options(app, arguments.range, "The start of the chart", "The end of the chart", false);
  add_bounded_option(app, "--rows", arguments.bucket_count, 1, 1000,
                     "The number of time intervals (default: 24)");
}

struct RestoreArguments {
  admin::Version version;
  std::string new_name;
  bool is_forced = false;
};

Task<> print_sequence(Session& session, std::string name, std::string summary, uint64_t sequence,
                      bool is_restore) {
  std::string text = fmt::format("{}; its last sequence is {}", summary, sequence);
  if (is_restore) {
    text += fmt::format("\nTo undo: varve disk restore {} --sequence {} --in-place", name,
                        sequence - 1);
  }
  Json value{{"name", get_local_name(name)}, {"last_sequence", sequence}};
  co_await add_revocation_effects(session, name, value, text);
  print_result(session.is_json, value, text);
}

Task<Status> apply_and_print_sequence(Session& session, admin::Change change, std::string name,
                                      std::string summary) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const admin::ChangeResponse response,
      co_await run_with_progress("Updating " + name, session.admin.apply_change(change)));
  co_await print_sequence(session, name, summary, response.last_sequence(),
                          change.has_restore_in_place());
  co_return Status();
}

Task<Status> restore_snapshot_in_place(Session& session, const RestoreArguments& arguments) {
  disk::OperationRequest request;
  *request.mutable_restore_list()->add_members() = api::make_restore_member(arguments.version, "");
  request.set_is_forced(arguments.is_forced);
  VARVE_CO_ASSIGN_OR_RETURN(const disk::OperationResult result,
                            co_await run_operation(session, std::move(request)));
  const std::string& name = arguments.version.name();
  co_await print_sequence(session, name, "Restored " + name, result.members(0).last_sequence(),
                          /*is_restore=*/true);
  co_return Status();
}

Task<Status> run_restore(Session& session, const RestoreArguments& arguments) {
  if (!arguments.new_name.empty()) {
    admin::NewDisk disk;
    disk.set_name(arguments.new_name);
    *disk.mutable_version() = arguments.version;
    return create_and_print_disk(session, std::move(disk));
  }
  if (arguments.version.point().has_snapshot())
    return restore_snapshot_in_place(session, arguments);
  admin::Change change;
  *change.mutable_restore_in_place()->mutable_version() = arguments.version;
  change.mutable_restore_in_place()->set_is_forced(arguments.is_forced);
  const std::string& name = arguments.version.name();
  return apply_and_print_sequence(session, std::move(change), name, "Restored " + name);
}

void add_restore_command(CommandLine& command_line, CLI::App& group) {
  auto [app, arguments] = command_line.add_command(
      group,
      {"restore", "Return to a past state of a disk, in place or as a new disk",
       "varve disk restore web-1 --time '10m ago' --as web-1-restored"},
      run_restore);
  add_disk_option(app, "name", *arguments.version.mutable_name(), "The disk");
  CLI::App& point = *app.add_option_group("Point")->require_option(1);
  add_point_options(point, "", *arguments.version.mutable_point(), "The state to restore");
  add_snapshot_option(point, *arguments.version.mutable_point(), "The state to restore");
  CLI::App& target = *app.add_option_group("Target")->require_option(1);
  add_scoped_name_option(target, "--as", arguments.new_name, "Create a new disk with that state");
  CLI::Option* in_place_flag =
      target.add_flag("--in-place")
          ->description("Append the restore to the disk's history; it can be undone")
          ->disable_flag_override();
  app.add_flag("--force", arguments.is_forced, "Fence an attached writer instead of refusing")
      ->needs(in_place_flag);
}

Task<Status> run_replay(Session& session, const admin::Replay& replay) {
  admin::Change change;
  *change.mutable_replay() = replay;
  return apply_and_print_sequence(
      session, std::move(change), replay.target_name(),
      fmt::format("Replayed {} onto {}", replay.source().name(), replay.target_name()));
}

void add_replay_command(CommandLine& command_line, CLI::App& group) {
  auto [app, replay] = command_line.add_command(
      group,
      {"replay", "Apply a range of one disk's entries to another, without copying data",
       "varve disk replay web-1 --onto web-2 --from-sequence 1001 --to-sequence 2000"},
      run_replay);
  add_range_options(app, *replay.mutable_source(), "The first entry", "The last entry", true);
  add_disk_option(app, "--onto", *replay.mutable_target_name(), "The target disk");
  app.add_flag_callback(
      "--force", [&request = replay] { request.set_is_forced(true); },
      "Fence an attached writer of the target instead of refusing");
}

}  // namespace

void add_history_commands(CommandLine& command_line, CLI::App& disk_group) {
  add_query_commands(command_line, disk_group);
  add_restore_command(command_line, disk_group);
  add_restore_many_command(command_line, disk_group);
  add_reconnect_command(command_line, disk_group);
  add_replay_command(command_line, disk_group);
}

}  // namespace varve::cli
