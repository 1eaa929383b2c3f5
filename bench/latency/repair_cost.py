"""Fills a new cluster, removes a killed node, and reports the CPU time of its repair without load.
`fragments` has 8+3 stripes of incompressible blocks, and counts the megabytes that decoding reads.
`locators` has blocks that are stored in a few bytes, and counts the restored locators."""

import argparse
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path

from comparison.report import Metrics, Results
from latency.store_cost import ThreadTimeReader
from resilience.cluster import Cluster
from resilience.cluster_setup import add_comparison_arguments, create_cluster, get_binaries
from resilience.collection import BLOCKS_PER_WRITE, fill_disk

NODE_COUNTS = {"fragments": 13, "locators": 6}
DATA_FRAGMENT_COUNT = 8
DISK_COUNT = 8
POLL_SECONDS = 0.2
REPAIR_TIMEOUT_SECONDS = 300
# Lets the stores finish the merges of their indexes.
SETTLE_SECONDS = 5


def fill_cluster(cluster: Cluster, scenario: str, arguments: argparse.Namespace) -> None:
    if scenario == "fragments":
        cluster.run_varve("bench", "--disks", DISK_COUNT, "--disk-size", arguments.disk_size,
                          "--prefill", "--rate", 1, "--duration", "10ms", "--keep")
    else:
        write_count = arguments.block_count // DISK_COUNT // BLOCKS_PER_WRITE
        with ThreadPoolExecutor(DISK_COUNT) as pool:
            list(pool.map(lambda index: fill_disk(cluster, index, write_count), range(DISK_COUNT)))
    # After this cycle, the growth of the store starts no other.
    cluster.run_varve("cluster", "gc")
    time.sleep(SETTLE_SECONDS)


def measure_repair_cost(cluster: Cluster, scenario: str, pid_file: Path | None) -> Metrics:
    *survivors, victim = cluster.get_status()["nodes"]
    pids = [node["pid"] for node in survivors]
    os.kill(victim["pid"], signal.SIGKILL)
    while cluster.get_status()["nodes"][-1]["state"] != "down":
        time.sleep(POLL_SECONDS)
    if pid_file:
        pid_file.write_text(",".join(map(str, pids)) + "\n")

    def count_units() -> float:
        if scenario == "locators":
            return sum(cluster.read_counter("varve_store_repaired_records_total"))
        restored_bytes = sum(cluster.read_counter("varve_store_restored_fragment_bytes_total"))
        return DATA_FRAGMENT_COUNT * restored_bytes / 1e6

    def sum_cpu_seconds() -> float:
        return float(sum(node["cpu_seconds"] or 0 for node in cluster.get_status()["nodes"]))

    reader = ThreadTimeReader(pids)
    initial_count, initial_cpu_seconds = count_units(), sum_cpu_seconds()
    initial_times, start_time = reader.read_times(), time.monotonic()
    cluster.run_varve("node", "remove", victim["id"])
    while cluster.get_status()["health"] != "ok":
        if time.monotonic() > start_time + REPAIR_TIMEOUT_SECONDS:
            raise RuntimeError(f"the repair did not end within {REPAIR_TIMEOUT_SECONDS} s")
        time.sleep(POLL_SECONDS)
    seconds = time.monotonic() - start_time
    loop_seconds = (reader.read_times()["store_loop"] - initial_times["store_loop"]) / 1e9
    cpu_seconds = sum_cpu_seconds() - initial_cpu_seconds
    count = count_units() - initial_count
    unit = "locators" if scenario == "locators" else "megabytes"
    return {unit: count, "seconds": seconds,
            f"{unit}_per_second_and_node": count / seconds / len(survivors),
            f"{unit}_per_store_loop_second": count / loop_seconds,
            f"{unit}_per_cpu_second": count / cpu_seconds}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_comparison_arguments(parser)
    parser.set_defaults(tls=True, erasure_coding=True)
    parser.add_argument("--scenarios", nargs="+", choices=NODE_COUNTS, default=list(NODE_COUNTS))
    parser.add_argument("--disk-size", default="2G", help=f"of `fragments`' {DISK_COUNT} disks")
    parser.add_argument("--block-count", type=int, default=16_000_000, help="of `locators`")
    parser.add_argument("--pid-file", type=Path,
                        help="receives the node pids, for `perf -p`, when the repair begins")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    with Results(arguments.output) as results:
        for _, scenario, (system_name, binary) in product(
                range(arguments.rounds), arguments.scenarios, get_binaries(arguments).items()):
            with (results.tolerate_failure(scenario, system_name),
                  create_cluster(arguments, "--nodes", NODE_COUNTS[scenario],
                                 binary=binary) as cluster):
                fill_cluster(cluster, scenario, arguments)
                results.add_run(scenario, system_name,
                                measure_repair_cost(cluster, scenario, arguments.pid_file))
