"""Invalid and greedy clients get errors, and disturb no other client."""

import contextlib
import errno
import random
import re
import resource
import socket
import struct
import time
from pathlib import Path

import pytest

from local_cluster import MEBIBYTE, connect_socket
from nbd_client import (DISCONNECT, MAX_PAYLOAD_SIZE, OPTION_GO, OPTION_MAGIC, READ, TRIM, WRITE,
                        NbdClient, NbdError, encode_request)
from workload import Workload, stop_and_verify

ERROR_INVALID, ERROR_UNKNOWN, ERROR_TOO_BIG = 0x80000003, 0x80000006, 0x80000009
DISK_SIZE = 64 * MEBIBYTE


def expect_error(expected_code, function, *arguments):
    with pytest.raises(NbdError) as error:
        function(*arguments)
    assert error.value.code == expected_code
    return str(error.value)


def wait_until_closed(connection):
    with contextlib.suppress(ConnectionError):
        while connection.recv(65536):
            pass


def read_memory_size(node, field):
    status = Path(f"/proc/{node.pid}/status").read_text()
    return 1024 * int(re.search(rf"{field}:\s+(\d+) kB", status)[1])


@pytest.mark.parametrize("uses_gateway", [False, True])
def test_invalid_requests_get_specific_errors(cluster, uses_gateway):
    address = cluster.start_gateway() if uses_gateway else cluster.nodes[1].address
    workload = Workload(cluster, "neighbour", address)
    cluster.create_disk("disk", DISK_SIZE)
    for export_name, expected_text in [("missing", "missing"), ("", "name"), ("a/b", "a/b"),
                                       ("disk@7", "7"), ("disk@yesterday", "yesterday"),
                                       ("disk@2999-01-01T00:00:00Z", "2999")]:
        assert expected_text in expect_error(ERROR_UNKNOWN, NbdClient, address, export_name)
    expect_error(ERROR_INVALID, NbdClient, address, "x" * 5000)
    with NbdClient(address) as client:
        expect_error(ERROR_INVALID, client.exchange_option, OPTION_GO, b"\xff" * 8)
        client.socket.sendall(OPTION_MAGIC + struct.pack(">II", OPTION_GO, 0xffffffff))
        assert struct.unpack(">QIII", client.receive_bytes(20))[2] == ERROR_TOO_BIG
        wait_until_closed(client.socket)

    with NbdClient(address, "disk") as client:
        expect_error(errno.EINVAL, client.read, DISK_SIZE, 1)
        expect_error(errno.EINVAL, client.read, 2**64 - 1, 2)
        expect_error(errno.EINVAL, client.read, 0, MAX_PAYLOAD_SIZE + 1)
        expect_error(errno.EINVAL, client.write, 0, bytes(MAX_PAYLOAD_SIZE + 1))
        expect_error(errno.ENOSPC, client.write, DISK_SIZE - 1, b"ab")
        expect_error(errno.EINVAL, client.call, TRIM, 1, DISK_SIZE)
        expect_error(errno.EINVAL, client.call, 99, 0, 1)
        client.write(1, b"x" * MAX_PAYLOAD_SIZE)
        assert client.read(MAX_PAYLOAD_SIZE, 2) == b"x\0"
        client.socket.sendall(encode_request(WRITE, 0, 4096) + b"truncated")
    with NbdClient(address, "disk@1") as client:
        expect_error(errno.EPERM, client.write, 0, b"x")
        client.socket.sendall(random.Random(1).randbytes(100))
        wait_until_closed(client.socket)
    assert cluster.get_disk_info("disk")["last_sequence"] == 1
    stop_and_verify([workload])


@pytest.mark.parametrize("route", ["owner", "relay", "gateway"])
def test_requests_before_disconnect_get_replies_after_half_close(cluster, route):
    cluster.create_disk("disk", DISK_SIZE)
    addresses = {"owner": cluster.nodes[1].address, "relay": cluster.nodes[2].address,
                 "gateway": cluster.start_gateway()}
    with NbdClient(addresses["owner"], "disk"), NbdClient(addresses[route], "disk") as client:
        cookies = [client.send_request(WRITE, 4096 * index, 1, b"x") for index in range(100)]
        client.send_request(DISCONNECT, 0, 0)
        client.socket.shutdown(socket.SHUT_WR)
        assert [client.receive_reply()[0] for _ in cookies] == cookies
        wait_until_closed(client.socket)


def test_connections_that_send_nothing_are_closed(cluster):
    with contextlib.ExitStack() as stack:
        address = cluster.nodes[1].address
        connections = [stack.enter_context(connect_socket(address)) for _ in range(500)]
        workload = Workload(cluster, "disk", address)
        for connection in connections:
            wait_until_closed(connection)
    stop_and_verify([workload])


def test_greedy_clients_stay_under_memory_cap(start_cluster):
    """Without limits, these clients would make the node buffer more than 100 GiB."""
    memory_cap = 768 * MEBIBYTE
    cluster = start_cluster(thread_count=1)
    node = cluster.nodes[1]
    workload = Workload(cluster, "neighbour", node.address)
    cluster.create_disk("disk", DISK_SIZE, "--shared")
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(NbdClient(node.address, "disk")) for _ in range(100)]
        clients[0].write(1, random.Random(1).randbytes(MAX_PAYLOAD_SIZE))
        initial_size = read_memory_size(node, "VmHWM")
        # Beyond this limit an allocation fails, which ends the node.
        data_limit = read_memory_size(node, "VmData") + memory_cap
        resource.prlimit(node.pid, resource.RLIMIT_DATA, (data_limit, data_limit))
        unread_requests = encode_request(READ, 1, MAX_PAYLOAD_SIZE) * 100
        unfinished_write = encode_request(WRITE, 0, MAX_PAYLOAD_SIZE) + bytes(MAX_PAYLOAD_SIZE - 1)
        unsent_bytes = {client: memoryview(unfinished_write if index % 2 else unread_requests)
                        for index, client in enumerate(clients)}
        deadline = time.monotonic() + 8
        while time.monotonic() < deadline:
            for client, data in unsent_bytes.items():
                client.socket.setblocking(False)
                with contextlib.suppress(BlockingIOError, ConnectionError):
                    unsent_bytes[client] = data[client.socket.send(data):]
            time.sleep(0.01)
        workload.wait_for_progress()
        assert read_memory_size(node, "VmHWM") - initial_size < memory_cap
    stop_and_verify([workload])
