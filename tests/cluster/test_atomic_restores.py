"""`restore-many` applies all lines or none, whenever its command or a node ends.

Each test holds for any timing of its fault. The simulator's tests cover every step in turn.
"""

import contextlib
import json
import os
import signal
import subprocess

import pytest

from local_cluster import (BINARY, DEFAULT_SIGNALS_PREFIX, MEBIBYTE, TIMEOUT, LocalCluster,
                           wait_until)
from nbd_client import NbdClient
from test_node_start import replace_node_setting
from test_reused_names import create_written_disk, read_start

pytestmark = pytest.mark.xdist_group("atomic_restores")

LINE_COUNT = 1000


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster("--threads", 1) as shared_cluster:
        shared_cluster.start()
        yield shared_cluster


def write_list(directory, lines):
    (directory / "list").write_text("\n".join(lines))
    return directory / "list"


def list_names(cluster, prefix):
    return [disk["name"] for disk in cluster.run_json("disk", "list")
            if disk["name"].startswith(f"{prefix}-")]


def read_results(directory):
    return [json.loads(line) for line in (directory / "output").read_text().splitlines()]


def get_state(cluster, operation_id):
    """Returns None until the operation has begun."""
    result = cluster.run("operation", "show", operation_id, "--json", check=False)
    return json.loads(result.stdout)["state"] if result.returncode == 0 else None


@contextlib.contextmanager
def start_restore_many(cluster, directory, lines):
    """Yields the process and its operation's id, once the operation has begun."""
    with open(directory / "output", "w") as output, subprocess.Popen(
            [*DEFAULT_SIGNALS_PREFIX, BINARY, "disk", "restore-many", write_list(directory, lines),
             "--in-place", "--json"],
            stdout=output, stderr=subprocess.PIPE, env=cluster.environment) as process:
        try:
            operation_id = json.loads(process.stderr.readline())["operation"]
            wait_until(lambda: get_state(cluster, operation_id), "the operation began")
            yield process, operation_id
        except BaseException:
            process.kill()  # Popen would wait for it without a timeout.
            raise


def find_executor(cluster, operation_id):
    [record, *_] = [record for record in cluster.run_json("cluster", "audit")
                    if operation_id in record["change"]]
    return cluster.nodes[record["node"]]


def make_clone_lines(source_name):
    return [f"{source_name}-{index}={source_name}@1" for index in range(LINE_COUNT)]


def test_restore_many_that_is_killed_applies_all_lines_or_none(cluster, tmp_path):
    create_written_disk(cluster, "killed", b"first", b"later")
    lines = ["killed@0", *make_clone_lines("killed")]
    with start_restore_many(cluster, tmp_path, lines) as (process, operation_id):
        process.kill()
    assert len(list_names(cluster, "killed")) in (0, LINE_COUNT)
    wait_until(lambda: get_state(cluster, operation_id) == "committed", "the operation committed")
    assert len(list_names(cluster, "killed")) == LINE_COUNT
    assert read_start(cluster, f"killed-{LINE_COUNT - 1}", 5) == b"first"
    assert read_start(cluster, "killed", 5) == bytes(5)
    results = cluster.run_json("operation", "cancel", operation_id)["disks"]
    assert results[0] == {"name": "killed", "last_sequence": 3, "undo": "killed@2"}


@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGINT, signal.SIGTERM])
def test_interrupted_restore_many_reports_its_final_outcome(cluster, tmp_path, signal_number):
    name = signal_number.name.lower()
    create_written_disk(cluster, name, b"first")
    with start_restore_many(cluster, tmp_path, make_clone_lines(name)) as (process, operation_id):
        process.send_signal(signal_number)
        is_committed = process.wait(TIMEOUT) == 0
    assert get_state(cluster, operation_id) == ("committed" if is_committed else "aborted")
    assert len(list_names(cluster, name)) == (LINE_COUNT if is_committed else 0)
    if process.returncode >= 0:  # The signal can arrive while the process exits.
        codes = [result.get("code") for result in read_results(tmp_path)]
        assert codes == [None if is_committed else "aborted"] * LINE_COUNT


def test_each_signal_cancels_a_restore_many_that_cannot_commit(start_cluster, tmp_path):
    cluster = start_cluster(thread_count=1)
    cluster.create_disk("source", MEBIBYTE)
    # The new head needs three store nodes, and a change of etcd three nodes of any role.
    for node_id in (1, 2):
        cluster.run("node", "drain", node_id, "--wait")
        cluster.nodes[node_id].kill()
        replace_node_setting(cluster, "roles", ["server", "log"], node_id)
        cluster.start()
    cluster.nodes[3].kill()
    for signal_number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        with start_restore_many(cluster, tmp_path, ["new-0=source@0"]) as (process, _):
            process.send_signal(signal_number)
            assert process.wait(TIMEOUT) == 1
        assert [result["error"] for result in read_results(tmp_path)] == [
            "nothing was restored: the operation was cancelled"]
    cluster.start()
    assert list_names(cluster, "new") == []


def test_cancellation_of_an_unknown_id_reports_no_abort(cluster):
    for command in ("cancel", "show"):
        result = cluster.run_json("operation", command, "0123456789abcdef")
        assert result["state"] == "not_started" and "mistyped" in result["error"]


def test_restore_many_survives_its_executor_and_an_owner(start_cluster, tmp_path):
    cluster = start_cluster(thread_count=1)
    create_written_disk(cluster, "vm", b"first", b"later")
    cluster.run("disk", "restore-many", write_list(tmp_path, make_clone_lines("vm")))
    names = list_names(cluster, "vm")
    for name in names[::50]:
        with NbdClient(cluster.nodes[1].address, name) as client:
            client.write(0, b"later")
    lines = [f"{name}@0" for name in names]
    with start_restore_many(cluster, tmp_path, lines) as (process, operation_id):
        for node in {find_executor(cluster, operation_id), cluster.nodes[1]}:
            node.kill()
        assert process.wait(TIMEOUT) == 0, process.stderr.read()
    assert not any("already final" in record["result"]
                   for record in cluster.run_json("cluster", "audit"))
    cluster.start()
    assert [result["last_sequence"] for result in read_results(tmp_path)] == [
        2 if index % 50 == 0 else 1 for index in range(LINE_COUNT)]
    assert {read_start(cluster, name, 5) for name in names[::25]} == {b"first"}


def test_line_that_fails_after_the_checks_changes_and_fences_nothing(cluster, tmp_path):
    for name in ("open", "written", "hidden"):
        create_written_disk(cluster, name, b"first", b"later")
    cluster.run("disk", "delete", "hidden")
    address = cluster.nodes[1].address
    with NbdClient(address, "open") as reader, NbdClient(address, "written") as writer:
        writer.write(0, b"guest")
        list_path = write_list(tmp_path, ["open@1", "hidden=open@0", "written@1"])
        result = cluster.run("disk", "restore-many", list_path, "--in-place", check=False)
        assert result.returncode == 1 and "--force" in result.stderr.partition("line 3 ")[2]
        assert reader.read(0, 5) == b"later"
        reader.write(0, b"guest")
        writer.write(0, b"again")
    cluster.run("disk", "undelete", "hidden")
    assert read_start(cluster, "hidden", 5) == b"later"
    assert [entry["op"] for entry in cluster.read_log("open")] == ["write"] * 3


def test_sigterm_ends_restore_many_during_an_etcd_outage(start_cluster, tmp_path):
    cluster = start_cluster(thread_count=1)
    cluster.create_disk("source", MEBIBYTE)
    etcd_pids = [member["pid"] for member in cluster.get_status()["etcd_members"]]
    lines = [f"new-{index}=source@0" for index in range(3000)]
    with start_restore_many(cluster, tmp_path, lines) as (process, operation_id):
        try:
            for pid in etcd_pids:
                os.kill(pid, signal.SIGSTOP)
            process.terminate()
            process.wait(110)
        finally:
            for pid in etcd_pids:
                os.kill(pid, signal.SIGCONT)
    wait_until(lambda: cluster.run("operation", "cancel", operation_id, check=False).stdout,
               "the operation was decided")
    is_committed = get_state(cluster, operation_id) == "committed"
    assert len(list_names(cluster, "new")) == (len(lines) if is_committed else 0)
