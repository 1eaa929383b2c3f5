"""This version opens the cluster directories that the write_*_fixture.py scripts wrote earlier."""

import contextlib
import hashlib
import json
import os
import subprocess
from pathlib import Path

import pytest

from etcd_records import read_records
from local_cluster import FIXTURE_BASE_PORT, MEBIBYTE, LocalCluster, run_program, wait_until
from nbd_client import NbdClient, NbdError, read_export
from write_format_fixture import SNAPSHOT_SEQUENCE

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
ARCHIVE_PATHS = sorted(FIXTURE_DIRECTORY.glob("*.tar.xz"))
BLOCK_SIZE = 4096

# These tests need the same ports, so on separate workers they would wait for each other.
pytestmark = pytest.mark.xdist_group("format_fixture")


def read_digest(cluster, export_name):
    return hashlib.sha256(read_export(cluster.nodes[3].address, export_name)).hexdigest()


def extract_fixture(cluster, archive_path):
    """Returns the digest of each state, by disk name."""
    cluster.directory.mkdir(0o700)
    run_program("tar", "--extract", "--no-same-owner", "--file", archive_path, "-C",
                cluster.directory)
    return json.loads((cluster.directory / "digests.json").read_text())


def start_fixture(cluster, archive_path):
    digests = extract_fixture(cluster, archive_path)
    cluster.start()
    return digests


@contextlib.contextmanager
def run_etcd_members(cluster):
    """Runs etcd without the nodes, which would change its records."""
    with contextlib.ExitStack() as stack:
        for directory in cluster.directory.glob("etcd-*"):
            process = stack.enter_context(subprocess.Popen(
                ["etcd", "--config-file", "etcd.yaml"], cwd=directory, stderr=subprocess.DEVNULL))
            stack.callback(process.kill)
        yield


def read_all_blocks(cluster, digests):
    """Verifies every state, and returns their distinct blocks."""
    blocks = set()
    for name, state_digests in digests.items():
        for sequence, digest in enumerate(state_digests):
            state = read_export(cluster.nodes[3].address, f"{name}@{sequence}")
            assert hashlib.sha256(state).hexdigest() == digest, (name, sequence)
            blocks.update(state[offset:offset + BLOCK_SIZE].ljust(BLOCK_SIZE, b"\0")
                          for offset in range(0, len(state), BLOCK_SIZE))
    return sorted(blocks)


def write_and_count_striped_blocks(cluster, name, contents):
    initial_count = cluster.sum_metric("varve_store_striped_blocks_total")
    with NbdClient(cluster.nodes[1].address, name) as client:
        client.write(0, contents)
        cluster.read_log(name)  # Forces a fold.
    return cluster.sum_metric("varve_store_striped_blocks_total") - initial_count


@pytest.mark.parametrize("archive_path", ARCHIVE_PATHS, ids=lambda path: path.name)
def test_every_state_of_fixture_is_restored(archive_path):
    with LocalCluster(base_ports=[FIXTURE_BASE_PORT]) as cluster:
        digests = start_fixture(cluster, archive_path)
        # Nodes that could not read their files would count them as lost, and repair them.
        for log_path in (cluster.directory / "logs").glob("node-*"):
            assert "has lost data" not in log_path.read_text()
        assert [image["name"] for image in cluster.run_json("image", "list")] == ["image"]
        assert [disk["name"] for disk in cluster.run_json("disk", "list", "--deleted")] == [
            "deleted"]
        cluster.run("disk", "undelete", "deleted")
        cluster.run("cluster", "gc")
        for name, state_digests in digests.items():
            assert read_digest(cluster, name) == state_digests[-1], name
            assert cluster.get_disk_info(name)["last_sequence"] == len(state_digests) - 1
        read_all_blocks(cluster, digests)

        time = cluster.read_log("clone")[4]["time"]
        cluster.run("disk", "restore", "clone", "--time", time, "--in-place")
        assert read_digest(cluster, "clone") == digests["clone"][5]
        with NbdClient(cluster.nodes[1].address, "clone") as client:
            client.write(1, b"new")
            assert client.read(1, 3) == b"new"
        scrub = cluster.run_json("cluster", "scrub")
        assert scrub["checked_copies"] > 0 and scrub["corrupt_copies"] == 0


def test_project_group_snapshot_and_attachments_of_format_3_are_honoured():
    with LocalCluster(base_ports=[FIXTURE_BASE_PORT]) as cluster:
        digests = start_fixture(cluster, FIXTURE_DIRECTORY / "format-3-stripes.tar.xz")
        result = cluster.run("disk", "create", "shop/fourth", "--size", MEBIBYTE, check=False)
        assert result.returncode == 1 and "is 3 disks" in result.stderr
        assert cluster.get_disk_info("shop/system")["labels"] == {"vm": "web"}

        revoked_name, current_name = json.loads(
            (cluster.directory / "attachments.json").read_text())
        with pytest.raises(NbdError, match="is fenced"):
            NbdClient(cluster.nodes[1].address, revoked_name)
        with NbdClient(cluster.nodes[1].address, current_name) as client:
            client.write(0, b"new")

        cluster.run("group", "restore", "shop/web", "--snapshot", "nightly", "--in-place")
        for name in ("shop/system", "shop/journal"):
            sequence = cluster.get_disk_info(name)["last_sequence"]
            assert read_digest(cluster, f"{name}@{sequence}") == digests[name][SNAPSHOT_SEQUENCE]


def test_upgrade_waits_for_a_stopped_node_until_it_is_removed():
    with LocalCluster(base_ports=[FIXTURE_BASE_PORT]) as cluster:
        digests = extract_fixture(cluster, FIXTURE_DIRECTORY / "format-2-de1f7e8-copies.tar.xz")
        with run_etcd_members(cluster):
            for node_id in range(1, 5):
                cluster.spawn(f"node-{node_id}", "node", "run", "--id", node_id)
            wait_until(lambda: [node["state"] for node in cluster.get_status()["nodes"]].count(
                "up") == 4, "four nodes were up")
            status = cluster.get_status()
            assert status["cluster_version"] == 2 and "nodes [5]" in str(status["warnings"])
            for command in ("cluster gc", "node drain 1", "node remove 1 --force"):
                result = cluster.run(*command.split(), check=False)
                assert result.returncode == 1 and "until nodes [5] run" in result.stderr, command

            cluster.run("node", "remove", 5, "--force")
            wait_until(lambda: cluster.get_status()["cluster_version"] == 4, "the version rose")
            cluster.run("cluster", "gc")
            state = read_export(status["nodes"][0]["nbd_address"], "clone")
            assert hashlib.sha256(state).hexdigest() == digests["clone"][-1]


def test_stripes_deduplicate_against_blocks_of_format_1():
    with LocalCluster("--erasure-coding", base_ports=[FIXTURE_BASE_PORT]) as cluster:
        digests = start_fixture(cluster, FIXTURE_DIRECTORY / "format-1.tar.xz")
        cluster.run("disk", "undelete", "deleted")
        cluster.create_disk("new", MEBIBYTE)
        wait_until(lambda: write_and_count_striped_blocks(cluster, "new", os.urandom(MEBIBYTE)),
                   "stripes began")
        cluster.wait_until_healthy()
        old_blocks = read_all_blocks(cluster, digests)
        # The new blocks alone make a stripe, which an old block would join if it were not found.
        contents = b"".join(old_blocks) + os.urandom(MEBIBYTE)
        cluster.create_disk("mixed", len(contents))
        # Unless the write takes the log, the fold's stripe replaces one of all its blocks.
        new_count = MEBIBYTE // BLOCK_SIZE
        payload_count = new_count + sum(map(any, old_blocks))
        assert write_and_count_striped_blocks(cluster, "mixed", contents) in (
            new_count, payload_count + new_count)

        # Now only the new disk refers to the old blocks.
        assert read_all_blocks(cluster, digests) == old_blocks
        for name in ("clone", "deleted", "stream"):
            cluster.run("disk", "delete", name, "--force")
            cluster.run("disk", "purge", name, "--yes")
        cluster.run("cluster", "gc")
        cluster.run("cluster", "down")
        cluster.nodes = {}
        cluster.start()
        assert read_export(cluster.nodes[2].address, "mixed") == contents


def test_records_of_refill_fixture_are_read_and_honoured():
    with LocalCluster(base_ports=[FIXTURE_BASE_PORT]) as cluster:
        digests = extract_fixture(cluster, FIXTURE_DIRECTORY / "format-2-refills.tar.xz")
        with run_etcd_members(cluster):
            assert read_records(cluster, "store/refills").split() == (
                "refilling_ids: 1 refilling_ids: 2 refused_store_ids { key: 3 value: 0 }".split())
            for key_prefix, text in (("store/holdings/4", "has_excluded_device: true"),
                                     ("clock/uptime", "change_time_ns: "),
                                     ("clock/errors", "preceding_timestamp_ns: ")):
                assert text in read_records(cluster, key_prefix), key_prefix

            # Only store/refills shows that two other nodes have started on empty directories.
            store_directory = cluster.directory / "node-5/store"
            saved_directory = store_directory.rename(cluster.scratch_directory / "store")
            result = cluster.run("node", "run", "--id", 5, check=False)
            assert result.returncode == 1 and "is the third with an empty store" in result.stderr
            saved_directory.replace(store_directory)

        cluster.start()
        cluster.wait_until_healthy()
        wait_until(lambda: not read_records(cluster, "store/refills")
                   and "debt" not in read_records(cluster, "store/ledger"),
                   "the refill had ended")
        # Both disks have timestamps in a period of wrong clocks, which lists only "skewed".
        time = cluster.get_disk_info("verified")["last_time"]
        assert read_digest(cluster, f"verified@{time}") == digests["verified"][-1]
        result = cluster.run("disk", "restore", "skewed", "--time", time, "--as", "a", check=False)
        assert result.returncode == 1 and "is ambiguous" in result.stderr
