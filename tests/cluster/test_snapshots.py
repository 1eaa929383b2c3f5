"""The snapshot commands, and the snapshots and restores of groups."""

import pytest

from local_cluster import LocalCluster, wait_until
from nbd_client import NbdClient
from test_reused_names import create_written_disk, read_start

pytestmark = pytest.mark.xdist_group("snapshots")


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster("--threads", 1) as shared_cluster:
        shared_cluster.start()
        yield shared_cluster


def write_start(cluster, name, text):
    with NbdClient(cluster.nodes[1].address, name) as client:
        client.write(0, text)


def get_error(cluster, *arguments):
    result = cluster.run(*arguments, check=False)
    assert result.returncode != 0
    return result.stderr


def test_snapshot_is_read_exported_cloned_and_restored_after_its_retention(cluster, tmp_path):
    create_written_disk(cluster, "web", b"first")
    cluster.run("disk", "create", "short", "--from", "web", "--retention", "1s")
    write_start(cluster, "short", b"saved")
    assert cluster.run_json("snapshot", "create", "short", "good")["sequence"] == 1
    write_start(cluster, "short", b"later")

    def has_expired():
        cluster.run("cluster", "gc")
        return cluster.get_disk_info("short")["oldest_sequence"] == 2

    wait_until(has_expired, "sequence 1 expired")
    assert read_start(cluster, "short@snapshot:good", 5) == b"saved"
    cluster.run("disk", "export", "short@snapshot:good", tmp_path / "raw")
    assert (tmp_path / "raw").read_bytes()[:5] == b"saved"
    cluster.run("disk", "create", "clone", "--from", "short@snapshot:good")
    cluster.run("disk", "restore", "short", "--snapshot", "good", "--as", "restored")
    assert cluster.run_json("disk", "restore", "short", "--snapshot", "good", "--in-place") == {
        "name": "short", "last_sequence": 3, "export_names": [], "blocked_origins": []}
    assert {read_start(cluster, name, 5) for name in ("clone", "restored", "short")} == {b"saved"}


def test_deleted_snapshot_frees_its_name_and_stays_readable(cluster):
    create_written_disk(cluster, "db", b"first", b"later")
    first = cluster.run_json("snapshot", "create", "db", "daily", "--sequence", 1)
    assert "already has a snapshot" in get_error(cluster, "snapshot", "create", "db", "daily")
    cluster.run("snapshot", "delete", "db", "daily")
    assert cluster.run_json("snapshot", "list", "db") == []
    second = cluster.run_json("snapshot", "create", "db", "daily")
    assert cluster.run_json("snapshot", "list", "db") == [second]
    assert f"daily:{first['id']}" in cluster.run("snapshot", "list", "db", "--deleted").stdout
    assert read_start(cluster, "db@snapshot:daily", 5) == b"later"
    assert read_start(cluster, f"db@snapshot:daily:{first['id']}", 5) == b"first"
    assert "no snapshot named 'weekly'" in get_error(
        cluster, "disk", "restore", "db", "--snapshot", "weekly", "--in-place")


def test_group_is_restored_to_a_snapshot_and_to_a_time(cluster):
    names = ["vm-17-sys", "wal"]
    for name in names:
        create_written_disk(cluster, name, b"first")
    cluster.run("group", "create", "vm-17", *names)
    assert len(cluster.run_json("group", "snapshot", "vm-17", "nightly")["snapshots"]) == 2
    for name in names:
        write_start(cluster, name, b"later")
    time = max(cluster.read_log(name)[-1]["time"] for name in names)

    result = cluster.run_json("group", "restore", "vm-17", "--snapshot", "nightly", "--as", "vm-18")
    assert [disk["name"] for disk in result["disks"]] == ["vm-18-sys", "vm-18-wal"]
    assert {read_start(cluster, disk["name"], 5) for disk in result["disks"]} == {b"first"}
    cluster.run("group", "snapshot", "vm-18", "nightly")

    arguments = ["group", "restore", "vm-17", "--snapshot", "nightly", "--in-place"]
    with NbdClient(cluster.nodes[1].address, "wal") as writer:
        writer.write(0, b"guest")
        assert "--force" in get_error(cluster, *arguments)
        result = cluster.run_json(*arguments, "--force")
    assert [disk["undo"] for disk in result["disks"]] == ["vm-17-sys@2", "wal@3"]
    assert {read_start(cluster, name, 5) for name in names} == {b"first"}
    assert len({cluster.read_log(name)[-1]["time"] for name in names}) == 1

    cluster.run("group", "restore", "vm-17", "--time", time, "--in-place")
    assert {read_start(cluster, name, 5) for name in names} == {b"later"}
