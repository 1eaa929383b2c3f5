"""The removal of a node after more than two have failed."""

import os

from local_cluster import MEBIBYTE, wait_until
from nbd_client import NbdClient


def test_third_unresponsive_node_is_removed_only_with_force(cluster):
    cluster.create_disk("a", MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, "a") as client:
        client.write(0, os.urandom(MEBIBYTE))
    cluster.wait_until_folded()
    for node_id in (3, 4, 5):
        cluster.nodes[node_id].kill()
    wait_until(lambda: "pass --force" in cluster.run("node", "remove", 5, check=False).stderr,
               "the removal was refused for its last copies")
    cluster.run("node", "remove", 5, "--force")
    assert cluster.get_status()["nodes"][4]["state"] == "lost"
