"""Unmodified NBD clients, at the owner, through a relay and through the gateway."""

import json
import random

import nbd
import pytest

from local_cluster import MEBIBYTE, REPOSITORY, format_uri, run_program
from nbd_client import NbdClient

DISK_SIZE = 64 * MEBIBYTE


@pytest.fixture(params=["owner", "relay", "gateway"])
def address(request, cluster):
    """An address that serves "disk". An open connection keeps node 1 its owner."""
    cluster.create_disk("disk", DISK_SIZE)
    with NbdClient(cluster.nodes[1].address, "disk", may_return=False):
        if request.param == "gateway":
            yield cluster.start_gateway(uses_tcp=True)
        else:
            yield cluster.nodes[1 if request.param == "owner" else 2].address
        assert cluster.get_disk_info("disk")["owner"] == 1


def test_libnbd_shuts_down_after_it_was_probed_while_idle(address):
    """Each handshake probes the origin's open connections with a byte of their next reply."""
    handles = [nbd.NBD() for _ in range(4)]
    for index, handle in enumerate(handles):
        handle.set_request_structured_replies(index % 2 == 0)
        handle.connect_uri(format_uri(address, "disk"))
    for handle in handles:
        handle.shutdown()


def test_qemu_img_and_nbdcopy_preserve_ext4_image(cluster, address):
    uri = format_uri(address, "disk")
    image_path = cluster.scratch_directory / "ext4.img"
    run_program("/sbin/mke2fs", "-q", "-t", "ext4", "-d", REPOSITORY / "src", image_path,
                f"{DISK_SIZE // 1024}k")
    run_program("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image_path, uri)
    run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", image_path, uri)

    copy_path = cluster.scratch_directory / "copy.img"
    run_program("nbdcopy", uri, copy_path)
    run_program("cmp", image_path, copy_path)
    run_program("/sbin/e2fsck", "-f", "-n", copy_path)

    sequence = cluster.get_disk_info("disk")["last_sequence"]
    copy_path.write_bytes(random.Random(1).randbytes(DISK_SIZE))
    run_program("nbdcopy", copy_path, uri)
    run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", copy_path, uri)
    run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", image_path,
                format_uri(address, f"disk@{sequence}"))


def test_nbdinfo_maps_written_and_trimmed_ranges(cluster, address):
    uri = format_uri(address, "disk")
    handle = nbd.NBD()
    handle.connect_uri(uri)
    handle.pwrite(b"x" * 3 * MEBIBYTE, MEBIBYTE)
    handle.trim(MEBIBYTE, 2 * MEBIBYTE)
    handle.shutdown()

    def read_data_ranges(map_uri):
        extents = json.loads(run_program("nbdinfo", "--map", "--json", map_uri).stdout)
        assert sum(extent["length"] for extent in extents) == DISK_SIZE
        return [(extent["offset"], extent["length"]) for extent in extents if extent["type"] == 0]

    assert read_data_ranges(uri) == [(MEBIBYTE, MEBIBYTE), (3 * MEBIBYTE, MEBIBYTE)]
    assert read_data_ranges(format_uri(address, "disk@1")) == [(MEBIBYTE, 3 * MEBIBYTE)]
    listing = json.loads(run_program("nbdinfo", "--list", "--json", f"nbd://{address}").stdout)
    assert [(export["export-name"], export["export-size"], export["can_multi_conn"])
            for export in listing["exports"]] == [("disk", DISK_SIZE, False)]


def test_fio_verifies_random_writes(cluster, address):
    output = run_program(
        "fio", "--name=verify", "--ioengine=nbd", f"--uri={format_uri(address, 'disk')}",
        "--rw=randwrite", "--bsrange=512-64k", "--iodepth=32", f"--size={DISK_SIZE}",
        "--verify=crc32c", "--verify_fatal=1", "--output-format=json",
        cwd=cluster.scratch_directory).stdout
    job = json.loads(output[output.index("{"):])["jobs"][0]
    assert job["error"] == 0
    assert job["read"]["total_ios"] == job["write"]["total_ios"] > 0
    assert cluster.get_disk_info("disk")["last_sequence"] == job["write"]["total_ios"]
