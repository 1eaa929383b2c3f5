#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <map>
#include <memory>

#include "base/parse.h"
#include "cli/session.h"

namespace varve::cli {

struct CommandHelp {
  std::string name;
  std::string description;
  std::string example;
};

// The options of a command, and the values that they fill before the command runs.
template <typename Arguments>
struct Command {
  CLI::App& app;
  Arguments& arguments;
};

struct NoArguments {};

// The tree of commands. Global options are accepted before and after a command's name.
class CommandLine {
 public:
  CommandLine();

  CLI::App& get_root() { return root_; }
  CLI::App& add_group(const CommandHelp& help);

  // Adds a command that blocks the main thread and needs no configuration.
  template <typename Arguments>
  Command<Arguments> add_command(CLI::App& group, const CommandHelp& help,
                                 Status (*run)(const GlobalOptions&, const Arguments&)) {
    auto arguments = std::make_shared<Arguments>();
    return {add_action(group, help, [=, this] { return run(options_, *arguments); }), *arguments};
  }

  // Adds a command that runs on an event loop, with the configuration and an AdminClient.
  template <typename Arguments>
  Command<Arguments> add_command(CLI::App& group, const CommandHelp& help,
                                 Task<Status> (*run)(Session&, const Arguments&)) {
    auto arguments = std::make_shared<Arguments>();
    const auto action = [=, this] {
      return run_session(options_, [&](Session& session) { return run(session, *arguments); });
    };
    return {add_action(group, help, action), *arguments};
  }

  // Returns the exit code: 0, 1 if the command failed, or 2 for invalid arguments.
  int run(int argument_count, const char* const* arguments);

 private:
  CLI::App& add_action(CLI::App& group, const CommandHelp& help, std::function<Status()> action);
  CLI::App& add_subcommand(CLI::App& parent, const CommandHelp& help);
  void add_global_options(CLI::App& app);
  CLI::App& get_selected_command();

  CLI::App root_;
  GlobalOptions options_;
  std::map<const CLI::App*, std::function<Status()>> actions_;
};

// Adds an option or positional argument whose text parse, a function that returns a Result,
// converts into target.
template <typename Target, typename Parser>
CLI::Option* add_parsed_option(CLI::App& app, const std::string& name, const std::string& type_name,
                               Target& target, Parser parse, const std::string& description) {
  const auto assign_target = [name, parse, &target](const std::string& text) {
    auto value = parse(text);
    if (!value.ok()) throw CLI::ValidationError(name, std::string(value.status().message()));
    target = *std::move(value);
  };
  return app.add_option_function<std::string>(name, assign_target, description)
      ->type_name(type_name);
}

Result<uint64_t> parse_bounded_integer(std::string_view text, uint64_t minimum, uint64_t maximum);

template <typename Target>
CLI::Option* add_bounded_option(CLI::App& app, const std::string& name, Target& target,
                                uint64_t minimum, uint64_t maximum,
                                const std::string& description) {
  const auto parse = [=](std::string_view text) {
    return parse_bounded_integer(text, minimum, maximum);
  };
  return add_parsed_option(app, name, "N", target, parse, description);
}

// Adds a name that belongs to no project; it is required unless name starts with a dash.
CLI::Option* add_name_option(CLI::App& app, const std::string& name, std::string& target,
                             const std::string& description);
// Like add_name_option, for a disk, image or group. target is scoped: see base/project_name.h.
CLI::Option* add_scoped_name_option(CLI::App& app, const std::string& name, std::string& target,
                                    const std::string& description);
// For an existing snapshot: NAME or NAME:ID.
CLI::Option* add_snapshot_name_option(CLI::App& app, const std::string& name, std::string& target,
                                      const std::string& description);
// Like add_scoped_name_option, for an existing disk or image: NAME or NAME:ID.
CLI::Option* add_disk_option(CLI::App& app, const std::string& name, std::string& target,
                             const std::string& description);
// Refuses an empty path, which an unset shell variable yields, instead of using the default.
CLI::Option* add_path_option(CLI::App& app, const std::string& name, std::string& target,
                             const std::string& description);
CLI::Option* add_node_id_option(CLI::App& app, const std::string& name, NodeId& target);
Result<admin::Point> parse_time_point(std::string_view text);
Result<std::string> parse_scoped_name(std::string_view project_name, std::string_view text);
Result<std::string> parse_existing_name(std::string_view project_name, std::string_view text);
Result<admin::Version> parse_version(std::string_view project_name, std::string_view text);
// Adds NAME or NAME@POINT.
CLI::Option* add_version_option(CLI::App& app, const std::string& name, admin::Version& target,
                                const std::string& description);
// Adds the mutually exclusive options --PREFIXsequence and --PREFIXtime.
void add_point_options(CLI::App& app, const std::string& prefix, admin::Point& target,
                       const std::string& description);
CLI::Option* add_time_option(CLI::App& app, const std::string& name, admin::Point& target,
                             const std::string& description);
CLI::Option* add_snapshot_option(CLI::App& app, admin::Point& target,
                                 const std::string& description,
                                 const std::string& name = "--snapshot");
Result<Duration> parse_retention(std::string_view text);

// One function per file of commands.
void add_cluster_commands(CommandLine& command_line);
void add_renew_command(CommandLine& command_line, CLI::App& cluster_group);
void add_etcd_recovery_commands(CommandLine& command_line, CLI::App& cluster_group);
void add_node_commands(CommandLine& command_line);
void add_gateway_command(CommandLine& command_line);
void add_vhost_commands(CommandLine& command_line);
void add_reconnect_command(CommandLine& command_line, CLI::App& disk_group);
void add_attachment_commands(CommandLine& command_line, CLI::App& disk_group);
void add_image_commands(CommandLine& command_line);
CLI::App& add_disk_commands(CommandLine& command_line);
void add_accept_loss_command(CommandLine& command_line, CLI::App& cluster_group);
void add_accept_damage_command(CommandLine& command_line, CLI::App& disk_group);
void add_deletion_commands(CommandLine& command_line, CLI::App& group, bool is_image);
void add_history_commands(CommandLine& command_line, CLI::App& disk_group);
void add_restore_many_command(CommandLine& command_line, CLI::App& disk_group);
CLI::App& add_group_commands(CommandLine& command_line);
void add_group_timeline_command(CommandLine& command_line, CLI::App& parent);
void add_operation_commands(CommandLine& command_line);
void add_snapshot_commands(CommandLine& command_line);
void add_group_history_commands(CommandLine& command_line, CLI::App& group);
void add_project_commands(CommandLine& command_line);
void add_token_commands(CommandLine& command_line);
void add_client_commands(CommandLine& command_line);
void add_backup_commands(CommandLine& command_line);
void add_bench_commands(CommandLine& command_line);

}  // namespace varve::cli
