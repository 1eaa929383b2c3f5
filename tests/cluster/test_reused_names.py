"""A command resolves each name once, and reports name disks unambiguously."""

import contextlib
import fcntl
import json
import os
import re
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


@contextlib.contextmanager
def block_restore_many(cluster, directory, lines):
    """Blocks the command at its first result, before it has begun the last lines.

    Yields a list that afterwards has the results of the command, which must fail.
    """
    (directory / "list").write_text("\n".join(lines))
    reader, writer = os.pipe()
    os.write(writer, b"\n" * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
    results = []
    with open(reader) as output, subprocess.Popen(
            [BINARY, "disk", "restore-many", directory / "list", "--in-place", "--json"],
            stdout=writer, env=cluster.environment) as process:
        os.close(writer)
        try:
            yield results
        finally:
            results.extend(json.loads(line) for line in output.read().split("\n") if line)
        assert process.wait(TIMEOUT) == 1


def list_names(cluster, prefix):
    return sorted(disk["name"] for disk in cluster.run_json("disk", "list")
                  if disk["name"].startswith(prefix))


def test_restore_many_applies_no_line_if_one_fails_after_the_checks(cluster, tmp_path):
    create_written_disk(cluster, "atomic", b"first", b"later")
    cluster.create_disk("atomic-source", MEBIBYTE)
    lines = ["atomic@1", *(f"atomic-{index}=atomic-source@0" for index in range(60))]
    with block_restore_many(cluster, tmp_path, lines) as results:
        wait_until(lambda: len(list_names(cluster, "atomic")) > 2, "a line was applied")
        cluster.create_disk("atomic-59", MEBIBYTE)
    assert [result["name"] for result in results if "error" in result] == ["atomic-59"]
    assert read_start(cluster, "atomic", 5) == b"later"
    assert list_names(cluster, "atomic") == ["atomic", "atomic-59", "atomic-source"]


def test_restore_many_reverts_restores_in_place_except_over_later_writes(cluster, tmp_path):
    names = [f"undone-{index}" for index in range(44)]
    for name in names:
        create_written_disk(cluster, name, b"first", b"later")

    def find_restored_name():
        return next((re.search("undone-[0-9]+", record["change"])[0]
                     for record in cluster.run_json("cluster", "audit")
                     if re.match("restore.*undone", record["change"]) and record["result"] == "ok"),
                    None)

    with block_restore_many(cluster, tmp_path, [f"{name}@1" for name in names]) as results:
        written_name = wait_until(find_restored_name, "a line was applied")
        with NbdClient(cluster.nodes[1].address, written_name) as client:
            client.write(0, b"guest")
        cluster.run("disk", "delete", names[-1])
    assert [result["name"] for result in results if "error" in result] == [names[-1], written_name]
    assert any(result.get("reverted") for result in results)
    for name in names[:-1]:
        assert read_start(cluster, name, 5) == (b"guest" if name == written_name else b"later")

    undo_line = next(result["undo"] for result in results if result["name"] == written_name)
    (tmp_path / "undo").write_text(undo_line)
    cluster.run("disk", "restore-many", tmp_path / "undo", "--in-place")
    assert read_start(cluster, written_name, 5) == b"later"
