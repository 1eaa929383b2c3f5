"""Overwrites disks with requests of real sizes while their history expires, on 13 nodes whose
devices flush slowly, so that the nodes wait rather than compute. Prints a timeline, and compares
the periods between collection cycles with those in which stripes are copied. A latency is the mean
of that percentile over the intervals, and counts from the time at which a request was due. Needs
root, 8 processors and a directory on a tmpfs of 20 GB."""

import argparse
import json
import math
import os
import shutil
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from pathlib import Path
from statistics import fmean
from typing import Any

from comparison.report import Metrics
from comparison.system import read_cpu_seconds
from latency.production import CORPUS_PATHS
from latency.slow_device import mount_slow_device
from latency.steady_state import run_bench
from resilience.cluster import MEBIBYTE, Cluster, run_gateway
from resilience.cluster_setup import add_cluster_arguments, create_cluster

GATEWAY_COUNT = 4
INTERVAL_SECONDS = 2
SECTOR_SIZE = 512
# The loads beside the main one.
PROBE_OPTIONS = {
    "quiet": "--disks 13 --disk-size 8M --prefill --rate 160 --request-size 4K --read-percent 40",
    "large": "--disks 4 --disk-size 16M --rate 4 --request-size 1M --read-percent 0"}
PHASE_NAMES = ("idle", "waiting", "expiring", "marking", "sweeping")
COMPLETED_CYCLES = 'varve_gc_cycles_total{result="ok"}'
COPIED_BYTES = "varve_store_stripe_copied_bytes_total"


@dataclass(frozen=True)
class Period:
    """The time between two samples. A sample has the sums of the nodes' metrics."""

    first: Metrics
    last: Metrics

    def get_increase(self, name: str) -> float:
        return self.last.get(name, 0) - self.first.get(name, 0)

    def get_phase(self) -> str:
        if self.get_increase(COPIED_BYTES) > 0:
            return "copying"
        return PHASE_NAMES[int(max(sample.get("varve_gc_phase", 0)
                                   for sample in (self.first, self.last)))]


@contextmanager
def prepare_nodes(arguments: argparse.Namespace, cluster: Cluster) -> Iterator[None]:
    # The default number of store threads assumes one node per machine.
    for path in cluster.directory.glob("nodes/*/cluster.toml"):
        path.write_text(path.read_text().replace("\nthreads =", "\nstore_threads = 1\nthreads ="))
    with ExitStack() as stack:
        for node_id in range(1, arguments.nodes + 1):
            stack.enter_context(mount_slow_device(cluster.directory / f"data-{node_id}",
                                                  arguments.device_mebibytes * MEBIBYTE,
                                                  arguments.flush_ms / 1000))
        yield


def take_sample(cluster: Cluster, pids: list[int]) -> Metrics:
    status = cluster.get_status()
    sample: Any = Counter()
    sample.update(time=time.time(), cpu_seconds=read_cpu_seconds(pids))
    sample.update({name: status[name] or 0 for name in ("stored_bytes", "unfolded_bytes")})
    for metrics in cluster.read_metrics(status):
        sample.update({name: value for name, value in metrics.items()
                       if "_bucket" not in name and not math.isnan(value)})
    for path in cluster.directory.glob("data-*/"):
        if path.is_dir():
            number = path.stat().st_dev
            stat_path = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}/stat")
            fields = list(map(int, stat_path.read_text().split()))
            sample.update(device_read_bytes=fields[2] * SECTOR_SIZE,
                          device_written_bytes=fields[6] * SECTOR_SIZE, flush_count=fields[15])
    processors = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in processors:
            sample.update(total_ticks=sum(map(int, ticks[:8])), steal_ticks=int(ticks[7]),
                          idle_ticks=int(ticks[3]) + int(ticks[4]))
    return dict(sample)


def summarize_periods(periods: list[Period], reports: dict[str, Any]) -> Metrics:
    def sum_increases(name: str) -> float:
        return sum(period.get_increase(name) for period in periods)

    def compute_ratio(name: str, divisor: float) -> float:
        return sum_increases(name) / divisor if divisor else 0

    def compute_latency(load_name: str, kind: str, field: str) -> float:
        load_report = reports[load_name]
        indexes = (int((period.last["time"] - load_report["start_unix_seconds"])
                       / INTERVAL_SECONDS - 0.5) for period in periods)
        traffic = [load_report["intervals"][index][kind] for index in indexes
                   if 0 <= index < len(load_report["intervals"])]
        return fmean([row[field] for row in traffic if row["count"]] or [0])

    seconds, write_count = sum_increases("time"), sum_increases("varve_writes_total")
    request_count = write_count + sum_increases("varve_reads_total")
    writes = [report["writes"] for report in reports.values()]
    client_bytes = (write_count * sum(traffic["bytes_per_second"] for traffic in writes)
                    / sum(traffic["per_second"] for traffic in writes))
    return {
        "requests/s": request_count / seconds,
        "writes/s": write_count / seconds,
        "write_p50": compute_latency("main", "writes", "p50_ms"),
        "write_p99": compute_latency("main", "writes", "p99_ms"),
        "read_p99": compute_latency("main", "reads", "p99_ms"),
        "quiet_p50": compute_latency("quiet", "writes", "p50_ms"),
        "quiet_p99": compute_latency("quiet", "writes", "p99_ms"),
        "quiet_read_p99": compute_latency("quiet", "reads", "p99_ms"),
        "large_p50": compute_latency("large", "writes", "p50_ms"),
        "fold_ms": 1e3 * compute_ratio("varve_fold_duration_seconds_sum",
                                       sum_increases("varve_fold_duration_seconds_count")),
        "backlog_MB": fmean(period.last["unfolded_bytes"] for period in periods) / 1e6,
        "stored_MB": fmean(period.last["stored_bytes"] for period in periods) / 1e6,
        "copied_MB/s": compute_ratio(COPIED_BYTES, seconds) / 1e6,
        "copied/byte": compute_ratio(COPIED_BYTES, client_bytes),
        "compacted/byte": compute_ratio("varve_store_compaction_copied_bytes_total", client_bytes),
        "device/byte": compute_ratio("device_written_bytes", client_bytes),
        "flushes/s": compute_ratio("flush_count", seconds),
        "cpu_us/request": 1e6 * compute_ratio("cpu_seconds", request_count),
        "idle%": 100 * compute_ratio("idle_ticks", sum_increases("total_ticks")),
        "steal%": 100 * compute_ratio("steal_ticks", sum_increases("total_ticks"))}


def print_table(rows: dict[str, Metrics]) -> None:
    print(f"{'':14}", *next(iter(rows.values())))
    for label, row in rows.items():
        print(f"{label:14}", *(f"{value:{len(name)}.{2 if value < 10 else 0}f}"
                               for name, value in row.items()))


def run_loads(cluster: Cluster,
              arguments: argparse.Namespace) -> tuple[list[Metrics], dict[str, Any]]:
    """Returns the samples, and the reports by the name of their load."""
    with ExitStack() as stack:
        status = cluster.get_status()
        log_file = stack.enter_context((cluster.directory / "logs/gateways.log").open("wb"))
        sockets = [cluster.directory / f"{index}.sock" for index in range(GATEWAY_COUNT)]
        pids = [member["pid"] for member in status["nodes"] + status["etcd_members"]]
        pids += [stack.enter_context(run_gateway(cluster, log_file, path)) for path in sockets]
        corpus = cluster.directory / "corpus"
        corpus.write_bytes(b"".join(map(Path.read_bytes, CORPUS_PATHS)))
        pool = stack.enter_context(ThreadPoolExecutor())
        start_load = partial(pool.submit, run_bench, cluster, "--keep", "--corpus", corpus,
                             "--duration", f"{arguments.seconds}s", "--drain-timeout", "0s",
                             "--interval", f"{INTERVAL_SECONDS}s", "--request-timeout", "1m")
        load = start_load(
            "--workload", "production", "--disks", arguments.disks, "--disk-size", "100G",
            "--fill-size", "8M", "--overwrite-percent", 100, "--read-percent", 30,
            "--queue-depth", 128, "--rate", arguments.rate, "--threads", 2,
            "--seed", arguments.seed,
            "--connect", ",".join(map(str, sockets)))
        # The fill does not read.
        while not wait([load], 0.5).done and not any(
                cluster.read_counter("varve_reads_total", status)):
            pass
        loads = {"main": load} | {
            name: start_load(*options.split(), "--threads", 1, "--connect", cluster.gateway_path)
            for name, options in PROBE_OPTIONS.items()}
        samples = [take_sample(cluster, pids)]
        for offset in range(INTERVAL_SECONDS, arguments.seconds, INTERVAL_SECONDS):
            if wait([load], samples[0]["time"] + offset - time.time()).done:
                break
            samples.append(take_sample(cluster, pids))
    return samples, {name: future.result() for name, future in loads.items()}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_cluster_arguments(parser)
    parser.add_argument("--nodes", type=int, default=13)
    parser.add_argument("--rate", type=int, default=5000, help="offered requests per second")
    parser.add_argument("--disks", type=int, default=100, help="each with 8 MiB of live data")
    parser.add_argument("--flush-ms", type=float, default=6, help="of each device")
    parser.add_argument("--device-mebibytes", type=int, default=16384,
                        help="a small size makes the nodes nearly full")
    parser.add_argument("--retention-seconds", type=int, default=15)
    parser.add_argument("--seconds", type=int, default=80)
    parser.add_argument("--seed", type=int, default=1, help="of the main load")
    parser.add_argument("--log-directory", type=Path, help="receives the cluster's logs")
    parser.set_defaults(tls=True)
    arguments = parser.parse_args()
    if not arguments.tls:
        parser.error("the devices need the directories of --tls")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    with create_cluster(arguments, "--retention", f"{arguments.retention_seconds}s",
                        "--nodes", arguments.nodes, "--threads", 1, "--cache-size", "32MiB",
                        prepare_cluster=partial(prepare_nodes, arguments)) as cluster:
        try:
            samples, reports = run_loads(cluster, arguments)
        finally:
            if arguments.log_directory:
                shutil.copytree(cluster.directory / "logs", arguments.log_directory,
                                dirs_exist_ok=True)
    periods = [Period(*pair) for pair in pairwise(samples)]
    summarize = partial(summarize_periods, reports=reports)
    print_table({f"{period.last['time'] - samples[0]['time']:3.0f} {period.get_phase()}":
                 summarize([period]) for period in periods})
    groups = {"between": [period for period in periods if period.get_phase() in PHASE_NAMES[:-1]],
              "copying": [period for period in periods if period.get_phase() == "copying"],
              "second half": periods[len(periods) // 2:], "all": periods}
    summary = {name: {"seconds": float(len(group) * INTERVAL_SECONDS), **summarize(group)}
               for name, group in groups.items() if group}
    print()
    print_table(summary)
    print(f"completed cycles: {samples[-1].get(COMPLETED_CYCLES, 0):.0f}")
    for name, report in reports.items():
        print(f"{name} load:",
              *(f"write_{key}={report['writes'][key]:.0f}" for key in ("p50_ms", "p99_ms")),
              *(f"{key}={report[key]:.0f}" for key in ("longest_stall_ms", "unsent_requests")))
    if arguments.output:
        arguments.output.write_text(json.dumps(
            {"summary": summary, "samples": samples, "reports": reports}))
