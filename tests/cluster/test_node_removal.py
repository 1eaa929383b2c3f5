"""The removal of a node after more than two have failed."""

import os
import re
import shutil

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
    # Two nodes cannot journal the removal, so it takes effect, but is not confirmed.
    result = cluster.run("node", "remove", 5, "--force", check=False)
    assert result.returncode == 1 and "is in effect, but" in result.stderr
    assert cluster.get_status()["nodes"][4]["state"] == "lost"
    cluster.spawn("node-3", "node", "run", "--id", 3)
    wait_until(lambda: cluster.get_status()["nodes"][2]["state"] == "up", "node 3 was up")
    wait_until(lambda: cluster.run("node", "remove", 5, "--force", check=False).returncode == 0,
               "three nodes had journaled the removal")


def test_status_reports_an_object_whose_third_holder_was_removed(start_cluster):
    cluster = start_cluster("--no-erasure-coding")
    config_path = cluster.directory / "cluster.toml"
    config_path.write_text(
        re.sub(r"(?m)^gc_interval.*", 'gc_interval = "0"', config_path.read_text()))
    for node in cluster.nodes.values():
        node.kill()
    cluster.start()
    cluster.create_disk("a", MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, "a") as client:
        client.write(0, os.urandom(MEBIBYTE))
    cluster.wait_until_folded()
    cluster.wait_until_healthy()
    for node_id in (3, 4, 5):
        cluster.nodes[node_id].kill()
    for node_id in (3, 4):
        shutil.rmtree(cluster.nodes[node_id].directory / "store")
        cluster.spawn(f"empty-{node_id}", "node", "run", "--id", node_id)

    def have_empty_nodes_started():
        nodes = cluster.get_status().get("nodes", [])
        return [node["state"] for node in nodes] == ["up"] * 4 + ["down"]
    wait_until(have_empty_nodes_started, "nodes 3 and 4 were up")
    cluster.run("node", "remove", 5, "--force")

    def is_missing_object_reported():
        """The object is a block or a page of the disk, or a table of heads."""
        return re.search("no (store )?node has", " ".join(cluster.get_status()["wait_reasons"]))
    wait_until(is_missing_object_reported, "the status reported a missing object")
