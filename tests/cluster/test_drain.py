"""A drain beside other commands, and beside writes."""

import contextlib
import os
import time

from local_cluster import MEBIBYTE, wait_until
from nbd_client import NbdClient, NbdError


def test_wait_fails_once_another_command_has_cancelled_the_drain(cluster):
    cluster.nodes[2].kill()  # A drain cannot complete while a store node is down.
    process = cluster.spawn("drain", "node", "drain", 1, "--wait")
    wait_until(lambda: cluster.get_status()["nodes"][0]["state"] == "draining", "the drain began")
    cluster.run("node", "drain", 1, "--cancel")
    assert process.wait(timeout=30) != 0
    assert "was cancelled" in (cluster.scratch_directory / "drain.log").read_text()


def test_restarted_node_accepts_large_writes_beside_a_draining_one(start_cluster):
    cluster = start_cluster("--nodes", 6, "--node-capacity", "4G")

    def try_connect(name):
        with contextlib.suppress(OSError, NbdError):
            return NbdClient(cluster.nodes[1].address, name)

    cluster.nodes[6].kill()  # It keeps the drain from completing.
    cluster.run("node", "drain", 2)
    cluster.nodes[1].kill()
    for index in range(3):
        cluster.create_disk(f"disk-{index}", MEBIBYTE)
        process = cluster.spawn("node-1", "node", "run", "--id", 1)
        with wait_until(lambda: try_connect(f"disk-{index}"), "node 1 served the disk") as client:
            for _ in range(30):
                client.write(0, os.urandom(128 * 1024))
                time.sleep(0.05)  # The node samples another node's space every 0.5 s.
        process.kill()
        process.wait()
