"""Upgrades a running cluster one node at a time, with faults between the steps."""

import itertools
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from resilience.fault_injector import HEALTH_TIMEOUT_SECONDS, FaultInjector
from resilience.secured_cluster import SecuredCluster

JOIN_ATTEMPT_SECONDS = 3


def get_supported_versions(cluster: SecuredCluster) -> list[int]:
    return [node["supported_version"] for node in cluster.get_status()["nodes"]]


def upgrade_nodes(cluster: SecuredCluster, injector: FaultInjector, binary: Path) -> None:
    old_binary = cluster.binary
    old_version = min(get_supported_versions(cluster))
    faults = [injector.pause_nodes, injector.wipe_nodes, injector.kill_during_moves,
              injector.roll_back_nodes, injector.kill_all_nodes, injector.kill_nodes]
    for node_id, fault in zip(cluster.node_binaries, itertools.cycle(faults)):
        if cluster.get_status()["cluster_version"] > old_version:
            raise RuntimeError(f"the version was raised before node_id={node_id} supported it")
        cluster.stop_node(node_id)
        cluster.binary = cluster.node_binaries[node_id] = binary
        cluster.start_members()
        print(f"upgraded node_id={node_id}", flush=True)
        injector.inject_fault(fault)
    new_version = max(get_supported_versions(cluster))
    deadline = time.monotonic() + HEALTH_TIMEOUT_SECONDS
    while (version := cluster.get_status()["cluster_version"]) != new_version:
        if time.monotonic() > deadline:
            raise RuntimeError(f"cluster_version={version}, expected {new_version}")
        time.sleep(0.2)
    if old_version < new_version:
        check_binary_is_refused(cluster, old_binary, new_version)


def check_binary_is_refused(cluster: SecuredCluster, binary: Path, cluster_version: int) -> None:
    cluster.stop_node(1)
    with suppress(subprocess.TimeoutExpired):
        subprocess.run([binary, "node", "run", "--cluster", cluster.directory / "nodes/1"],
                       capture_output=True, timeout=JOIN_ATTEMPT_SECONDS)
    if min(get_supported_versions(cluster)) < cluster_version:
        raise RuntimeError(f"binary={binary} has joined the upgraded cluster")
    cluster.start_members()
