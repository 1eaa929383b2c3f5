"""Ways to end a client's connection, and to check what its next one gets."""

import os
import signal
import subprocess

import pytest

from local_cluster import MEBIBYTE, is_listening, wait_until
from nbd_client import REPLY_POLICY, NbdClient, NbdError, read_export
from test_gateway_restart import count_descriptors, list_keeper_pids

needs_network_namespace = pytest.mark.skipif(
    subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0,
    reason="creating a network namespace is not permitted")


def try_write(address, data, export_name="disk"):
    """Writes on a new connection. Returns False if the handshake or the write is refused."""
    try:
        with NbdClient(address, export_name) as client:
            client.write(0, data)
    except NbdError:
        return False
    return True


def assert_is_blocked(address, export_name="disk"):
    with pytest.raises(NbdError, match="varve disk unblock") as error:
        NbdClient(address, export_name)
    assert error.value.code == REPLY_POLICY


def read_start(cluster, size=3):
    return read_export(cluster.nodes[max(cluster.nodes)].address, "disk@now")[:size]


def restore_by_force(cluster):
    return cluster.run_json("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")


def try_restore(cluster):
    result = cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", check=False)
    assert result.returncode == 0 or "--force" in result.stderr
    return result.returncode == 0


def reconnect_disk(cluster, address, name="disk"):
    cluster.run("disk", "reconnect", name, "--gateway", address)


def list_origin_files(cluster):
    return list(cluster.directory.glob("varve-keeper-*/*"))


def wait_until_kept(cluster, connection_count):
    """A keeper has three standard descriptors, the gateway, and each client with its memory."""
    wait_until(lambda: any(count_descriptors(pid) >= 4 + 2 * connection_count
                           for pid in list_keeper_pids(cluster)[-1:]), "the keeper held them")


def kill_gateway(cluster, address):
    cluster.gateways[address].kill()
    cluster.gateways[address].wait()
    # The kernel closes the listener a moment after the process has ended.
    wait_until(lambda: not is_listening(address), "the listener was closed")


def restart_gateway(cluster, address, *arguments):
    kill_gateway(cluster, address)
    cluster.start_gateway(*arguments, address=address)


def kill_gateway_and_keeper(cluster, address):
    keeper_pid = wait_until(lambda: list_keeper_pids(cluster), "a keeper started")[-1]
    gateway = cluster.gateways[address]
    gateway.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, gateway.pid, os.WSTOPPED)
    os.kill(keeper_pid, signal.SIGKILL)
    wait_until(lambda: count_descriptors(keeper_pid) == 0, "the keeper ended")
    kill_gateway(cluster, address)


def lose_connections(cluster, address):
    """Kills the gateway with its keeper, and starts another."""
    keeper_count = len(list_keeper_pids(cluster))
    kill_gateway_and_keeper(cluster, address)
    cluster.start_gateway(address=address)
    wait_until(lambda: len(list_keeper_pids(cluster)) > keeper_count, "another keeper started")


def create_export(cluster, export_name, data):
    """export_name is "base" for an image, or "base@1" for a past state."""
    if export_name == "base":
        path = cluster.directory / "base.raw"
        path.write_bytes(data.ljust(MEBIBYTE, b"\0"))
        cluster.run("image", "import", path, "base", "--format", "raw")
    else:
        cluster.create_disk("base", MEBIBYTE)
        with NbdClient(cluster.nodes[max(cluster.nodes)].address, "base") as writer:
            writer.write(0, data)
