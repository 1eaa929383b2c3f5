#include "bench/bench_report.h"
#include "bench/bench_runner.h"
#include "bench/corpus.h"
#include "bench/history_check.h"
#include "bench/statistics.h"
#include "cli/command.h"
#include "cli/output.h"

namespace varve::cli {
namespace {

struct BenchArguments {
  bench::BenchOptions options;
  std::string corpus_path;
  std::string output_path;
  bool should_show_intervals = false;
};

struct CheckArguments {
  std::vector<std::string> history_paths;
  std::string corpus_path;
  size_t restore_count = 100;
};

struct MergeArguments {
  std::vector<std::string> result_paths;
  bool should_show_intervals = false;
};

bench::BenchContext create_context(Session& session) {
  bench::BenchContext context{
      .runtime = session.runtime, .tls = session.tls, .admin = session.admin};
  const node::ClusterConfig& config = session.config;
  for (const std::string& endpoint : config.etcd_endpoints) {
    const bool has_scheme = endpoint.find("://") != std::string::npos;
    context.etcd_urls.push_back(
        has_scheme ? endpoint : (config.is_plaintext ? "http://" : "https://") + endpoint);
  }
  if (!config.is_plaintext)
    context.etcd_tls = node::get_tls_files(config.etcd_credentials_directory);
  return context;
}

Status print_report(const bench::BenchResult& result, bool is_json, bool should_show_intervals) {
  const Json report = bench::create_report(result);
  print_result(is_json, report, bench::format_report(report, should_show_intervals));
  if (result.failed_disk_count() == 0) return {};
  return make_error(StatusCode::kAborted, "{} disks failed; {}", result.failed_disk_count(),
                    result.first_error());
}

Task<Status> run_bench(Session& session, const BenchArguments& arguments) {
  bench::BenchContext context = create_context(session);
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer corpus, bench::read_corpus(arguments.corpus_path));
  bench::BenchOptions options = arguments.options;
  options.corpus = corpus;
  std::optional<ProgressLine> progress;
  const auto begin_phase = [&](std::string name) { progress.emplace(std::move(name)); };
  VARVE_CO_ASSIGN_OR_RETURN(const bench::BenchResult result,
                            co_await bench::run_benchmark(context, options, begin_phase));
  progress.reset();
  Status status = print_report(result, session.is_json, arguments.should_show_intervals);
  if (!arguments.output_path.empty())
    status.Update(bench::write_result_file(result, arguments.output_path));
  co_return status;
}

Task<Status> run_check(Session& session, const CheckArguments& arguments) {
  bench::BenchContext context = create_context(session);
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer corpus, bench::read_corpus(arguments.corpus_path));
  VARVE_CO_ASSIGN_OR_RETURN(const checker::ClientHistory history,
                            checker::ClientHistory::read_from_files(arguments.history_paths));
  VARVE_CO_ASSIGN_OR_RETURN(
      const checker::CheckSummary summary,
      co_await run_with_progress(
          "Reading logs and past states",
          bench::check_recorded_history(context, history, arguments.restore_count, corpus)));
  print_result(
      session.is_json,
      {{"disks", history.get_disk_names().size()},
       {"acknowledged_writes", summary.acknowledged_write_count},
       {"unanswered_writes", summary.unknown_write_count},
       {"applied_unanswered_writes", summary.applied_unknown_write_count},
       {"reads", summary.read_count},
       {"restored_ranges", summary.restored_range_count}},
      fmt::format(
          "The history of {} disks is correct: {} acknowledged writes, {} unacknowledged writes "
          "({} applied), {} reads, {} restored ranges",
          history.get_disk_names().size(), summary.acknowledged_write_count,
          summary.unknown_write_count, summary.applied_unknown_write_count, summary.read_count,
          summary.restored_range_count));
  co_return Status();
}

Status run_merge(const GlobalOptions& options, const MergeArguments& arguments) {
  std::vector<bench::BenchResult> results;
  for (const std::string& path : arguments.result_paths) {
    VARVE_ASSIGN_OR_RETURN(results.emplace_back(), bench::read_result_file(path));
  }
  VARVE_ASSIGN_OR_RETURN(const bench::BenchResult merged, bench::merge_shard_results(results));
  return print_report(merged, options.is_json, arguments.should_show_intervals);
}

// Adds an option whose value is one of the names in choices.
template <typename Target, typename Value>
void add_choice_option(CLI::App& app, const std::string& name, Target& target,
                       const std::map<std::string, Value>& choices,
                       const std::string& description) {
  app.add_option_function<std::string>(
         name, [&target, choices](const std::string& text) { target = choices.at(text); },
         description)
      ->check(CLI::IsMember(choices))
      ->type_name("NAME");
}

void add_workload_options(CLI::App& app, bench::BenchOptions& options) {
  add_choice_option(app, "--workload", options.workload, bench::get_workloads_by_name(),
                    "The traffic (default: uniform)");
  app.add_option("--disks", options.disk_count, "Disks over all shards")->capture_default_str();
  add_parsed_option(app, "--disk-size", "SIZE", options.disk_size, parse_size,
                    "The size of each disk (default: 256M)");
  add_parsed_option(app, "--request-size", "SIZE", options.request_size, parse_size,
                    "The size of every request (default: by workload)");
  app.add_option("--read-percent", options.read_percent,
                 "The share of reads (default: by workload)");
  app.add_option("--queue-depth", options.queue_depth,
                 "Outstanding requests per disk, at most (default: by workload)");
  app.add_option("--rate", options.rate,
                 "Open loop: requests per second over all shards (default: closed loop)");
  add_choice_option(app, "--data", options.payload_mode,
                    std::map<std::string, checker::PayloadMode>{
                        {"unique", checker::PayloadMode::incompressible},
                        {"compressible", checker::PayloadMode::compressible},
                        {"duplicate", checker::PayloadMode::duplicate_heavy}},
                    "The written bytes (default: by workload)");
  app.add_option("--images", options.image_count,
                 "Clone the disks from this many generated images (default: by workload)");
  app.add_flag("--prefill", options.should_prefill, "Write each disk once before the run");
  add_parsed_option(
      app, "--fill-size", "SIZE", options.fill_size, parse_size,
      "The prefix that images and --prefill fill, and that reads use (default: all); for "
      "production, the mean filled bytes per disk (default: 8M)");
  app.add_option("--overwrite-percent", options.overwrite_percent,
                 "The share of production's writes that replace filled data")
      ->capture_default_str();
}

void add_timing_options(CLI::App& app, bench::BenchOptions& options) {
  const std::tuple<const char*, Duration&, const char*> durations[] = {
      {"--duration", options.duration, "The measured time"},
      {"--warmup", options.warmup, "Load before the measured time"},
      {"--interval", options.interval, "The step of the time series"},
      {"--request-timeout", options.request_timeout,
       "Reconnect a disk that completes nothing for this long"},
      {"--failure-timeout", options.failure_timeout,
       "Fail a disk that completes nothing for this long"},
      {"--drain-timeout", options.drain_timeout, "The longest wait for the backlog to be folded"}};
  for (const auto& [name, target, description] : durations) {
    add_parsed_option(app, name, "DURATION", target, parse_duration,
                      fmt::format("{} (default: {})", description, format_duration(target)));
  }
}

void add_process_options(CLI::App& app, BenchArguments& arguments) {
  bench::BenchOptions& options = arguments.options;
  app.add_option("--threads", options.thread_count, "Event loops of this process")
      ->capture_default_str();
  app.add_option("--connect", options.nbd_addresses,
                 "Gateways or nodes to attach to (default: all nodes that are up)")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("ADDRESS,...");
  app.add_option("--seed", options.seed,
                 "Determines the data and the disk names (default: random)");
  app.add_option("--shard-count", options.shard_count, "Processes that share the run")
      ->capture_default_str();
  app.add_option("--shard-index", options.shard_index, "This process's shard, from 0")
      ->capture_default_str();
  const auto parse_start_time = [](std::string_view text) {
    return parse_time(text, std::chrono::system_clock::now());
  };
  add_parsed_option(app, "--start-time", "TIME", options.start_time, parse_start_time,
                    "When all shards start the load, as RFC 3339");
  app.add_option("--barrier", options.barrier_address,
                 "Start the load when all shards are ready; shard 0 listens there")
      ->type_name("HOST:PORT")
      ->excludes("--start-time");
  app.add_option("--history", options.history_path,
                 "Record every request for `bench check`; implies --keep")
      ->type_name("FILE");
  app.add_option("--corpus", arguments.corpus_path,
                 "Make compressible data from the blocks of this file, such as a program")
      ->type_name("FILE");
  app.add_option("--output", arguments.output_path, "Save the histograms for `bench merge`")
      ->type_name("FILE");
  app.add_flag("--keep", options.should_keep_disks, "Do not delete the disks afterwards");
  app.add_flag("--series", arguments.should_show_intervals, "Print a row per interval");
}

}  // namespace

void add_bench_commands(CommandLine& command_line) {
  auto [app, arguments] = command_line.add_command(
      command_line.get_root(),
      {"bench", "Load new disks over NBD, verify every read, and report speed and cost",
       "varve bench --disks 1000 --read-percent 30 --rate 50000 --duration 60s"},
      run_bench);
  add_workload_options(app, arguments.options);
  add_timing_options(app, arguments.options);
  add_process_options(app, arguments);

  auto check = command_line.add_command(
      app,
      {"check", "Check recorded histories against the disks' logs and past states",
       "varve bench check shard-0.history shard-1.history"},
      run_check);
  check.app.add_option("files", check.arguments.history_paths, "The files from --history")
      ->required();
  check.app.add_option("--corpus", check.arguments.corpus_path, "The --corpus of the run")
      ->type_name("FILE");
  check.app.add_option("--restores", check.arguments.restore_count, "Past states to sample")
      ->capture_default_str();

  auto merge = command_line.add_command(app,
                                        {"merge", "Report on the shards of a run together",
                                         "varve bench merge shard-0.json shard-1.json"},
                                        run_merge);
  merge.app.add_option("files", merge.arguments.result_paths, "The files from --output")
      ->required();
  merge.app.add_flag("--series", merge.arguments.should_show_intervals, "Print a row per interval");
}

}  // namespace varve::cli
