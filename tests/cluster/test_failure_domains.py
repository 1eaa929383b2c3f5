"""Five nodes in two failure domains: nodes 1 to 3, and nodes 4 and 5."""

import os

import pytest

from local_cluster import MEBIBYTE
from nbd_client import NbdClient


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster()
    for node in cluster.nodes.values():
        node.kill()
    config_path = cluster.directory / "cluster.toml"
    text = config_path.read_text()
    for node_id in cluster.nodes:
        line = f"\nid = {node_id}\n"
        text = text.replace(line, f'{line}failure_domain = "{"a" if node_id <= 3 else "b"}"\n')
    config_path.write_text(text)
    cluster.start()
    cluster.wait_until_healthy()
    cluster.create_disk("disk", MEBIBYTE)
    return cluster


def test_writes_and_folds_outlast_an_outage_of_the_smaller_domain(cluster):
    blocks = [os.urandom(4096) for _ in range(3)]
    second_domain = [cluster.nodes[4], cluster.nodes[5]]
    with NbdClient(cluster.nodes[1].address, "disk") as client:
        client.write(0, blocks[0])
        for node in second_domain:
            node.pause()
        client.write(4096, blocks[1])
        cluster.wait_until_folded()
        for node in second_domain:
            node.resume()
        cluster.wait_until_healthy()
        client.write(8192, blocks[2])
        assert client.read(0, 3 * 4096) == b"".join(blocks)
