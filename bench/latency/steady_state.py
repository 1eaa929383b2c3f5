"""Overwrites disks with requests of real sizes for many retentions. Two nodes are killed, deleted
and removed on the way. Prints a row per retention, and fails unless stored bytes, memory and the
write p99 stay level. The load generator verifies every read."""

import argparse
import json
import os
import shutil
import signal
import sys
import time
from bisect import bisect
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, median
from typing import Any

from comparison.report import Metrics
from latency import aged
from latency.production import CORPUS_PATHS
from latency.store_cost import ThreadTimeReader
from resilience.cluster import MEBIBYTE, Cluster, run_gateway
from resilience.cluster_setup import add_cluster_arguments, create_cluster
from resilience.soak import MAX_MEMORY_GROWTH

SAMPLES_PER_RETENTION = 24
GATEWAY_COUNT = 10
READ_PERCENT = 5
# The nodes are destroyed after these shares of the run.
FAILURE_POSITIONS = (0.4, 0.5)
MAX_STORED_GROWTH = 1.05
MAX_LATENCY_GROWTH = 1.25


@dataclass(frozen=True)
class Sample:
    totals: aged.Sample
    resident_bytes: int
    thread_nanoseconds: dict[str, int]


class Sampler:
    """Keeps the last counters of destroyed nodes, so that the totals never decrease."""

    def __init__(self, cluster: Cluster) -> None:
        self.samples: list[Sample] = []
        self._cluster = cluster
        self._threads = ThreadTimeReader([node["pid"] for node in cluster.get_status()["nodes"]])
        self._counters: dict[int, list[float]] = {}

    def take_sample(self) -> None:
        status = self._cluster.get_status()
        nodes = [node for node in status["nodes"] if node["state"] == "up" and node["cpu_seconds"]]
        for node in nodes:
            def read_counter(*names: str) -> float:
                return sum(sum(self._cluster.read_counter(name, {"nodes": [node]}))
                           for name in names)

            self._counters[node["id"]] = [
                node["cpu_seconds"], node["device_bytes_written"] or 0,
                read_counter("varve_writes_total"), read_counter("varve_gc_marks_total"),
                read_counter("varve_store_compaction_copied_bytes_total",
                             "varve_store_stripe_copied_bytes_total")]
        cpu_seconds, device_bytes, *counts = map(sum, zip(*self._counters.values()))
        totals = aged.Sample(time.time(), status["stored_bytes"], cpu_seconds, int(device_bytes),
                             *counts)
        self.samples.append(Sample(totals, sum(node["resident_bytes"] for node in nodes),
                                   self._threads.read_times()))


def run_bench(cluster: Cluster, *arguments: object) -> Any:
    """The load outlasts the timeout of run_varve."""
    result = cluster.try_varve("bench", *arguments)
    if result.returncode != 0:
        raise RuntimeError(f"the load failed: {result.stderr}")
    return json.loads(result.stdout)


def destroy_node(cluster: Cluster) -> None:
    node = [node for node in cluster.get_status()["nodes"] if node["state"] == "up"][-1]
    os.kill(node["pid"], signal.SIGKILL)
    cluster.retry_varve("node", "remove", node["id"])
    shutil.rmtree(node["data_directory"])


def sample_load(cluster: Cluster, load: "Future[Any]",
                arguments: argparse.Namespace) -> list[Sample]:
    sampler = Sampler(cluster)
    seconds = arguments.retention_count * arguments.retention_seconds
    positions = list(FAILURE_POSITIONS)
    start_time = None
    while not wait([load], arguments.retention_seconds / SAMPLES_PER_RETENTION).done:
        sampler.take_sample()
        totals = sampler.samples[-1].totals
        print(totals, file=sys.stderr, flush=True)
        # The fill precedes the load, and its writes are far larger and fewer.
        if start_time is None and totals.write_count > arguments.disks * arguments.fill_mebibytes:
            start_time = totals.unix_time
        if positions and start_time and totals.unix_time > start_time + positions[0] * seconds:
            positions.pop(0)
            destroy_node(cluster)
    load.result()
    if positions:
        raise RuntimeError(f"the load ended before the failures at positions={positions}")
    return sampler.samples


def summarize_retention(index: int, samples: list[Sample], report: Any,
                        arguments: argparse.Namespace) -> Metrics:
    start, end = (number * arguments.retention_seconds for number in (index, index + 1))
    offsets = [sample.totals.unix_time - report["start_unix_seconds"] for sample in samples]
    end_index = bisect(offsets, end)
    # An overloaded machine can delay all samples of a retention.
    samples = samples[min(bisect(offsets, start), end_index - 2):end_index]
    writes = report["writes"]
    write_size = writes["bytes_per_second"] / writes["per_second"]
    summary = aged.summarize_period([sample.totals for sample in samples], write_size)
    first, last = samples[0], samples[-1]
    write_count = last.totals.write_count - first.totals.write_count
    block_count = write_count * write_size / aged.BLOCK_SIZE
    history_seconds = min(arguments.retention_seconds, (start + end) / 2)
    retained_mebibytes = (arguments.disks * arguments.fill_mebibytes
                          + history_seconds * writes["bytes_per_second"] / MEBIBYTE)
    p99s = [interval["writes"]["p99_ms"] for interval in report["intervals"]
            if start <= interval["start_seconds"] < end and interval["writes"]["count"]]
    thread_us = {group: (total - first.thread_nanoseconds[group]) / 1e3 / block_count
                 for group, total in last.thread_nanoseconds.items()}
    return {
        "write_MB/s": write_count * write_size / 1e6 / (last.totals.unix_time
                                                        - first.totals.unix_time),
        "stored_MiB": summary["stored_mebibytes"],
        "per_retained": summary["stored_mebibytes"] / retained_mebibytes,
        "resident_MiB": max(sample.resident_bytes for sample in samples) / MEBIBYTE,
        "median_p99_ms": median(p99s),
        "max_p99_ms": max(p99s),
        "node_us/block": summary["node_us_per_write"] * write_count / block_count,
        **{f"{group}_us": value for group, value in thread_us.items()},
        "copied/byte": summary["compacted_bytes_per_client_byte"]}


def evaluate_run(rows: list[Metrics]) -> list[tuple[str, float, float]]:
    """Returns the description, value and upper limit of each criterion."""
    count = max(len(rows) // 5, 1)
    failure_index = int(FAILURE_POSITIONS[0] * len(rows))

    def compute_growth(name: str, end_index: int) -> float:
        return (mean(row[name] for row in rows[-count:])
                / mean(row[name] for row in rows[end_index - count:end_index]))

    return [
        ("stored bytes in the last fifth, relative to the fifth before the first failure",
         compute_growth("stored_MiB", failure_index), MAX_STORED_GROWTH),
        ("memory of all nodes in the last fifth, relative to the fifth before it",
         compute_growth("resident_MiB", -count), MAX_MEMORY_GROWTH),
        ("median p99 in the last fifth, relative to the fifth before the first failure",
         compute_growth("median_p99_ms", failure_index), MAX_LATENCY_GROWTH)]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_cluster_arguments(parser)
    parser.add_argument("--nodes", type=int, default=13)
    parser.add_argument("--rate", type=int, default=7000, help="writes per second, of about 30 KB")
    parser.add_argument("--disks", type=int, default=200)
    parser.add_argument("--fill-mebibytes", type=int, default=64, help="live data per disk")
    parser.add_argument("--retention-seconds", type=int, default=120)
    parser.add_argument("--retention-count", type=int, default=10)
    parser.add_argument("--recompress", action="store_true",
                        help="compress all blocks that collection copies with zstd")
    parser.set_defaults(tls=True)
    arguments = parser.parse_args()
    if arguments.retention_count < 5:
        parser.error("--retention-count must be at least 5")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    with (create_cluster(arguments, "--retention", f"{arguments.retention_seconds}s",
                         "--nodes", arguments.nodes, "--threads", 1) as cluster,
          ExitStack() as stack, ThreadPoolExecutor(1) as pool):
        # The default caches are sized for one node per machine.
        cluster.restart_with_setting("cache_size", "128MiB")
        if arguments.recompress:
            cluster.restart_with_setting("recompression_age", "1s")
        sockets = [cluster.directory / f"gateway-{index}.sock" for index in range(GATEWAY_COUNT)]
        for path in sockets:
            log_file = stack.enter_context((cluster.directory / f"logs/{path.stem}.log").open("wb"))
            stack.enter_context(run_gateway(cluster, log_file, path))
        corpus = cluster.directory / "corpus"
        corpus.write_bytes(b"".join(map(Path.read_bytes, CORPUS_PATHS)))
        load = pool.submit(
            run_bench, cluster, "--workload", "production", "--keep",
            "--connect", ",".join(map(str, sockets)), "--disks", arguments.disks,
            "--disk-size", "100G",
            "--fill-size", f"{arguments.fill_mebibytes}M", "--queue-depth", 128,
            "--read-percent", READ_PERCENT, "--overwrite-percent", 100, "--corpus", corpus,
            "--rate", arguments.rate * 100 // (100 - READ_PERCENT),
            "--duration", f"{arguments.retention_count * arguments.retention_seconds}s")
        samples = sample_load(cluster, load, arguments)
        health = cluster.get_status()["health"]
    report = load.result()
    rows = [summarize_retention(index, samples, report, arguments)
            for index in range(arguments.retention_count)]
    if arguments.output:
        arguments.output.write_text(json.dumps({"retentions": rows, "report": report}))
    print(*rows[0])
    for row in rows:
        print(*(f"{value:{len(name)}.2f}" for name, value in row.items()))
    criteria = [*evaluate_run(rows), (f"a final health={health} other than ok", health != "ok", 0)]
    for description, value, limit in criteria:
        print(f"{'pass' if value <= limit else 'FAIL'}  {description}: {value:.3f} (limit {limit})")
    sys.exit(any(value > limit for _, value, limit in criteria))
