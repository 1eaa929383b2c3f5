"""This version opens the cluster directories that write_format_fixture.py wrote earlier."""

import hashlib
import json
from pathlib import Path

import pytest

from local_cluster import FIXTURE_BASE_PORT, LocalCluster, run_program
from nbd_client import NbdClient, read_export

ARCHIVE_PATHS = sorted((Path(__file__).parent / "fixtures").glob("*.tar.xz"))


def read_digest(cluster, export_name):
    return hashlib.sha256(read_export(cluster.nodes[3].address, export_name)).hexdigest()


@pytest.mark.parametrize("archive_path", ARCHIVE_PATHS, ids=lambda path: path.name)
def test_every_state_of_fixture_is_restored(archive_path):
    with LocalCluster(base_ports=[FIXTURE_BASE_PORT]) as cluster:
        cluster.directory.mkdir(0o700)
        run_program("tar", "--extract", "--no-same-owner", "--file", archive_path, "-C",
                    cluster.directory)
        digests = json.loads((cluster.directory / "digests.json").read_text())
        cluster.start()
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
            for sequence, digest in enumerate(state_digests):
                assert read_digest(cluster, f"{name}@{sequence}") == digest, (name, sequence)

        time = cluster.read_log("clone")[4]["time"]
        cluster.run("disk", "restore", "clone", "--time", time, "--in-place")
        assert read_digest(cluster, "clone") == digests["clone"][5]
        with NbdClient(cluster.nodes[1].address, "clone") as client:
            client.write(1, b"new")
            assert client.read(1, 3) == b"new"
        scrub = cluster.run_json("cluster", "scrub")
        assert scrub["checked_copies"] > 0 and scrub["corrupt_copies"] == 0
