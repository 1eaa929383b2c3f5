"""The gateway's files of attachments: several connections of one process, and faults of the state
directory."""

import contextlib
import errno
import os

import pytest

from local_cluster import MEBIBYTE
from nbd_client import DISCONNECT, NbdClient, NbdError, encode_request, read_export
from test_client_reconnection import lose_connections, reconnect_disk, restart_gateway, try_write


def end_connections(cluster, address, cause):
    (reconnect_disk if cause == "reconnect" else lose_connections)(cluster, address)


def open_connections(stack, address, is_reader_first):
    """Returns the writer and the reader."""
    clients = [stack.enter_context(NbdClient(address, "disk")) for _ in range(2)]
    return clients[::-1] if is_reader_first else clients


@pytest.mark.parametrize("cause", ["reconnect", "crash"])
@pytest.mark.parametrize("is_reader_older", [False, True])
def test_writer_and_reader_of_one_process_reconnect_in_any_order(cluster, cause, is_reader_older):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        writer, reader = open_connections(stack, address, is_reader_older)
        writer.write(0, b"old")
        destination = stack.enter_context(NbdClient(cluster.nodes[1].address, "disk"))
        for index, is_reader_first in enumerate([False, True, False]):
            end_connections(cluster, address, cause)
            writer, reader = open_connections(stack, address, is_reader_first)
            for data in (b"a-%d" % index, b"b-%d" % index):
                writer.write(0, data)
                assert reader.read(0, 3) == data
                restart_gateway(cluster, address)
        destination.write(0, b"new")
        with pytest.raises(NbdError):
            writer.write(0, b"old")
        assert destination.read(0, 3) == b"new"


@pytest.mark.parametrize("cause", ["reconnect", "crash"])
@pytest.mark.parametrize("options", [(), ("--shared",)])
def test_fenced_writer_does_not_write_through_a_newer_reader(cluster, cause, options):
    cluster.create_disk("disk", MEBIBYTE, *options)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        stack.enter_context(NbdClient(address, "disk")).write(0, b"old")
        cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")
        stack.enter_context(NbdClient(address, "disk"))
        for is_reader_first in (False, True):
            end_connections(cluster, address, cause)
            for client in open_connections(stack, address, is_reader_first):
                with pytest.raises(NbdError) as error:
                    client.write(0, b"old")
                assert error.value.code == errno.EPERM
    assert read_export(cluster.nodes[1].address, "disk")[:3] == bytes(3)


def test_late_reader_does_not_take_the_attachment_of_the_writer(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        open_connections(stack, address, False)[0].write(0, b"one")
        destination = stack.enter_context(NbdClient(cluster.nodes[1].address, "disk"))
        reconnect_disk(cluster, address)
        stack.enter_context(NbdClient(address, "disk")).write(0, b"two")
        reconnect_disk(cluster, address)
        open_connections(stack, address, True)[0].write(0, b"six")
        destination.write(0, b"new")


def test_shared_disk_has_two_writers_of_one_process_after_reconnecting(cluster):
    cluster.create_disk("disk", MEBIBYTE, "--shared")
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        for round_index in range(3):
            for index, client in enumerate(open_connections(stack, address, False)):
                client.write(2 * round_index + index, b"x")
            reconnect_disk(cluster, address)
    assert read_export(cluster.nodes[1].address, "disk")[:6] == b"xxxxxx"


def test_fenced_direct_client_that_has_only_read_since_reconnecting_stays_fenced(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, "disk") as client:
        client.write(0, b"old")
        cluster.nodes[1].kill()
    with NbdClient(cluster.nodes[2].address, "disk") as client:
        assert client.read(0, 3) == b"old"
        cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")
        cluster.nodes[2].kill()
    assert not try_write(cluster.nodes[3].address, b"old")
    assert read_export(cluster.nodes[3].address, "disk")[:3] == bytes(3)


def get_temporary_path(cluster):
    """Returns the path through which the only attachment's file is replaced."""
    [name] = {path.with_suffix(".new") for path in cluster.directory.glob("varve-keeper-*/*")}
    return name


def test_stalled_state_directory_stalls_no_client(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk"):
        os.mkfifo(get_temporary_path(cluster))  # Opening it blocks.
        reconnect_disk(cluster, address)
    assert try_write(address, b"one") and try_write(address, b"two")


def test_writer_outlasts_gateways_that_cannot_replace_its_file(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        stack.enter_context(NbdClient(address, "disk")).write(0, b"old")
        (get_temporary_path(cluster) / "child").mkdir(parents=True)
        for data in (b"one", b"two", b"six"):
            lose_connections(cluster, address)
            stack.enter_context(NbdClient(address, "disk")).write(0, data)
            assert read_export(cluster.nodes[1].address, "disk")[:3] == data


def recreate_disk_of_suspended_attachment(cluster):
    """Returns the gateway's address."""
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as client:
        client.write(0, b"old")
        reconnect_disk(cluster, address)
    cluster.run("disk", "delete", "disk", "--force")
    cluster.create_disk("disk", 2 * MEBIBYTE)
    return address


def test_process_opens_a_recreated_disk_after_closing_the_deleted_one(cluster):
    address = recreate_disk_of_suspended_attachment(cluster)
    with NbdClient(address, "disk") as client:
        with pytest.raises(NbdError):
            client.write(0, b"old")
        client.socket.sendall(encode_request(DISCONNECT, 0, 0))
        assert client.socket.recv(1) == b""
    with NbdClient(address, "disk") as client:
        assert (client.size_bytes, client.read(0, 3)) == (2 * MEBIBYTE, bytes(3))
        client.write(0, b"new")


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a gateway cannot tell that connection from a reconnection")
def test_first_connection_to_a_recreated_disk_is_not_taken_for_a_reconnection(cluster):
    assert try_write(recreate_disk_of_suspended_attachment(cluster), b"new")
