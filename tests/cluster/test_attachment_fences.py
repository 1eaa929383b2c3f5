"""A fence covers every attachment that saw the former state, and outlasts a gateway's restart."""

import contextlib
import signal
import struct
import time

import pytest

from local_cluster import MEBIBYTE, wait_until, wait_until_stopped
from nbd_client import OPTION_GO, WRITE, NbdClient, NbdError, encode_request, read_export

OPTION_ATTACH = 0x56560001


def restart_gateway(cluster, address):
    cluster.gateways[address].kill()
    cluster.gateways[address].wait()
    cluster.start_gateway(address=address)


def attach_numbered(client, disk_id=0, attachment_id=0):
    """Opens "disk" as a gateway does. Returns the disk id and the attachment id."""
    client.exchange_option(OPTION_ATTACH, struct.pack(">IIQQI", 1, 1, disk_id, attachment_id, 0))
    replies = client.exchange_option(OPTION_GO, struct.pack(">I4sH", 4, b"disk", 0))
    return struct.unpack_from(">QQ", replies[-1])


@pytest.mark.parametrize("is_restarted", [False, True])
def test_gateway_acknowledges_no_write_after_a_foreign_resumption(cluster, is_restarted):
    cluster.create_disk("disk", MEBIBYTE, "--shared")
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as client:
        client.write(0, b"old")
        cluster.gateways[address].send_signal(signal.SIGSTOP)
        wait_until_stopped(cluster.gateways[address].pid)
        owner_address = cluster.get_owner("disk").address
        with NbdClient(owner_address) as first, NbdClient(owner_address) as second:
            disk_id, attachment_id = attach_numbered(first)
            attach_numbered(second, disk_id, attachment_id - 1)
            second.socket.sendall(encode_request(WRITE, 4096, 1, cookie=5) + b"x")
            second.receive_reply()
        if is_restarted:
            restart_gateway(cluster, address)
        else:
            cluster.gateways[address].send_signal(signal.SIGCONT)
        # The numbers of these writes pass 5, which must not revive the attachment.
        for _ in range(2):
            for _ in range(5):
                with pytest.raises(NbdError):
                    client.write(0, b"new")
            restart_gateway(cluster, address)
    assert read_export(owner_address, "disk")[:3] == b"old"


def test_forced_deletion_fences_after_undelete_and_gateway_restart(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as client:
        client.write(0, b"old")
        cluster.run("disk", "delete", "disk", "--force")
        cluster.run("disk", "undelete", "disk")
        restart_gateway(cluster, address)
        with pytest.raises(NbdError):
            client.write(0, b"new")
    assert read_export(address, "disk")[:3] == b"old"


def test_restarted_gateway_confirms_no_closed_client_with_a_byte_that_it_has_sent(cluster):
    cluster.create_disk("disk", MEBIBYTE, "--shared")
    address = cluster.start_gateway(uses_tcp=True)
    with NbdClient(address, "disk") as client:
        owner = cluster.get_owner("disk")
        with NbdClient(owner.address, "disk") as newer_client:
            newer_client.write(4096, b"one")
        # The write is probed, and then gets no reply.
        for node in cluster.list_other_nodes(owner):
            node.pause()
        client.send_request(WRITE, 0, 3, b"old")
        client.receive_bytes(1)
        owner.pause()
        # With this many pending requests, the gateway does not read the end of the stream.
        for _ in range(1100):
            client.send_request(WRITE, 0, 3, b"old")
        restart_gateway(cluster, address)
        time.sleep(1)
        cluster.gateways[address].send_signal(signal.SIGSTOP)
        wait_until_stopped(cluster.gateways[address].pid)
    for node in cluster.nodes.values():
        node.resume()

    def try_write():
        with contextlib.suppress(ConnectionError), NbdClient(owner.address, "disk") as new_client:
            new_client.write(0, b"new")
            return True

    wait_until(try_write, "the cluster accepted a write")
    cluster.gateways[address].send_signal(signal.SIGCONT)
    for _ in range(30):
        time.sleep(0.1)
        with NbdClient(address, "disk") as reader:
            assert reader.read(0, 3) == b"new"
