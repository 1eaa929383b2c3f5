"""The cluster and node commands, with members killed, paused and wiped."""

import os
import shutil
import signal
import socket
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from local_cluster import (MEBIBYTE, METRICS_PORT_OFFSET, TIMEOUT, LocalCluster, run_program,
                           wait_until)
from nbd_client import NbdClient, read_export


def write_random_disk(cluster, name="disk", size_bytes=8 * MEBIBYTE):
    contents = os.urandom(size_bytes)
    cluster.create_disk(name, size_bytes)
    with NbdClient(cluster.nodes[1].address, name) as client:
        client.write(0, contents)
    return contents


def get_states(cluster):
    return [node["state"] for node in cluster.get_status()["nodes"]]


def stop_cluster(cluster):
    cluster.run("cluster", "down")
    assert all(node.has_exited(timeout=60) for node in cluster.nodes.values())
    cluster.nodes = {}


def test_status_follows_killed_and_paused_nodes(cluster):
    write_random_disk(cluster)
    cluster.wait_until_healthy()
    cluster.nodes[1].kill()
    cluster.nodes[2].pause()
    wait_until(lambda: get_states(cluster) == ["down", "down", "up", "up", "up"], "two were down")
    status = cluster.get_status()
    assert status["health"] != "ok" and status["under_replicated_partitions"] > 0
    assert [node["pid"] for node in status["nodes"][:2]] == [None, cluster.nodes[2].pid]
    cluster.create_disk("created-while-degraded", MEBIBYTE)
    cluster.nodes[3].pause()
    assert cluster.get_status()["health"] == "unavailable"
    cluster.nodes[2].resume()
    cluster.nodes[3].resume()
    cluster.start()
    cluster.wait_until_healthy()


def test_stopped_cluster_resumes_in_a_new_directory_with_spaces(cluster):
    contents = write_random_disk(cluster)
    stop_cluster(cluster)
    assert cluster.get_status()["health"] == "unavailable"
    assert "unavailable" in cluster.run("disk", "list", check=False).stderr
    assert cluster.run_json("cluster", "down") == {"stopped_processes": 0}
    assert [path for path in cluster.directory.glob("**/*") if path.stat().st_mode & 0o077] == []

    cluster.directory = cluster.directory.rename(cluster.scratch_directory / "it's a cluster")
    cluster.environment["VARVE_CLUSTER"] = str(cluster.directory / "cluster.toml")
    cluster.start()
    assert read_export(cluster.nodes[2].address, "disk") == contents


def test_up_replaces_wiped_etcd_members_but_not_a_wiped_majority(cluster):
    contents = write_random_disk(cluster)
    for indexes in ((0, 1), (2, 4)):
        members = cluster.get_status()["etcd_members"]
        for index in indexes:
            os.kill(members[index]["pid"], signal.SIGKILL)
            shutil.rmtree(members[index]["data_directory"])
        wait_until(lambda: cluster.get_status()["health"] == "degraded", "health was degraded")
        cluster.start()
        cluster.wait_until_healthy()
    assert read_export(cluster.nodes[2].address, "disk") == contents

    stop_cluster(cluster)
    for member in members[:3]:
        shutil.rmtree(member["data_directory"])
    assert "3 of the 5 etcd members" in cluster.run("cluster", "up", check=False).stderr


def test_commands_report_that_etcd_has_no_quorum(cluster):
    members = cluster.get_status()["etcd_members"]
    for member in members[:3]:
        os.kill(member["pid"], signal.SIGKILL)
    status = cluster.get_status()
    assert status["health"] == "unavailable" and get_states(cluster) == ["up"] * 5
    assert "etcd" in cluster.run("disk", "create", "disk", "--size", "1M", check=False).stderr
    cluster.start()
    cluster.wait_until_healthy()


def test_import_continues_after_its_node_is_killed(cluster, tmp_path):
    chunk = os.urandom(MEBIBYTE)
    with open(tmp_path / "input", "wb") as file:
        for index in range(128):
            file.write(index.to_bytes(8, "big") + chunk[8:])
    importer = cluster.spawn("import", "image", "import", tmp_path / "input", "image")

    def find_writing_nodes():
        """Lets the importer run for a moment, far too short to finish."""
        importer.send_signal(signal.SIGCONT)
        time.sleep(0.005)
        importer.send_signal(signal.SIGSTOP)
        return [node["id"] for node in cluster.get_status()["nodes"] if node["unfolded_bytes"]]

    cluster.nodes[wait_until(find_writing_nodes, "the import wrote")[0]].kill()
    importer.send_signal(signal.SIGCONT)
    assert importer.wait(TIMEOUT) == 0
    cluster.run("disk", "export", "image", tmp_path / "output")
    run_program("cmp", tmp_path / "input", tmp_path / "output")


def test_up_refuses_a_busy_port_and_creates_no_cluster():
    with LocalCluster() as cluster, socket.create_server(("127.0.0.1", cluster.base_port + 1)):
        result = cluster.run("cluster", "up", "--base-port", cluster.base_port, check=False)
        assert str(cluster.base_port + 1) in result.stderr and "--base-port" in result.stderr
        assert not (cluster.directory / "cluster.toml").exists()


def test_node_run_refuses_a_directory_that_is_in_use_or_another_nodes(cluster):
    result = cluster.run("node", "run", "--id", 1, check=False)
    assert f"pid={cluster.nodes[1].pid}" in result.stderr
    for node_id in (1, 2):
        cluster.nodes[node_id].kill()
    shutil.rmtree(cluster.nodes[1].directory)
    cluster.nodes[2].directory.rename(cluster.nodes[1].directory)
    assert "belongs to another node" in cluster.run("node", "run", "--id", 1, check=False).stderr


def test_node_is_added_then_another_drained_and_removed(cluster):
    contents = write_random_disk(cluster)
    cluster.run("cluster", "up", "--nodes", 6)
    with NbdClient(cluster.nodes[1].address, "disk"):
        cluster.run("node", "drain", 1, "--wait")
    assert get_states(cluster)[0] == "draining"
    cluster.run("node", "remove", 1)
    assert cluster.nodes.pop(1).has_exited(timeout=60)
    cluster.start()
    cluster.wait_until_healthy()
    assert get_states(cluster) == ["lost"] + ["up"] * 5
    for node_id in (2, 3):
        cluster.nodes[node_id].destroy()
    assert read_export(cluster.nodes[6].address, "disk") == contents
    assert "last copy" in cluster.run("node", "remove", 4, check=False).stderr


def test_concurrent_removals_leave_a_copy_of_everything(start_cluster):
    cluster = start_cluster("--nodes", 7)
    contents = write_random_disk(cluster)
    node_ids = (4, 5, 6, 7)
    for node_id in node_ids:
        cluster.nodes[node_id].is_killed = True  # A removed node exits.

    def remove_nodes_concurrently():
        """Returns the number of removed nodes, after checking the contents of the disk."""
        with ThreadPoolExecutor(len(node_ids)) as pool:
            for node_id in node_ids:
                pool.submit(cluster.run, "node", "remove", node_id, check=False)
        assert read_export(cluster.nodes[1].address, "disk") == contents
        return get_states(cluster).count("lost")

    # One removal can fail the other three: the removed node may be applying them, and they are
    # refused while the members of a changed stripe group have yet to compare it.
    wait_until(lambda: remove_nodes_concurrently() >= 2, "two nodes were removed")


def test_scrub_verifies_and_gc_reclaims_a_purged_disk(start_cluster):
    cluster = start_cluster("--no-erasure-coding")
    write_random_disk(cluster, size_bytes=32 * MEBIBYTE)
    for number in range(3):
        cluster.run("disk", "create", f"clone-{number}", "--from", "disk")
    scrub = cluster.run_json("cluster", "scrub")
    assert scrub["checked_bytes"] >= 96 * MEBIBYTE and scrub["corrupt_copies"] == 0
    assert 3.5 < wait_until(lambda: cluster.get_status()["dedup_ratio"], "there was a ratio") <= 4
    for disk in cluster.run_json("disk", "list"):
        cluster.run("disk", "delete", disk["name"])
        cluster.run("disk", "purge", disk["name"], "--yes")
    wait_until(lambda: cluster.run("cluster", "gc") and
               cluster.get_status()["stored_bytes"] < 8 * MEBIBYTE, "the store was nearly empty")


def test_nodes_serve_metrics_and_health(cluster):
    write_random_disk(cluster)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    url = f"http://127.0.0.1:{cluster.base_port + METRICS_PORT_OFFSET}"
    assert opener.open(f"{url}/health").read() == b"ok\n"
    assert b"\nvarve_" in opener.open(f"{url}/metrics").read()


def test_gateway_beyond_loopback_needs_an_explicit_setting(cluster):
    # The gateway does not recognize this form as loopback, so a test failure exposes nothing.
    address = f"[::ffff:127.0.0.1]:{cluster.base_port + 600}"
    result = cluster.run("gateway", "--listen", address, check=False)
    assert "--plaintext" in result.stderr
