"""Running clients keep their connections and their fences through the upgrade from cluster version
2."""

import contextlib
import socket
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

import local_cluster
from local_cluster import MEBIBYTE, LocalCluster, wait_until
from nbd_client import OPTION_GO, NbdClient, NbdError
from qemu_process import Qemu
from reconnection import (assert_is_blocked, kill_gateway, list_origin_files, reconnect_disk,
                          restart_gateway, wait_until_kept)
from releases import VERSION_2_COMMIT, get_release_binary, upgrade_node, wait_until_upgraded


def test_running_clients_keep_their_fences(monkeypatch):
    def connect(name, server_address=None):
        return stack.enter_context(NbdClient(server_address or address, name))

    def restore_disk(name):
        cluster.run("disk", "restore", name, "--sequence", 0, "--in-place", "--force")

    with LocalCluster("--threads", 2) as cluster, contextlib.ExitStack() as stack:
        monkeypatch.setattr(local_cluster, "BINARY", get_release_binary(VERSION_2_COMMIT))
        cluster.start()
        for name in ("running", "migrating", "restored", "tcp", "direct", "fenced"):
            cluster.create_disk(name, MEBIBYTE)
        tcp_address = cluster.start_gateway(uses_tcp=True)
        address = cluster.start_gateway()
        running, tcp_client = connect("running"), connect("tcp", tcp_address)
        qemu = stack.enter_context(Qemu(cluster.nodes[1].address, "direct"))

        # Two connections have returned. The second has an attachment that is newer than the
        # destination's, and has not written.
        for name in ("migrating", "restored"):
            connect(name).write(0, b"old")
        destination = connect("migrating", tcp_address)
        for name in ("migrating", "restored"):
            reconnect_disk(cluster, address, name)
        reader, source = connect("migrating"), connect("migrating")
        restore_disk("restored")
        connect("fenced", cluster.nodes[1].address)
        restore_disk("fenced")
        wait_until_kept(cluster, 3)

        monkeypatch.undo()
        for node_id in list(cluster.nodes):
            upgrade_node(cluster, node_id)
            for client in (running, tcp_client):
                client.write(0, bytes([node_id]))
            qemu.write_pattern(node_id)
        wait_until_upgraded(cluster)
        wait_until(lambda: cluster.get_disk_info("direct")["origins"], "QEMU was recorded")
        assert_is_blocked(cluster.nodes[2].address, "fenced")
        for gateway_address in (tcp_address, address, address):
            restart_gateway(cluster, gateway_address)

        for client in (running, tcp_client, source):
            client.write(0, b"one")
        assert reader.read(0, 3) == b"one"
        destination.write(0, b"new")
        with pytest.raises(NbdError):
            source.write(0, b"old")
        assert_is_blocked(address, "restored")
        assert {path.suffix for path in list_origin_files(cluster)} <= {".origin", ".new"}
        assert cluster.get_disk_info("direct")["last_sequence"] == len(cluster.nodes)
        for name, gateway_address in (("running", address), ("tcp", tcp_address)):
            assert cluster.get_disk_info(name)["last_sequence"] == len(cluster.nodes) + 1
            reconnect_disk(cluster, gateway_address, name)
            restore_disk(name)
            assert_is_blocked(gateway_address, name)


@contextlib.contextmanager
def start_previous_cluster(monkeypatch):
    """Yields a cluster of the previous release, and the address of a gateway of this release."""
    with LocalCluster("--threads", 2) as cluster:
        monkeypatch.setattr(local_cluster, "BINARY", get_release_binary(VERSION_2_COMMIT))
        cluster.start()
        for name in ("first", "second"):
            cluster.create_disk(name, MEBIBYTE)
        monkeypatch.undo()
        yield cluster, cluster.start_gateway()


def upgrade_nodes(cluster):
    for node_id in list(cluster.nodes):
        upgrade_node(cluster, node_id)
    wait_until_upgraded(cluster)


def has_delayed_join(cluster):
    return any("no node serves export=first" in path.read_text()
               for path in cluster.scratch_directory.glob("gateway-*.log"))


def test_early_gateway_delays_a_reconnection_until_version_3(monkeypatch):
    with (start_previous_cluster(monkeypatch) as (cluster, address),
          NbdClient(address, "first") as lost_client, NbdClient(address) as client):
        lost_client.write(0, b"old")
        reconnect_disk(cluster, address, "first")
        with ThreadPoolExecutor(1) as pool:
            client.socket.settimeout(None)
            handshake = pool.submit(client.exchange_option, OPTION_GO,
                                    struct.pack(">I5sH", 5, b"first", 0))
            try:
                wait_until(lambda: has_delayed_join(cluster), "the join was delayed")
                assert not handshake.done()
                upgrade_nodes(cluster)
                handshake.result(60)
            finally:
                if not handshake.done():
                    client.socket.shutdown(socket.SHUT_RDWR)
        assert client.read(0, 3) == b"old"
        client.write(0, b"new")


def test_early_gateway_serves_writes_after_another_disk_was_closed(monkeypatch):
    with (start_previous_cluster(monkeypatch) as (cluster, address),
          NbdClient(address, "first") as closed_client, NbdClient(address, "second") as client):
        for writer in (closed_client, client):
            writer.write(0, b"old")
        wait_until_kept(cluster, 2)
        kill_gateway(cluster, address)
        closed_client.socket.close()
        cluster.start_gateway(address=address)
        client.write(0, b"new")
        assert not has_delayed_join(cluster)
        upgrade_nodes(cluster)
        assert client.read(0, 3) == b"new"
