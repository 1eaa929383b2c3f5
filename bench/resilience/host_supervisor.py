"""Runs one host's node and etcd member, and applies that host's part of a fault schedule."""

import json
import re
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from comparison.system import run_command
from resilience.fault_injector import are_threads_stopped
from resilience.fault_schedule import ETCD_MEMBER_COUNT, Run
from resilience.host_network import HostNetwork
from resilience.secured_cluster import ETCD_COMMAND

POLL_SECONDS = 0.02
USAGE_INTERVAL_SECONDS = 10


def mirror_directory(source: Path, destination: Path, is_source_changing: bool = False) -> None:
    """Copies only the files that differ in size or modification time."""
    destination.mkdir(exist_ok=True)
    for path in sorted(destination.rglob("*"), reverse=True):
        if (source / path.relative_to(destination)).exists():
            continue
        if path.is_dir():
            path.rmdir()
        else:
            path.unlink()
    for path in sorted(source.rglob("*")):
        copy = destination / path.relative_to(source)
        try:
            if path.is_dir():
                copy.mkdir(parents=True, exist_ok=True)
            elif not copy.exists() or get_file_version(copy) != get_file_version(path):
                run_command("cp", "-a", path, copy)
        except (FileNotFoundError, RuntimeError):
            if not is_source_changing:
                raise


def get_file_version(path: Path) -> tuple[int, int]:
    status = path.stat()
    return status.st_size, status.st_mtime_ns


class Member:
    """A process that is kept running, paused or killed."""

    def __init__(self, command: list[str], bundle: Path, log_path: Path) -> None:
        self._command, self._bundle, self._log_path = command, bundle, log_path
        self._process: subprocess.Popen[bytes] | None = None
        self._is_paused = False

    def take_unexpected_exit(self) -> int | None:
        """Returns the exit code if the process has exited by itself."""
        exit_code = self._process.poll() if self._process else None
        if exit_code is not None:
            self._process = None
        return exit_code

    def kill(self) -> None:
        if self._process:
            self._process.kill()
            self._process.wait()
        self._process = None

    def set_paused(self, is_paused: bool) -> None:
        if self._process and is_paused != self._is_paused:
            self._process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)
            while (is_paused and self._process.poll() is None
                   and not are_threads_stopped(self._process.pid)):
                time.sleep(0.001)
        self._is_paused = is_paused

    def start(self) -> None:
        if not self._process:
            with self._log_path.open("ab") as log_file:
                self._process = subprocess.Popen(self._command, cwd=self._bundle, stdout=log_file,
                                                 stderr=log_file)
            self._is_paused = False


class HostSupervisor:
    """A supervisor that is started again after a power loss continues the schedule. Its state and
    the snapshots are in work_directory, which a power loss must not affect."""

    def __init__(self, binary: Path, cluster_directory: Path, node_id: int, data_directory: Path,
                 work_directory: Path, log_directory: Path, run: Run, delay_seconds: float,
                 command_prefix: list[str]) -> None:
        self._node_id = node_id
        self._faults = [fault for fault in run.faults if node_id in fault.node_ids]
        self._network = HostNetwork(command_prefix, run.hosts, node_id, run.base_port, run.scale)
        self._data_directory = data_directory
        self._node_directory = data_directory / "node"
        self._snapshot_directory = work_directory / "snapshot"
        self._state_path = work_directory / "state.json"
        self._event_path = log_directory / f"supervisor-{node_id}.log"
        if not self._state_path.exists():
            for directory in (self._node_directory, work_directory, log_directory):
                directory.mkdir(parents=True, exist_ok=True)
            self._install_bundles(cluster_directory, work_directory)
            # The schedule moves the wall clock, so it follows the monotonic one.
            self._state_path.write_text(json.dumps({
                "start_time": time.monotonic() + delay_seconds, "applied_count": 0,
                "clock_offset": 0, "unexpected_exit_count": 0}))
        self._state = json.loads(self._state_path.read_text())
        node_command = [*command_prefix, str(binary.resolve()), "node", "run", "--cluster", "."]
        self._members = {"node": Member(node_command, work_directory / "node",
                                        log_directory / f"node-{node_id}.log")}
        if node_id <= ETCD_MEMBER_COUNT:
            self._members["etcd"] = Member([*command_prefix, *ETCD_COMMAND],
                                           work_directory / "etcd",
                                           log_directory / f"etcd-{node_id}.log")

    def _install_bundles(self, cluster_directory: Path, work_directory: Path) -> None:
        shutil.copytree(cluster_directory / f"nodes/{self._node_id}", work_directory / "node")
        path = work_directory / "node/cluster.toml"
        path.write_text(re.sub("(?m)^data_directories = .*",
                               f'data_directories = ["{self._node_directory}"]', path.read_text()))
        if self._node_id <= ETCD_MEMBER_COUNT:
            shutil.copytree(cluster_directory / f"etcd/{self._node_id}", work_directory / "etcd")
            path = work_directory / "etcd/etcd.yaml"
            path.write_text(json.dumps({**json.loads(path.read_text()),
                                        "data-dir": str(self._data_directory / "etcd")}))

    def run_until(self, stop_event: threading.Event) -> bool:
        """Returns whether no process has exited by itself."""
        self._log_event("started")
        threading.Thread(target=self._log_usage, args=[stop_event], daemon=True).start()
        try:
            while not stop_event.wait(POLL_SECONDS):
                self._apply_schedule()
        finally:
            for member in self._members.values():
                member.kill()
            self._network.set_faults(set())
        return bool(self._state["unexpected_exit_count"] == 0)

    def _get_seconds(self) -> float:
        return float(time.monotonic() - self._state["start_time"])

    def _log_event(self, text: str) -> None:
        with self._event_path.open("a") as event_file:
            print(f"seconds={self._get_seconds():.1f} {text}", file=event_file)

    def _log_usage(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(USAGE_INTERVAL_SECONDS):
            result = subprocess.run(["du", "-m", "--max-depth=2"], cwd=self._data_directory,
                                    capture_output=True, text=True)
            self._log_event("used_mebibytes: " + " ".join(result.stdout.split()))

    def _update_state(self, key: str, value: int) -> None:
        self._state[key] = value
        temporary_path = self._state_path.with_suffix(".new")
        temporary_path.write_text(json.dumps(self._state))
        temporary_path.replace(self._state_path)

    def _apply_schedule(self) -> None:
        for name, member in self._members.items():
            if (exit_code := member.take_unexpected_exit()) is not None:
                self._log_event(f"FAIL: {name} exited by itself with exit_code={exit_code}")
                self._update_state("unexpected_exit_count",
                                   self._state["unexpected_exit_count"] + 1)
        seconds = self._get_seconds()
        started_faults = [fault for fault in self._faults if fault.start_seconds <= seconds]
        for fault in started_faults[self._state["applied_count"]:]:
            self._change_files(fault.kind)
            self._log_event(str(fault))
            self._update_state("applied_count", self._state["applied_count"] + 1)
        active_faults = [fault for fault in started_faults if seconds < fault.get_end_seconds()]
        self._network.set_faults(
            {fault.kind for fault in active_faults if fault.target == "network"})
        for name, member in self._members.items():
            kinds = {fault.kind for fault in active_faults if fault.target == name}
            if kinds - {"pause"}:
                member.kill()
            else:
                member.start()
                member.set_paused(bool(kinds))
        offset = sum(int(fault.kind) for fault in active_faults if fault.target == "clock")
        if offset != self._state["clock_offset"]:
            time.clock_settime(time.CLOCK_REALTIME,
                               time.time() + offset - self._state["clock_offset"])
            self._update_state("clock_offset", offset)

    def _change_files(self, kind: str) -> None:
        """Can be repeated after an interruption."""
        node = self._members["node"]
        if kind == "snapshot":
            # The first pass keeps the pause short.
            mirror_directory(self._node_directory, self._snapshot_directory,
                             is_source_changing=True)
            node.set_paused(True)
            mirror_directory(self._node_directory, self._snapshot_directory)
        elif kind in ("wipe", "roll_back"):
            node.kill()
            if kind == "wipe":
                shutil.rmtree(self._snapshot_directory, ignore_errors=True)
            mirror_directory(self._snapshot_directory, self._node_directory)
            run_command("sync", "--file-system", self._node_directory)
