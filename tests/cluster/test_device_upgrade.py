"""Devices that the previous release has used. VARVE_PREVIOUS_BINARY names a build of it."""

import os
import shutil

import local_cluster
import pytest
from local_cluster import LocalCluster, wait_until
from nbd_client import read_export
from test_device_faults import write_new_disk
from test_node_start import read_start_error, replace_node_setting

PREVIOUS_BINARY = os.environ.get("VARVE_PREVIOUS_BINARY")

pytestmark = pytest.mark.skipif(not PREVIOUS_BINARY, reason="VARVE_PREVIOUS_BINARY is not set")


def test_absent_device_returns_and_former_host_is_refused_after_the_upgrade(monkeypatch):
    def restart_node_with(*directories):
        cluster.nodes[1].kill()
        replace_node_setting(cluster, "data_directories", directories)
        cluster.start()
        cluster.wait_until_healthy()

    with LocalCluster() as cluster:
        monkeypatch.setattr(local_cluster, "BINARY", PREVIOUS_BINARY)
        cluster.start()
        cluster.wait_until_healthy()
        cluster.nodes[1].kill()
        shutil.move(cluster.nodes[1].directory, cluster.directory / "former")
        restart_node_with("node-1", "second")
        contents = {"a": write_new_disk(cluster, "a")}
        restart_node_with("node-1")

        monkeypatch.undo()
        for node_id in list(cluster.nodes):
            cluster.nodes[node_id].kill()
            cluster.start()
            cluster.wait_until_healthy()
        wait_until(lambda: cluster.get_status()["cluster_version"] == 4, "the version was 4")
        contents["b"] = write_new_disk(cluster, "b")
        restart_node_with("node-1", "second")
        for name in ("node-1", "second"):
            assert (cluster.directory / name / "device").exists()
            assert not (cluster.directory / name / "generation").exists()
        for name, expected_bytes in contents.items():
            assert read_export(cluster.nodes[1].address, name) == expected_bytes

        cluster.nodes[1].kill()
        replace_node_setting(cluster, "data_directories", ["former"])
        assert "another process replaced" in read_start_error(cluster)
