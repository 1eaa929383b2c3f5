"""Requests that get neither a reply nor a closed connection while a fault lasts."""

import contextlib
import functools
import resource
import select
import time

import pytest

from local_cluster import MEBIBYTE, is_listening, wait_until
from nbd_client import READ, WRITE, NbdClient


def is_readable(client, timeout):
    return bool(select.select([client.socket], [], [], timeout)[0])


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a paused node cannot close its connections, and NBD has no heartbeat")
def test_direct_client_loses_its_connection_to_a_paused_node(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, "disk") as client:
        client.write(0, b"old")
        cluster.nodes[1].pause()
        try:
            client.send_request(READ, 0, 3)
            with NbdClient(cluster.nodes[2].address, "disk") as new_client:
                new_client.write(0, b"new")
            assert is_readable(client, 3)
        finally:
            cluster.nodes[1].resume()


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a restarted gateway sends each pending request again from its start")
def test_request_outlasts_gateway_restarts_at_shorter_intervals(cluster):
    cluster.create_disk("disk", 16 * MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as client:
        client.write(0, b"data")
    cluster.run("disk", "set", "disk", "--max-bandwidth", "1M")
    with NbdClient(address, "disk@1") as client:
        client.send_request(READ, 0, 3 * MEBIBYTE)
        deadline = time.monotonic() + 12
        while not is_readable(client, 0.5):
            assert time.monotonic() < deadline
            cluster.gateways[address].kill()
            cluster.gateways[address].wait()
            time.sleep(0.3)  # The node closes the attachment, and forgets how long it has waited.
            cluster.start_gateway(address=address)


def test_node_without_descriptors_acknowledges_writes(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    node = cluster.nodes[1]
    with NbdClient(node.address, "disk") as client:
        client.write(0, b"old")
        limits = resource.prlimit(node.pid, resource.RLIMIT_NOFILE)
        resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        try:
            for node_id in (2, 3, 4):
                cluster.nodes[node_id].kill()
                cluster.spawn(f"restarted-{node_id}", "node", "run", "--id", node_id)
                wait_until(functools.partial(is_listening, cluster.nodes[node_id].address),
                           "the node had restarted")
            reply = b""
            with contextlib.suppress(ConnectionError):  # The other nodes may fence this one.
                client.send_request(WRITE, 0, 3, b"new")
                reply = client.socket.recv(1) if is_readable(client, 3) else b""
            assert reply
        finally:
            resource.prlimit(node.pid, resource.RLIMIT_NOFILE, limits)
