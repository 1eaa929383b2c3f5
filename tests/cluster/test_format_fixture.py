"""This version opens the cluster directories that write_format_fixture.py wrote earlier."""

import hashlib
import json
import os
from pathlib import Path

import pytest

from local_cluster import FIXTURE_BASE_PORT, MEBIBYTE, LocalCluster, run_program, wait_until
from nbd_client import NbdClient, read_export

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
ARCHIVE_PATHS = sorted(FIXTURE_DIRECTORY.glob("*.tar.xz"))
BLOCK_SIZE = 4096


def read_digest(cluster, export_name):
    return hashlib.sha256(read_export(cluster.nodes[3].address, export_name)).hexdigest()


def start_fixture(cluster, archive_path):
    """Returns the digest of each state, by disk name."""
    cluster.directory.mkdir(0o700)
    run_program("tar", "--extract", "--no-same-owner", "--file", archive_path, "-C",
                cluster.directory)
    cluster.start()
    return json.loads((cluster.directory / "digests.json").read_text())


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
        assert write_and_count_striped_blocks(cluster, "mixed", contents) == MEBIBYTE // BLOCK_SIZE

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
