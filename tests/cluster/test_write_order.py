"""A process's writes to several disks get timestamps in their order, through a real gateway."""

import os
import signal
import struct
import time

import pytest

from local_cluster import MEBIBYTE, is_listening, wait_until, wait_until_stopped
from nbd_client import OPTION_GO, WRITE, NbdClient, encode_request
from test_gateway_restart import list_keeper_pids, restart_gateway

OPTION_STRUCTURED_REPLY = 8
OPTION_ATTACH = 0x56560001
ATTACH_FLAG_RELAY = 2
RAISE_FLOOR = 0x5620
FLOOR_CHUNK = 0x5620


def write_with_floor(cluster, name, floor_ns):
    """Writes through a relay, as a gateway can. Returns the timestamp of the reply."""
    relay = cluster.list_other_nodes(cluster.get_owner(name))[0]
    with NbdClient(relay.address) as client:
        client.exchange_option(OPTION_ATTACH, struct.pack(">IIQQI", 1, ATTACH_FLAG_RELAY, 0, 0, 0))
        client.exchange_option(OPTION_STRUCTURED_REPLY, b"")
        client.exchange_option(OPTION_GO, struct.pack(">I", len(name)) + name.encode() + bytes(2))
        client.socket.sendall(encode_request(RAISE_FLOOR, floor_ns, 0))
        client.send_request(WRITE, 0, 1, b"x")
        _, _, chunk_type, _, _, time_ns, _ = struct.unpack(">IHHQIqQ", client.receive_bytes(36))
    assert chunk_type == FLOOR_CHUNK
    return time_ns


@pytest.mark.parametrize("event", ["none", "restart", "reconnection", "loss of the keeper"])
def test_write_follows_that_of_a_disk_whose_timestamps_are_ahead(cluster, event):
    cluster.create_disk("ahead", MEBIBYTE, "--shared")
    cluster.create_disk("behind", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "behind") as behind, NbdClient(address, "ahead") as ahead:
        behind.write(0, b"1")
        write_with_floor(cluster, "ahead", time.time_ns() + 900_000_000)
        ahead.write(0, b"2")
        if event == "restart":
            restart_gateway(cluster, address)
        if event == "reconnection":
            cluster.run("disk", "reconnect", "behind", "--gateway", address)
        if event == "loss of the keeper":
            cluster.gateways[address].send_signal(signal.SIGSTOP)  # It would start another keeper.
            wait_until_stopped(cluster.gateways[address].pid)
            os.kill(list_keeper_pids(cluster)[-1], signal.SIGKILL)
            cluster.gateways[address].kill()
            cluster.gateways[address].wait()
            # io_uring can keep the listener open for a moment after the process's exit.
            wait_until(lambda: not is_listening(address), "the former listener had closed")
            cluster.start_gateway(address=address)
        if event in ("reconnection", "loss of the keeper"):
            with NbdClient(address, "behind") as reconnected:
                reconnected.write(0, b"3")
        else:
            behind.write(0, b"3")
    assert cluster.read_log("behind")[-1]["time"] >= cluster.read_log("ahead")[-1]["time"]


def test_distant_floor_without_its_checksum_is_ignored(cluster):
    cluster.create_disk("disk", MEBIBYTE, "--shared")
    with NbdClient(cluster.nodes[1].address, "disk"):
        hour_later_ns = time.time_ns() + 3600 * 10**9
        assert write_with_floor(cluster, "disk", hour_later_ns) < hour_later_ns - 3000 * 10**9


@pytest.mark.parametrize("uses_tcp", [False, True])
def test_restore_to_a_time_warns_only_of_writes_without_a_floor(cluster, uses_tcp):
    for name in ("sys", "wal"):
        cluster.create_disk(name, MEBIBYTE)
    cluster.run("group", "create", "vm", "sys", "wal")
    address = cluster.start_gateway(uses_tcp=uses_tcp)
    with NbdClient(address, "sys") as system, NbdClient(address, "wal") as wal:
        wal.write(0, b"1")
        system.write(0, b"2")
    restore_time = cluster.read_log("sys")[-1]["time"]
    result = cluster.run("group", "restore", "vm", "--time", restore_time, "--as", "copy")
    assert ("within the error of the nodes' clocks" in result.stderr) == uses_tcp
