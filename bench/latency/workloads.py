"""Runs `varve bench` scenarios, each on a new cluster, and verifies every read."""

import argparse
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import product

from comparison.report import Metrics, Results
from latency.background_work import measure_background_work
from latency.bench_metrics import summarize_latency, summarize_report
from resilience.cluster import MEBIBYTE, Cluster
from resilience.cluster_setup import add_comparison_arguments, create_cluster, get_binaries

HOT_DISK_RATE = 80_000
NEIGHBOUR_RATE = 5000
BACKGROUND_RATE = 20_000
# The options of `varve bench` in the scenarios that need nothing else.
BENCH_OPTIONS = {
    "cached-reads": "--disk-size 32M --prefill --read-percent 100",
    # The disk is eight times a node's cache, so a second pass is as cold as the first.
    "sequential-reads": "--workload sequential --disks 1 --disk-size 4G --prefill "
                        "--read-percent 100 --request-size 1M --queue-depth 8",
    "fleet": "--workload fleet --disks 1000 --disk-size 10G --fill-size 256M --rate 10000",
    "database": "--workload database --disks 64",
    "upgrade": "--workload upgrade --disks 64 --disk-size 10G --fill-size 64M",
    "unaligned": "--workload unaligned --disk-size 64M --prefill --rate 15000",
}


def list_timing_options(arguments: argparse.Namespace) -> list[object]:
    return ["--warmup", f"{arguments.warmup_seconds}s", "--duration", f"{arguments.seconds}s",
            "--keep"]


def measure_bench(cluster: Cluster, arguments: argparse.Namespace, options: str) -> Metrics:
    return summarize_report(
        cluster.run_varve("bench", *options.split(), *list_timing_options(arguments)))


def measure_sustained_writes(cluster: Cluster, arguments: argparse.Namespace) -> Metrics:
    metrics = measure_bench(cluster, arguments, f"--rate {arguments.rate}")
    return metrics | {
        "gc_cycles": sum(cluster.read_counter('varve_gc_cycles_total{result="ok"}')),
        "collected_mebibytes": sum(cluster.read_counter("varve_gc_condemned_bytes_total"))
        / MEBIBYTE}


def measure_boot_storm(cluster: Cluster, arguments: argparse.Namespace) -> Metrics:
    metrics = measure_bench(cluster, arguments,
                            "--workload boot-storm --disks 5000 --threads 15 --rate 1000000")
    fetch_counts = cluster.read_counter("varve_store_fetched_objects_total")
    return metrics | {"max_fetched_objects_per_server": max(fetch_counts)}


def measure_hot_disk(cluster: Cluster, arguments: argparse.Namespace) -> Metrics:
    """The hot disk and its 15 neighbours share one node."""
    common_options = ["--connect", cluster.list_nbd_addresses()[0], "--threads", 1,
                      "--drain-timeout", "0s", *list_timing_options(arguments)]
    start_time = time.time() + 1
    with ThreadPoolExecutor() as pool:
        neighbours = pool.submit(cluster.run_bench_at, start_time, *common_options,
                                 "--disks", 15, "--rate", NEIGHBOUR_RATE)
        hot_disk = cluster.run_bench_at(start_time, *common_options, "--disks", 1, "--disk-size",
                                        "10G", "--queue-depth", 256, "--rate", HOT_DISK_RATE)
        return (summarize_latency(hot_disk["writes"], "hot_")
                | summarize_latency(neighbours.result()["writes"], "neighbour_"))


SCENARIOS: dict[str, Callable[[Cluster, argparse.Namespace], Metrics]] = {
    "sustained": measure_sustained_writes,
    "hot-disk": measure_hot_disk,
    "background": lambda cluster, arguments: measure_background_work(
        cluster, BACKGROUND_RATE, arguments.seconds),
    "boot-storm": measure_boot_storm,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_comparison_arguments(parser)
    names = [*SCENARIOS, *BENCH_OPTIONS]
    parser.add_argument("--scenarios", nargs="+", choices=names, default=names, metavar="NAME")
    parser.add_argument("--seconds", type=int, default=20, help="of each run")
    parser.add_argument("--warmup-seconds", type=int, default=3)
    parser.add_argument("--rate", type=int, default=0,
                        help="writes/s of `sustained`; 0 is a closed loop at 16 disks x QD32")
    parser.add_argument("--retention", default="10s",
                        help="of `sustained`; short enough that history expires during the run")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    with Results(arguments.output) as results:
        for _, name, (system_name, binary) in product(
                range(arguments.rounds), arguments.scenarios, get_binaries(arguments).items()):
            up_arguments = ["--retention", arguments.retention] if name == "sustained" else []
            with (results.tolerate_failure(name, system_name),
                  create_cluster(arguments, *up_arguments, binary=binary) as cluster):
                results.add_run(name, system_name,
                                SCENARIOS[name](cluster, arguments) if name in SCENARIOS
                                else measure_bench(cluster, arguments, BENCH_OPTIONS[name]))
