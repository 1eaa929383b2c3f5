"""Each earlier release upgrades one node at a time, under clients of its own gateway."""

import pytest

from local_cluster import MEBIBYTE, LocalCluster
from nbd_client import NbdClient, read_export
from reconnection import restart_gateway, wait_until_kept
from releases import (VERSION_2_COMMIT, VERSION_3_COMMIT, upgrade_node, use_release,
                      wait_until_upgraded)
from workload import Workload, stop_and_verify, wait_for_progress


@pytest.mark.parametrize("commit", [VERSION_2_COMMIT, VERSION_3_COMMIT])
def test_clients_keep_their_connections_and_their_history(commit):
    with LocalCluster("--threads", 2) as cluster:
        with use_release(commit):
            cluster.start()
            address = cluster.start_gateway()
            workloads = [Workload(cluster, f"disk-{index}", address) for index in range(2)]
        for node_id in list(cluster.nodes):
            upgrade_node(cluster, node_id)
            wait_for_progress(workloads)
        wait_until_upgraded(cluster)
        workloads.append(Workload(cluster, "new", address))
        wait_until_kept(cluster, len(workloads))
        restart_gateway(cluster, address)
        cluster.run("cluster", "gc")
        wait_for_progress(workloads)
        stop_and_verify(workloads)


def test_commands_of_version_3_work_while_both_releases_run():
    def run_commands(suffix):
        name = f"disk-{suffix}"
        cluster.create_disk(name, MEBIBYTE)
        export_name = cluster.run_json("disk", "attach", name, "--host", "host")["export_name"]
        with NbdClient(address, export_name) as client:
            client.write(0, b"old")
            cluster.run("snapshot", "create", name, "saved")
            client.write(0, b"new")
        cluster.run("disk", "detach", export_name, "--force")
        cluster.run("group", "create", f"group-{suffix}", name)
        cluster.run("group", "snapshot", f"group-{suffix}", "both")
        cluster.run("disk", "restore", name, "--snapshot", "saved", "--in-place", "--force")
        cluster.run("project", "create", f"project-{suffix}")
        cluster.run("cluster", "gc")

    with LocalCluster("--threads", 2) as cluster:
        with use_release(VERSION_3_COMMIT):
            cluster.start()
            address = cluster.start_gateway()
        for node_id in list(cluster.nodes):
            run_commands(node_id)
            upgrade_node(cluster, node_id)
        wait_until_upgraded(cluster)
        for node_id in cluster.nodes:
            assert read_export(address, f"disk-{node_id}@now")[:3] == b"old"
            assert read_export(address, f"disk-{node_id}@snapshot:both")[:3] == b"new"
