"""Injects random faults into a local cluster, with at most two nodes affected at a time."""

import glob
import os
import random
import shutil
import signal
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from comparison.system import run_command
from resilience.cluster import Cluster

HEALTH_TIMEOUT_SECONDS = 240
MAX_OUTAGE_SECONDS = 3


def are_threads_in_state(pid: int, state: str) -> bool:
    """state is a letter of proc(5). A thread that is gone is in every state."""
    for path in glob.glob(f"/proc/{pid}/task/*/stat"):
        with suppress(FileNotFoundError, ProcessLookupError):
            if Path(path).read_text().rpartition(") ")[2][0] != state:
                return False
    return True


def signal_members(members: list[Any], signal_number: int, expected_state: str) -> None:
    for member in members:
        os.kill(member["pid"], signal_number)
    while not all(are_threads_in_state(member["pid"], expected_state) for member in members):
        time.sleep(0.01)


def resume_members(members: list[Any]) -> None:
    for member in members:
        os.kill(member["pid"], signal.SIGCONT)


class FaultInjector:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self._cluster = cluster
        self._random = random.Random(seed)
        self._faults = [self.kill_nodes, self.pause_nodes, self.wipe_nodes, self.roll_back_nodes,
                        self.kill_during_rebalancing, self.kill_all_nodes, self.pause_etcd_members]
        self._remaining_faults = self._faults[:0]
        self._nodes: list[Any] = []
        self._killed_ids: set[int] = set()
        self.fault_counts: Counter[str] = Counter()

    def inject_next_fault(self) -> None:
        """Runs one fault and its repair. Every kind runs once before any is repeated."""
        if not self._remaining_faults:
            self._remaining_faults = self._random.sample(self._faults, len(self._faults))
        self.inject_fault(self._remaining_faults.pop())

    def inject_fault(self, inject_fault: Callable[[list[Any]], None]) -> None:
        self._nodes = self.wait_until_healthy()["nodes"]
        self._killed_ids.clear()
        nodes = self._random.sample(self._nodes, 2)
        start_time = time.monotonic()
        inject_fault(nodes)
        self._restart_nodes()
        self.wait_until_healthy()
        self.fault_counts[inject_fault.__name__] += 1
        print(f"{inject_fault.__name__}: health is ok after {time.monotonic() - start_time:.1f} s",
              flush=True)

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
        signal_members(nodes, signal.SIGSTOP, "T")
        self._sleep_for_outage()
        resume_members(nodes)

    def wipe_nodes(self, nodes: list[Any]) -> None:
        self._kill_nodes(nodes)
        for node in nodes:
            shutil.rmtree(node["data_directory"])
        self._sleep_for_outage()

    def roll_back_nodes(self, nodes: list[Any]) -> None:
        signal_members(nodes, signal.SIGSTOP, "T")
        for node in nodes:
            run_command("cp", "-a", node["data_directory"], node["data_directory"] + ".old")
        resume_members(nodes)
        time.sleep(1)
        self._sleep_for_outage()
        self.wipe_nodes(nodes)
        for node in nodes:
            os.rename(node["data_directory"] + ".old", node["data_directory"])

    def kill_during_rebalancing(self, nodes: list[Any]) -> None:
        self._cluster.run_varve("node", "drain", nodes[0]["id"])
        self._sleep_for_outage()
        self.kill_nodes(nodes[1:])
        self._restart_nodes()
        self._sleep_for_outage()
        self._cluster.run_varve("node", "drain", nodes[0]["id"], "--cancel")

    def kill_all_nodes(self, _: list[Any]) -> None:
        self.kill_nodes(self._nodes)

    def pause_etcd_members(self, nodes: list[Any]) -> None:
        """Pauses two etcd members together with one node."""
        self.pause_nodes(
            [nodes[0], *self._random.sample(self._cluster.get_status()["etcd_members"], 2)])

    def _kill_nodes(self, nodes: list[Any]) -> None:
        signal_members(nodes, signal.SIGKILL, "Z")
        self._killed_ids.update(node["id"] for node in nodes)

    def _restart_nodes(self) -> None:
        """Fails if a node has exited by itself, which the restart would hide."""
        for node in self._nodes:
            if node["id"] not in self._killed_ids and are_threads_in_state(node["pid"], "Z"):
                raise RuntimeError(f"node_id={node['id']} exited by itself")
        self._cluster.start_members()

    def _sleep_for_outage(self) -> None:
        time.sleep(self._random.uniform(0.1, MAX_OUTAGE_SECONDS))
