"""Without TLS, a host that another cluster has reused counts as down."""

import contextlib
import os
import select
import socket
import threading

from local_cluster import MEBIBYTE, LocalCluster, connect_socket, wait_until
from nbd_client import NbdClient, read_export

# From a node's first port: NBD, and then its four RPC services.
SERVICE_COUNT = 5


def forward_bytes(first, second):
    with first, second, contextlib.suppress(OSError):
        while True:
            source = select.select([first, second], [], [])[0][0]
            if not (data := source.recv(MEBIBYTE)):
                return
            (second if source is first else first).sendall(data)


@contextlib.contextmanager
def reuse_address(former_node, new_node):
    """Makes new_node answer on the ports of former_node."""
    def accept_connections(listener, target_address):
        with contextlib.suppress(OSError):
            while True:
                connection = listener.accept()[0]
                threading.Thread(target=forward_bytes, daemon=True,
                                 args=(connection, connect_socket(target_address))).start()

    former_node.kill()
    former_port, new_port = (int(node.address.split(":")[1]) for node in (former_node, new_node))
    with contextlib.ExitStack() as stack:
        for offset in range(SERVICE_COUNT):
            listener = stack.enter_context(
                wait_until(lambda: try_listen(former_port + offset), "the port was free"))
            stack.callback(listener.shutdown, socket.SHUT_RDWR)
            threading.Thread(target=accept_connections, daemon=True,
                             args=(listener, f"127.0.0.1:{new_port + offset}")).start()
        yield


def try_listen(port):
    with contextlib.suppress(OSError):
        return socket.create_server(("127.0.0.1", port))
    return None


def create_written_disk(cluster, contents):
    cluster.create_disk("web", len(contents))
    with NbdClient(cluster.nodes[1].address, "web") as client:
        client.write(0, contents)


def test_node_of_another_cluster_is_neither_up_nor_used_by_a_gateway(cluster):
    contents, other_contents = os.urandom(MEBIBYTE), os.urandom(MEBIBYTE)
    create_written_disk(cluster, contents)
    with LocalCluster("--threads", 1) as other_cluster:
        other_cluster.start()
        create_written_disk(other_cluster, other_contents)
        with reuse_address(cluster.nodes[5], other_cluster.nodes[1]):
            address = cluster.start_gateway("--prefer-node", 5)
            is_own_disk = read_export(address, "web") == contents
            assert is_own_disk
            wait_until(lambda: any("node_id=5 state=NODE_STATE_DOWN" in path.read_text()
                                   for path in cluster.directory.glob("logs/node-*.log")),
                       "the controller had marked the node down", 60)
