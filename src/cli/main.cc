#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/command.h"

int main(int argument_count, char** arguments) {
  // Standard output carries results only. Long-running commands lower the level.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("varve"));
  spdlog::set_pattern("time=%Y-%m-%dT%H:%M:%S.%fZ level=%l %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(spdlog::level::err);

  varve::cli::CommandLine command_line;
  varve::cli::add_cluster_commands(command_line);
  varve::cli::add_node_commands(command_line);
  varve::cli::add_gateway_command(command_line);
  varve::cli::add_image_commands(command_line);
  varve::cli::add_history_commands(command_line, varve::cli::add_disk_commands(command_line));
  varve::cli::add_client_commands(command_line);
  varve::cli::add_bench_commands(command_line);
  return command_line.run(argument_count, arguments);
}
