// The `varve disk` commands that manage disks. Those on history are in history_commands.cc.

#include <absl/strings/str_split.h>

#include "api/service/labels.h"
#include "cli/command.h"
#include "cli/commands/usage_commands.h"
#include "cli/report/disk_output.h"
#include "cli/transfer/disk_transfer.h"

namespace varve::cli {
namespace {

Result<disk::LabelList> parse_labels(const std::string& text) {
  google::protobuf::Map<std::string, std::string> labels;
  for (const absl::string_view item : absl::StrSplit(text, ',', absl::SkipEmpty())) {
    if (item.find('=') == absl::string_view::npos) {
      return make_error(StatusCode::kInvalidArgument,
                        "invalid label '{}': expected KEY=VALUE, with no comma in VALUE",
                        std::string(item));
    }
    const std::pair<std::string, std::string> parts = absl::StrSplit(item, absl::MaxSplits('=', 1));
    labels[parts.first] = parts.second;
  }
  return api::convert_labels(labels);
}

struct NameArguments {
  std::string name;
};

struct CreateArguments {
  std::string name;
  std::optional<uint64_t> size_bytes;
  admin::Version source;
  std::optional<Duration> retention;
  uint64_t max_iops = 0;
  uint64_t max_bytes_per_second = 0;
  std::optional<disk::LabelList> labels;
  bool is_shared = false;
};

Task<Status> run_create(Session& session, const CreateArguments& arguments) {
  admin::NewDisk disk;
  disk.set_name(arguments.name);
  disk.set_is_shared(arguments.is_shared);
  disk.set_max_iops(arguments.max_iops);
  disk.set_max_bytes_per_second(arguments.max_bytes_per_second);
  if (arguments.labels) *disk.mutable_label_list() = *arguments.labels;
  if (arguments.retention) disk.set_retention_ns(arguments.retention->count());
  if (arguments.size_bytes) {
    disk.set_size_bytes(*arguments.size_bytes);
  } else {
    *disk.mutable_version() = arguments.source;
  }
  return create_and_print_disk(session, std::move(disk));
}

void add_create_command(CommandLine& command_line, CLI::App& group) {
  auto [app, arguments] = command_line.add_command(
      group,
      {"create", "Create an empty disk, or clone an image or disk without copying data",
       "varve disk create web-1 --from debian-12"},
      run_create);
  add_scoped_name_option(app, "name", arguments.name, "The new disk");
  CLI::App& source = *app.add_option_group("Source")->require_option(1);
  add_parsed_option(source, "--size", "SIZE", arguments.size_bytes, parse_size,
                    "The size of an empty disk, such as 10G");
  add_version_option(source, "--from", arguments.source, "The image or disk to clone");
  add_parsed_option(app, "--retention", "DURATION", arguments.retention, parse_retention,
                    "How long each write stays restorable (default: the cluster's)");
  add_parsed_option(app, "--max-iops", "N", arguments.max_iops, parse_unsigned,
                    "Requests per second (default: the source's limit, within the quota)");
  add_parsed_option(app, "--max-bandwidth", "SIZE", arguments.max_bytes_per_second, parse_size,
                    "Bytes per second (default: the source's limit, within the quota)");
  add_parsed_option(app, "--labels", "KEY=VALUE,...", arguments.labels, parse_labels, "Its labels");
  app.add_flag("--shared", arguments.is_shared, "Accept several writers at once");
}

struct ListArguments {
  bool are_deleted = false;
  DiskSortKey sort_key = nullptr;
};

Task<Status> run_list(Session& session, const ListArguments& arguments) {
  admin::ListDisks filter;
  filter.set_are_deleted(arguments.are_deleted);
  filter.set_includes_activity(true);
  return print_disk_list(session, std::move(filter), arguments.sort_key);
}

Task<Status> run_info(Session& session, const NameArguments& arguments) {
  return print_disk_details(session, arguments.name);
}

struct ExportArguments {
  admin::Version version;
  std::string output_path;
};

Task<Status> run_export(Session& session, const ExportArguments& arguments) {
  const bool uses_stdout = arguments.output_path == "-";
  if (uses_stdout && session.is_json)
    co_return absl::InvalidArgumentError("--json cannot share standard output with the export");
  VARVE_CO_ASSIGN_OR_RETURN(
      const ExportSummary summary,
      co_await export_disk(session, arguments.version, arguments.output_path));
  if (uses_stdout) co_return Status();
  print_result(session.is_json,
               {{"name", get_local_name(arguments.version.name())},
                {"sequence", summary.sequence},
                {"path", arguments.output_path},
                {"size_bytes", summary.size_bytes}},
               fmt::format("Exported {}@{} ({}) to {}", arguments.version.name(), summary.sequence,
                           format_size(summary.size_bytes), arguments.output_path));
  co_return Status();
}

void add_query_commands(CommandLine& command_line, CLI::App& group) {
  auto list = command_line.add_command(
      group,
      {"list", "List disks with their space, load and clients", "varve disk list --sort iops"},
      run_list);
  list.app.add_flag("--deleted", list.arguments.are_deleted,
                    "List the deleted disks that can still be undeleted");
  add_parsed_option(
      list.app, "--sort", "COLUMN", list.arguments.sort_key, parse_disk_sort_key,
      "name (default), or largest first: size, private, history, iops, bandwidth, latency, "
      "queue, throttled, attached");

  auto info = command_line.add_command(
      group, {"info", "Show a disk's size, history window and address", "varve disk info web-1"},
      run_info);
  add_disk_option(info.app, "name", info.arguments.name, "The disk or image");

  auto [app, arguments] =
      command_line.add_command(group,
                               {"export", "Copy one state of a disk to a sparse raw file",
                                "varve disk export 'web-1@10m ago' web-1.raw"},
                               run_export);
  add_version_option(app, "name", arguments.version, "The disk or image")->required();
  add_path_option(app, "file", arguments.output_path,
                  "The file to create or replace; - is standard output")
      ->required();
}

struct SetArguments {
  std::string name;
  std::optional<Duration> retention;
  std::optional<uint64_t> max_iops;
  std::optional<uint64_t> max_bytes_per_second;
  std::optional<disk::LabelList> labels;
  std::string backup;
};

Task<Status> run_set(Session& session, const SetArguments& arguments) {
  admin::Change change;
  admin::ChangeSettings& settings = *change.mutable_change_settings();
  settings.set_name(arguments.name);
  if (arguments.retention) settings.set_retention_ns(arguments.retention->count());
  if (arguments.labels) *settings.mutable_label_change()->mutable_label_list() = *arguments.labels;
  if (!arguments.backup.empty()) settings.set_is_excluded_from_backup(arguments.backup == "off");
  if (arguments.max_iops) settings.set_max_iops(*arguments.max_iops);
  if (arguments.max_bytes_per_second) {
    settings.set_max_bytes_per_second(*arguments.max_bytes_per_second);
  }
  return apply_and_print(session, std::move(change), {{"name", get_local_name(arguments.name)}},
                         "Changed the settings of " + arguments.name);
}

void add_set_command(CommandLine& command_line, CLI::App& group) {
  auto [app, arguments] =
      command_line.add_command(group,
                               {"set", "Change a disk's retention, rate limits or labels",
                                "varve disk set web-1 --retention 7d --max-iops 5000"},
                               run_set);
  add_disk_option(app, "name", arguments.name, "The disk");
  CLI::App& settings = *app.add_option_group("Settings")->require_option(1, 5);
  add_parsed_option(settings, "--labels", "KEY=VALUE,...", arguments.labels, parse_labels,
                    "Replace all its labels");
  add_parsed_option(settings, "--retention", "DURATION", arguments.retention, parse_retention,
                    "A shorter retention applies only to later writes");
  add_parsed_option(settings, "--max-iops", "N", arguments.max_iops, parse_unsigned,
                    "Requests per second; 0 is unlimited");
  add_parsed_option(settings, "--max-bandwidth", "SIZE", arguments.max_bytes_per_second, parse_size,
                    "Bytes per second, such as 100M; 0 is unlimited");
  settings
      .add_option("--backup", arguments.backup, "Whether `varve backup` saves it (default: on)")
      ->check(CLI::IsMember({"on", "off"}));
}

struct MoveArguments {
  std::string name;
  NodeId node_id{};
};

Task<Status> run_move(Session& session, const MoveArguments& arguments) {
  admin::Change change;
  change.mutable_move()->set_name(arguments.name);
  change.mutable_move()->set_node_id(get_value(arguments.node_id));
  return apply_and_print(session, std::move(change),
                         {{"name", get_local_name(arguments.name)}, {"owner", arguments.node_id}},
                         fmt::format("Moved {} to node {}", arguments.name, arguments.node_id));
}

struct ResizeArguments {
  std::string name;
  uint64_t size_bytes = 0;
};

Task<Status> run_resize(Session& session, const ResizeArguments& arguments) {
  admin::Change change;
  change.mutable_resize()->set_name(arguments.name);
  change.mutable_resize()->set_size_bytes(arguments.size_bytes);
  return apply_and_print(
      session, std::move(change),
      {{"name", get_local_name(arguments.name)}, {"size_bytes", arguments.size_bytes}},
      fmt::format("Resized {} to {}", arguments.name, format_size(arguments.size_bytes)));
}

void add_move_and_resize_commands(CommandLine& command_line, CLI::App& group) {
  auto move = command_line.add_command(
      group, {"move", "Have another node serve a disk", "varve disk move web-1 --to 3"}, run_move);
  add_disk_option(move.app, "name", move.arguments.name, "The disk");
  add_node_id_option(move.app, "--to", move.arguments.node_id)->required();

  auto [app, arguments] = command_line.add_command(
      group, {"resize", "Grow a disk", "varve disk resize web-1 --size 20G"}, run_resize);
  add_disk_option(app, "name", arguments.name, "The disk");
  add_parsed_option(app, "--size", "SIZE", arguments.size_bytes, parse_size, "The new size")
      ->required();
}

}  // namespace

CLI::App& add_disk_commands(CommandLine& command_line) {
  CLI::App& group = command_line.add_group(
      {"disk", "Create, inspect and rewind disks", "varve disk create web-1 --size 10G"});
  add_create_command(command_line, group);
  add_query_commands(command_line, group);
  add_top_command(command_line, group);
  add_set_command(command_line, group);
  add_move_and_resize_commands(command_line, group);
  add_attachment_commands(command_line, group);
  add_deletion_commands(command_line, group, /*is_image=*/false);
  add_accept_damage_command(command_line, group);
  return group;
}

}  // namespace varve::cli
