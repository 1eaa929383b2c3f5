"""The failover scenarios, and the measurement of one run."""

import argparse
import os
import signal
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from itertools import product
from operator import itemgetter
from pathlib import Path
from typing import Any

from comparison.plot import Point, save_plot
from comparison.report import Metrics, Results
from resilience.cluster import Cluster, run_gateway, sleep_until
from resilience.cluster_setup import add_comparison_arguments, create_cluster, get_binaries

LOAD_SHARE = 0.7
# The peak is measured after a warm-up of the same length, which fills the backlog of the fold.
PEAK_SECONDS = 10
WARMUP_SECONDS = 1
# Without the gateway, disks attach to this many nodes, so that the others own none.
OWNER_COUNT = 3


@dataclass(frozen=True)
class Scenario:
    name: str
    fault_signal: signal.Signals
    victim_count: int
    target_ms: int
    hits_owner: bool = False


SCENARIOS = [
    Scenario("none", signal.SIGKILL, 0, 30),
    Scenario("kill-one", signal.SIGKILL, 1, 30),
    Scenario("kill-two", signal.SIGKILL, 2, 30),
    Scenario("pause-one", signal.SIGSTOP, 1, 30),
    Scenario("pause-two", signal.SIGSTOP, 2, 30),
    Scenario("kill-owner", signal.SIGKILL, 1, 300, hits_owner=True),
    Scenario("pause-owner", signal.SIGSTOP, 1, 300, hits_owner=True),
    Scenario("kill-two-owners", signal.SIGKILL, 2, 300, hits_owner=True),
    Scenario("pause-two-owners", signal.SIGSTOP, 2, 300, hits_owner=True),
]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description="Measures the longest stall when nodes of a five-node cluster are killed or "
        "paused at 70 percent of its peak load. Each run has a new cluster.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_comparison_arguments(parser)
    names = [scenario.name for scenario in SCENARIOS]
    parser.add_argument("--scenarios", nargs="+", choices=names, default=names, metavar="NAME")
    parser.add_argument("--seconds", type=int, default=12, help="the fault comes after a third")
    parser.add_argument("--setup-seconds", type=int, default=6, help="for filling the disks")
    parser.add_argument("--rate", type=int, help="requests per second, instead of 70%% of the peak")
    parser.add_argument("--plot", type=Path, help="receives an SVG of each scenario's worst run")
    return parser.parse_args()


@contextmanager
def prepare_bench(cluster: Cluster, uses_gateway: bool) -> Iterator[list[object]]:
    """Yields the arguments of `varve bench`. A gateway per node makes every node an owner."""
    with ExitStack() as stack:
        addresses = cluster.list_nbd_addresses()[:OWNER_COUNT]
        if uses_gateway:
            addresses = []
            for node in cluster.get_status()["nodes"]:
                path = cluster.directory / f"gateway-{node['id']}.sock"
                log_file = stack.enter_context(path.with_suffix(".log").open("wb"))
                stack.enter_context(
                    run_gateway(cluster, log_file, path, "--prefer-node", node["id"]))
                addresses.append(str(path))
        yield ["--connect", ",".join(addresses), "--disks", 15, "--disk-size", "32M", "--prefill",
               "--read-percent", 30, "--threads", 1, "--drain-timeout", "0s", "--keep"]


def measure_peak_rate(arguments: argparse.Namespace, uses_gateway: bool) -> float:
    with create_cluster(arguments) as cluster, prepare_bench(cluster, uses_gateway) as options:
        report = cluster.run_varve("bench", *options,
                                   "--warmup", f"{PEAK_SECONDS}s", "--duration", f"{PEAK_SECONDS}s")
    return float(report["reads"]["per_second"] + report["writes"]["per_second"])


def choose_target_pids(cluster: Cluster, scenario: Scenario) -> list[int]:
    """Chooses the nodes that own the most disks, or the fewest."""
    nodes = sorted(cluster.get_status()["nodes"], key=lambda node: int(node["owned_disks"]),
                   reverse=scenario.hits_owner)[:scenario.victim_count]
    for node in nodes:
        if (node["owned_disks"] > 0) != scenario.hits_owner:
            raise RuntimeError(f"node_id={node['id']} does not fit scenario={scenario.name}")
    return [node["pid"] for node in nodes]


def run_scenario(arguments: argparse.Namespace, scenario: Scenario, binary: Path, rate: int) -> Any:
    """Returns the report of `varve bench`. The victims stay down until it ends."""
    with (create_cluster(arguments, binary=binary) as cluster,
          prepare_bench(cluster, scenario.hits_owner) as options, ThreadPoolExecutor() as pool):
        start_time = time.time() + arguments.setup_seconds
        report = pool.submit(
            cluster.run_bench_at, start_time, *options,
            "--rate", rate, "--duration", f"{arguments.seconds}s", "--warmup", f"{WARMUP_SECONDS}s",
            "--interval", "50ms")
        fault_time = start_time + WARMUP_SECONDS + get_fault_seconds(arguments)
        sleep_until(fault_time - 1)
        target_pids = choose_target_pids(cluster, scenario)
        sleep_until(fault_time)
        for pid in target_pids:
            os.kill(pid, scenario.fault_signal)
        return report.result()


def get_fault_seconds(arguments: argparse.Namespace) -> float:
    return float(arguments.seconds / 3)


def summarize_report(report: Any) -> Metrics:
    kinds = (report["reads"], report["writes"])
    return {"requests_per_second": sum(traffic["per_second"] for traffic in kinds),
            "longest_stall_ms": report["longest_stall_ms"],
            **{field: max(traffic[field] for traffic in kinds) for field in ("max_ms", "p99_ms")}}


def list_highest_latencies(report: Any, fault_seconds: float) -> list[Point]:
    """Returns the highest write latency of each interval in which a write completed."""
    return [(interval["start_seconds"] - fault_seconds, interval["writes"]["max_ms"])
            for interval in report["intervals"] if interval["writes"]["count"] > 0]


def main() -> None:
    arguments = parse_arguments()
    scenarios = [scenario for scenario in SCENARIOS if scenario.name in arguments.scenarios]
    rates = {uses_gateway: arguments.rate
             or int(LOAD_SHARE * measure_peak_rate(arguments, uses_gateway))
             for uses_gateway in {scenario.hits_owner for scenario in scenarios}}
    worst_reports: dict[Scenario, Any] = {}
    with Results(arguments.output) as results:
        for _, scenario, (system_name, binary) in product(
                range(arguments.rounds), scenarios, get_binaries(arguments).items()):
            with results.tolerate_failure(scenario.name, system_name):
                report = run_scenario(arguments, scenario, binary, rates[scenario.hits_owner])
                results.add_run(scenario.name, system_name, summarize_report(report))
                if system_name == "varve":
                    worst_reports[scenario] = max(report, worst_reports.get(scenario, report),
                                                  key=itemgetter("longest_stall_ms"))
        if arguments.plot:
            save_plot(arguments.plot, "seconds after the fault", {"highest write latency, ms": {
                scenario.name: list_highest_latencies(report, get_fault_seconds(arguments))
                for scenario, report in worst_reports.items()}})
    sys.exit(any(report["longest_stall_ms"] > scenario.target_ms
                 for scenario, report in worst_reports.items()))
