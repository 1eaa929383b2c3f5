"""A writer that has closed its connection no longer makes a restore need --force."""

import os
import signal
import time

from local_cluster import MEBIBYTE, wait_until
from nbd_client import WRITE, NbdClient
from test_gateway_restart import count_descriptors, list_keeper_pids


def try_restore(cluster):
    result = cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", check=False)
    return result.returncode == 0


def test_relayed_writer_that_closes_with_pending_writes_is_detached(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    cluster.run("disk", "set", "disk", "--max-iops", 50)
    with NbdClient(cluster.nodes[1].address, "disk"):
        relay = cluster.list_other_nodes(cluster.get_owner("disk"))[0]
        with NbdClient(relay.address, "disk") as client:
            client.write(0, b"one")
            assert cluster.get_owner("disk").id != relay.id
            for _ in range(500):
                client.send_request(WRITE, 0, 3, b"two")
    wait_until(lambda: try_restore(cluster), "a restore needed no --force", timeout=20)


def test_writer_that_closes_just_before_its_gateway_ends_is_detached(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    gateway = cluster.gateways[address]
    with NbdClient(address, "disk") as client:
        client.write(0, b"one")
        keeper_pid = wait_until(lambda: list_keeper_pids(cluster), "a keeper started")[0]
        wait_until(lambda: count_descriptors(keeper_pid) >= 6, "the keeper held the client")
        gateway.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, gateway.pid, os.WSTOPPED)
        descriptor_count = count_descriptors(keeper_pid)
        client.socket.close()
    # Waits until the keeper has noticed the close, but does not require it to drop the connection.
    deadline = time.monotonic() + 10
    while count_descriptors(keeper_pid) >= descriptor_count and time.monotonic() < deadline:
        time.sleep(0.1)
    gateway.kill()
    gateway.wait()
    cluster.start_gateway(address=address)
    time.sleep(3)  # A detachment would take effect meanwhile.
    assert try_restore(cluster)
