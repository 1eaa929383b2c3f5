#include <fcntl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "cli/command.h"

namespace {

// A file or socket that reused a closed standard descriptor would receive the output. Writes to the
// read-only substitute fail as they do on a closed descriptor.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", O_RDONLY);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  reserve_standard_descriptors();
  // Standard output carries results only. Long-running commands lower the level.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("varve"));
  spdlog::set_pattern("time=%Y-%m-%dT%H:%M:%S.%fZ level=%l %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(spdlog::level::err);

  varve::cli::CommandLine command_line;
  varve::cli::add_cluster_commands(command_line);
  varve::cli::add_node_commands(command_line);
  varve::cli::add_gateway_command(command_line);
  varve::cli::add_vhost_commands(command_line);
  varve::cli::add_image_commands(command_line);
  varve::cli::add_history_commands(command_line, varve::cli::add_disk_commands(command_line));
  varve::cli::add_group_history_commands(command_line,
                                         varve::cli::add_group_commands(command_line));
  varve::cli::add_snapshot_commands(command_line);
  varve::cli::add_operation_commands(command_line);
  varve::cli::add_project_commands(command_line);
  varve::cli::add_token_commands(command_line);
  varve::cli::add_client_commands(command_line);
  varve::cli::add_backup_commands(command_line);
  varve::cli::add_bench_commands(command_line);
  return command_line.run(argument_count, arguments);
}
