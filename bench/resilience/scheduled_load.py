"""The client of bench/scheduled_fault_run: eight loads, maintenance, and the verdict."""

import json
import math
import os
import random
import shutil
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import datetime, timezone
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from resilience.cluster import MEBIBYTE, Cluster, run_gateway
from resilience.fault_run import check_copy_counts, check_histories
from resilience.fault_schedule import DURATION_SECONDS, Fault, Run, list_allowed_waits
from resilience.gateway_restarts import RestartedGateway
from resilience.log_archive import LogArchive
from resilience.planted_violations import read_disk_names, read_records
from resilience.stalls import Outage, list_stalls, merge_intervals

RETENTION_SECONDS = 40
DRAIN_INTERVAL_SECONDS = 90
SAMPLE_INTERVAL_SECONDS = 5
# Of a disk behind a running gateway, outside the waits that the schedule allows.
MAX_STALL_SECONDS = 5
MIN_LISTED_STALL_SECONDS = 2
# Writes of 64 KiB per second, at a scale of 1.
BURST_RATE = 3200
FILLED_FRACTION = 0.6


class Load(NamedTuple):
    disk_count: int
    rate: int
    uses_gateway: bool
    keeps_history: bool
    options: str


LOADS = {
    "fleet": Load(100, 2000, True, True, "--workload fleet --request-size 4K --disk-size 32M"),
    "direct-fleet": Load(44, 1000, False, True,
                         "--workload fleet --request-size 4K --disk-size 32M"),
    "database": Load(8, 200, True, True, "--workload database --disk-size 32M"),
    "unaligned": Load(4, 300, False, True,
                      "--workload unaligned --data compressible --read-percent 30 --disk-size 16M"),
    "mixed": Load(100, 600, True, False, "--workload fleet --disk-size 8M"),
    "duplicate": Load(8, 7400, True, False, "--data duplicate --read-percent 40 --disk-size 16M"),
    "sequential": Load(2, 5, True, False,
                       "--workload sequential --read-percent 30 --disk-size 32M"),
    "uniform": Load(16, 3200, False, False, "--read-percent 35 --disk-size 16M"),
}


def is_behind_gateway(load_name: str) -> bool:
    return load_name == "burst" or LOADS[load_name].uses_gateway


class ScheduledLoad:
    def __init__(self, cluster: Cluster, run: Run, log_directory: Path,
                 delay_seconds: float) -> None:
        self._cluster, self._faults, self._node_count = cluster, run.faults, len(run.hosts)
        self._seed, self._scale = run.seed, run.scale
        self._log_directory = log_directory
        self._start_time = time.time() + delay_seconds
        self._monotonic_start_seconds = time.monotonic() + delay_seconds
        self._gateway_outages: list[Outage] = []
        self._stop_event = threading.Event()
        self._counts: Counter[str] = Counter()
        self._samples: list[dict[str, Any]] = []
        self._generator = random.Random(run.seed)
        self._disk_names = {
            name: [f"bench-{run.seed + index}-{'image0-' * ('fleet' in load.options)}{disk_index}"
                   for disk_index in range(math.ceil(load.disk_count * run.scale))]
            for index, (name, load) in enumerate(LOADS.items())}
        self._archive = LogArchive(cluster, self._disk_names["uniform"])

    def run_and_check(self) -> bool:
        while json.loads(self._cluster.try_varve("cluster", "status").stdout)["health"] != "ok":
            if time.time() > self._start_time:
                raise RuntimeError("the health was not ok at the start time")
            time.sleep(0.5)
        reports = self._run_loads()
        print(dict(self._counts))
        for key in ("stored_bytes", "max_node_bytes", "unfolded_bytes"):
            peak = max(self._samples, key=lambda sample: int(sample[key]))
            print(f"peak {key}={peak[key]} at seconds={peak['seconds']}")
        verdicts = []
        for name, report in reports.items():
            # A gateway hides every fault from its clients.
            verdicts.append(not report["failed_disks"]
                            and not (is_behind_gateway(name) and report["reconnects"]))
            print(f"{'pass' if verdicts[-1] else 'FAIL'}  load {name}: " + " ".join(
                f"{key}={report[key]}" for key in ("longest_stall_ms", "reconnects",
                                                   "failed_disks")), flush=True)
        verdicts += [self._check_stalls(name) for name in reports if is_behind_gateway(name)]
        self._archive.decide_writes(self._cluster.directory / "uniform.history")
        with ThreadPoolExecutor(1) as pool:
            histories = pool.submit(check_histories, self._cluster, list(reports))
            return all([check_copy_counts(self._cluster), histories.result(), *verdicts])

    def _check_stalls(self, name: str) -> bool:
        def format_seconds(time_ns: int) -> str:
            return f"{time_ns / 1e9 - self._monotonic_start_seconds:.1f}"

        start_seconds = self._monotonic_start_seconds
        outages = merge_intervals(self._gateway_outages + [
            (round(1e9 * (start_seconds + start)), round(1e9 * (start_seconds + end)))
            for start, end in list_allowed_waits(self._faults)])
        path = self._cluster.directory / f"{name}.history"
        stalls = list_stalls(read_records(path), outages, MIN_LISTED_STALL_SECONDS)
        disk_names = read_disk_names(path)
        with (self._log_directory / "stalls.log").open("a") as stall_file:
            for stall in stalls:
                print(f"start_seconds={format_seconds(stall.start_time)} "
                      f"end_seconds={format_seconds(stall.end_time)} "
                      f"counted_seconds={stall.seconds_without_outage:.1f} load={name} "
                      f"disk={disk_names[stall.disk_index]}", file=stall_file)
        seconds = max((stall.seconds_without_outage for stall in stalls), default=0)
        has_passed = seconds <= MAX_STALL_SECONDS
        if not has_passed:
            shutil.copy(path, self._log_directory)
        print(f"{'pass' if has_passed else 'FAIL'}  stall of {name}: {seconds:.1f} s outside the "
              f"allowed waits (limit {MAX_STALL_SECONDS})", flush=True)
        return has_passed

    def _run_loads(self) -> dict[str, Any]:
        start_text = datetime.fromtimestamp(self._start_time, timezone.utc).isoformat()
        allowed_seconds = sum(end - start for start, end in list_allowed_waits(self._faults))
        print(f"start_time={start_text} allowed_wait_seconds={allowed_seconds:.0f}", flush=True)
        with ExitStack() as stack:
            gateway = stack.enter_context(RestartedGateway(self._cluster))
            log_file = stack.enter_context((self._log_directory / "loads.log").open("ab"))
            processes = {}
            for index, (name, load) in enumerate(LOADS.items()):
                processes[name] = stack.enter_context(self._cluster.spawn_varve(
                    "bench", *load.options.split(), "--disks", len(self._disk_names[name]),
                    "--rate", load.rate * self._scale, "--seed", self._seed + index, "--threads", 1,
                    *(["--connect", gateway.socket_path, "--request-timeout", "2m"]
                      if load.uses_gateway else []),
                    "--start-time", start_text, "--duration", f"{DURATION_SECONDS}s",
                    "--drain-timeout", "0s", "--interval", "1m",
                    "--history", self._cluster.directory / f"{name}.history", stderr=log_file))
                stack.callback(processes[name].kill)
            pool = stack.enter_context(ThreadPoolExecutor(10))
            stack.callback(self._stop_event.set)
            self._wait_until(-2)
            self._stop_expiry(keeps_history=True)
            futures = [pool.submit(self._repeat, interval, action) for interval, action in [
                (1, self._collect_garbage), (2, self._move_disk),
                (DRAIN_INTERVAL_SECONDS, self._drain_node),
                (SAMPLE_INTERVAL_SECONDS, self._sample_status)]]
            futures.append(pool.submit(self._kill_gateway, gateway))
            futures.append(pool.submit(self._archive.follow_logs, self._stop_event))
            load_faults = {fault.kind: fault for fault in self._faults if fault.target == "load"}
            futures.append(pool.submit(self._fill_cluster, load_faults["fill"]))
            burst = pool.submit(self._run_burst, load_faults["burst"])
            self._wait_until(DURATION_SECONDS - RETENTION_SECONDS)
            self._stop_expiry(keeps_history=False)
            reports = {name: json.loads(process.communicate()[0])
                       for name, process in processes.items()}
            reports["burst"] = burst.result()
            self._stop_event.set()
            for future in futures:
                future.result()
        (self._log_directory / "reports.json").write_text(json.dumps(reports))
        return reports

    def _wait_until(self, seconds: float) -> bool:
        """Returns whether the loads are still running."""
        return not self._stop_event.wait(max(0, self._start_time + seconds - time.time()))

    def _repeat(self, interval_seconds: float, action: Callable[[], None]) -> None:
        while not self._stop_event.wait(interval_seconds):
            action()

    def _try_command(self, *arguments: object) -> bool:
        """A fault may make any command fail, so outcomes are counted."""
        is_completed = self._cluster.try_varve(*arguments).returncode == 0
        outcome = "completed" if is_completed else "failed"
        self._counts[f"{outcome} {arguments[0]} {arguments[1]}"] += 1
        return is_completed

    def _stop_expiry(self, keeps_history: bool) -> None:
        names = [disk_name for name, load in LOADS.items() if load.keeps_history == keeps_history
                 for disk_name in self._disk_names[name]]
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(
                partial(self._cluster.retry_varve, "disk", "set", "--retention", "72h"), names))

    def _collect_garbage(self) -> None:
        self._try_command("cluster", "gc")

    def _move_disk(self) -> None:
        name = self._generator.choice(sum(self._disk_names.values(), []))
        node_id = self._generator.randint(1, self._node_count)
        self._try_command("disk", "move", name, "--to", node_id)

    def _drain_node(self) -> None:
        node_id = self._generator.randint(1, self._node_count)
        self._try_command("node", "drain", node_id)
        time.sleep(self._generator.uniform(1, 9))
        self._cluster.retry_varve("node", "drain", node_id, "--cancel")

    def _kill_gateway(self, gateway: RestartedGateway) -> None:
        for fault in self._faults:
            if fault.target == "gateway" and self._wait_until(fault.start_seconds):
                kill_time = time.monotonic_ns()
                gateway.restart_process(signal.SIGKILL)
                self._gateway_outages.append((kill_time, time.monotonic_ns()))

    def _run_burst(self, fault: Fault) -> Any:
        """Returns the report of a load whose disks begin on the fault's node."""
        seed = self._seed + len(LOADS)
        socket_path = self._cluster.directory / "burst.sock"
        self._wait_until(0)
        with ((self._log_directory / "burst-gateway.log").open("ab") as log_file,
              run_gateway(self._cluster, log_file, socket_path, "--prefer-node",
                          fault.node_ids[0])):
            return self._cluster.run_bench_at(
                self._start_time + fault.start_seconds, "--disks", 2, "--disk-size", "32M",
                "--request-size", "64K", "--queue-depth", 16, "--rate", BURST_RATE * self._scale,
                "--seed", seed, "--threads", 1, "--connect", socket_path, "--request-timeout", "2m",
                "--duration", f"{fault.duration_seconds}s", "--drain-timeout", "0s",
                "--history", self._cluster.directory / "burst.history")

    def _fill_cluster(self, fault: Fault) -> None:
        """Adds images until the stored bytes reach FILLED_FRACTION of the capacity."""
        names: list[str] = []
        path = self._cluster.directory / "filler.raw"
        self._wait_until(fault.start_seconds)
        while time.time() < self._start_time + fault.get_end_seconds():
            status = json.loads(self._cluster.try_varve("cluster", "status").stdout)
            nodes = [node for node in status.get("nodes", []) if node["stored_bytes"]]
            if len(nodes) < self._node_count - 1:
                time.sleep(1)
                continue
            missing_bytes = sum(FILLED_FRACTION * node["capacity_bytes"] - node["stored_bytes"]
                                for node in nodes)
            if missing_bytes <= 0:
                print(f"filled at seconds={time.time() - self._start_time:.0f}", flush=True)
                break
            # The store needs up to three times the size.
            size_mebibytes = min(max(round(missing_bytes / 3 / MEBIBYTE), 16), 1024)
            path.write_bytes(os.urandom(size_mebibytes * MEBIBYTE))
            names.append(f"filler-{len(names)}")
            self._try_command("image", "import", path, names[-1])
        self._wait_until(fault.get_end_seconds())
        for name in names:
            while not self._stop_event.is_set() and (
                    result := self._cluster.try_varve("image", "delete", name)).returncode != 0:
                if "not_found" in result.stderr:
                    break
                time.sleep(1)

    def _sample_status(self) -> None:
        status = json.loads(self._cluster.try_varve("cluster", "status").stdout)
        if status["health"] == "unavailable":
            return
        node_bytes = [node["stored_bytes"] for node in status["nodes"]]
        self._samples.append({
            "seconds": round(time.time() - self._start_time), "node_bytes": node_bytes,
            "max_node_bytes": max(node_bytes),
            **{key: status[key] for key in ("health", "stored_bytes", "unique_bytes",
                                            "unfolded_bytes", "remaining_repair_bytes")}})
        with (self._log_directory / "samples.jsonl").open("a") as sample_file:
            print(json.dumps(self._samples[-1]), file=sample_file)
