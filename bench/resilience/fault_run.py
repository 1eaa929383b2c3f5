"""The fault run: its load, its background maintenance and its verdict."""

import argparse
import json
import random
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from resilience.cluster import Cluster
from resilience.cluster_setup import add_cluster_arguments, create_cluster
from resilience.fault_injector import HEALTH_TIMEOUT_SECONDS, FaultInjector
from resilience.gateway_restarts import RestartedGateway
from resilience.planted_violations import (VIOLATIONS, keep_records, read_disk_names, read_records,
                                           rewrite_history)
from resilience.rolling_upgrade import upgrade_nodes
from resilience.secured_cluster import SecuredCluster
from resilience.stalls import Outage, find_longest_stall

NODE_COUNT = 6
SKEWED_DISK_COUNT = 100
DUPLICATE_DISK_COUNT = 8
SEQUENTIAL_DISK_COUNT = 2
DISK_COUNT = SKEWED_DISK_COUNT + DUPLICATE_DISK_COUNT + SEQUENTIAL_DISK_COUNT
# Of one stall, without the time in which a fault kept processes down.
MAX_STALL_SECONDS = 15


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description="Records what clients send and receive through gateways while nodes are "
        "killed, paused, wiped, rolled back and drained, gateways restart and garbage is "
        "collected. Then checks the records, and that the checker rejects planted violations.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_cluster_arguments(parser)
    parser.add_argument("--seconds", type=int, default=300, help="the duration of the load")
    parser.add_argument("--retention-seconds", type=int, default=20)
    parser.add_argument("--rate", type=int, default=3000,
                        help="requests per second of the skewed load, with a mean of 31 KiB")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 32))
    parser.add_argument("--upgrade-from", type=Path, metavar="BINARY",
                        help="start with this release and upgrade under load; implies --tls")
    arguments = parser.parse_args()
    arguments.tls |= bool(arguments.upgrade_from)
    return arguments


def list_workloads(rate: int) -> dict[str, list[object]]:
    """Duplicates refer to blocks that are about to be swept; sequential writes bypass the log."""
    return {
        "skewed": ["--workload", "fleet", "--disks", SKEWED_DISK_COUNT, "--disk-size", "32M",
                   "--rate", rate],
        "duplicate": ["--data", "duplicate", "--disks", DUPLICATE_DISK_COUNT, "--disk-size", "16M",
                      "--read-percent", 40, "--rate", 3 * rate],
        "sequential": ["--workload", "sequential", "--disks", SEQUENTIAL_DISK_COUNT, "--disk-size",
                       "64M", "--read-percent", 30, "--rate", rate / 100],
    }


def run_maintenance(cluster: Cluster, stop_event: threading.Event, deadline: float) -> Counter[str]:
    """Collects garbage and moves disks. A fault may make either fail, so outcomes are counted."""
    counts: Counter[str] = Counter()
    while not stop_event.wait(1):
        result = cluster.try_varve("cluster", "gc", timeout_seconds=deadline - time.monotonic())
        counts["completed gc cycles" if result.returncode == 0 else "failed gc cycles"] += 1
        result = cluster.try_varve("disk", "list")
        if result.returncode == 0:
            result = cluster.try_varve(
                "disk", "move", random.choice(json.loads(result.stdout))["name"],
                "--to", random.randint(1, NODE_COUNT))
        counts["completed moves" if result.returncode == 0 else "failed moves"] += 1
    return counts


def stop_expiry(cluster: Cluster, delay_seconds: float, stop_event: threading.Event) -> None:
    """Keeps the states that the checker samples from expiring while it reads them."""
    if stop_event.wait(delay_seconds):
        return
    with ThreadPoolExecutor(16) as pool:
        futures = [pool.submit(cluster.retry_varve, "disk", "set", disk["name"],
                               "--retention", "72h")
                   for disk in cluster.retry_varve("disk", "list")]
    for future in futures:
        future.result()


def run_load(cluster: Cluster, injector: FaultInjector,
             arguments: argparse.Namespace) -> dict[str, object]:
    """Writes a history for each workload into the cluster's directory, and returns the reports."""
    with ExitStack() as stack:
        processes: dict[str, subprocess.Popen[bytes]] = {}
        # In an upgrade, gateways of both releases meet nodes of both. Restarts could hide a hung
        # gateway, so the seed decides which workloads use the one that is restarted.
        gateway = stack.enter_context(
            RestartedGateway(Cluster(arguments.binary, cluster.directory, [])))
        gateway_paths = [cluster.gateway_path, gateway.socket_path]
        for index, (name, options) in enumerate(list_workloads(arguments.rate).items()):
            processes[name] = stack.enter_context(cluster.spawn_varve(
                "bench", *options, "--seed", arguments.seed + index, "--threads", 2, "--duration",
                f"{arguments.seconds}s", "--connect", gateway_paths[(arguments.seed + index) % 2],
                "--request-timeout", "2m",
                "--failure-timeout", "2m", "--drain-timeout", "0s", "--interval", "1m",
                "--history", cluster.directory / f"{name}.history"))
            stack.callback(processes[name].kill)
        while sum(node["attachments"] for node in cluster.get_status()["nodes"]) < DISK_COUNT:
            if any(process.poll() is not None for process in processes.values()):
                raise RuntimeError("the load ended before every disk was attached")
            time.sleep(0.2)
        end_time = time.monotonic() + arguments.seconds

        stop_event = threading.Event()
        pool = stack.enter_context(ThreadPoolExecutor(3))
        maintenance = pool.submit(run_maintenance, cluster, stop_event,
                                  end_time + HEALTH_TIMEOUT_SECONDS)
        restarts = pool.submit(gateway.restart_until, stop_event, arguments.seed)
        # The last writes must still be within the retention, however long the last fault lasts.
        expiry = pool.submit(stop_expiry, cluster, arguments.seconds - arguments.retention_seconds,
                             stop_event)
        stack.callback(stop_event.set)
        if arguments.upgrade_from:
            assert isinstance(cluster, SecuredCluster)
            upgrade_nodes(cluster, injector, arguments.binary)
        while time.monotonic() < end_time:
            injector.inject_next_fault()
        expiry.result()
        stop_event.set()
        injector.fault_counts["restart_gateway"] = restarts.result()
        reports = {name: json.loads(process.communicate()[0])
                   for name, process in processes.items()}
        print(dict(injector.fault_counts + maintenance.result()))
        for name, report in reports.items():
            print(f"{name}: longest_stall_ms={report['longest_stall_ms']:.0f} "
                  f"reconnects={report['reconnects']}")
            if report["failed_disks"] or report["reconnects"]:
                raise RuntimeError(f"a client saw a failure in workload={name}: {report}")
    return reports


def check_stalls(path: Path, outages: list[Outage]) -> bool:
    stall = find_longest_stall(read_records(path), outages)
    has_passed = stall.seconds_without_outage <= MAX_STALL_SECONDS
    start, end = (time.strftime("%T", time.gmtime(time.time() - time.monotonic() + value / 1e9))
                  for value in (stall.start_time, stall.end_time))
    print(f"{'pass' if has_passed else 'FAIL'}  stall of {path.stem}: "
          f"{stall.seconds_without_outage:.1f} s without an outage (limit {MAX_STALL_SECONDS}), "
          f"disk={read_disk_names(path)[stall.disk_index]} from {start} to {end}", flush=True)
    return has_passed


def count_incomplete_partitions(cluster: Cluster) -> float:
    """Collects garbage, and returns how often an owner lacked an object that disks refer to."""
    series = "varve_gc_incomplete_partitions_total"
    initial_count = sum(cluster.read_counter(series))
    result = cluster.try_varve("cluster", "gc", timeout_seconds=HEALTH_TIMEOUT_SECONDS)
    if result.returncode != 0:
        raise RuntimeError(f"a collection failed after the last fault: {result.stderr}")
    return sum(cluster.read_counter(series)) - initial_count


def check_copy_counts(cluster: Cluster) -> bool:
    """Once repair has ended, every object must be on its three owners."""
    deadline = time.monotonic() + HEALTH_TIMEOUT_SECONDS
    while (status := cluster.get_status())["pending_partitions"] > 0:
        if time.monotonic() > deadline:
            raise RuntimeError(f"repair has not ended after {HEALTH_TIMEOUT_SECONDS} s: {status}")
        time.sleep(0.5)
    # Nodes keep different garbage for a few cycles, which a scrub would copy. The first sweep sees
    # the copies as repair has left them.
    incomplete_counts = [count_incomplete_partitions(cluster) for _ in range(4)]
    print(f"{'FAIL' if any(incomplete_counts) else 'pass'}  incomplete partitions, by cycle: "
          f"{incomplete_counts}", flush=True)
    scrub = cluster.run_varve("cluster", "scrub")
    is_complete = not (scrub["corrupt_copies"] or scrub["restored_copies"] or scrub["node_errors"])
    print(f"{'pass' if is_complete else 'FAIL'}  scrub: {scrub}", flush=True)
    return is_complete and not any(incomplete_counts)


def check_history(cluster: Cluster, path: Path, description: str, is_valid: bool) -> bool:
    result = cluster.try_varve("bench", "check", path, "--restores", 300)
    # The message of a violation ends with its disk, unlike that of a check that could not run.
    is_violation = "(disk=" in result.stderr and "undecided" not in result.stderr
    is_expected = result.returncode == 0 if is_valid else is_violation
    if not is_expected:
        shutil.copy(path, cluster.directory / f"logs/{description}.history")
    print(f"{'pass' if is_expected else 'FAIL'}  {description}: "
          f"{(result.stdout + result.stderr).strip()[:300]}", flush=True)
    return is_expected


def check_histories(cluster: Cluster, names: list[str]) -> bool:
    verdicts = [check_history(cluster, cluster.directory / f"{name}.history", name, True)
                for name in names]
    path = cluster.directory / "planted.history"
    for change_records in [keep_records, *VIOLATIONS]:
        rewrite_history(cluster.directory / "duplicate.history", path, change_records)
        verdicts.append(
            check_history(cluster, path, change_records.__name__, change_records is keep_records))
    return all(verdicts)


def main() -> None:
    arguments = parse_arguments()
    print(f"seed={arguments.seed}", flush=True)
    with create_cluster(arguments, "--nodes", NODE_COUNT, "--threads", 2, "--retention",
                        f"{arguments.retention_seconds}s",
                        binary=arguments.upgrade_from) as cluster:
        try:
            injector = FaultInjector(cluster, arguments.seed)
            reports = run_load(cluster, injector, arguments)
            has_passed = all([check_copy_counts(cluster), check_histories(cluster, list(reports)),
                              *(check_stalls(cluster.directory / f"{name}.history",
                                             injector.outages) for name in reports)])
        finally:
            shutil.copytree(cluster.directory / "logs",
                            arguments.directory / f"logs-{arguments.seed}", dirs_exist_ok=True)
    if arguments.output:
        arguments.output.write_text(json.dumps(reports))
    sys.exit(not has_passed)
