"""At most one server and one client write to a disk."""

import contextlib
import errno
import signal

import nbd
import pytest

from local_cluster import MEBIBYTE, format_uri, wait_until_stopped
from nbd_client import READ, WRITE, NbdClient, NbdError

OLD_DATA, STALE_DATA, NEW_DATA = (bytes([value]) * 4096 for value in (1, 2, 3))


def assert_write_is_refused(client, expected_code=errno.EPERM):
    with pytest.raises(NbdError) as error:
        client.write(0, STALE_DATA)
    assert error.value.code == expected_code


@pytest.fixture
def old_client(cluster):
    """A connection to node 1 that has written OLD_DATA to "disk"."""
    cluster.create_disk("disk", MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, "disk") as client:
        client.write(0, OLD_DATA)
        yield client


def test_first_write_of_newer_attachment_fences_older_one(cluster, old_client):
    with NbdClient(cluster.nodes[2].address, "disk") as new_client:
        assert new_client.read(0, 4096) == OLD_DATA
        old_client.write(4096, OLD_DATA)
        new_client.write(0, NEW_DATA)
        assert_write_is_refused(old_client)
        assert new_client.read(0, 8192) == NEW_DATA + OLD_DATA
    info = cluster.get_disk_info("disk")
    assert (info["owner"], info["last_sequence"]) == (1, 3)


def test_shared_disk_accepts_several_writers(cluster):
    cluster.create_disk("disk", MEBIBYTE, "--shared")
    with (NbdClient(cluster.nodes[1].address, "disk") as first_client,
          NbdClient(cluster.nodes[2].address, "disk") as second_client):
        second_client.write(0, OLD_DATA)
        first_client.write(0, NEW_DATA)
        assert second_client.read(0, 4096) == NEW_DATA


@pytest.mark.parametrize("route", ["relay", "unix_gateway", "tcp_gateway"])
def test_delayed_write_to_shared_disk_never_replaces_newer_data(cluster, route):
    cluster.create_disk("disk", MEBIBYTE, "--shared")
    owner_address = cluster.nodes[1].address
    address, process = cluster.nodes[2].address, cluster.nodes[2]
    if route != "relay":
        address = cluster.start_gateway(uses_tcp=route == "tcp_gateway")
        process = cluster.gateways[address]
    with NbdClient(owner_address, "disk") as reader, NbdClient(address, "disk") as other_client:
        with NbdClient(address, "disk") as old_client:
            process.send_signal(signal.SIGSTOP)
            wait_until_stopped(process.pid)
            # These fill the socket's buffers, so that the end of the stream cannot follow them.
            old_client.socket.settimeout(0.2)
            with pytest.raises(TimeoutError):
                while True:
                    old_client.send_request(WRITE, 0, 4096, STALE_DATA)
        with NbdClient(owner_address, "disk") as new_client:
            new_client.write(0, NEW_DATA)
        process.send_signal(signal.SIGCONT)
        for _ in range(20):
            other_client.write(4096, OLD_DATA)
            assert reader.read(0, 8192) == NEW_DATA + OLD_DATA


def test_libnbd_keeps_writing_to_shared_disk_beside_newer_writers(cluster):
    cluster.create_disk("disk", MEBIBYTE, "--shared")
    handles = []
    for address in (cluster.nodes[1].address, cluster.nodes[2].address, cluster.start_gateway(),
                    cluster.nodes[1].address):
        handles.insert(0, nbd.NBD())
        handles[0].connect_uri(format_uri(address, "disk"))
        for index, handle in enumerate(handles):
            handle.pwrite(bytes([index]) * 512, 0)
            assert handle.pread(512, 0) == bytes([index]) * 512


def test_forced_restore_fences_writer(cluster, old_client):
    arguments = ["disk", "restore", "disk", "--sequence", 0, "--in-place"]
    assert "--force" in cluster.run(*arguments, check=False).stderr
    cluster.run(*arguments, "--force")
    assert_write_is_refused(old_client)
    with NbdClient(cluster.nodes[2].address, "disk") as new_client:
        assert new_client.read(0, 4096) == bytes(4096)


def test_paused_owner_refuses_queued_write_and_serves_no_stale_read(cluster, old_client):
    with NbdClient(cluster.nodes[1].address, "disk") as old_reader:
        cluster.nodes[1].pause()
        old_client.send_request(WRITE, 0, 4096, STALE_DATA)
        with NbdClient(cluster.nodes[2].address, "disk") as new_client:
            new_client.write(0, NEW_DATA)
            old_reader.send_request(READ, 0, 4096)
            cluster.nodes[1].resume()
            for client in (old_client, old_reader):
                with pytest.raises(ConnectionError):
                    client.receive_reply()
            assert new_client.read(0, 4096) == NEW_DATA
    with NbdClient(cluster.nodes[1].address, "disk") as client:
        assert client.read(0, 4096) == NEW_DATA
    assert [entry["sequence"] for entry in cluster.read_log("disk")] == [1, 2]


def test_relay_closes_when_paused_owner_is_replaced(cluster, old_client):
    with NbdClient(cluster.nodes[2].address, "disk") as relayed_client:
        cluster.nodes[1].pause()
        with pytest.raises(ConnectionError):
            relayed_client.write(0, STALE_DATA)
    with NbdClient(cluster.nodes[2].address, "disk") as new_client:
        cluster.nodes[1].resume()
        with contextlib.suppress(ConnectionError):
            old_client.read(0, 4096)
        assert new_client.read(0, 4096) == OLD_DATA


def test_gateway_does_not_resend_over_newer_writer(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    gateway = cluster.gateways[address]
    with NbdClient(address, "disk") as gateway_client:
        gateway_client.write(0, OLD_DATA)
        owner = cluster.get_owner("disk")
        # A running gateway could learn of the fence before it gets the write.
        gateway.send_signal(signal.SIGSTOP)
        wait_until_stopped(gateway.pid)
        owner.pause()
        with NbdClient(cluster.list_other_nodes(owner)[0].address, "disk") as new_client:
            new_client.write(0, NEW_DATA)
            gateway_client.send_request(WRITE, 0, len(STALE_DATA), STALE_DATA)
            gateway.send_signal(signal.SIGCONT)
            # The gateway cannot rule out that the paused owner applied this write earlier.
            with pytest.raises(NbdError) as error:
                gateway_client.receive_reply()
            assert error.value.code == errno.EIO
            owner.resume()
            assert_write_is_refused(gateway_client)
            assert new_client.read(0, 4096) == NEW_DATA
    assert cluster.get_disk_info("disk")["last_sequence"] == 2
