"""Attaches the disks of many gateway processes to one cluster with TLS, and measures each phase.
All processes share this machine, so compare CPU seconds as well as durations. It fails on any
error or wrong read of a client."""

import argparse
import json
import re
import resource
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from resilience.cluster import DEFAULT_BINARY
from resilience.scale_fleet import (Fleet, check_host_limits, read_cpu_seconds, read_numbers,
                                    read_tcp_counters)
from resilience.scale_load import Load, LoadReport
from resilience.secured_cluster import SecuredCluster

PHASES = ["idle", "load", "status", "restart", "fail", "restore"]
PHASE_TIMEOUT_SECONDS = 600
STEADY_SECONDS = 10
SAMPLED_PROCESS_COUNT = 25
DEFAULT_MAX_NBD_CONNECTIONS = 16384
# After a failure, the load has recovered once no request is older than this.
RECOVERED_LATENCY_SECONDS = 0.5

Record = dict[str, Any]


def measure_footprint(pids: list[int]) -> Record:
    """Returns the means over a sample of the processes that run."""
    sample = [pid for pid in pids[::max(1, len(pids) // SAMPLED_PROCESS_COUNT)]
              if read_numbers(f"/proc/{pid}/smaps_rollup")]
    sums = {"mib": sum(read_numbers(f"/proc/{pid}/smaps_rollup")["Pss"] for pid in sample) / 1024,
            "threads": sum(read_numbers(f"/proc/{pid}/status")["Threads"] for pid in sample),
            "descriptors": sum(len(list(Path(f"/proc/{pid}/fd").iterdir())) for pid in sample)}
    return {name: round(value / len(sample), 1) for name, value in sums.items()}


class ScaleRun:
    def __init__(self, arguments: argparse.Namespace, cluster: SecuredCluster,
                 stack: ExitStack) -> None:
        self._arguments, self._cluster, self._stack = arguments, cluster, stack
        self._fleet = Fleet(cluster, arguments.gateways, arguments.disks_per_gateway)
        stack.callback(self._fleet.stop_processes)
        self._disk_count: int = arguments.gateways * arguments.disks_per_gateway
        self._keeper_pids: list[int] = []
        self._load: Load

    def _list_pids(self) -> dict[str, list[int]]:
        return {"node": self._cluster.list_pids("node"), "etcd": self._cluster.list_pids("etcd"),
                "gateway": [gateway.pid for gateway in self._fleet.gateways.values()],
                "keeper": self._keeper_pids}

    @contextmanager
    def _measure_phase(self, name: str) -> Iterator[Record]:
        """Prints a line of JSON, which includes the fields that the caller adds to the result."""
        initial_seconds = {pid: read_cpu_seconds(pid)
                           for pids in self._list_pids().values() for pid in pids}
        initial_counters, start_time = read_tcp_counters(), time.monotonic()
        record: Record = {}
        yield record
        seconds, counters = time.monotonic() - start_time, read_tcp_counters()
        cpu_seconds = {kind: round(sum(max(0, read_cpu_seconds(pid) - initial_seconds.get(pid, 0))
                                       for pid in pids), 2)
                       for kind, pids in self._list_pids().items()}
        print(json.dumps({"phase": name, "seconds": round(seconds, 2), "cpu_seconds": cpu_seconds,
                          "connects": counters["ActiveOpens"] - initial_counters["ActiveOpens"],
                          "segments": counters["OutSegs"] - initial_counters["OutSegs"],
                          "connections": counters["CurrEstab"] // 2, **record}), flush=True)

    def _wait_for_load(self, is_done: Callable[[LoadReport], bool]) -> Record:
        latencies = []
        deadline = time.monotonic() + PHASE_TIMEOUT_SECONDS
        while True:
            report = self._load.take_report()
            latencies += report.latencies
            if report.errors:
                raise RuntimeError(f"{len(report.errors)} disks failed: {report.errors[:3]}")
            if is_done(report):
                break
            if time.monotonic() > deadline:
                raise RuntimeError(f"pending_count={report.pending_count} after "
                                   f"{PHASE_TIMEOUT_SECONDS} s")
            check_host_limits()
            time.sleep(0.2)
        latencies = sorted(latencies) or [0]
        return {name: round(1000 * latencies[int(quantile * (len(latencies) - 1))], 1)
                for name, quantile in (("p50_ms", 0.5), ("p99_ms", 0.99), ("max_ms", 1))}

    def _read_all_disks(self) -> Record:
        self._load.send_command("sweep")
        return self._wait_for_load(lambda report: report.unswept_count == 0)

    @contextmanager
    def _run_load(self) -> Iterator[None]:
        self._load.send_command("rate", self._arguments.rate / self._disk_count)
        time.sleep(3)
        self._wait_for_load(lambda _: True)
        yield
        self._load.send_command("rate", 0)

    def attach_disks(self) -> None:
        with self._measure_phase("create"):
            self._fleet.create_disks()
        with self._measure_phase("grant"):
            self._fleet.grant_disks()
        with self._measure_phase("start"):
            self._fleet.start_gateways()
            deadline = time.monotonic() + PHASE_TIMEOUT_SECONDS
            while len(self._keeper_pids) < self._arguments.gateways:
                if time.monotonic() > deadline:
                    raise RuntimeError(f"only {len(self._keeper_pids)} gateways have started")
                time.sleep(0.5)
                self._keeper_pids = self._fleet.list_keeper_pids()
        with self._measure_phase("attach") as record:
            self._load = Load(self._fleet.list_addresses(), self._arguments.load_processes)
            self._stack.callback(self._load.stop_processes)
            record |= self._wait_for_load(lambda report: report.attached_count == self._disk_count)

    def measure_idle(self) -> None:
        time.sleep(STEADY_SECONDS)
        with self._measure_phase("idle") as record:
            time.sleep(STEADY_SECONDS)
            record |= {kind: measure_footprint(pids) for kind, pids in self._list_pids().items()}

    def measure_load(self) -> None:
        with self._run_load(), self._measure_phase("load") as record:
            time.sleep(STEADY_SECONDS)
            record |= self._wait_for_load(lambda _: True)

    def measure_status(self) -> None:
        with self._measure_phase("status") as record:
            status = self._cluster.get_status()
            record |= {"health": status["health"], "disks": status["disks"],
                       "attachments": [node.get("attachments") for node in status["nodes"]]}

    def measure_restart(self) -> None:
        """Ends once every disk has completed a read that was sent while its gateway was down."""
        with self._run_load(), self._measure_phase("restart") as record:
            self._fleet.kill_gateways()
            self._load.send_command("sweep")
            self._fleet.start_gateways()
            start_time = time.monotonic()
            record |= self._wait_for_load(lambda report: report.unswept_count == 0)
            record["seconds_after_last_start"] = round(time.monotonic() - start_time, 2)

    def measure_fail(self) -> None:
        """Kills the two nodes with most attachments, and restarts them after the measurement."""
        nodes = sorted(self._cluster.get_status()["nodes"],
                       key=lambda node: node.get("attachments") or 0)[-2:]
        with self._run_load(), self._measure_phase("fail") as record:
            record["affected_disks"] = sum(node["attachments"] for node in nodes)
            for node in nodes:
                self._cluster.stop_node(node["id"])
            time.sleep(2 * RECOVERED_LATENCY_SECONDS)
            record |= self._wait_for_load(
                lambda report: report.oldest_pending_seconds < RECOVERED_LATENCY_SECONDS)
            record["read_of_all_disks"] = self._read_all_disks()
        self._cluster.start_members()

    def measure_restore(self) -> None:
        """Restores attached disks as new ones, and then in place, which fences their clients."""
        point = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 2))
        names = [name for _, name in self._fleet.list_addresses()]
        names = names[::max(1, len(names) // max(self._arguments.restore_counts))]
        for count in self._arguments.restore_counts:
            with self._measure_phase(f"restore {count} as new disks"):
                self._fleet.restore_disks([f"r{count}-{name}={name}@{point}"
                                           for name in names[:count]])
        self.verify_disks()
        for count in self._arguments.restore_counts:
            with self._measure_phase(f"restore {count} in place"):
                self._fleet.restore_disks([f"{name}@{point}" for name in names[:count]],
                                          "--in-place", "--force")

    def verify_disks(self) -> None:
        with self._measure_phase("verify") as record:
            record |= self._read_all_disks()


def raise_connection_limit(directory: Path, arguments: argparse.Namespace) -> None:
    """A successor of both failed nodes can end up with twice its disks."""
    disks_per_node = arguments.gateways * arguments.disks_per_gateway // arguments.nodes
    max_count = max(DEFAULT_MAX_NBD_CONNECTIONS, 2 * (disks_per_node + arguments.gateways))
    for path in directory.glob("nodes/*/cluster.toml"):
        text, count = re.subn(r"(?m)^max_nbd_connections = .*",
                              f"max_nbd_connections = {max_count}", path.read_text())
        if count != 1:
            raise RuntimeError(f"path={path} has count={count} lines with max_nbd_connections")
        path.write_text(text)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="its path must be short enough for a socket")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--base-port", type=int, default=30000)
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--threads", type=int, default=2, help="server threads per node")
    parser.add_argument("--gateways", type=int, default=500, help="each takes about 20 MiB")
    parser.add_argument("--disks-per-gateway", type=int, default=50)
    parser.add_argument("--load-processes", type=int, default=6)
    parser.add_argument("--rate", type=float, default=1000, help="requests/s over all disks")
    parser.add_argument("--restore-counts", type=int, nargs="+", default=[2000, 10000])
    parser.add_argument("--phases", nargs="*", choices=PHASES, default=PHASES)
    parser.add_argument("--log-directory", type=Path, help="receives the logs of all processes")
    arguments = parser.parse_args()
    if "restore" in arguments.phases[:-1]:
        parser.error("the phase 'restore' fences clients, so it must be the last")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))  # Ends all processes.
    max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    arguments.directory.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        directory = Path(stack.enter_context(
            tempfile.TemporaryDirectory(dir=arguments.directory.resolve())))
        cluster = SecuredCluster(arguments.binary, directory, [
            "--base-port", arguments.base_port, "--nodes", arguments.nodes,
            "--threads", arguments.threads])
        if arguments.log_directory:
            stack.callback(shutil.copytree, directory / "logs", arguments.log_directory,
                           dirs_exist_ok=True)
        stack.callback(cluster.stop_members)
        raise_connection_limit(directory, arguments)
        cluster.start_members()
        run = ScaleRun(arguments, cluster, stack)
        run.attach_disks()
        for phase in arguments.phases:
            getattr(run, f"measure_{phase}")()
        if "restore" not in arguments.phases:
            run.verify_disks()
