"""The gateway's vhost-user device under migrations, memory faults and other hypervisors."""

import os
import struct

import pytest

from local_cluster import wait_until
from nbd_client import read_export
from test_gateway_restart import count_descriptors, list_keeper_pids, restart_gateway
from test_vhost import DISK_SIZE, add_socket, reconnect
from vhost_client import (FEATURE_ANY_LAYOUT, FEATURES, FLUSH, OK, PAGE_SIZE, READ,
                          SET_QUEUE_ENABLED, WRITE, VhostClient)


@pytest.fixture
def gateway_path(cluster):
    cluster.create_disk("vm", DISK_SIZE)
    return cluster.start_gateway()


def take_completions(client, count):
    completions = []
    while len(completions) < count:
        completions += client.wait_for_completions()
    return [completion[1:] for completion in completions]


def test_migration_without_the_sources_gateway_repeats_only_the_pending_request(cluster,
                                                                                gateway_path):
    _, source_path = add_socket(cluster, gateway_path)
    _, destination_path = add_socket(cluster, cluster.start_gateway(), "vm", "--migrate")
    with VhostClient(source_path) as client:
        client.write(0, b"a" * 4096)
        for node in cluster.nodes.values():
            node.pause()
        write_slot = client.queues[0].submit(WRITE, 0, b"b" * 4096)
        flush_slot = client.queues[0].submit(FLUSH)  # It completes in the gateway.
        assert take_completions(client, 1) == [(flush_slot, OK, b"")]
        cluster.gateways[gateway_path].kill()
        cluster.gateways[gateway_path].wait()
        for node in cluster.nodes.values():
            node.resume()
        client.migrate(destination_path)
        assert take_completions(client, 1) == [(write_slot, OK, b"")]
        assert client.read(0, 4096) == b"b" * 4096
        assert client.stop() == [4]


def test_legacy_driver_may_accept_any_layout(cluster, gateway_path):
    with VhostClient(add_socket(cluster, gateway_path)[1],
                     features=FEATURES | FEATURE_ANY_LAYOUT) as client:
        assert client.read(0, 512) == bytes(512)


def test_disabled_queue_has_no_pending_request(cluster, gateway_path):
    with VhostClient(add_socket(cluster, gateway_path)[1]) as client:
        queue = client.queues[0]
        for index in range(16):
            queue.submit(WRITE, index * 65536, os.urandom(65536))
        queue.submit(FLUSH)
        completion_count = len(client.wait_for_completions())
        client.call(SET_QUEUE_ENABLED, struct.pack("<II", 0, 0))
        completion_count += len(queue.take_completions())
        assert client.stop() == [completion_count]


@pytest.mark.parametrize("command", [READ, WRITE], ids=["read", "write"])
def test_request_waits_while_the_memory_file_lacks_a_page(cluster, gateway_path, command):
    cluster.create_disk("other", DISK_SIZE)
    data = os.urandom(2 * PAGE_SIZE)
    with (VhostClient(add_socket(cluster, gateway_path)[1]) as client,
          VhostClient(add_socket(cluster, gateway_path, "other")[1]) as other):
        queue = client.queues[0]
        client.write(0, data)
        client.call(SET_QUEUE_ENABLED, struct.pack("<II", 0, 0))
        if command == READ:
            slot = queue.submit(READ, read_size=len(data))
        else:
            slot = queue.submit(WRITE, 0, data[::-1])
        address = queue.get_data_address(slot)
        payload = client.memory[address:address + len(data)]
        os.ftruncate(client.memory_file, address + PAGE_SIZE)
        with pytest.raises(ConnectionError):
            client.call(SET_QUEUE_ENABLED, struct.pack("<II", 0, 1))
            client.wait_for_completions()
        assert queue.take_completions() == []
        other.write(0, data)
        assert cluster.gateways[gateway_path].poll() is None
        assert read_export(gateway_path, "vm@now")[:len(data)] == data

        os.ftruncate(client.memory_file, len(client.memory))
        client.memory[address:address + len(data)] = payload
        reconnect(client)
        assert take_completions(client, 1) == [(slot, OK, data if command == READ else b"")]
        assert client.read(0, len(data)) == (payload if command == WRITE else data)
    assert cluster.get_disk_info("vm")["last_sequence"] == (2 if command == WRITE else 1)


def test_guest_learns_a_new_size_before_it_migrates_and_at_each_reconnect(cluster, gateway_path):
    with VhostClient(add_socket(cluster, gateway_path)[1]) as client:
        cluster.run("disk", "resize", "vm", "--size", 2 * DISK_SIZE)
        client.set_log()
        assert client.channel.recv(12) == struct.pack("<III", 2, 1, 0)
        assert client.fetch_size() == 2 * DISK_SIZE
        cluster.run("disk", "reconnect", "vm", "--gateway", gateway_path)
        assert client.channel.recv(12) == struct.pack("<III", 2, 1, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no gateway can tell the guest")
def test_paused_guest_learns_a_new_size_after_its_migration(cluster, gateway_path):
    """QEMU 7.2 interrupts its guest only for a size other than the one it read at its start."""
    _, source_path = add_socket(cluster, gateway_path)
    with VhostClient(source_path) as source:
        source.stop()
        cluster.run("disk", "resize", "vm", "--size", 2 * DISK_SIZE)
        destination_gateway = cluster.start_gateway()
        with VhostClient(add_socket(cluster, destination_gateway, "vm", "--migrate")[1]) as client:
            cluster.run("disk", "reconnect", "vm", "--gateway", destination_gateway)
            client.channel.recv(12)
            assert client.fetch_size() != client.size_bytes


def test_guest_stays_a_writer_when_the_gateway_closes_its_kept_connection(cluster, gateway_path):
    name, path = add_socket(cluster, gateway_path)
    with VhostClient(path) as client:
        keeper_pid = list_keeper_pids(cluster)[0]
        wait_until(lambda: count_descriptors(keeper_pid) >= 6, "the keeper held the hypervisor")
        client.stop()
        cluster.run("vhost", "add", name, "--gateway", gateway_path)  # The stop is then recorded.
        restart_gateway(cluster, gateway_path)
        client.start()
        client.write(0, b"a" * 512)
        cluster.run("disk", "reconnect", "vm", "--gateway", gateway_path)
        assert client.socket.recv(1) == b""
        reconnect(client)
        assert client.read(0, 512) == b"a" * 512
        assert "--force" in cluster.run("disk", "delete", "vm", check=False).stderr
