"""No request costs a node or a gateway much more memory than its limits say."""

import contextlib
import random
import resource

import pytest

from local_cluster import MEBIBYTE, METRICS_PORT_OFFSET, TIMEOUT, connect_socket, wait_until
from nbd_client import CACHE, MAX_PAYLOAD_SIZE, READ, WRITE, NbdClient, encode_request
from test_bad_input import read_memory_size, wait_until_closed
from test_gateway_restart import count_descriptors, list_keeper_pids, restart_gateway

DISK_SIZE = 128 * MEBIBYTE
MEMORY_CAP = 512 * MEBIBYTE


@contextlib.contextmanager
def cap_memory(nodes):
    """A node that allocates MEMORY_CAP more bytes ends, which fails the test."""
    initial_sizes = {node: read_memory_size(node, "VmHWM") for node in nodes}
    for node in nodes:
        data_limit = read_memory_size(node, "VmData") + 2 * MEMORY_CAP
        resource.prlimit(node.pid, resource.RLIMIT_DATA, (data_limit, data_limit))
    yield
    for node, initial_size in initial_sizes.items():
        assert read_memory_size(node, "VmHWM") - initial_size < MEMORY_CAP


def write_bytes(client, contents, offsets):
    """Overwrites one byte at each offset, in the disk and in contents."""
    for start in range(0, len(offsets), 500):
        for offset in offsets[start:start + 500]:
            contents[offset] = ord("c")
            client.send_request(WRITE, offset, 1, b"c")
        for _ in offsets[start:start + 500]:
            client.receive_reply()


def check_concurrent_reads(clients, contents, ranges):
    requests = [{client.send_request(READ, offset, length): contents[offset:offset + length]
                 for offset, length in ranges} for client in clients]
    for client, expected_replies in zip(clients, requests):
        assert dict(client.receive_reply() for _ in ranges) == expected_replies


# Only the smaller write is a payload of the log. A fetch per offset would take twice MEMORY_CAP.
@pytest.mark.parametrize("write_size, stride", [(MAX_PAYLOAD_SIZE, 65536), (MEBIBYTE - 4096, 1024)])
@pytest.mark.parametrize("is_split", [False, True])
def test_reads_after_a_move_fetch_a_large_write_once(start_cluster, is_split, write_size, stride):
    cluster = start_cluster(thread_count=1)
    wait_until(lambda: cluster.get_status()["cluster_version"] >= 2, "the cluster had version 2")
    cluster.create_disk("disk", DISK_SIZE)
    contents = bytearray(1) + random.Random(1).randbytes(write_size)
    offsets = range(4096, write_size - 4096, stride)
    with NbdClient(cluster.nodes[1].address, "disk") as client:
        client.write(1, contents[1:])
        write_bytes(client, contents, offsets if is_split else [])
    with cap_memory(cluster.nodes.values()), NbdClient(cluster.nodes[2].address, "disk") as client:
        ranges = [(0, write_size)] if is_split else [(offset, 4096) for offset in offsets]
        check_concurrent_reads([client], contents, ranges)


def test_reads_of_a_fragmented_write_stay_under_memory_cap(start_cluster):
    cluster = start_cluster(thread_count=1)
    node = cluster.nodes[1]
    cluster.create_disk("disk", DISK_SIZE)
    contents = bytearray(b"a" * 8192) + random.Random(1).randbytes(4096)
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(NbdClient(node.address, "disk")) for _ in range(4)]
        # Each read waits for the last block, and the large fold postpones the next one.
        clients[0].write(8192, contents[8192:])
        for offset in range(MEBIBYTE, 17 * MEBIBYTE, 65536):
            clients[0].write(offset, b"b" * 65536)
        cluster.wait_until_folded()
        clients[0].write(0, contents[:8192])
        write_bytes(clients[0], contents, range(0, 8192, 2))
        with cap_memory([node]):
            check_concurrent_reads(clients, contents, [(0, len(contents))] * 512)


def test_cache_requests_stay_under_memory_cap(start_cluster):
    cluster = start_cluster(thread_count=1)
    node = cluster.nodes[1]
    cluster.create_disk("disk", DISK_SIZE)
    with NbdClient(node.address, "disk") as client:
        for offset in range(0, DISK_SIZE, 8 * MEBIBYTE):
            client.write(offset, random.Random(offset).randbytes(8 * MEBIBYTE))
    cluster.wait_until_folded()
    requests = b"".join(encode_request(CACHE, index % 16 * 8 * MEBIBYTE, 8 * MEBIBYTE)
                        for index in range(1024))
    with cap_memory([node]), contextlib.ExitStack() as stack:
        clients = [stack.enter_context(NbdClient(node.address, "disk")) for _ in range(160)]
        for client in clients:
            client.socket.sendall(requests)
        for client in clients:
            client.receive_reply()


@pytest.mark.parametrize("prefix, filler", [
    (b"GET /", b"a"),
    (b"GET /metrics HTTP/1.1\r\n", b"A: bcd\r\n"),
    (b"POST /metrics HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n", b"3\r\nabc\r\n"),
], ids=["line", "headers", "chunks"])
def test_metrics_port_closes_an_endless_request(cluster, prefix, filler):
    node = cluster.nodes[1]
    with connect_metrics_port(node) as connection, pytest.raises(ConnectionError):
        connection.sendall(prefix + filler * (64 * MEBIBYTE // len(filler)))
    assert node.fetch_page("/health")[0] == 200


def connect_metrics_port(node):
    host, port = node.address.split(":")
    return connect_socket(f"{host}:{int(port) + METRICS_PORT_OFFSET}")


def test_metrics_port_does_not_repeat_its_response_for_ranges(cluster):
    with connect_metrics_port(cluster.nodes[1]) as connection:
        connection.sendall(b"GET /metrics HTTP/1.1\r\nRange: bytes=0-" + b",0-" * 100 + b"\r\n\r\n")
        with connection.makefile("rb") as response:
            assert response.read().count(b"\n# TYPE varve_store_damaged_objects_total ") == 1


def test_gateway_stores_few_requests_of_clients_that_read_no_replies(cluster):
    address = cluster.start_gateway()
    cluster.create_disk("disk", DISK_SIZE, "--shared")
    with contextlib.ExitStack() as stack:
        observer = stack.enter_context(NbdClient(address, "disk"))
        for client_index in range(4):
            client = stack.enter_context(NbdClient(address, "disk"))
            # The unread reply fills the socket, and delays those of the writes.
            client.send_request(READ, 0, 8 * MEBIBYTE)
            client.receive_bytes(1)
            # Few writes are pending at a time, so only completed ones could take much memory.
            for round_index in range(32):
                marker = bytes([1, client_index, round_index])
                for offset in range(0, 4 * MEBIBYTE, MEBIBYTE):
                    client.send_request(WRITE, offset, MEBIBYTE, marker.ljust(MEBIBYTE, b"\0"))
                wait_until(lambda: observer.read(3 * MEBIBYTE, len(marker)) == marker,
                           "the writes were applied")
        assert read_memory_size(cluster.gateways[address], "RssShmem") < 320 * MEBIBYTE


@pytest.mark.parametrize("is_tcp", [False, True])
def test_write_that_needs_a_probe_does_not_wait_for_an_unread_reply(cluster, is_tcp):
    address = cluster.start_gateway(uses_tcp=is_tcp)
    cluster.create_disk("disk", DISK_SIZE, "--shared")
    with NbdClient(address, "disk") as writer:
        writer.send_request(READ, 0, MAX_PAYLOAD_SIZE)
        writer.receive_bytes(1)
        # The newer session makes the owner ask whether the writer is still connected.
        with NbdClient(address, "disk") as reader:
            writer.send_request(WRITE, 0, 3, b"new")
            wait_until(lambda: reader.read(0, 3) == b"new", "the write was applied")


def test_forged_mark_in_the_input_does_not_end_a_restarted_gateway(cluster):
    address = cluster.start_gateway()
    for name in ("sender", "neighbour"):
        cluster.create_disk(name, DISK_SIZE)
    forged_gap = b"\xff" + encode_request(READ, 0, 0, cookie=2**64 - 1)[1:]
    with NbdClient(address, "neighbour") as neighbour, NbdClient(address, "sender") as sender:
        keeper_pid = wait_until(lambda: list_keeper_pids(cluster), "a keeper started")[0]
        wait_until(lambda: count_descriptors(keeper_pid) >= 8, "the keeper held both clients")
        # The second read waits behind the unread reply to the first, so the gap stays unparsed.
        sender.socket.sendall(encode_request(READ, 0, MAX_PAYLOAD_SIZE) * 2 + forged_gap
                              + encode_request(READ, 0, 4096) * 3)
        sender.receive_bytes(1)
        restart_gateway(cluster, address)
        sender.socket.settimeout(60)
        wait_until_closed(sender.socket)
        neighbour.write(0, b"x")
        assert cluster.gateways[address].poll() is None


def test_node_that_cannot_allocate_exits_and_loses_no_acknowledged_write(start_cluster):
    cluster = start_cluster(thread_count=1)
    node = cluster.nodes[1]
    with contextlib.ExitStack() as stack:
        clients = []
        for index in range(8):
            cluster.create_disk(f"disk-{index}", DISK_SIZE)
            clients.append(stack.enter_context(NbdClient(node.address, f"disk-{index}")))
            clients[-1].write(0, b"old")
        node.is_killed = True  # Its exit is this test's result, not an error of the fixture.
        resource.prlimit(node.pid, resource.RLIMIT_DATA, (MEBIBYTE, MEBIBYTE))
        with contextlib.suppress(ConnectionError):
            for client in clients:
                client.socket.sendall(encode_request(WRITE, 0, MAX_PAYLOAD_SIZE)
                                      + bytes(MAX_PAYLOAD_SIZE - 1))
        assert node.has_exited(TIMEOUT)
    for index in range(8):
        with NbdClient(cluster.nodes[2].address, f"disk-{index}@now") as client:
            assert client.read(0, 3) == b"old"
