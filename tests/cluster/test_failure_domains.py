"""Two failure domains: nodes 1 to 3, and the other nodes."""

import os

import pytest

from local_cluster import MEBIBYTE
from nbd_client import NbdClient


def assign_domains(cluster):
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


@pytest.fixture
def cluster(start_cluster):
    return assign_domains(start_cluster())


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


def test_io_continues_without_a_domain_that_has_half_of_the_nodes(start_cluster):
    """Three of six nodes are no majority, so the controller marks none of them down."""
    cluster = assign_domains(start_cluster("--nodes", 6))
    blocks = [os.urandom(4096) for _ in range(2)]
    with NbdClient(cluster.nodes[1].address, "disk") as client:
        client.write(0, blocks[0])
        assert cluster.get_owner("disk").id == 1
        for node_id in (4, 5, 6):
            cluster.nodes[node_id].kill()
        client.write(4096, blocks[1])
        cluster.wait_until_folded()
        assert client.read(0, 2 * 4096) == b"".join(blocks)
    assert cluster.get_status()["health"] != "ok"
