"""What remains on the nodes' devices of a disk that was purged."""

import random

import pytest

from local_cluster import MEBIBYTE
from nbd_client import NbdClient


@pytest.mark.xfail(strict=True, raises=LookupError,
                   reason="collection frees space, but overwrites neither packs nor log files")
def test_purge_and_collection_leave_no_data_on_any_node(cluster):
    block = random.randbytes(4096)
    cluster.create_disk("disk", MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, "disk") as client:
        client.write(0, block)
    cluster.run("disk", "delete", "disk", "--force")
    cluster.run("disk", "purge", "disk", "--yes")
    cluster.run("cluster", "gc")
    for node in cluster.nodes.values():
        node.kill()
    for node in cluster.nodes.values():
        for path in node.directory.rglob("*"):
            if path.is_file() and block[2048:2112] in path.read_bytes():
                raise LookupError(f"{path} still has the purged block")
