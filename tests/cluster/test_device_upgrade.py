"""Devices that the release of cluster version 2 has used."""

import shutil

import local_cluster
import pytest
from local_cluster import LocalCluster, wait_until
from nbd_client import read_export
from test_device_faults import write_new_disk
from test_node_start import read_start_error, replace_node_setting
from releases import (VERSION_2_COMMIT, VERSION_3_COMMIT, get_release_binary, upgrade_node,
                      use_release, wait_until_upgraded)


def test_absent_device_returns_and_former_host_is_refused_after_the_upgrade(monkeypatch):
    def restart_node_with(*directories):
        cluster.nodes[1].kill()
        replace_node_setting(cluster, "data_directories", directories)
        cluster.start()
        cluster.wait_until_healthy()

    with LocalCluster() as cluster:
        monkeypatch.setattr(local_cluster, "BINARY", get_release_binary(VERSION_2_COMMIT))
        cluster.start()
        cluster.wait_until_healthy()
        cluster.nodes[1].kill()
        shutil.move(cluster.nodes[1].directory, cluster.directory / "former")
        restart_node_with("node-1", "second")
        contents = {"a": write_new_disk(cluster, "a")}
        restart_node_with("node-1")

        monkeypatch.undo()
        for node_id in list(cluster.nodes):
            upgrade_node(cluster, node_id)
        wait_until_upgraded(cluster)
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


def test_former_host_with_the_earlier_release_does_not_evict_its_replacement():
    with LocalCluster() as cluster:
        with use_release(VERSION_2_COMMIT):
            cluster.start()
            cluster.wait_until_healthy()
        cluster.nodes[1].kill()
        former_directory = shutil.move(cluster.nodes[1].directory, cluster.directory / "former")
        cluster.start()
        cluster.wait_until_healthy()
        # Both hosts have the same path and address, so only one of them can run.
        cluster.nodes[1].kill()
        new_directory = shutil.move(cluster.nodes[1].directory, cluster.directory / "new")
        shutil.move(former_directory, cluster.nodes[1].directory)
        with use_release(VERSION_2_COMMIT):
            assert "another process replaced" in read_start_error(cluster)
        shutil.rmtree(cluster.nodes[1].directory)
        shutil.move(new_directory, cluster.nodes[1].directory)
        cluster.start()
        cluster.wait_until_healthy()


@pytest.mark.parametrize("commit", [VERSION_2_COMMIT, VERSION_3_COMMIT])
def test_previous_release_changes_no_file_after_the_upgrade(commit):
    def read_files():
        return {path: path.stat().st_mtime_ns for path in cluster.nodes[1].directory.rglob("*")
                if path.is_file() and path.name != "probe"}

    with LocalCluster() as cluster:
        with use_release(commit):
            cluster.start()
        for node_id in list(cluster.nodes):
            upgrade_node(cluster, node_id)
        identity_path = cluster.nodes[1].directory / "identity"
        wait_until(lambda: "version=2" in identity_path.read_text(), "the identity had version 2")
        cluster.nodes[1].kill()
        files = read_files()
        with use_release(commit):
            assert "version=2" in read_start_error(cluster)
        assert read_files() == files
        cluster.start()
        cluster.wait_until_healthy()
