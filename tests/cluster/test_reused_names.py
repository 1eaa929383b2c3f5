"""A command resolves each name once, and reports name disks unambiguously."""

import contextlib
import fcntl
import json
import os
import re
import signal
import subprocess

import nbd
import pytest

from local_cluster import (BINARY, DEFAULT_SIGNALS_PREFIX, MEBIBYTE, TIMEOUT, LocalCluster,
                           format_uri, wait_until)
from nbd_client import NbdClient, read_export
from test_client_reconnection import try_write

pytestmark = pytest.mark.xdist_group("reused_names")

LINE_COUNT = 45  # More than `restore-many` applies at once.


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster("--threads", 1) as shared_cluster:
        shared_cluster.start()
        yield shared_cluster


def create_written_disk(cluster, name, *texts):
    cluster.create_disk(name, MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, name) as client:
        for text in texts:
            client.write(0, text)
    return f"{name}:{cluster.get_disk_info(name)['id']}"


def read_start(cluster, export_name, length):
    return read_export(cluster.nodes[2].address, export_name)[:length]


def test_restore_many_reads_the_deleted_disk_whose_name_an_earlier_line_takes(cluster, tmp_path):
    create_written_disk(cluster, "web", b"first", b"later")
    cluster.run("disk", "delete", "web")
    cluster.create_disk("filler", MEBIBYTE)
    # More lines than the command applies at once, so that the last one follows the first.
    lines = ["web=web@2", *(f"filler-{index}=filler@0" for index in range(120)), "web-0=web@0",
             "web-1=web@1"]
    (tmp_path / "list").write_text("\n".join(lines))
    cluster.run("disk", "restore-many", tmp_path / "list")
    assert [read_start(cluster, name, 5) for name in ("web-0", "web-1", "web")] == [
        bytes(5), b"first", b"later"]


def test_canonical_name_of_a_past_state_denotes_the_same_disk(cluster):
    qualified_name = create_written_disk(cluster, "vm", b"old")
    cluster.run("disk", "delete", "vm")
    create_written_disk(cluster, "vm", b"new")
    handle = nbd.NBD()
    handle.set_full_info(True)
    handle.connect_uri(format_uri(cluster.nodes[1].address, f"{qualified_name}@1"))
    assert read_start(cluster, handle.get_canonical_export_name(), 3) == b"old"


def test_uri_of_a_deleted_disk_opens_its_last_state(cluster):
    qualified_name = create_written_disk(cluster, "mail", b"old")
    cluster.run("disk", "delete", "mail")
    create_written_disk(cluster, "mail", b"new")
    handle = nbd.NBD()
    handle.connect_uri(cluster.get_disk_info(qualified_name)["nbd_uri"])
    assert handle.is_read_only() and handle.pread(512, 0).startswith(b"old")


def test_purge_of_a_damaged_disk_refuses_a_name_that_several_disks_have(cluster):
    qualified_name = create_written_disk(cluster, "db", b"old")
    cluster.run("disk", "delete", "db")
    create_written_disk(cluster, "db", b"new")
    result = cluster.run("disk", "purge", "db", "--yes", "--damaged", check=False)
    assert result.returncode == 1 and qualified_name in result.stderr
    cluster.run("disk", "purge", qualified_name, "--yes", "--damaged")
    assert read_start(cluster, "db", 3) == b"new"
    assert qualified_name not in cluster.run("disk", "list", "--deleted").stdout


@contextlib.contextmanager
def start_blocked_restore_many(cluster, directory):
    """Yields the process, and its standard error, which blocks it at its first applied line."""
    reader, writer = os.pipe()
    os.write(writer, b"\n" * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
    with open(directory / "output", "w") as output, subprocess.Popen(
            [*DEFAULT_SIGNALS_PREFIX, BINARY, "disk", "restore-many", directory / "list",
             "--in-place", "--json"],
            stdout=output, stderr=writer, env=cluster.environment) as process:
        os.close(writer)
        with open(reader) as diagnostics:
            yield process, diagnostics


def run_restore_many_with_a_late_failure(cluster, directory, prefix, lines,
                                         before_failure=lambda: None):
    """Adds a last line, whose name it takes after the checks and after calling before_failure.

    Returns the result of each line, by name.
    """
    cluster.create_disk(f"{prefix}-source", MEBIBYTE)
    lines = [*lines, f"{prefix}-last={prefix}-source@0"]
    (directory / "list").write_text("\n".join(lines))
    with start_blocked_restore_many(cluster, directory) as (process, diagnostics):
        try:
            before_failure()
            cluster.create_disk(f"{prefix}-last", MEBIBYTE)
        finally:
            provisional_lines = diagnostics.read().split()
        assert process.wait(TIMEOUT) == 1
    assert any("provisional" in line for line in provisional_lines)
    results = [json.loads(line) for line in (directory / "output").read_text().splitlines()]
    assert len(results) == len(lines) and results[-1]["code"] == "already_exists"
    return {result["name"]: result for result in results}


def list_names(cluster, prefix):
    return [disk["name"] for disk in cluster.run_json("disk", "list")
            if re.fullmatch(rf"{prefix}-\d+", disk["name"])]


def wait_for_created_disk(cluster, prefix):
    return wait_until(lambda: list_names(cluster, prefix), "a line was applied")[0]


def find_restored_disk(cluster, names):
    """Reads each disk's past state, which attaches no client to the disk."""
    return next((name for name in names if read_start(cluster, f"{name}@now", 5) == b"first"), None)


def create_disks_to_restore(cluster, directory, prefix):
    """Returns their names. Each has the states "first" and "later"."""
    names = [f"{prefix}-{index}" for index in range(LINE_COUNT)]
    create_written_disk(cluster, prefix, b"first")
    (directory / "clones").write_text("\n".join(f"{name}={prefix}@1" for name in names))
    cluster.run("disk", "restore-many", directory / "clones")
    for name in names:
        with NbdClient(cluster.nodes[1].address, name) as client:
            client.write(0, b"later")
    return names


def test_restore_many_keeps_a_disk_that_was_written_before_a_late_failure(cluster, tmp_path):
    names = create_disks_to_restore(cluster, tmp_path, "undone")
    written_names = []

    def write_restored_disk():
        written_names.append(
            wait_until(lambda: find_restored_disk(cluster, names), "a line was applied"))
        with NbdClient(cluster.nodes[1].address, written_names[0]) as client:
            client.write(5, b"guest")

    results = run_restore_many_with_a_late_failure(
        cluster, tmp_path, "undone", [f"{name}@0" for name in names], write_restored_disk)
    assert [name for name, result in results.items() if "error" not in result] == written_names
    [name] = written_names
    assert "has changed" in results[name]["revert_error"]
    assert read_start(cluster, name, 10) == b"firstguest"
    (tmp_path / "undo").write_text(results[name]["undo"])
    cluster.run("disk", "restore-many", tmp_path / "undo", "--in-place")
    assert {read_start(cluster, name, 5) for name in names} == {b"later"}


def test_restore_many_leaves_a_disk_with_an_attached_reader_after_a_late_failure(cluster, tmp_path):
    clients = {}
    with contextlib.ExitStack() as stack:
        def attach_reader():
            name = wait_for_created_disk(cluster, "booted")
            clients[name] = stack.enter_context(NbdClient(cluster.nodes[1].address, name))
            assert clients[name].read(0, 5) == bytes(5)

        lines = [f"booted-{index}=booted-source@0" for index in range(LINE_COUNT)]
        results = run_restore_many_with_a_late_failure(cluster, tmp_path, "booted", lines,
                                                       attach_reader)
        [(name, client)] = clients.items()
        client.write(0, b"guest")
        assert client.read(0, 5) == b"guest"
    assert [name for name, result in results.items() if "error" not in result] == [name]
    assert list_names(cluster, "booted") == [name]


def test_restore_many_applies_no_line_if_one_fails_after_the_checks(cluster, tmp_path):
    names = create_disks_to_restore(cluster, tmp_path, "atomic")
    lines = [line for index, name in enumerate(names)
             for line in (f"{name}@0", f"atomic-new-{index}={name}@0")]
    results = run_restore_many_with_a_late_failure(
        cluster, tmp_path, "atomic", lines, lambda: wait_until(
            lambda: list_names(cluster, "atomic-new") or find_restored_disk(cluster, names),
            "a line was applied"))
    assert all("error" in result for result in results.values())
    assert {read_start(cluster, name, 5) for name in names} == {b"later"}
    assert list_names(cluster, "atomic-new") == []


def test_restore_many_keeps_a_line_whose_restore_has_fenced_a_client(cluster, tmp_path):
    create_written_disk(cluster, "fenced", b"first", b"later")
    lines = ["fenced@1", *(f"fenced-{index}=fenced-source@0" for index in range(LINE_COUNT))]
    with NbdClient(cluster.nodes[1].address, "fenced") as client:
        assert client.read(0, 5) == b"later"
        results = run_restore_many_with_a_late_failure(
            cluster, tmp_path, "fenced", lines, lambda: wait_for_created_disk(cluster, "fenced"))
        assert [name for name, result in results.items() if "error" not in result] == ["fenced"]
        assert "a client may have had" in results["fenced"]["revert_error"]
        assert client.read(0, 5) == b"first"


def test_reverted_line_keeps_the_fence_of_an_earlier_restore(start_cluster, tmp_path):
    cluster = start_cluster(thread_count=1)
    create_written_disk(cluster, "disk", b"first")
    [relay, node, *_] = cluster.list_other_nodes(cluster.get_owner("disk"))
    with NbdClient(relay.address, "disk") as client:
        client.write(0, b"later")
        cluster.run("disk", "restore", "disk", "--sequence", 1, "--in-place", "--force")
        relay.kill()
    cluster.start()
    assert not try_write(node.address, b"stale")
    lines = ["disk@0", *(f"disk-{index}=disk-source@0" for index in range(LINE_COUNT))]
    results = run_restore_many_with_a_late_failure(
        cluster, tmp_path, "disk", lines, lambda: wait_for_created_disk(cluster, "disk"))
    assert "error" not in results["disk"] or not try_write(node.address, b"stale")


def test_revert_of_restore_many_hides_no_deleted_disk(cluster, tmp_path):
    create_written_disk(cluster, "hidden", b"first")
    cluster.run("disk", "delete", "hidden")
    lines = ["hidden=hidden-source@0",
             *(f"hidden-{index}=hidden-source@0" for index in range(LINE_COUNT))]
    results = run_restore_many_with_a_late_failure(
        cluster, tmp_path, "hidden", lines, lambda: wait_for_created_disk(cluster, "hidden"))
    assert [name for name, result in results.items() if "error" not in result] == ["hidden"]
    assert "would hide" in results["hidden"]["revert_error"]
    assert cluster.run("disk", "undelete", "hidden", check=False).returncode == 1


@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGINT, signal.SIGTERM])
def test_interrupted_restore_many_reverts_its_lines(cluster, tmp_path, signal_number):
    name = signal_number.name.lower()
    cluster.create_disk(name, MEBIBYTE)
    (tmp_path / "list").write_text("\n".join(f"{name}-{index}={name}@0"
                                             for index in range(LINE_COUNT)))
    with start_blocked_restore_many(cluster, tmp_path) as (process, diagnostics):
        wait_for_created_disk(cluster, name)
        process.send_signal(signal_number)
        assert "0 stay applied and 0 may be applied" in diagnostics.read()
        assert process.wait(TIMEOUT) == 1
    results = [json.loads(line) for line in (tmp_path / "output").read_text().splitlines()]
    assert len(results) == LINE_COUNT
    assert all("the command was interrupted" in result["error"] for result in results)
    assert list_names(cluster, name) == []


def test_sigterm_ends_restore_many_during_an_etcd_outage(start_cluster, tmp_path):
    cluster = start_cluster(thread_count=1)
    cluster.create_disk("source", MEBIBYTE)
    (tmp_path / "list").write_text("\n".join(f"new-{index}=source@0" for index in range(3000)))
    etcd_pids = [member["pid"] for member in cluster.get_status()["etcd_members"]]
    process = cluster.spawn("restore", "disk", "restore-many", tmp_path / "list")
    log_path = cluster.scratch_directory / "restore.log"
    wait_until(lambda: log_path.read_text().count("\n") >= 400, "400 lines were applied")
    try:
        for pid in etcd_pids:
            os.kill(pid, signal.SIGSTOP)
        process.terminate()
        process.wait(110)  # One round of restores and one of reverts time out in about 55 s.
    finally:
        for pid in etcd_pids:
            os.kill(pid, signal.SIGCONT)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the command itself reverts its lines")
def test_restore_many_that_is_killed_applies_all_lines_or_none(cluster, tmp_path):
    cluster.create_disk("killed", MEBIBYTE)
    (tmp_path / "list").write_text("\n".join(f"killed-{index}=killed@0"
                                             for index in range(LINE_COUNT)))
    with start_blocked_restore_many(cluster, tmp_path) as (process, _):
        wait_for_created_disk(cluster, "killed")
        process.kill()
    assert len(list_names(cluster, "killed")) in (0, LINE_COUNT)
