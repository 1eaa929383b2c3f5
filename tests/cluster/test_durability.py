"""Acknowledged writes survive crashes, and the loss of any two nodes."""

import itertools
import os
import shutil
import signal
import time

import pytest

from local_cluster import MEBIBYTE, wait_until
from nbd_client import NbdClient, read_export
from workload import Workload, stop_and_verify, wait_for_progress


@pytest.fixture
def cluster(start_cluster, layout_flag):
    return start_cluster(layout_flag)


def start_direct_workloads(cluster):
    """Each node owns one disk."""
    return [Workload(cluster, f"disk{node.id}", node.address) for node in cluster.nodes.values()]


def start_gateway_workloads(cluster):
    """Each node owns one disk."""
    address = cluster.start_gateway()
    workloads = [Workload(cluster, f"disk{node_id}", address) for node_id in cluster.nodes]
    for node_id in cluster.nodes:
        cluster.run("disk", "move", f"disk{node_id}", "--to", node_id)
    wait_for_progress(workloads)
    return workloads


def kill_all_nodes(cluster, workloads):
    for node in cluster.nodes.values():
        node.send_signal(signal.SIGKILL)
    for node in cluster.nodes.values():
        node.kill()
    for workload in workloads:
        workload.stop(may_have_disconnected=True)


@pytest.mark.parametrize("destroyed_ids", [(), (1, 2), (3, 5)], ids=str)
def test_crash_of_all_nodes_under_load_loses_nothing(cluster, destroyed_ids):
    workloads = start_direct_workloads(cluster)
    cluster.read_log("disk1")  # Folds this disk, so that the store has data to lose too.
    wait_for_progress(workloads)
    kill_all_nodes(cluster, workloads)
    for node_id in destroyed_ids:
        cluster.nodes[node_id].destroy()
    cluster.start()
    for workload in workloads:
        workload.verify()
    cluster.wait_until_healthy()


def test_io_continues_with_two_other_nodes_dead(cluster):
    workload = Workload(cluster, "disk", cluster.nodes[3].address)
    cluster.read_log("disk")
    for node_id in (1, 5):
        cluster.nodes[node_id].kill()
    workload.wait_for_progress(2000)
    assert cluster.get_status()["health"] == "degraded"
    stop_and_verify([workload])


def test_two_nodes_are_destroyed_and_repaired_then_two_others(cluster):
    workloads = start_gateway_workloads(cluster)
    for destroyed_ids in [(1, 2), (3, 4), (5, 1)]:
        cluster.read_log(f"disk{destroyed_ids[0]}")
        for node_id in destroyed_ids:
            cluster.nodes[node_id].send_signal(signal.SIGKILL)
        for node_id in destroyed_ids:
            cluster.nodes[node_id].destroy()
        wait_for_progress(workloads)
        cluster.start()
        cluster.wait_until_healthy()
    stop_and_verify(workloads)


@pytest.mark.parametrize("is_owner_paused", [False, True])
def test_nothing_is_acknowledged_while_three_nodes_are_paused(cluster, is_owner_paused):
    workload = Workload(cluster, "disk", cluster.start_gateway())
    owner = cluster.get_owner("disk")
    nodes = itertools.chain([owner] * is_owner_paused, cluster.list_other_nodes(owner))
    paused_nodes = list(itertools.islice(nodes, 3))
    for node in paused_nodes:
        node.pause()
    sent_count = len(workload.changes)
    time.sleep(4)
    assert workload.acknowledged_count <= sent_count
    for node in paused_nodes:
        node.resume()
    workload.wait_for_progress()
    stop_and_verify([workload])


def test_two_nodes_return_with_old_disks(cluster):
    workloads = start_direct_workloads(cluster)
    for node_id in (2, 4):
        cluster.nodes[node_id].copy_directory(cluster.scratch_directory / f"old-{node_id}")
    cluster.read_log("disk1")
    workloads.append(Workload(cluster, "late", cluster.nodes[2].address))
    kill_all_nodes(cluster, workloads)
    for node_id in (2, 4):
        cluster.nodes[node_id].roll_back(cluster.scratch_directory / f"old-{node_id}")
    cluster.start()
    for workload in workloads:
        workload.verify()

    # Only a complete repair lets two further nodes go.
    cluster.wait_until_healthy()
    for node_id in (1, 3):
        cluster.nodes[node_id].destroy()
    for workload in workloads:
        workload.verify()


def test_short_rollback_of_a_busy_store_node_is_repaired(cluster):
    server, victim = cluster.nodes[1], cluster.nodes[2]
    snapshot = cluster.scratch_directory / "old-store"
    expected = os.urandom(MEBIBYTE)
    for name in ("disk", "load"):
        cluster.create_disk(name, 64 * MEBIBYTE if name == "load" else MEBIBYTE)
    time.sleep(1)  # A repeat of the initial rebalancing would hide the rollback.
    with NbdClient(server.address, "disk") as client, NbdClient(server.address, "load") as load:
        for offset in range(0, MEBIBYTE, 65536):
            client.write(offset, expected[offset:offset + 65536])
        for index in range(16):  # Large sequential writes go straight to the store.
            load.write(index * MEBIBYTE, os.urandom(MEBIBYTE))
        victim.pause()
        shutil.copytree(victim.directory / "store", snapshot)
        victim.resume()
        cluster.read_log("disk")
        kill_all_nodes(cluster, [])
    shutil.rmtree(victim.directory / "store")
    shutil.move(snapshot, victim.directory / "store")
    cluster.start()
    cluster.wait_until_healthy()
    for node_id in (3, 4):
        cluster.nodes[node_id].destroy()
    cluster.start()
    assert read_export(cluster.nodes[5].address, "disk") == expected


def test_administrator_accepts_the_loss_of_the_whole_log(cluster):
    for name in ("kept", "discarded"):
        cluster.create_disk(name, MEBIBYTE)
    cluster.run("client", "grant", "host", "kept", "--force")
    assert cluster.run_json("cluster", "accept-loss")["disks"] == []
    with NbdClient(cluster.nodes[1].address, "kept") as client:
        client.write(0, b"old")
        cluster.read_log("kept")  # Folds the first write.
        client.write(0, b"new")
        kill_all_nodes(cluster, [])
    for node in cluster.nodes.values():
        shutil.rmtree(node.directory / "log")
    cluster.start()
    wait_until(lambda: cluster.run_json("cluster", "accept-loss")["disks"] == ["kept"],
               "the lost stream was listed")

    assert cluster.run_json("cluster", "accept-loss")["wait_seconds"] >= 300
    cluster.create_disk("kept-recovered", MEBIBYTE)
    result = cluster.run("cluster", "accept-loss", "--yes", "--hosts-are-off", check=False)
    assert result.returncode == 1 and "is sealed, but has no clone yet" in result.stderr
    assert cluster.run_json("cluster", "accept-loss")["disks"] == ["kept"]
    result = cluster.run_json("cluster", "accept-loss", "--yes", "--hosts-are-off", "--suffix=-2")
    assert [disk["name"] for disk in result["recovered_disks"]] == ["kept-2"]
    assert "kept-2" in cluster.run("client", "list").stdout
    assert "sealed" in cluster.run("disk", "undelete", "kept", check=False).stderr

    def accept_loss_and_check_health():
        cluster.run("cluster", "accept-loss", "--yes", "--hosts-are-off")
        return cluster.get_status()["health"] == "ok"

    wait_until(accept_loss_and_check_health, "health was ok")
    # On a slow machine the second write may have been folded too.
    expected = {1: b"old", 2: b"new"}[len(cluster.read_log("kept"))]
    assert read_export(cluster.nodes[2].address, "kept-2")[:3] == expected
    cluster.run("disk", "purge", "discarded", "--yes", "--damaged")
    assert [disk["name"] for disk in cluster.run_json("disk", "list")] == [
        "kept-2", "kept-recovered"]
    cluster.run("cluster", "gc")
