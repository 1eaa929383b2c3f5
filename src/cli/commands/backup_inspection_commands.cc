// `varve backup list` and `varve backup verify`, which need no cluster unless they compare with it.

#include "backup/cluster/cluster_source.h"
#include "backup/comparison.h"
#include "backup/verification.h"
#include "cli/commands/backup_command.h"
#include "cli/output.h"
#include "runtime/uring_runtime.h"

namespace varve::cli {
namespace {

struct ListArguments : BackupArguments {
  std::string disk_name;
  admin::Point time;
};

struct VerifyArguments : BackupArguments {
  bool is_full = false;
  bool compares = false;
  std::optional<uint32_t> shard_index;
};

Json convert_point_to_json(const backup::format::Point& point) {
  const backup::format::Disk& disk = point.disk();
  return {{"name", disk.name()},
          {"image", disk.is_image()},
          {"group", disk.group_name().empty() ? Json() : Json(disk.group_name())},
          {"size_bytes", point.size_bytes()},
          {"sequence", point.sequence()},
          {"last_write_time", format_time_ns(point.entry_time_ns())}};
}

// Adds the points of the disks with name to points, by the time of their first manifest.
Task<Status> collect_points(backup::Repository& repository, backup::format::Header header,
                            std::string name, std::map<int64_t, backup::format::Point>& points) {
  std::pair<uint64_t, uint64_t> previous_identity;
  co_return co_await repository.visit_manifests(
      header.first_number(), header.number(), [&](const backup::StoredManifest& manifest) {
        for (const backup::format::Point& point : manifest.message.points()) {
          const std::pair identity(point.disk().id(), point.generation());
          if (point.disk().name() == name && std::exchange(previous_identity, identity) != identity)
            points[manifest.message.header().time_ns()] = point;
        }
        return Status();
      });
}

Task<Status> print_points(bool is_json, OpenBackup& opened,
                          const std::vector<backup::BackupState>& states, std::string name) {
  std::map<int64_t, backup::format::Point> points;
  for (size_t index = 0; index < states.size(); ++index) {
    VARVE_CO_RETURN_IF_ERROR(opened.name_shard(
        index,
        co_await collect_points(*opened.get_shards()[index], states[index].header, name, points)));
  }
  if (points.empty())
    co_return make_error(StatusCode::kNotFound, "the backup has no disk or image '{}'", name);
  Json values = Json::array();
  std::vector<TableRow> rows{{"SAVED", "SIZE", "SEQUENCE", "LAST WRITE"}};
  for (const auto& [time_ns, point] : points) {
    values.push_back(convert_point_to_json(point));
    values.back()["saved_time"] = format_time_ns(time_ns);
    rows.push_back({format_time_ns(time_ns), format_size(point.size_bytes()),
                    std::to_string(point.sequence()), format_time_ns(point.entry_time_ns())});
  }
  is_json ? print_json(values) : print_table(rows);
  co_return Status();
}

Task<Status> list_backup(bool is_json, const ListArguments& arguments) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto opened, co_await OpenBackup::open(arguments));
  VARVE_CO_ASSIGN_OR_RETURN(const auto shards, co_await opened->read_states(arguments.time));
  VARVE_CO_RETURN_IF_ERROR(shards.get_first_damage());
  const std::vector<backup::BackupState>& states = shards.states;
  if (!arguments.disk_name.empty())
    co_return co_await print_points(is_json, *opened, states, arguments.disk_name);
  std::map<std::string, const backup::format::Point*> points;
  for (const backup::BackupState& state : states) {
    for (const auto& [disk_id, point] : state.points) points[point.disk().name()] = &point;
  }
  Json values = Json::array();
  std::vector<TableRow> rows{{"NAME", "KIND", "GROUP", "SIZE", "SEQUENCE", "LAST WRITE"}};
  for (const auto& [name, point] : points) {
    values.push_back(convert_point_to_json(*point));
    const backup::format::Disk& disk = point->disk();
    rows.push_back({name, disk.is_image() ? "image" : "disk",
                    disk.group_name().empty() ? "-" : disk.group_name(),
                    format_size(point->size_bytes()), std::to_string(point->sequence()),
                    format_time_ns(point->entry_time_ns())});
  }
  is_json ? print_json(values) : print_table(rows);
  co_return Status();
}

Status run_list(const GlobalOptions& options, const ListArguments& arguments) {
  VARVE_ASSIGN_OR_RETURN(const std::unique_ptr<UringRuntime> runtime, UringRuntime::create());
  return runtime->run(list_backup(options.is_json, arguments));
}

struct VerificationTotals {
  backup::VerificationReport objects;
  backup::ComparisonReport points;
  std::vector<std::string> problems;
};

// source is null unless the points are compared.
Task<Status> verify_shard(OpenBackup& opened, uint32_t index, bool is_full, backup::Source* source,
                          VerificationTotals& totals) {
  backup::Repository& repository = *opened.get_shards()[index];
  const auto add_problems = [&](const std::vector<std::string>& problems) {
    for (const std::string& problem : problems)
      totals.problems.emplace_back(
          opened.name_shard(index, absl::DataLossError(problem)).message());
  };
  VARVE_CO_ASSIGN_OR_RETURN(const auto objects,
                            co_await backup::verify_backup(repository, is_full));
  totals.objects.manifest_count += objects.manifest_count;
  totals.objects.pack_count += objects.pack_count;
  totals.objects.pack_bytes += objects.pack_bytes;
  totals.objects.decrypted_pack_count += objects.decrypted_pack_count;
  add_problems(objects.problems);
  if (source == nullptr) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const auto valid,
                            co_await repository.read_valid_state_at(WallTime::max()));
  VARVE_CO_ASSIGN_OR_RETURN(const auto points,
                            co_await backup::compare_points(repository, *source, valid.state));
  totals.points.compared_point_count += points.compared_point_count;
  totals.points.skipped_point_count += points.skipped_point_count;
  add_problems(points.problems);
  co_return Status();
}

Task<Status> verify_bucket(bool is_json, const VerifyArguments& arguments, backup::Source* source) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto opened, co_await OpenBackup::open(arguments));
  VARVE_CO_ASSIGN_OR_RETURN(const auto indexes, opened->select_shards(arguments.shard_index));
  VerificationTotals totals;
  for (const uint32_t index : indexes) {
    const Status status = opened->name_shard(
        index, co_await run_with_progress(
                   "Verifying", verify_shard(*opened, index, arguments.is_full, source, totals)));
    if (!backup::is_invalid_object_error(status)) VARVE_CO_RETURN_IF_ERROR(status);
    if (!status.ok() && std::ranges::count(totals.problems, status.message()) == 0)
      totals.problems.emplace_back(status.message());
  }
  const auto& [objects, points, problems] = totals;
  Json result{{"manifest_count", objects.manifest_count},
              {"pack_count", objects.pack_count},
              {"pack_bytes", objects.pack_bytes},
              {"decrypted_pack_count", objects.decrypted_pack_count},
              {"problems", problems}};
  std::string text = fmt::format("Checked {} manifests and {} packs ({}), and decrypted {} packs",
                                 objects.manifest_count, objects.pack_count,
                                 format_size(objects.pack_bytes), objects.decrypted_pack_count);
  if (source != nullptr) {
    result["compared_point_count"] = points.compared_point_count;
    result["skipped_point_count"] = points.skipped_point_count;
    text += fmt::format("\nCompared {} points with the cluster, which no longer has {} others",
                        points.compared_point_count, points.skipped_point_count);
  }
  for (const std::string& problem : problems) text += "\n" + problem;
  print_result(is_json, result, text);
  if (problems.empty()) co_return Status();
  co_return make_error(StatusCode::kDataLoss, "the backup has {} problems", problems.size());
}

Task<Status> verify_with_cluster(Session& session, const VerifyArguments& arguments) {
  backup::ClusterSource source(get_cluster_access(session));
  co_return co_await verify_bucket(session.is_json, arguments, &source);
}

Status run_verify(const GlobalOptions& options, const VerifyArguments& arguments) {
  if (arguments.compares) {
    return run_session(options,
                       [&](Session& session) { return verify_with_cluster(session, arguments); });
  }
  VARVE_ASSIGN_OR_RETURN(const std::unique_ptr<UringRuntime> runtime, UringRuntime::create());
  return runtime->run(verify_bucket(options.is_json, arguments, nullptr));
}

}  // namespace

void add_backup_inspection_commands(CommandLine& command_line, CLI::App& group) {
  auto list = command_line.add_command(
      group,
      {"list", "List the saved disks, or the points of one", "varve backup list backup.toml web-1"},
      run_list);
  add_config_options(list.app, list.arguments);
  add_scoped_name_option(list.app, "disk", list.arguments.disk_name, "List its points")
      ->required(false);
  add_time_option(list.app, "--time", list.arguments.time,
                  "What the backup had then (default: now)");

  auto verify = command_line.add_command(group,
                                         {"verify", "Check that the bucket has the whole backup",
                                          "varve backup verify backup.toml --full"},
                                         run_verify);
  add_config_options(verify.app, verify.arguments);
  add_shard_option(verify.app, verify.arguments.shard_index);
  verify.app.add_flag("--full", verify.arguments.is_full, "Decrypt all packs, instead of 16");
  verify.app.add_flag("--compare", verify.arguments.compares,
                      "Also compare every byte of each disk's newest point with the cluster");
}

}  // namespace varve::cli
