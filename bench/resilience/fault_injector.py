"""Injects random faults into a local cluster, with at most two nodes affected at a time."""

import glob
import os
import random
import select
import shutil
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from comparison.system import run_command
from resilience.cluster import Cluster, describe_exit
from resilience.stalls import Outage

HEALTH_TIMEOUT_SECONDS = 240
MAX_OUTAGE_SECONDS = 3
LEASE_SECONDS = 0.2


def are_threads_stopped(pid: int) -> bool:
    for path in glob.glob(f"/proc/{pid}/task/*/stat"):
        with suppress(FileNotFoundError, ProcessLookupError):
            if Path(path).read_text().rpartition(") ")[2][0] != "T":
                return False
    return True


def has_exited(pid: int, timeout_seconds: float | None = 0) -> bool:
    """/proc/PID/task cannot tell, since its listing skips threads while others exit."""
    try:
        descriptor = os.pidfd_open(pid)
    except ProcessLookupError:
        return True
    try:
        return bool(select.select([descriptor], [], [], timeout_seconds)[0])
    finally:
        os.close(descriptor)


def check_member_is_running(member: Any) -> None:
    if not has_exited(member["pid"]):
        return
    description = "has ended and been reaped"
    with suppress(FileNotFoundError, ProcessLookupError):
        # The last field of a zombie's stat is its wait status.
        wait_status = int(Path(f"/proc/{member['pid']}/stat").read_text().split()[-1])
        description = describe_exit(os.waitstatus_to_exitcode(wait_status))
    name = f"node_id={member['id']}" if "id" in member else f"etcd member {member['endpoint']}"
    raise RuntimeError(f"{name} with pid={member['pid']} unexpectedly {description}")


def signal_members(members: list[Any], signal_number: int) -> None:
    for member in members:
        check_member_is_running(member)
        os.kill(member["pid"], signal_number)


def kill_members(members: list[Any]) -> None:
    signal_members(members, signal.SIGKILL)
    for member in members:
        has_exited(member["pid"], timeout_seconds=None)


def pause_members(members: list[Any]) -> None:
    signal_members(members, signal.SIGSTOP)
    for member in members:
        while not are_threads_stopped(member["pid"]):
            check_member_is_running(member)
            time.sleep(0.01)


def resume_members(members: list[Any]) -> None:
    signal_members(members, signal.SIGCONT)


def kill_running_process(process: "subprocess.Popen[bytes]") -> None:
    if process.poll() is not None:
        raise RuntimeError(f"pid={process.pid} unexpectedly {describe_exit(process.returncode)}")
    process.kill()


def save_directories(nodes: list[Any]) -> None:
    pause_members(nodes)
    for node in nodes:
        run_command("cp", "-a", node["data_directory"], node["data_directory"] + ".old")
    resume_members(nodes)


def restore_directories(nodes: list[Any]) -> None:
    for node in nodes:
        shutil.rmtree(node["data_directory"])
        os.rename(node["data_directory"] + ".old", node["data_directory"])


class FaultInjector:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self._cluster = cluster
        self._random = random.Random(seed)
        self._faults = [self.kill_nodes, self.pause_nodes, self.wipe_nodes, self.roll_back_nodes,
                        self.kill_during_rebalancing, self.kill_all_nodes, self.pause_etcd_members,
                        self.pause_for_about_one_lease, self.roll_back_briefly_then_wipe_others,
                        self.kill_during_moves, self.kill_all_nodes_and_leave_one_down]
        self._remaining_faults = self._faults[:0]
        self._nodes: list[Any] = []
        self._killed_ids: set[int] = set()
        self.fault_counts: Counter[str] = Counter()
        self.outages: list[Outage] = []

    def inject_next_fault(self) -> None:
        """Runs one fault and its repair. Every kind runs once before any is repeated."""
        if not self._remaining_faults:
            self._remaining_faults = self._random.sample(self._faults, len(self._faults))
        self.inject_fault(self._remaining_faults.pop())

    def inject_fault(self, inject_fault: Callable[[list[Any]], None]) -> None:
        self._nodes = self.wait_until_healthy()["nodes"]
        self._killed_ids.clear()
        nodes = self._random.sample(self._nodes, 2)
        start_time = time.monotonic_ns()
        self._start_outage()
        inject_fault(nodes)
        self._restart_nodes()
        self.wait_until_healthy()
        self.fault_counts[inject_fault.__name__] += 1
        # The logs of the nodes are in UTC too.
        print(f"{time.strftime('%T', time.gmtime())} {inject_fault.__name__}: health is ok after "
              f"{(time.monotonic_ns() - start_time) / 1e9:.1f} s", flush=True)

    def wait_until_healthy(self) -> Any:
        """Returns the status."""
        deadline = time.monotonic() + HEALTH_TIMEOUT_SECONDS
        while (status := self._cluster.get_status())["health"] != "ok":
            if time.monotonic() > deadline:
                raise RuntimeError(f"health is not ok after {HEALTH_TIMEOUT_SECONDS} s: {status}")
            time.sleep(0.2)
        return status

    def kill_nodes(self, nodes: list[Any]) -> None:
        self._kill_nodes(nodes)
        self._sleep_for_outage()

    def pause_nodes(self, nodes: list[Any]) -> None:
        pause_members(nodes)
        self._sleep_for_outage()
        resume_members(nodes)

    def wipe_nodes(self, nodes: list[Any]) -> None:
        self._kill_nodes(nodes)
        for node in nodes:
            shutil.rmtree(node["data_directory"])
        self._sleep_for_outage()

    def pause_for_about_one_lease(self, nodes: list[Any]) -> None:
        """The owner resumes just before, during or just after its takeover."""
        for _ in range(12):
            paused_nodes = self._random.sample(nodes, self._random.randint(1, 2))
            pause_members(paused_nodes)
            time.sleep(LEASE_SECONDS * self._random.uniform(0.5, 2))
            resume_members(paused_nodes)
            time.sleep(LEASE_SECONDS * self._random.uniform(0, 2))

    def roll_back_nodes(self, nodes: list[Any]) -> None:
        save_directories(nodes)
        time.sleep(1)
        self._sleep_for_outage()
        self.kill_nodes(nodes)
        restore_directories(nodes)

    def roll_back_briefly_then_wipe_others(self, nodes: list[Any]) -> None:
        """No process survives that saw the lost writes, and the health is then relied on."""
        save_directories(nodes)
        time.sleep(self._random.uniform(0.05, 0.5))
        self._kill_nodes(self._nodes)
        restore_directories(nodes)
        self._restart_nodes()
        self._nodes = self.wait_until_healthy()["nodes"]
        self._killed_ids.clear()
        self._start_outage()
        rolled_back_ids = [node["id"] for node in nodes]
        self.wipe_nodes(self._random.sample(
            [node for node in self._nodes if node["id"] not in rolled_back_ids], 2))

    def kill_during_moves(self, nodes: list[Any]) -> None:
        """Disks move back and forth between the two nodes, so their entries stay in both logs."""
        disks = self._cluster.run_varve("disk", "list")
        end_time = time.monotonic() + MAX_OUTAGE_SECONDS

        def move_repeatedly(disk: Any) -> None:
            while time.monotonic() < end_time and not self._killed_ids:
                for node in nodes:
                    self._cluster.try_varve("disk", "move", disk["name"], "--to", node["id"])

        with ThreadPoolExecutor(8) as pool:
            pool.map(move_repeatedly, self._random.sample(disks, 8))
            self._sleep_for_outage()
            self._random.choice([self.kill_nodes, self.wipe_nodes])(nodes)
            self._restart_nodes()

    def kill_during_rebalancing(self, nodes: list[Any]) -> None:
        self._cluster.run_varve("node", "drain", nodes[0]["id"])
        self._sleep_for_outage()
        self.kill_nodes(nodes[1:])
        self._restart_nodes()
        self._sleep_for_outage()
        self._cluster.run_varve("node", "drain", nodes[0]["id"], "--cancel")

    def kill_all_nodes(self, _: list[Any]) -> None:
        self.kill_nodes(self._nodes)

    def kill_all_nodes_and_leave_one_down(self, nodes: list[Any]) -> None:
        """The others recover what they can without it, and are then killed again."""
        self.kill_all_nodes(nodes)
        with ExitStack() as stack:
            for node_id in {node["id"] for node in self._nodes} - {nodes[0]["id"]}:
                with (self._cluster.directory / f"logs/node-{node_id}.log").open("ab") as log_file:
                    process = stack.enter_context(subprocess.Popen(
                        self._cluster.get_node_command(node_id), stdout=log_file, stderr=log_file))
                stack.callback(kill_running_process, process)
            time.sleep(MAX_OUTAGE_SECONDS)
            self._sleep_for_outage()

    def pause_etcd_members(self, nodes: list[Any]) -> None:
        """Pauses two etcd members together with one node."""
        self.pause_nodes(
            [nodes[0], *self._random.sample(self._cluster.get_status()["etcd_members"], 2)])

    def _kill_nodes(self, nodes: list[Any]) -> None:
        kill_members(nodes)
        self._killed_ids.update(node["id"] for node in nodes)

    def _restart_nodes(self) -> None:
        """Fails if a node has exited by itself, which the restart would hide."""
        for node in self._nodes:
            if node["id"] not in self._killed_ids:
                check_member_is_running(node)
        self.outages[-1] = (self.outages[-1][0], time.monotonic_ns())
        self._cluster.start_members()

    def _start_outage(self) -> None:
        """It lasts until the last call of _restart_nodes before the next one."""
        self.outages.append((time.monotonic_ns(), time.monotonic_ns()))

    def _sleep_for_outage(self) -> None:
        time.sleep(self._random.uniform(0.1, MAX_OUTAGE_SECONDS))
