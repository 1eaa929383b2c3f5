#pragma once

#include "cli/command.h"

namespace varve::cli {

void add_top_command(CommandLine& command_line, CLI::App& disk_group);
void add_usage_command(CommandLine& command_line, CLI::App& project_group);

}  // namespace varve::cli
