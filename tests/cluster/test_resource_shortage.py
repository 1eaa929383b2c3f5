"""A node whose descriptors are taken by clients, or whose port is still held by another process."""

import contextlib
import os
import resource
import socket
import time

from local_cluster import MEBIBYTE, connect_socket, is_listening, wait_until
from nbd_client import NbdClient

SERVER_PORT_OFFSET = 2


def test_idle_connections_leave_descriptors_for_the_files_of_a_node(cluster):
    contents = os.urandom(24 * MEBIBYTE)
    cluster.create_disk("a", len(contents))
    node = cluster.nodes[1]
    log_path = cluster.directory / "logs/node-1.log"
    with NbdClient(node.address, "a") as client, contextlib.ExitStack() as stack:
        client.write(0, contents[:4096])
        limits = resource.prlimit(node.pid, resource.RLIMIT_NOFILE)
        resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (800, limits[1]))
        for _ in range(800):
            stack.enter_context(connect_socket(node.address))
        wait_until(lambda: "accept on" in log_path.read_text(), "the node stopped accepting")
        assert len(os.listdir(f"/proc/{node.pid}/fd")) < 780
        for offset in range(0, len(contents), 65536):
            client.write(offset, contents[offset:offset + 65536])
        assert "waiting to open" not in log_path.read_text()
    cluster.wait_until_healthy()


def test_restarted_node_waits_for_its_address(cluster):
    node = cluster.nodes[1]
    host, port = node.address.split(":")
    node.kill()

    def try_listen():
        with contextlib.suppress(OSError):
            return socket.create_server((host, int(port)))
        return None

    log_path = cluster.scratch_directory / "restarted.log"
    with wait_until(try_listen, "the address was free"):
        process = cluster.spawn("restarted", "node", "run", "--id", 1)
        # The server's port is opened just before that of NBD.
        server_port = int(port) + SERVER_PORT_OFFSET
        wait_until(lambda: process.poll() is not None or is_listening(f"{host}:{server_port}"),
                   "the node needed its NBD address")
        time.sleep(0.2)
    wait_until(lambda: process.poll() is not None or is_listening(node.address), "it listened")
    assert process.poll() is None, log_path.read_text()
