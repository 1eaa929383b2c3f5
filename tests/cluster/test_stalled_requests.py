"""Requests that get neither a reply nor a closed connection while a fault lasts."""

import contextlib
import functools
import resource
import select
import time

import pytest

from local_cluster import MEBIBYTE, is_listening, wait_until
from nbd_client import READ, WRITE, NbdClient, NbdError


def is_readable(client, timeout):
    return bool(select.select([client.socket], [], [], timeout)[0])


def test_direct_client_waits_for_its_paused_node_and_then_reads_nothing_stale(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, "disk") as client:
        client.write(0, b"old")
        cluster.nodes[1].pause()
        try:
            client.send_request(READ, 0, 3)
            with NbdClient(cluster.nodes[2].address, "disk") as new_client:
                new_client.write(0, b"new")
            assert not is_readable(client, 3)
        finally:
            cluster.nodes[1].resume()
        with pytest.raises((ConnectionError, NbdError)):
            client.receive_reply()


def test_request_that_gateway_restarts_interrupt_completes_once_they_stop(cluster):
    cluster.create_disk("disk", 16 * MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as client:
        client.write(0, b"data")
    cluster.run("disk", "set", "disk", "--max-bandwidth", "1M")
    with NbdClient(address, "disk@1") as client:
        cookie = client.send_request(READ, 0, 3 * MEBIBYTE)
        for _ in range(5):
            if is_readable(client, 0.5):
                break
            cluster.gateways[address].kill()
            cluster.gateways[address].wait()
            time.sleep(0.3)  # The node closes the attachment, and forgets how long it has waited.
            cluster.start_gateway(address=address)
        assert client.receive_reply() == (cookie, b"data".ljust(3 * MEBIBYTE, b"\0"))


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
