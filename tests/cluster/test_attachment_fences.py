"""A fence covers every attachment that saw the former state, and outlasts a gateway's restart."""

import contextlib
import re
import signal
import struct
import time

import pytest

from local_cluster import MEBIBYTE, wait_until, wait_until_stopped
from nbd_client import OPTION_GO, WRITE, NbdClient, NbdError, encode_request, read_export

OPTION_ATTACH = 0x56560001
OPTION_RESUMPTION_SECRET = 0x56560008


def restart_gateway(cluster, address):
    cluster.gateways[address].kill()
    cluster.gateways[address].wait()
    cluster.start_gateway(address=address)


def attach_numbered(client, disk_id=0, attachment_id=0, secret=0):
    """Opens "disk" as a gateway does. Returns the secret, the disk id and the attachment id."""
    client.exchange_option(OPTION_ATTACH, struct.pack(">IIQQI", 1, 1, disk_id, attachment_id, 0))
    if secret is not None:
        client.exchange_option(OPTION_RESUMPTION_SECRET, struct.pack(">Q", secret))
    replies = client.exchange_option(OPTION_GO, struct.pack(">I4sH", 4, b"disk", 0))
    [ids] = [reply for reply in replies if len(reply) == 16]
    [*_, own_secret] = [reply for reply in replies[:replies.index(ids)] if len(reply) == 8]
    return struct.unpack(">QQQ", own_secret + ids)


@pytest.mark.parametrize("uses_gateway", [False, True])
def test_attachment_is_not_resumed_without_its_secret(cluster, uses_gateway):
    cluster.create_disk("disk", MEBIBYTE, "--shared")
    address = cluster.start_gateway() if uses_gateway else cluster.nodes[1].address
    with NbdClient(address, "disk") as client:
        client.write(0, b"old")
        owner_address = cluster.get_owner("disk").address
        with NbdClient(owner_address) as other:
            own_secret, disk_id, own_id = attach_numbered(other)
        for secret in (None, 0, own_secret):
            with NbdClient(owner_address) as other, pytest.raises(NbdError, match="attachment_id"):
                attach_numbered(other, disk_id, own_id - 2, secret)
        client.write(0, b"new")
    assert read_export(owner_address, "disk")[:3] == b"new"


@pytest.mark.parametrize("is_restarted", [False, True])
def test_gateway_acknowledges_no_write_after_a_foreign_resumption(cluster, is_restarted):
    """The other client has stolen the secret from the gateway's state directory."""
    cluster.create_disk("disk", MEBIBYTE, "--shared")
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as client:
        client.write(0, b"old")
        cluster.gateways[address].send_signal(signal.SIGSTOP)
        wait_until_stopped(cluster.gateways[address].pid)
        owner_address = cluster.get_owner("disk").address
        [path] = cluster.directory.glob("varve-keeper-*/*")
        # The protobuf field RecordedAttachment.secret lies between these two tags.
        secret = re.search(rb"(?s)\x19(.{8})\x22\x04disk", path.read_bytes())[1]
        with NbdClient(owner_address) as other:
            _, disk_id, own_id = attach_numbered(other)
        with NbdClient(owner_address) as other:
            attach_numbered(other, disk_id, own_id - 2, int.from_bytes(secret, "little"))
            other.socket.sendall(encode_request(WRITE, 4096, 1, cookie=5) + b"x")
            other.receive_reply()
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
