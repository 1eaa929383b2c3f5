"""Starts of a node whose roles, directories or devices have changed."""

import json
import os
import re
import shutil

from local_cluster import MEBIBYTE, run_program, wait_until
from nbd_client import NbdClient
from test_device_faults import (LoopDevice, enter_mount_namespace, needs_mounts, set_lost_after,
                                wait_for_reason)


def replace_node_setting(cluster, name, value, node_id=1):
    config_path = cluster.directory / "cluster.toml"
    tables = config_path.read_text().split("[[node]]\n")
    tables[node_id] = (f"{name} = {json.dumps(value)}\n"
                       + re.sub(f"(?m)^{name} = .*\n", "", tables[node_id]))
    config_path.write_text("[[node]]\n".join(tables))


def read_start_error(cluster):
    """Runs node 1, which must exit before it is ready, and returns its output."""
    log_path = cluster.scratch_directory / "refused.log"
    process = cluster.spawn("refused", "node", "run", "--id", 1)
    wait_until(lambda: process.poll() is not None or "node_ready" in log_path.read_text(),
               "the node exited or was ready")
    assert process.poll() == 1
    return log_path.read_text()


def test_store_role_can_be_dropped_only_after_a_drain(cluster):
    cluster.create_disk("a", 4 * MEBIBYTE)
    with NbdClient(cluster.nodes[2].address, "a") as client:
        client.write(0, os.urandom(4 * MEBIBYTE))
    cluster.wait_until_folded()
    cluster.nodes[1].kill()
    replace_node_setting(cluster, "roles", ["server", "log"])
    assert "varve node drain 1" in read_start_error(cluster)

    replace_node_setting(cluster, "roles", ["server", "log", "store"])
    cluster.start()
    cluster.run("node", "drain", 1, "--wait")
    cluster.nodes[1].kill()
    replace_node_setting(cluster, "roles", ["server", "log"])
    cluster.start()
    cluster.run("node", "drain", 1, "--cancel")
    wait_for_reason(cluster, "4 store nodes are up")


def test_log_role_can_be_dropped_only_after_a_drain(cluster):
    cluster.create_disk("a", MEBIBYTE)
    with NbdClient(cluster.nodes[2].address, "a") as client:
        client.write(0, os.urandom(4096))
        for node in cluster.nodes.values():
            node.pause()
        for node in cluster.nodes.values():
            node.kill()
    replace_node_setting(cluster, "roles", ["server", "store"])
    assert "may hold unfolded writes" in read_start_error(cluster)

    replace_node_setting(cluster, "roles", ["server", "log", "store"])
    cluster.start()
    cluster.run("node", "drain", 1, "--wait")
    cluster.nodes[1].kill()
    replace_node_setting(cluster, "roles", ["server", "store"])
    cluster.start()
    cluster.run("node", "drain", 1, "--cancel")
    wait_for_reason(cluster, "4 log nodes are usable")


def test_directory_with_two_paths_is_refused(cluster):
    cluster.nodes[1].kill()
    (cluster.directory / "alias").symlink_to(cluster.nodes[1].directory)
    replace_node_setting(cluster, "data_directories", ["node-1", "alias"])
    paths = set(cluster.nodes[1].directory.glob("store/*"))
    assert "are the same directory" in read_start_error(cluster)
    assert set(cluster.nodes[1].directory.glob("store/*")) == paths


def test_directories_exclude_older_releases(cluster):
    wait_until(lambda: all((node.directory / "identity").read_text().startswith("version=2 ")
                           for node in cluster.nodes.values()), "each identity had version 2")


@needs_mounts
def test_log_that_cannot_be_opened_becomes_lost_and_returns(cluster):
    def read_events():
        return "".join(path.read_text() for path in cluster.scratch_directory.glob("**/*.log"))

    set_lost_after(cluster, "10s")
    cluster.nodes[1].kill()
    log_directory = cluster.nodes[1].directory / "log"
    enter_mount_namespace()
    # The device passes its probe, but each write of the log fails.
    run_program("mount", "--bind", "-o", "ro", log_directory, log_directory)
    try:
        process = cluster.spawn("restarted", "node", "run", "--id", 1)
        wait_until(lambda: process.poll() or "log_state node_id=1 is_lost=true" in read_events(),
                   "the node exited, or its log was lost")
        assert process.poll() is None
        wait_for_reason(cluster, "node 1: its log cannot be opened")
    finally:
        run_program("umount", "--lazy", log_directory)
    cluster.wait_until_healthy()


@needs_mounts
def test_node_whose_store_cannot_be_opened_becomes_lost_and_returns(cluster):
    def read_state():
        return cluster.get_status()["nodes"][0]["state"]

    set_lost_after(cluster, "10s")
    cluster.nodes[1].kill()
    store_directory = cluster.nodes[1].directory / "store"
    enter_mount_namespace()
    # The device passes its probe, but each write of the store fails.
    run_program("mount", "--bind", "-o", "ro", store_directory, store_directory)
    try:
        process = cluster.spawn("restarted", "node", "run", "--id", 1)
        wait_until(lambda: process.poll() or read_state() == "lost", "the node exited, or was lost")
        assert process.poll() is None
        wait_for_reason(cluster, "node 1: its store cannot be opened")
    finally:
        run_program("umount", "--lazy", store_directory)
    cluster.wait_until_healthy()
    assert process.poll() is None


def test_node_with_an_unwritable_metadata_journal_is_reported(cluster):
    cluster.nodes[1].kill()
    paths = list(cluster.nodes[1].directory.glob("metadata_journal/keys-*"))
    for path in paths:
        path.unlink()
        path.mkdir()
    cluster.spawn("restarted", "node", "run", "--id", 1)
    wait_for_reason(cluster, "node 1: it cannot write its metadata journal")
    wait_for_reason(cluster, "4 metadata journals are usable")
    for path in paths:
        path.rmdir()
    cluster.wait_until_healthy()


def test_start_before_the_host_has_its_address_can_be_repeated(cluster):
    cluster.nodes[1].kill()
    replace_node_setting(cluster, "host", "192.0.2.1")  # Reserved, so no interface has it.
    assert "Cannot assign requested address" in read_start_error(cluster)
    replace_node_setting(cluster, "host", "127.0.0.1")
    cluster.start()
    cluster.wait_until_healthy()


@needs_mounts
def test_older_data_below_a_mount_point_is_refused_but_moved_data_is_accepted(cluster):
    enter_mount_namespace()
    directory, device_directory = cluster.nodes[1].directory, cluster.scratch_directory / "device"
    cluster.nodes[1].kill()
    device_directory.mkdir()
    run_program("mount", "--bind", device_directory, directory)
    try:
        cluster.start()
        cluster.nodes[1].kill()
    finally:
        run_program("umount", "--lazy", directory)
    assert "is not mounted" in read_start_error(cluster)
    wait_for_reason(cluster, "is not mounted")

    shutil.rmtree(directory)
    device_directory.rename(directory)
    cluster.start()
    cluster.wait_until_healthy()


@needs_mounts
def test_node_starts_without_an_xfs_device_that_has_shut_down(cluster):
    enter_mount_namespace()
    device = LoopDevice(cluster.scratch_directory / "image", cluster.scratch_directory / "device")
    run_program("mkfs.xfs", "-q", "-f", device.image_path)
    device.mount()
    try:
        cluster.nodes[1].kill()
        replace_node_setting(cluster, "data_directories",
                             [str(cluster.nodes[1].directory), f"{device.mount_point}/varve"])
        cluster.start()
        cluster.nodes[1].kill()
        device.fail()
        cluster.start()
        wait_for_reason(cluster, "has failed and is not used")
        cluster.nodes[1].kill()
    finally:
        device.unmount()
    # The start without the device has kept the record of its mount point.
    cluster.start()
    wait_for_reason(cluster, "is not mounted")
    assert not any(device.mount_point.iterdir())
