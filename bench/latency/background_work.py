"""The latency of a fixed load while the cluster scrubs, collects and repairs."""

import os
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from comparison.report import Metrics
from resilience.cluster import Cluster, sleep_until
from resilience.disk_writer import purge_disk

FILLED_DISK_COUNT = 16
SETUP_SECONDS = 2
POLL_SECONDS = 0.25


def scrub_until(cluster: Cluster, end_time: float) -> None:
    while time.time() < end_time:
        cluster.run_varve("cluster", "scrub")


def repair_until(cluster: Cluster, node_id: int, end_time: float) -> None:
    """Returns earlier if the copies of node_id have been rebuilt."""
    cluster.run_varve("node", "remove", node_id)
    while time.time() < end_time and cluster.get_status()["under_replicated_partitions"] > 0:
        time.sleep(POLL_SECONDS)


def measure_phase(cluster: Cluster, phase: str, rate: int, seconds: int,
                  run_work: Callable[[float], object]) -> Metrics:
    """Calls run_work with the end time of the load, once the load has warmed up."""
    start_time = time.time() + SETUP_SECONDS
    with ThreadPoolExecutor() as pool:
        # The last node serves no disk, because the repair phase loses it.
        load = pool.submit(
            cluster.run_bench_at, start_time, "--connect",
            ",".join(cluster.list_nbd_addresses()[:-1]), "--rate", rate, "--read-percent", 30,
            "--disk-size", "16M", "--prefill", "--warmup", "1s", "--duration", f"{seconds}s",
            "--drain-timeout", "0s", "--keep")
        sleep_until(start_time + 1)
        run_work(start_time + 1 + seconds)
        work_seconds = time.time() - start_time - 1
        report = load.result()
    return {f"{phase}_write_p99_ms": report["writes"]["p99_ms"],
            f"{phase}_read_p99_ms": report["reads"]["p99_ms"],
            f"{phase}_active_percent": 100 * min(1, work_seconds / seconds)}


def measure_background_work(cluster: Cluster, rate: int, seconds: int) -> Metrics:
    """The cluster holds 4 GiB of unique data. Collection finds half of every pack to be garbage."""
    seed = cluster.run_varve("bench", "--disks", FILLED_DISK_COUNT, "--prefill", "--rate", 1,
                             "--duration", "10ms", "--keep")["seed"]
    # After this cycle, the growth of the store starts no other.
    cluster.run_varve("cluster", "gc")
    # The first use of memory and of log files would raise the p99 that the others are divided by.
    measure_phase(cluster, "warmup", rate, seconds, sleep_until)
    metrics = measure_phase(cluster, "idle", rate, seconds, sleep_until)
    metrics |= measure_phase(cluster, "scrub", rate, seconds,
                             lambda end_time: scrub_until(cluster, end_time))
    for index in range(FILLED_DISK_COUNT // 2):
        purge_disk(cluster, f"bench-{seed}-{index}")
    metrics |= measure_phase(cluster, "collection", rate, seconds,
                             lambda _: cluster.run_varve("cluster", "gc"))
    victim = cluster.get_status()["nodes"][-1]
    os.kill(victim["pid"], signal.SIGKILL)
    metrics |= measure_phase(cluster, "repair", rate, seconds,
                             lambda end_time: repair_until(cluster, victim["id"], end_time))
    return metrics | {
        f"{phase}_write_p99_ratio": metrics[f"{phase}_write_p99_ms"] / metrics["idle_write_p99_ms"]
        for phase in ("scrub", "collection", "repair")}
