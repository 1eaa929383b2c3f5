"""Nodes with several store directories."""

import os
import shutil

from local_cluster import MEBIBYTE, wait_until
from nbd_client import NbdClient, read_export
from test_node_start import replace_node_setting


def add_second_directory(cluster):
    directory = cluster.scratch_directory / "second"
    cluster.nodes[1].kill()
    replace_node_setting(cluster, "data_directories",
                         [str(cluster.nodes[1].directory), str(directory)])
    cluster.start()
    cluster.wait_until_healthy()
    return directory


def test_file_system_with_two_directories_counts_once(cluster):
    capacity_bytes = cluster.get_status()["capacity_bytes"]
    add_second_directory(cluster)
    assert cluster.get_status()["capacity_bytes"] == capacity_bytes


def test_deleted_store_directory_is_refilled(cluster):
    directory = add_second_directory(cluster) / "store"
    contents = os.urandom(24 * MEBIBYTE)
    cluster.create_disk("a", len(contents))
    with NbdClient(cluster.nodes[2].address, "a") as client:
        client.write(0, contents)
    cluster.wait_until_folded()
    directory.rename(cluster.scratch_directory / "deleted")
    shutil.rmtree(cluster.scratch_directory / "deleted")
    log_path = cluster.directory / "logs/node-1.log"
    wait_until(lambda: f"directory={directory} is lost" in log_path.read_text(),
               "node 1 reported the loss")
    wait_until(directory.exists, "node 1 had restarted")
    cluster.wait_until_healthy()
    for node_id in (2, 3):
        cluster.nodes[node_id].destroy()
    assert read_export(cluster.nodes[4].address, "a") == contents
