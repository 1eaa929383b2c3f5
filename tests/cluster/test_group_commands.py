"""The commands that manage the membership of groups, and `group timeline`."""

import os
import time

from local_cluster import MEBIBYTE
from nbd_client import NbdClient


def list_members(cluster):
    return {group["name"]: [(disk["name"], disk["state"]) for disk in group["disks"]]
            for group in cluster.run_json("group", "list")}


def expect_refusal(cluster, message, *arguments):
    former_members = list_members(cluster)
    result = cluster.run("group", *arguments, check=False)
    assert result.returncode != 0 and message in result.stderr, result.stderr
    assert list_members(cluster) == former_members


def test_each_disk_is_in_at_most_one_group(cluster):
    for name in ("sys", "wal", "logs"):
        cluster.create_disk(name, MEBIBYTE)
    cluster.run("image", "create", "golden", "--from", "sys")
    assert list_members(cluster) == {}
    created = cluster.run_json("group", "create", "vm", "sys", "wal")
    assert [disk["size_bytes"] for disk in created["disks"]] == [MEBIBYTE, MEBIBYTE]
    assert cluster.run_json("group", "list", "vm") == [created]

    expect_refusal(cluster, "already exists", "create", "vm", "logs")
    expect_refusal(cluster, "'wal' already belongs to group 'vm'", "create", "other", "logs", "wal")
    expect_refusal(cluster, "given twice", "create", "other", "logs", "logs")
    expect_refusal(cluster, "read-only image", "add", "vm", "logs", "golden")
    expect_refusal(cluster, "no disk or image is named 'missing'", "add", "vm", "missing")
    expect_refusal(cluster, "has no disk 'logs'", "remove", "vm", "sys", "logs")
    expect_refusal(cluster, "no disk left", "remove", "vm", "sys", "wal")
    for arguments in (("add", "other", "logs"), ("remove", "other", "sys"), ("delete", "other"),
                      ("list", "other"), ("timeline", "other")):
        expect_refusal(cluster, "no group is named 'other'", *arguments)

    assert "sys, wal, logs" in cluster.run("group", "add", "vm", "wal", "logs").stdout
    cluster.run("group", "remove", "vm", "wal")
    cluster.run("group", "create", "other", "wal")
    cluster.run("group", "delete", "vm")
    cluster.run("group", "add", "other", "sys")
    assert list_members(cluster) == {"other": [("wal", "live"), ("sys", "live")]}


def test_group_has_at_most_32_disks(cluster):
    names = [f"disk-{index}" for index in range(33)]
    for name in names:
        cluster.create_disk(name, MEBIBYTE)
    expect_refusal(cluster, "1 to 32 disks", "create", "vm", *names)
    cluster.run("group", "create", "vm", *names[:32])
    expect_refusal(cluster, "1 to 32 disks", "add", "vm", names[32])
    cluster.run("group", "delete", "vm")
    assert list_members(cluster) == {}


def test_deleted_disk_stays_a_member_until_it_is_removed(cluster):
    for name in ("sys", "wal"):
        cluster.create_disk(name, MEBIBYTE)
    cluster.run("group", "create", "vm", "sys", "wal")
    cluster.run("disk", "delete", "wal")
    cluster.create_disk("wal", MEBIBYTE)
    assert list_members(cluster) == {"vm": [("sys", "live"), ("wal", "deleted")]}
    expect_refusal(cluster, "varve group remove vm wal", "add", "vm", "wal")
    assert cluster.run_json("group", "timeline", "vm") == {"buckets": [], "bursts": []}
    cluster.run("disk", "purge", "wal", "--yes")
    assert list_members(cluster) == {"vm": [("sys", "live"), ("wal", "purged")]}
    expect_refusal(cluster, "varve group remove vm wal", "timeline", "vm")
    cluster.run("group", "remove", "vm", "wal")
    cluster.run("group", "add", "vm", "wal")
    assert list_members(cluster) == {"vm": [("sys", "live"), ("wal", "live")]}


def test_timeline_sums_the_members_and_finds_the_burst_of_one(cluster):
    for name in ("sys", "data", "idle"):
        cluster.create_disk(name, 16 * MEBIBYTE)
    cluster.run("group", "create", "vm", "sys", "data", "idle")
    address = cluster.start_gateway()
    with NbdClient(address, "sys") as system, NbdClient(address, "data") as data:
        system.write(0, b"a" * 4096)
        time.sleep(0.1)
        system.write(0, b"b" * 8 * MEBIBYTE)
        data.write(0, os.urandom(2 * MEBIBYTE))

    timeline = cluster.run_json("group", "timeline", "vm", "--rows", 10)
    assert len(timeline["buckets"]) <= 10
    assert sum(bucket["entry_count"] for bucket in timeline["buckets"]) == 3
    assert sum(bucket["written_bytes"] for bucket in timeline["buckets"]) == 10 * MEBIBYTE + 4096
    [burst] = timeline["bursts"]
    assert (burst["disk"], burst["incompressible_bytes"]) == ("data", 2 * MEBIBYTE)
    for name in ("sys", "data", "idle"):
        cluster.run("disk", "restore", name, "--time", burst["restore_time"], "--as", f"{name}-old")
    assert f"group restore vm --time {burst['restore_time']}" in cluster.run(
        "group", "timeline", "vm").stdout

    burst_time = cluster.read_log("data")[0]["time"]
    later = cluster.run_json("group", "timeline", "vm", "--from-time", burst_time)
    assert sum(bucket["written_bytes"] for bucket in later["buckets"]) >= 2 * MEBIBYTE
    assert cluster.run_json("group", "timeline", "vm", "--to-time", "1h ago")["buckets"] == []
