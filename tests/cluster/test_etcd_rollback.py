"""Nodes refuse an etcd that was restored from an older `etcdctl snapshot`, and lose nothing."""

import contextlib
import json
import os
import shutil
import signal
import struct
import subprocess
from pathlib import Path

import pytest

from etcd_client import run_etcdctl
from local_cluster import MEBIBYTE, is_listening, run_program, wait_until
from nbd_client import NbdClient, read_export
from test_foreign_etcd import get_member_addresses, kill_member

REFUSAL = "etcd has lost changes"
RESTORE_SETTINGS = ("name", "data-dir", "initial-cluster", "initial-cluster-token",
                    "initial-advertise-peer-urls")


def get_etcdctl_options(cluster):
    return [f"--endpoints={get_member_addresses(cluster, [0])[0]}"]


def save_snapshot(cluster):
    path = cluster.scratch_directory / "snapshot.db"
    run_etcdctl(get_etcdctl_options(cluster), "snapshot", "save", path)
    return path


def write_disk(cluster, name):
    contents = os.urandom(MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, name) as client:
        client.write(0, contents)
    return contents


def wait_until_progress_is_saved(cluster):
    reply = run_etcdctl(get_etcdctl_options(cluster), "get", "absent", "--write-out=json")
    revision = json.loads(reply)["header"]["revision"]

    def has_saved_revision(node):
        magic, version, saved_revision = struct.unpack_from(
            "<4sIq", (node.directory / "etcd_progress").read_bytes())
        assert (magic, version) == (b"VREP", 1)
        return saved_revision >= revision

    wait_until(lambda: all(map(has_saved_revision, cluster.nodes.values())),
               f"every node had saved revision={revision}")


def delete_progress(node):
    (node.directory / "etcd_progress").unlink()
    shutil.rmtree(node.directory / "metadata_journal")


def kill_nodes(cluster):
    for node in cluster.nodes.values():
        node.kill()


@contextlib.contextmanager
def run_restored_etcd(cluster, members, snapshot_path):
    """Replaces members by one etcd that starts from snapshot_path. Their own data is kept."""
    for member in members:
        kill_member(member)
    addresses = [member["endpoint"].removeprefix("http://") for member in members]
    wait_until(lambda: not any(map(is_listening, addresses)), "the addresses were free")
    configs = [json.loads((Path(member["data_directory"]).parent / "etcd.yaml").read_text())
               for member in members]
    processes = []
    try:
        for index, settings in enumerate(configs):
            settings["initial-cluster"] = ",".join(
                f"{config['name']}={config['initial-advertise-peer-urls']}" for config in configs)
            directory = cluster.scratch_directory / f"restored-{index}"
            directory.mkdir()
            settings["data-dir"] = str(directory / "data")
            (directory / "etcd.yaml").write_text(json.dumps(settings))
            run_program("etcdctl", "snapshot", "restore", snapshot_path,
                        *(f"--{key}={settings[key]}" for key in RESTORE_SETTINGS))
            with open(directory / "etcd.log", "wb") as log:
                processes.append(subprocess.Popen(["etcd", "--config-file", "etcd.yaml"],
                                                  cwd=directory, stdout=log, stderr=log))
        run_etcdctl([f"--endpoints={addresses[0]}"], "endpoint", "health")
        yield
    finally:
        for process in processes:
            process.kill()
            process.wait()
    wait_until(lambda: not any(map(is_listening, addresses)), "the addresses were free")


@contextlib.contextmanager
def run_nodes(cluster):
    """Starts the nodes without `cluster up`, which would also start the original members."""
    processes = [cluster.spawn(f"restarted-{node_id}", "node", "run", "--id", node_id)
                 for node_id in cluster.nodes]
    yield
    assert all(process.poll() is None for process in processes)
    for process in processes:
        process.kill()
        process.wait()


def read_status(cluster):
    return json.loads(cluster.run("cluster", "status", "--json", check=False).stdout)


def check_refusal(cluster):
    def has_refused(node):
        with contextlib.suppress(OSError):
            return REFUSAL in str(node.fetch_page("/health"))

    wait_until(lambda: all(map(has_refused, cluster.nodes.values())), "every node refused etcd")
    status = read_status(cluster)
    assert status["health"] == "unavailable" and REFUSAL in str(status["wait_reasons"])
    for arguments in (("disk", "info", "web"), ("disk", "delete", "web"), ("cluster", "gc")):
        result = cluster.run(*arguments, check=False)
        assert result.returncode != 0 and REFUSAL in result.stderr, arguments


@pytest.mark.parametrize("restarts_nodes", [False, True])
def test_older_snapshot_is_refused_until_the_newest_data_returns(cluster, restarts_nodes):
    members = cluster.get_status()["etcd_members"]
    cluster.create_disk("web", MEBIBYTE)
    write_disk(cluster, "web")
    snapshot_path = save_snapshot(cluster)
    cluster.create_disk("newer", MEBIBYTE)
    contents = {name: write_disk(cluster, name) for name in ("web", "newer")}
    cluster.wait_until_folded()
    wait_until_progress_is_saved(cluster)
    if restarts_nodes:
        kill_nodes(cluster)
    with run_restored_etcd(cluster, members, snapshot_path):
        with run_nodes(cluster) if restarts_nodes else contextlib.nullcontext():
            check_refusal(cluster)
    cluster.start()
    cluster.wait_until_healthy()
    assert {name: read_export(cluster.nodes[2].address, name) for name in contents} == contents


def test_one_member_that_runs_from_an_older_snapshot_is_passed_over(cluster):
    members = cluster.get_status()["etcd_members"]
    snapshot_path = save_snapshot(cluster)
    cluster.create_disk("web", MEBIBYTE)
    contents = write_disk(cluster, "web")
    wait_until_progress_is_saved(cluster)
    with run_restored_etcd(cluster, members[4:], snapshot_path):
        kill_nodes(cluster)
        with run_nodes(cluster):
            wait_until(lambda: read_status(cluster)["health"] != "unavailable", "the nodes served")
            for index in range(10):
                cluster.create_disk(f"disk-{index}", MEBIBYTE)
            assert len(cluster.run_json("disk", "list")) == 11
            assert read_export(cluster.nodes[2].address, "web") == contents
            assert read_status(cluster)["etcd_members"][4]["state"] == "down"


@contextlib.contextmanager
def pause_members(members):
    try:
        for member in members:
            os.kill(member["pid"], signal.SIGSTOP)
        yield
    finally:
        for member in members:
            os.kill(member["pid"], signal.SIGCONT)


def start_node(cluster, node_id):
    """Returns a function that reads the log of the new process."""
    cluster.spawn(f"restarted-{node_id}", "node", "run", "--id", node_id)
    return (cluster.scratch_directory / f"restarted-{node_id}.log").read_text


def test_node_without_progress_leaves_an_older_member_for_the_others(cluster):
    members = cluster.get_status()["etcd_members"]
    snapshot_path = save_snapshot(cluster)
    cluster.create_disk("web", MEBIBYTE)
    wait_until_progress_is_saved(cluster)
    cluster.nodes[5].kill()
    delete_progress(cluster.nodes[5])
    with run_restored_etcd(cluster, members[4:], snapshot_path):
        with pause_members(members[:4]):
            read_log = start_node(cluster, 5)
            wait_until(lambda: "etcd_refused" in read_log(), "node 5 refused the older member")
        wait_until(lambda: "node_ready" in read_log(), "node 5 was ready")


def test_new_node_does_not_join_an_older_member(cluster):
    members = cluster.get_status()["etcd_members"]
    snapshot_path = save_snapshot(cluster)
    cluster.create_disk("web", MEBIBYTE)
    (cluster.directory / "node-6").mkdir()
    with open(cluster.directory / "cluster.toml", "a") as config:
        config.write(f'\n[[node]]\nid = 6\nhost = "127.0.0.1"\nport = {cluster.base_port + 40}\n'
                     'data_directories = ["node-6"]\nthreads = 1\n')
    with run_restored_etcd(cluster, members[:1], snapshot_path):
        with pause_members(members[1:]):
            read_log = start_node(cluster, 6)
            wait_until(lambda: "waiting_for_etcd" in read_log() or "etcd_refused" in read_log(),
                       "node 6 had asked the older member")
        wait_until(lambda: "node_ready" in read_log(), "node 6 was ready")


def test_snapshot_of_a_stopped_cluster_is_accepted(cluster):
    members = cluster.get_status()["etcd_members"]
    cluster.create_disk("web", MEBIBYTE)
    contents = write_disk(cluster, "web")
    kill_nodes(cluster)
    # A member's snapshot has only what it has applied, which a write through it completes.
    run_etcdctl(get_etcdctl_options(cluster), "put", "unrelated", "")
    with run_restored_etcd(cluster, members, save_snapshot(cluster)), run_nodes(cluster):
        wait_until(lambda: read_status(cluster)["health"] == "ok", "the health was ok")
        assert read_export(cluster.nodes[2].address, "web") == contents


def test_older_snapshot_is_accepted_once_every_progress_file_is_deleted(cluster):
    members = cluster.get_status()["etcd_members"]
    cluster.create_disk("web", MEBIBYTE)
    contents = write_disk(cluster, "web")
    cluster.wait_until_folded()
    snapshot_path = save_snapshot(cluster)
    cluster.create_disk("newer", MEBIBYTE)
    wait_until_progress_is_saved(cluster)
    kill_nodes(cluster)
    for node in cluster.nodes.values():
        delete_progress(node)
    with run_restored_etcd(cluster, members, snapshot_path), run_nodes(cluster):
        path = cluster.scratch_directory / "web.raw"
        wait_until(lambda: cluster.run("disk", "export", "web", path, check=False).returncode == 0,
                   "the disk was exported")
        assert path.read_bytes() == contents
