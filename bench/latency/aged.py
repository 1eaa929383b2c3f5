"""The production load on a cluster whose history expires, and on one that repairs a node. Each
measurement compares two periods of one uninterrupted `varve bench`."""

import os
import signal
import time
from concurrent.futures import Future
from dataclasses import dataclass
from statistics import linear_regression, mean
from typing import Any

from comparison.report import Metrics
from resilience.cluster import MEBIBYTE, Cluster

BLOCK_SIZE = 4096
DISK_SIZE = 16 * MEBIBYTE
LIVE_PER_HISTORY = 2.5
SAMPLE_INTERVAL_SECONDS = 3
POLL_SECONDS = 1
# Stored bytes are level if they grow by less than this share of the young cluster's growth.
MAX_LEVEL_GROWTH = 0.15
QUIET_SECONDS = 15


@dataclass
class Sample:
    unix_time: float
    stored_bytes: int
    cpu_seconds: float
    device_bytes: int
    write_count: float
    mark_count: float
    compacted_bytes: float


def compute_disk_count(rate: int, retention_seconds: int) -> int:
    return round(LIVE_PER_HISTORY * rate * retention_seconds * BLOCK_SIZE / DISK_SIZE)


def take_sample(cluster: Cluster) -> Sample:
    status = cluster.get_status()

    def sum_counter(name: str) -> float:
        return sum(cluster.read_counter(name, status))

    return Sample(
        time.time(), status["stored_bytes"],
        sum(member["cpu_seconds"] or 0 for member in status["nodes"]),
        sum(node["device_bytes_written"] or 0 for node in status["nodes"]),
        sum_counter("varve_writes_total"), sum_counter("varve_gc_marks_total"),
        sum_counter("varve_store_compaction_copied_bytes_total")
        + sum_counter("varve_store_stripe_copied_bytes_total"))


def compute_mean_p99(report: Any, warmup_seconds: int, start_time: float, end_time: float) -> float:
    """Averages over the report's intervals that begin between the two Unix times."""
    origin = report["start_unix_seconds"] + warmup_seconds
    return float(mean(interval["writes"]["p99_ms"] for interval in report["intervals"]
                      if start_time <= origin + interval["start_seconds"] < end_time
                      and interval["writes"]["count"]))


def summarize_period(samples: list[Sample], write_size: float) -> Metrics:
    first, last = samples[0], samples[-1]
    write_count = last.write_count - first.write_count
    return {
        "node_us_per_write": 1e6 * (last.cpu_seconds - first.cpu_seconds) / write_count,
        "device_bytes_per_client_byte":
            (last.device_bytes - first.device_bytes) / write_count / write_size,
        "compacted_bytes_per_client_byte":
            (last.compacted_bytes - first.compacted_bytes) / write_count / write_size,
        "marks_per_write": (last.mark_count - first.mark_count) / write_count,
        "stored_mebibytes": mean(sample.stored_bytes for sample in samples) / MEBIBYTE,
        "growth_mebibytes_per_second": linear_regression(
            [sample.unix_time for sample in samples],
            [sample.stored_bytes / MEBIBYTE for sample in samples]).slope}


def measure_aging(cluster: Cluster, load: "Future[Any]", warmup_seconds: int,
                  retention_seconds: int) -> Metrics:
    """The cluster is young until the first write expires, and aged in the second half of load."""
    samples = []
    while not load.done():
        samples.append(take_sample(cluster))
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    report = load.result()
    total_seconds = warmup_seconds + report["duration_seconds"]
    write_size = report["writes"]["bytes_per_second"] / report["writes"]["per_second"]
    metrics: Metrics = {}
    for period, offsets in (("young", (warmup_seconds, retention_seconds)),
                            ("aged", (total_seconds / 2, total_seconds))):
        start_time, end_time = (report["start_unix_seconds"] + offset for offset in offsets)
        summary = summarize_period([sample for sample in samples
                                    if start_time <= sample.unix_time < end_time], write_size)
        summary["p99_ms"] = compute_mean_p99(report, warmup_seconds, start_time, end_time)
        metrics |= {f"{period}_{name}": value for name, value in summary.items()}
    growth = "growth_mebibytes_per_second"
    if metrics[f"aged_{growth}"] > MAX_LEVEL_GROWTH * metrics[f"young_{growth}"]:
        raise RuntimeError(f"stored bytes are not level; raise --retention-count: {metrics}")
    return metrics


def measure_repair(cluster: Cluster, load: "Future[Any]", warmup_seconds: int,
                   rate: int) -> Metrics:
    """Kills the last node. It is removed after a quiet period, so that both have the same nodes."""
    while not load.done() and sum(cluster.read_counter("varve_writes_total")) < 2 * rate:
        time.sleep(POLL_SECONDS)
    victim = cluster.get_status()["nodes"][-1]
    os.kill(victim["pid"], signal.SIGKILL)
    time.sleep(warmup_seconds + QUIET_SECONDS)
    initial_bytes = sum(cluster.read_counter("varve_store_repaired_bytes_total"))
    start_time = time.time()
    cluster.run_varve("node", "remove", victim["id"])
    estimates = []
    while (status := cluster.get_status())["under_replicated_partitions"] > 0 and not load.done():
        if status.get("remaining_repair_seconds"):
            estimates.append(time.time() - start_time + status["remaining_repair_seconds"])
        time.sleep(POLL_SECONDS)
    end_time = time.time()
    sent_bytes = cluster.read_counter("varve_store_repaired_bytes_total")
    report = load.result()
    seconds = end_time - start_time
    return {
        "lost_mebibytes": victim["stored_bytes"] / MEBIBYTE,
        "repair_seconds": seconds,
        "unrepaired_partitions": status["under_replicated_partitions"],
        **({"first_estimate_seconds": estimates[0]} if estimates else {}),
        "megabytes_per_second_and_sender":
            (sum(sent_bytes) - initial_bytes) / len(sent_bytes) / seconds / 1e6,
        "quiet_p99_ms":
            compute_mean_p99(report, warmup_seconds, start_time - QUIET_SECONDS, start_time - 1),
        "repair_p99_ms": compute_mean_p99(report, warmup_seconds, start_time, end_time)}
