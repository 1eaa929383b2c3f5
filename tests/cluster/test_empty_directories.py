"""Three nodes are started on empty directories, by mistake or after a loss."""

import os
import shutil

from local_cluster import MEBIBYTE, TIMEOUT, wait_until
from nbd_client import NbdClient, read_export
from test_device_faults import set_lost_after


def start_node(cluster, node_id):
    """Returns the process once it has exited or is ready, and its output."""
    log_path = cluster.scratch_directory / f"empty-{node_id}.log"
    log_path.unlink(missing_ok=True)
    process = cluster.spawn(log_path.stem, "node", "run", "--id", node_id)
    wait_until(lambda: process.poll() or "event=node_ready" in log_path.read_text(),
               "the node had exited or started")
    return process, log_path.read_text()


def expect_refusal(cluster):
    process, output = start_node(cluster, 3)
    assert f"the file '{cluster.nodes[3].directory}/store/confirm_empty'" in output
    assert process.wait(TIMEOUT) == 1


def stop_processes(processes):
    for process in processes:
        process.kill()
        process.wait()


def start_three_nodes_on_empty_directories(cluster, subdirectory):
    """Returns the processes of nodes 1 and 2, after node 3 has been refused."""
    for node_id in (1, 2, 3):
        cluster.nodes[node_id].kill()
        shutil.move(cluster.nodes[node_id].directory / subdirectory,
                    cluster.scratch_directory / f"former-{node_id}")
    processes = [start_node(cluster, node_id)[0] for node_id in (1, 2)]
    assert [process.poll() for process in processes] == [None, None]
    expect_refusal(cluster)
    return processes


def restore_directory(cluster, node_id, subdirectory):
    directory = cluster.nodes[node_id].directory / subdirectory
    shutil.rmtree(directory)
    shutil.move(cluster.scratch_directory / f"former-{node_id}", directory)


def start_three_nodes_on_empty_stores(cluster):
    """Returns the contents of a disk, after node 3 has been refused."""
    contents = os.urandom(MEBIBYTE)
    cluster.create_disk("a", len(contents))
    with NbdClient(cluster.nodes[5].address, "a") as client:
        client.write(0, contents)
    cluster.read_log("a")  # Forces a fold.
    stop_processes(start_three_nodes_on_empty_directories(cluster, "store"))
    return contents


def test_third_empty_store_is_refused_and_the_former_ones_return(cluster):
    contents = start_three_nodes_on_empty_stores(cluster)
    for node_id in (1, 2, 3):
        restore_directory(cluster, node_id, "store")
    cluster.start()
    cluster.wait_until_healthy()
    assert read_export(cluster.nodes[1].address, "a") == contents


def test_confirmed_empty_store_starts_and_the_health_names_the_damaged_disk(cluster):
    def is_disk_named():
        status = cluster.get_status()
        assert status["health"] != "ok"
        return "'a:" in " ".join(status["wait_reasons"])

    cluster.create_disk("a", MEBIBYTE)
    # The client stays attached, since a missing table of heads names only disks that are owned.
    with NbdClient(cluster.nodes[5].address, "a") as client:
        client.write(0, os.urandom(MEBIBYTE))
        cluster.read_log("a")  # Forces a fold.
        stop_processes(start_three_nodes_on_empty_directories(cluster, "store"))
        (cluster.nodes[3].directory / "store/confirm_empty").touch()
        cluster.start()
        wait_until(is_disk_named, "the status named the disk")


def test_refused_start_keeps_the_former_data_directory_and_its_log_usable(cluster):
    contents = os.urandom(MEBIBYTE)
    cluster.create_disk("a", len(contents))
    with NbdClient(cluster.nodes[3].address, "a") as client:
        client.write(0, contents)
        start_three_nodes_on_empty_directories(cluster, "")
    restore_directory(cluster, 3, "")
    process, output = start_node(cluster, 3)
    assert process.poll() is None, output
    cluster.wait_until_healthy()
    assert read_export(cluster.nodes[4].address, "a") == contents


def test_refused_node_becomes_lost_while_it_is_restarted_and_the_status_says_why(cluster):
    set_lost_after(cluster, "5s")
    start_three_nodes_on_empty_directories(cluster, "")

    def restart_and_check_state():
        expect_refusal(cluster)
        return cluster.get_status()["nodes"][2]["state"] == "lost"
    wait_until(restart_and_check_state, "node 3 was lost")
    assert "node 3 is the third with an empty" in " ".join(cluster.get_status()["wait_reasons"])


def test_start_deletes_a_confirmation_that_it_does_not_need(cluster):
    cluster.nodes[1].kill()
    path = cluster.nodes[1].directory / "store/confirm_empty"
    path.touch()
    cluster.start()
    wait_until(lambda: not path.exists(), "the confirmation was deleted")
