"""Three nodes are started on empty store directories, by mistake or after a loss."""

import os
import shutil

from local_cluster import MEBIBYTE, wait_until
from nbd_client import NbdClient, read_export


def start_three_nodes_on_empty_stores(cluster):
    """Returns the contents of a disk, after node 3 has been refused."""
    contents = os.urandom(MEBIBYTE)
    cluster.create_disk("a", len(contents))
    with NbdClient(cluster.nodes[5].address, "a") as client:
        client.write(0, contents)
    cluster.read_log("a")  # Forces a fold.
    for node_id in (1, 2, 3):
        cluster.nodes[node_id].kill()
        shutil.move(cluster.nodes[node_id].directory / "store",
                    cluster.scratch_directory / f"former-{node_id}")
    processes = []
    for node_id in (1, 2):
        processes.append(cluster.spawn(f"empty-{node_id}", "node", "run", "--id", node_id))
        log_path = cluster.scratch_directory / f"empty-{node_id}.log"
        wait_until(lambda: "event=node_ready" in log_path.read_text(), "the node had started")
    refused_process = cluster.spawn("empty-3", "node", "run", "--id", 3)
    log_path = cluster.scratch_directory / "empty-3.log"
    wait_until(lambda: refused_process.poll() or "event=node_ready" in log_path.read_text(),
               "the node had exited or started")
    assert f"the file '{cluster.nodes[3].directory}/store/confirm_empty'" in (
        log_path.read_text())
    for process in processes:
        process.kill()
        process.wait()
    return contents


def test_third_empty_store_is_refused_and_the_former_ones_return(cluster):
    contents = start_three_nodes_on_empty_stores(cluster)
    for node_id in (1, 2, 3):
        directory = cluster.nodes[node_id].directory / "store"
        shutil.rmtree(directory)
        shutil.move(cluster.scratch_directory / f"former-{node_id}", directory)
    cluster.start()
    cluster.wait_until_healthy()
    assert read_export(cluster.nodes[1].address, "a") == contents


def test_confirmed_empty_store_starts_and_the_health_names_the_damaged_disk(cluster):
    start_three_nodes_on_empty_stores(cluster)
    (cluster.nodes[3].directory / "store/confirm_empty").touch()
    cluster.start()

    def is_disk_named():
        status = cluster.get_status()
        assert status["health"] != "ok"
        return "'a:" in " ".join(status["wait_reasons"])
    wait_until(is_disk_named, "the status named the disk")
