"""`node drain --wait` beside other commands."""

from local_cluster import wait_until


def test_wait_fails_once_another_command_has_cancelled_the_drain(cluster):
    cluster.nodes[2].kill()  # A drain cannot complete while a store node is down.
    process = cluster.spawn("drain", "node", "drain", 1, "--wait")
    wait_until(lambda: cluster.get_status()["nodes"][0]["state"] == "draining", "the drain began")
    cluster.run("node", "drain", 1, "--cancel")
    assert process.wait(timeout=30) != 0
    assert "was cancelled" in (cluster.scratch_directory / "drain.log").read_text()
