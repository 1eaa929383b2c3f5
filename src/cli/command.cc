#include "cli/command.h"

#include <fmt/ranges.h>

#include "cli/output.h"
#include "disk/catalog/disk_point.h"

namespace varve::cli {
namespace {

constexpr int failure_exit_code = 1;
constexpr int usage_exit_code = 2;

Result<admin::Point> parse_sequence_point(std::string_view text) {
  VARVE_ASSIGN_OR_RETURN(const uint64_t sequence, parse_unsigned(text));
  admin::Point point;
  point.set_sequence(sequence);
  return point;
}

Result<std::string> parse_name(std::string_view text) {
  VARVE_RETURN_IF_ERROR(validate_name(text));
  return std::string(text);
}

Result<std::string> parse_snapshot_name(std::string_view text) {
  VARVE_ASSIGN_OR_RETURN(const disk::DiskName parsed, disk::parse_disk_name(text));
  VARVE_RETURN_IF_ERROR(validate_name(parsed.name));
  return std::string(text);
}

Result<admin::Point> parse_snapshot_point(std::string_view text) {
  admin::Point point;
  VARVE_ASSIGN_OR_RETURN(*point.mutable_snapshot(), parse_snapshot_name(text));
  return point;
}

// Returns the --project of app or of a command above it. The whole command line has been split.
std::string find_project_name(const CLI::App& app) {
  const CLI::Option* option = app.get_option_no_throw("--project");
  if (option != nullptr && option->count() > 0) return option->results().back();
  if (app.get_parent() == nullptr) return std::string(default_project_name);
  return find_project_name(*app.get_parent());
}

// Adapts parse(project_name, text) to add_parsed_option.
template <typename Parser>
auto bind_project(const CLI::App& app, Parser parse) {
  return [&app, parse](std::string_view text) { return parse(find_project_name(app), text); };
}

Result<std::string> parse_path(std::string_view text) {
  if (text.empty()) return absl::InvalidArgumentError("the path is empty");
  return std::string(text);
}

Result<NodeId> parse_node_id(std::string_view text) {
  const Result<uint64_t> id = parse_unsigned(text);
  if (!id.ok() || *id == 0 || *id > UINT32_MAX) {
    return make_error(StatusCode::kInvalidArgument,
                      "invalid node id '{}': expected an id that `varve cluster status` lists",
                      text);
  }
  return static_cast<NodeId>(*id);
}

std::string get_command_path(const CLI::App& app) {
  if (app.get_parent() == nullptr) return app.get_name();
  return get_command_path(*app.get_parent()) + " " + app.get_name();
}

int report_usage_error(const CLI::App& app, const std::string& message, bool is_json) {
  print_error(is_json, absl::InvalidArgumentError(message));
  if (!is_json)
    print_diagnostic(
        fmt::format("Run `{} --help` for the usage and an example.", get_command_path(app)));
  return usage_exit_code;
}

}  // namespace

CommandLine::CommandLine()
    : root_("Deduplicated, redundant network disks that can be rewound to any write.", "varve") {
  root_.set_version_flag("--version", "varve " VARVE_VERSION);
  root_.footer("Example:\n  varve cluster up\n  varve disk create web-1 --size 10G");
  root_.require_subcommand(0, 1);
  add_global_options(root_);
}

void CommandLine::add_global_options(CLI::App& app) {
  add_path_option(app, "--cluster", options_.cluster_path,
                  "cluster.toml or its directory (default: $VARVE_CLUSTER, else ./varve-cluster)");
  add_parsed_option(app, "--project", "NAME", options_.project_name, parse_name,
                    "The project of every name that is not PROJECT/NAME (default: default)");
  app.add_flag("--json", options_.is_json, "Print the result as JSON");
}

CLI::App& CommandLine::add_subcommand(CLI::App& parent, const CommandHelp& help) {
  CLI::App& app = *parent.add_subcommand(help.name, help.description);
  app.footer("Example:\n  " + help.example);
  add_global_options(app);
  return app;
}

CLI::App& CommandLine::add_group(const CommandHelp& help) { return add_subcommand(root_, help); }

CLI::App& CommandLine::add_action(CLI::App& group, const CommandHelp& help,
                                  std::function<Status()> action) {
  CLI::App& app = add_subcommand(group, help);
  actions_[&app] = std::move(action);
  return app;
}

CLI::App& CommandLine::get_selected_command() {
  CLI::App* app = &root_;
  while (!app->get_subcommands().empty()) app = app->get_subcommands().front();
  return *app;
}

int CommandLine::run(int argument_count, const char* const* arguments) {
  try {
    root_.parse(argument_count, arguments);
  } catch (const CLI::Success& request) {
    return root_.exit(request);
  } catch (const CLI::ParseError& error) {
    // The parser has not assigned the options yet.
    const bool is_json =
        std::count(arguments, arguments + argument_count, std::string_view("--json")) > 0;
    return report_usage_error(get_selected_command(), error.what(), is_json);
  }
  CLI::App& command = get_selected_command();
  const auto action = actions_.find(&command);
  if (action == actions_.end()) {
    std::vector<std::string> names;
    for (const CLI::App* child : command.get_subcommands({})) names.push_back(child->get_name());
    return report_usage_error(
        command, fmt::format("expected a command: {}", fmt::join(names, ", ")), options_.is_json);
  }
  Status status = action->second();
  status.Update(flush_output());
  if (status.ok()) return 0;
  print_error(options_.is_json, status);
  return failure_exit_code;
}

Result<uint64_t> parse_bounded_integer(std::string_view text, uint64_t minimum, uint64_t maximum) {
  Result<uint64_t> value = parse_unsigned(text);
  if (value.ok() && *value >= minimum && *value <= maximum) return value;
  return make_error(StatusCode::kInvalidArgument, "expected an integer from {} to {}, not '{}'",
                    minimum, maximum, text);
}

CLI::Option* add_name_option(CLI::App& app, const std::string& name, std::string& target,
                             const std::string& description) {
  return add_parsed_option(app, name, "NAME", target, parse_name, description)
      ->required(!name.starts_with('-'));
}

Result<std::string> parse_scoped_name(std::string_view project_name, std::string_view text) {
  std::string name = make_scoped_name(project_name, text);
  VARVE_RETURN_IF_ERROR(validate_scoped_name(name));
  return name;
}

Result<std::string> parse_existing_name(std::string_view project_name, std::string_view text) {
  std::string name = make_scoped_name(project_name, text);
  VARVE_RETURN_IF_ERROR(disk::parse_disk_name(name));
  return name;
}

CLI::Option* add_scoped_name_option(CLI::App& app, const std::string& name, std::string& target,
                                    const std::string& description) {
  return add_parsed_option(app, name, "NAME", target, bind_project(app, parse_scoped_name),
                           description)
      ->required(!name.starts_with('-'));
}

CLI::Option* add_snapshot_name_option(CLI::App& app, const std::string& name, std::string& target,
                                      const std::string& description) {
  return add_parsed_option(app, name, "NAME", target, parse_snapshot_name, description)->required();
}

CLI::Option* add_disk_option(CLI::App& app, const std::string& name, std::string& target,
                             const std::string& description) {
  return add_parsed_option(app, name, "NAME", target, bind_project(app, parse_existing_name),
                           description)
      ->required();
}

CLI::Option* add_path_option(CLI::App& app, const std::string& name, std::string& target,
                             const std::string& description) {
  return add_parsed_option(app, name, "PATH", target, parse_path, description);
}

CLI::Option* add_node_id_option(CLI::App& app, const std::string& name, NodeId& target) {
  return add_parsed_option(app, name, "ID", target, parse_node_id, "The id of the node");
}

Result<admin::Point> parse_time_point(std::string_view text) {
  // Every "10m ago" of one command is the same instant.
  static const WallTime start_time = std::chrono::system_clock::now();
  VARVE_ASSIGN_OR_RETURN(const WallTime time, parse_time(text, start_time));
  admin::Point point;
  point.set_time_ns(time.time_since_epoch().count());
  return point;
}

Result<admin::Version> parse_version(std::string_view project_name, std::string_view text) {
  const size_t separator_index = text.find('@');
  admin::Version version;
  VARVE_ASSIGN_OR_RETURN(*version.mutable_name(),
                         parse_existing_name(project_name, text.substr(0, separator_index)));
  if (separator_index == std::string_view::npos) return version;
  const std::string_view point = text.substr(separator_index + 1);
  if (point.starts_with(disk::snapshot_point_prefix)) {
    VARVE_ASSIGN_OR_RETURN(*version.mutable_point(),
                           parse_snapshot_point(point.substr(disk::snapshot_point_prefix.size())));
    return version;
  }
  const bool is_sequence = point.find_first_not_of("0123456789") == std::string_view::npos;
  VARVE_ASSIGN_OR_RETURN(*version.mutable_point(),
                         is_sequence ? parse_sequence_point(point) : parse_time_point(point));
  return version;
}

CLI::Option* add_version_option(CLI::App& app, const std::string& name, admin::Version& target,
                                const std::string& description) {
  return add_parsed_option(app, name, "NAME[@POINT]", target, bind_project(app, parse_version),
                           description + "; POINT is a sequence number, a time or snapshot:NAME");
}

void add_point_options(CLI::App& app, const std::string& prefix, admin::Point& target,
                       const std::string& description) {
  CLI::Option* sequence_option =
      add_parsed_option(app, "--" + prefix + "sequence", "N", target, parse_sequence_point,
                        description + ", as a sequence number");
  add_time_option(app, "--" + prefix + "time", target, description)->excludes(sequence_option);
}

CLI::Option* add_time_option(CLI::App& app, const std::string& name, admin::Point& target,
                             const std::string& description) {
  return add_parsed_option(app, name, "TIME", target, parse_time_point,
                           description + ", as RFC 3339 or like '10m ago'");
}

CLI::Option* add_snapshot_option(CLI::App& app, admin::Point& target,
                                 const std::string& description, const std::string& name) {
  return add_parsed_option(app, name, "NAME", target, parse_snapshot_point,
                           description + ", as the name of a snapshot");
}

Result<Duration> parse_retention(std::string_view text) {
  VARVE_ASSIGN_OR_RETURN(const Duration retention, parse_duration(text));
  if (retention == 0s) return absl::InvalidArgumentError("the retention must be longer than 0");
  return retention;
}

}  // namespace varve::cli
