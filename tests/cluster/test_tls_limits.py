"""What a credential without any grant can make a node hold, and how TLS connections end."""

import contextlib
import ssl
import struct
import time

import pytest

from local_cluster import MEBIBYTE, connect_socket
from nbd_client import DISCONNECT, READ, NbdClient
from secured_cluster import SecuredCluster
from test_secured_cluster import create_tls_context

RPC_PORT_OFFSETS = range(1, 5)
RPC_PREAMBLE = b"VARVERPC" + struct.pack("<I", 1)


@pytest.fixture(scope="module")
def cluster():
    with SecuredCluster() as secured_cluster:
        secured_cluster.start()
        yield secured_cluster


@pytest.mark.parametrize("port_offset", RPC_PORT_OFFSETS)
def test_rpc_ports_refuse_tls_1_2(cluster, port_offset):
    def receive_preamble(version):
        context = create_tls_context(cluster.directory / "credentials")
        context.maximum_version = version
        address = cluster.get_node_address(1, port_offset)
        with contextlib.suppress(OSError), context.wrap_socket(connect_socket(address)) as stream:
            return stream.recv(len(RPC_PREAMBLE))
        return b""

    assert receive_preamble(ssl.TLSVersion.TLSv1_3) == RPC_PREAMBLE
    assert receive_preamble(ssl.TLSVersion.TLSv1_2) == b""


@pytest.mark.parametrize("node_id", [1, 2], ids=["owner", "relay"])
def test_late_input_after_disconnect_loses_no_reply(cluster, node_id):
    """The input stands for a close_notify that arrives once the node has sent its last reply."""
    name = f"disconnect-{node_id}"
    cluster.create_disk(name, MEBIBYTE)
    context = create_tls_context(cluster.directory / "credentials")
    with (NbdClient(cluster.get_node_address(1), name, context),
          NbdClient(cluster.get_node_address(node_id), name, context) as client):
        cookies = {client.send_request(READ, 65536 * index, 65536) for index in range(8)}
        client.send_request(DISCONNECT, 0, 0)
        time.sleep(1)
        client.socket.sendall(b"x")
        time.sleep(0.2)
        assert {client.receive_reply()[0] for _ in cookies} == cookies
