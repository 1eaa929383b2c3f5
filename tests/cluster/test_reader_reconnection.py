"""A process that reconnects to a read-only export reads the same state, or nothing."""

import contextlib
import errno

import pytest

from local_cluster import MEBIBYTE, wait_until
from nbd_client import NbdClient, NbdError
from test_attachment_files import close_connection
from test_client_reconnection import lose_connections, restart_gateway
from test_past_state_pins import count_pins


def create_export(cluster, export_name, data):
    if export_name == "base":
        path = cluster.directory / "base.raw"
        path.write_bytes(data.ljust(MEBIBYTE, b"\0"))
        cluster.run("image", "import", path, "base", "--format", "raw")
    else:
        cluster.create_disk("base", MEBIBYTE)
        with NbdClient(cluster.nodes[1].address, "base") as writer:
            writer.write(0, data)


def delete_export(cluster, export_name):
    if export_name == "base":
        cluster.run("image", "delete", "base")
    else:
        cluster.run("disk", "delete", "base", "--force")


def end_connections(cluster, address, export_name, cause):
    if cause == "reconnect":
        cluster.run("disk", "reconnect", export_name, "--gateway", address)
    else:
        lose_connections(cluster, address)


def assert_read_fails(client):
    with pytest.raises(NbdError) as error:
        client.read(0, 3)
    assert error.value.code == errno.EIO


@pytest.mark.parametrize("export_name, cause, is_replaced", [
    ("base", "reconnect", True), ("base", "crash", True), ("base@1", "crash", True),
    ("base", "reconnect", False)])
def test_returning_reader_does_not_read_another_export_of_its_name(cluster, export_name, cause,
                                                                   is_replaced):
    create_export(cluster, export_name, b"old")
    address = cluster.start_gateway()
    with NbdClient(address, export_name) as reader:
        delete_export(cluster, export_name)
        if is_replaced:
            create_export(cluster, export_name, b"new")
        assert reader.read(0, 3) == b"old"
        end_connections(cluster, address, export_name, cause)
    wait_until(lambda: count_pins(cluster) == 0, "no pin remained")
    restart_gateway(cluster, address)
    with contextlib.ExitStack() as stack:
        # Either can be the return.
        readers = [stack.enter_context(NbdClient(address, export_name)) for _ in range(2)]
        for reader in readers:
            assert_read_fails(reader)
            close_connection(reader)
    if is_replaced:
        with NbdClient(address, export_name) as reader:
            assert reader.read(0, 3) == b"new"


@pytest.mark.parametrize("export_name, cause", [("base", "reconnect"), ("base@1", "crash")])
def test_returned_reader_does_not_bind_later_connections(cluster, export_name, cause):
    create_export(cluster, export_name, b"old")
    address = cluster.start_gateway()
    with NbdClient(address, export_name):
        end_connections(cluster, address, export_name, cause)
    with NbdClient(address, export_name) as old_reader:
        delete_export(cluster, export_name)
        create_export(cluster, export_name, b"new")
        with NbdClient(address, export_name) as new_reader:
            assert (old_reader.read(0, 3), new_reader.read(0, 3)) == (b"old", b"new")
    wait_until(lambda: not list(cluster.directory.glob("varve-keeper-*/*")), "no file remained")


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a node cannot tell a client that reconnects from a new one")
def test_returning_direct_reader_does_not_read_another_image_of_its_name(cluster):
    create_export(cluster, "base", b"old")
    with NbdClient(cluster.nodes[1].address, "base"):
        delete_export(cluster, "base")
        create_export(cluster, "base", b"new")
        cluster.nodes[1].kill()
    with contextlib.suppress(NbdError), NbdClient(cluster.nodes[2].address, "base") as reader:
        assert reader.read(0, 3) == b"old"
