"""A command resolves each name once, and reports name disks unambiguously."""

import nbd
import pytest

from local_cluster import MEBIBYTE, LocalCluster, format_uri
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
