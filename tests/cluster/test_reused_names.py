"""A command resolves each name once, and reports name disks unambiguously."""

import contextlib
import fcntl
import json
import os
import subprocess

import nbd
import pytest

from local_cluster import BINARY, MEBIBYTE, TIMEOUT, LocalCluster, format_uri, wait_until
from nbd_client import NbdClient, read_export

pytestmark = pytest.mark.xdist_group("reused_names")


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


def run_restore_many_with_a_late_failure(cluster, directory, prefix, before_failure=lambda: None):
    """Calls before_failure after the checks, and then takes the last line's name.

    Returns the result of each line, by name.
    """
    create_written_disk(cluster, prefix, b"first", b"later")
    cluster.create_disk(f"{prefix}-source", MEBIBYTE)
    lines = [f"{prefix}@1", *(f"{prefix}-{index}={prefix}-source@0" for index in range(60))]
    (directory / "list").write_text("\n".join(lines))
    # A full pipe blocks the command at its first result, before it has begun the last lines.
    reader, writer = os.pipe()
    os.write(writer, b"\n" * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
    with open(reader) as output, subprocess.Popen(
            [BINARY, "disk", "restore-many", directory / "list", "--in-place", "--json"],
            stdout=writer, env=cluster.environment) as process:
        os.close(writer)
        try:
            wait_until(lambda: len([disk for disk in cluster.run_json("disk", "list")
                                    if disk["name"].startswith(prefix)]) > 2, "a line was applied")
            before_failure()
            cluster.create_disk(f"{prefix}-59", MEBIBYTE)
        finally:
            results = [json.loads(line) for line in output.read().split("\n") if line]
        assert process.wait(TIMEOUT) == 1
    return {result["name"]: result for result in results}


def test_restore_many_reports_a_late_failure_and_how_to_undo_the_rest(cluster, tmp_path):
    results = run_restore_many_with_a_late_failure(cluster, tmp_path, "undone")
    assert len(results) == 61
    assert [name for name, result in results.items() if "error" in result] == ["undone-59"]
    (tmp_path / "undo").write_text(results["undone"]["undo"])
    cluster.run("disk", "restore-many", tmp_path / "undo", "--in-place")
    assert read_start(cluster, "undone", 5) == b"later"


def test_restore_many_leaves_a_disk_with_an_attached_reader_after_a_late_failure(cluster, tmp_path):
    clients = []
    with contextlib.ExitStack() as stack:
        def attach_reader():
            name = next(disk["name"] for disk in cluster.run_json("disk", "list")
                        if disk["name"].startswith("booted-") and disk["name"] != "booted-source")
            clients.append(stack.enter_context(NbdClient(cluster.nodes[1].address, name)))
            assert clients[0].read(0, 5) == bytes(5)

        run_restore_many_with_a_late_failure(cluster, tmp_path, "booted", attach_reader)
        clients[0].write(0, b"guest")
        assert clients[0].read(0, 5) == b"guest"


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="no transaction spans the owners of several disks")
def test_restore_many_applies_no_line_if_one_fails_after_the_checks(cluster, tmp_path):
    run_restore_many_with_a_late_failure(cluster, tmp_path, "atomic")
    assert read_start(cluster, "atomic", 5) == b"later"
