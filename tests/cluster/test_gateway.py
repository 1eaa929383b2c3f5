"""A client of the gateway sees only a pause, and each of its requests is applied once."""

import os

import pytest

from local_cluster import MEBIBYTE
from nbd_client import NbdClient
from workload import Workload, stop_and_verify


@pytest.fixture
def workload(cluster):
    return Workload(cluster, "disk", cluster.start_gateway())


def test_killed_owners_are_hidden(cluster, workload):
    for _ in range(2):
        cluster.get_owner("disk").kill()
        workload.wait_for_progress()
    stop_and_verify([workload])


def test_paused_owners_are_hidden(cluster, workload):
    for _ in range(3):
        owner = cluster.get_owner("disk")
        owner.pause()
        workload.wait_for_progress()
        owner.resume()
        workload.wait_for_progress()
        cluster.wait_until_healthy()
    stop_and_verify([workload])


def test_owner_and_second_node_paused_together_are_hidden(cluster, workload):
    owner = cluster.get_owner("disk")
    paused_nodes = [owner, cluster.list_other_nodes(owner)[0]]
    for node in paused_nodes:
        node.pause()
    workload.wait_for_progress()
    for node in paused_nodes:
        node.resume()
    workload.wait_for_progress()
    stop_and_verify([workload])


def test_moves_are_hidden(cluster, workload):
    for node_id in cluster.nodes:
        cluster.run("disk", "move", "disk", "--to", node_id)
        workload.wait_for_progress()
        assert cluster.get_disk_info("disk")["owner"] == node_id
    stop_and_verify([workload])


def test_restart_of_whole_cluster_is_hidden(cluster, workload):
    cluster.run("cluster", "down")
    for node in cluster.nodes.values():
        node.kill()
    cluster.start()
    workload.wait_for_progress()
    stop_and_verify([workload])


def test_open_past_state_outlasts_its_history_and_its_server(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    contents = os.urandom(MEBIBYTE)
    with NbdClient(cluster.nodes[2].address, "disk") as writer:
        writer.write(0, contents)
    with NbdClient(cluster.start_gateway("--prefer-node", 1), "disk@1") as reader:
        cluster.run("disk", "delete", "disk")
        cluster.run("disk", "purge", "disk", "--yes")
        cluster.nodes[1].kill()
        cluster.start()
        cluster.wait_until_healthy()
        cluster.run("cluster", "gc")
        assert reader.read_all() == contents
