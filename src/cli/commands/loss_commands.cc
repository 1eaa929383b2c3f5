// `varve cluster accept-loss` and `varve disk accept-damage`, for more than two lost nodes.

#include <fmt/ranges.h>

#include <set>

#include "cli/command.h"
#include "cli/output.h"
#include "cli/report/disk_output.h"

namespace varve::cli {
namespace {

struct AcceptLossArguments {
  bool is_confirmed = false;
  bool are_hosts_off = false;
  std::string suffix = "-recovered";
};

Task<Status> run_accept_loss(Session& session, const AcceptLossArguments& arguments) {
  admin::Query query;
  query.mutable_list_lost_streams();
  VARVE_CO_ASSIGN_OR_RETURN(const auto listing, co_await session.admin.run_query(query));
  admin::Change change;
  admin::AcceptLosses& request = *change.mutable_accept_losses();
  request.set_are_hosts_off(arguments.are_hosts_off);
  request.set_suffix(arguments.suffix);
  std::set<std::string> names;
  Duration delay{};
  for (const admin::LostStream& stream : listing.lost_streams()) {
    request.add_stream_ids(stream.id());
    names.insert(stream.disk_names().begin(), stream.disk_names().end());
    if (!arguments.are_hosts_off) delay = std::max(delay, Duration(stream.writer_delay_ns()));
  }
  // The id 0 stands for a forced recovery of etcd.
  const auto stream_count =
      std::ranges::count_if(request.stream_ids(), [](uint64_t id) { return id != 0; });
  const std::string wait_text = fmt::format(
      "waits {} s for a server that may be cut off, unless --hosts-are-off is given", delay / 1s);
  Json result{{"lost_streams", stream_count},
              {"disks", names},
              {"accepted", arguments.is_confirmed},
              {"wait_seconds", delay / 1s},
              {"recovered_disks", Json::array()}};
  std::string text = "No log stream has lost more than two nodes";
  if (!listing.lost_streams().empty() && !arguments.is_confirmed) {
    text = fmt::format(
        "These disks may have lost their latest writes: [{}]\n"
        "--yes seals them, and clones each as NAME{}",
        fmt::join(names, ", "), arguments.suffix);
    if (names.empty())
      text = "No disk is affected, but collection waits until --yes ends a lost log";
    if (delay > 0s) text += ". It first " + wait_text;
  } else if (!listing.lost_streams().empty()) {
    if (delay > 0s) print_warning(session.is_json, "accept-loss " + wait_text);
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto response,
        co_await run_with_progress("Accepting the loss", session.admin.apply_change(change)));
    text = stream_count == 0 ? "Sealed the disks of the forced recovery"
                             : fmt::format("Ended {} log streams", stream_count);
    for (const admin::RecoveredDisk& disk : response.recovered_disks()) {
      result["recovered_disks"].push_back(
          {{"name", disk.clone_name()}, {"sealed_name", disk.sealed_name()}});
      text += fmt::format("\n{} continues {}, which may have lost its latest writes",
                          disk.clone_name(), disk.sealed_name());
    }
    // The response that another node repeats comes from the audit record.
    if (std::cmp_greater(response.affected_count(), response.recovered_disks_size())) {
      result["recovered_disk_count"] = response.affected_count();
      text += fmt::format(
          "\nThese are the first of {} clones; `varve disk list` shows the others, "
          "whose names end with '{}'",
          response.affected_count(), arguments.suffix);
    }
  }
  print_result(session.is_json, result, text);
  co_return Status();
}

struct AcceptDamageArguments {
  std::string name;
  bool is_all = false;
};

Task<Status> run_accept_damage(Session& session, const AcceptDamageArguments& arguments) {
  if (arguments.is_all == !arguments.name.empty())
    co_return absl::InvalidArgumentError("give either the name of a disk or --all");
  admin::Change change;
  change.mutable_accept_damage()->set_name(arguments.name);
  change.mutable_accept_damage()->set_is_all(arguments.is_all);
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await session.admin.apply_change(change));
  const std::string text =
      response.is_disk_discarded()
          ? fmt::format("Removed {}, of which nothing was readable without its head",
                        arguments.name)
          : fmt::format("Collection now skips the missing pages of {}",
                        arguments.is_all ? "all disks" : arguments.name);
  print_result(session.is_json,
               {{"name", arguments.is_all ? Json() : Json(arguments.name)},
                {"removed", response.is_disk_discarded()}},
               text);
  co_return Status();
}

}  // namespace

void add_accept_loss_command(CommandLine& command_line, CLI::App& cluster_group) {
  auto command = command_line.add_command(
      cluster_group,
      {"accept-loss", "List, or give up, the recent writes that only lost nodes held",
       "varve cluster accept-loss --yes"},
      run_accept_loss);
  command.app
      .add_flag("--yes", command.arguments.is_confirmed,
                "Give those writes up permanently, seal their disks, and clone them")
      ->disable_flag_override();
  command.app
      .add_flag("--hosts-are-off", command.arguments.are_hosts_off,
                "Do not wait: no former process of a removed or replaced node is running")
      ->disable_flag_override();
  command.app
      .add_option("--suffix", command.arguments.suffix,
                  "Of the clones' names; with '' a VM that still runs can reconnect to its clone")
      ->capture_default_str();
}

void add_accept_damage_command(CommandLine& command_line, CLI::App& disk_group) {
  auto command = command_line.add_command(
      disk_group,
      {"accept-damage", "Give up the pages that no node has, so that collection resumes",
       "varve disk accept-damage web-1 --yes"},
      run_accept_damage);
  add_disk_option(command.app, "name", command.arguments.name,
                  "A disk or image that the status names; one without its head is removed")
      ->required(false);
  command.app.add_flag("--all", command.arguments.is_all, "Accept the damage of every disk")
      ->disable_flag_override();
  command.app.add_flag("--yes")
      ->description("Confirm that the missing pages will not return")
      ->disable_flag_override()
      ->required();
}

}  // namespace varve::cli
