"""A gateway whose log is a pipe, or whose state directory another gateway uses too."""

import contextlib
import os
import subprocess
import sys
import time

import network_namespace
from local_cluster import (BINARY, MEBIBYTE, RESERVATION_PORT_OFFSET, has_keeper_accepted,
                           is_listening, wait_until)
from nbd_client import NbdClient
from reconnection import kill_gateway, needs_network_namespace, reconnect_disk, try_restore
from test_past_state_pins import count_pins, open_past_state


@contextlib.contextmanager
def run_gateway_with_log_pipe(cluster):
    """Yields the gateway's address and process, and the path of the FIFO that is its log."""
    cluster.create_disk("disk", MEBIBYTE)
    address = f"{cluster.scratch_directory}/pipe.sock"
    with subprocess.Popen([BINARY, "gateway", "--listen", address], env=cluster.environment,
                          stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as gateway:
        try:
            wait_until(lambda: is_listening(address), "the gateway ran")
            yield address, gateway, f"/proc/{gateway.pid}/fd/2"
        finally:
            gateway.kill()


def test_gateway_outlasts_the_reader_of_its_log(cluster):
    with run_gateway_with_log_pipe(cluster) as (address, gateway, _):
        with NbdClient(address, "disk") as client:
            client.write(0, b"one")
            gateway.stderr.close()
            reconnect_disk(cluster, address)  # The gateway logs the request.
        with NbdClient(address, "disk") as client:
            assert client.read(0, 3) == b"one"


def test_gateway_serves_while_its_log_is_not_read(cluster):
    with run_gateway_with_log_pipe(cluster) as (address, _, log_path):
        cluster.create_disk("other", MEBIBYTE)
        with NbdClient(address, "disk"), NbdClient(address, "other") as client:
            log_descriptor = os.open(log_path, os.O_WRONLY | os.O_NONBLOCK)
            with contextlib.suppress(BlockingIOError):
                while True:
                    os.write(log_descriptor, b"\n")
            os.close(log_descriptor)
            cluster.spawn("reconnect", "disk", "reconnect", "disk", "--gateway", address)
            client.socket.settimeout(5)
            for _ in range(100):  # The gateway logs the request within these 20 s.
                client.read(0, 3)
                time.sleep(0.2)


@needs_network_namespace
def test_gateway_of_another_network_namespace_does_not_unpin_the_readers_of_its_address(cluster):
    address = cluster.start_gateway(uses_tcp=True)
    port = int(address.rpartition(":")[2])
    with open_past_state(cluster, address):
        cluster.spawn("second-gateway", "gateway", "--listen", address, command_prefix=[
            sys.executable, network_namespace.__file__, str(cluster.base_port), str(port - 1)])
        wait_until(lambda: has_keeper_accepted(cluster.scratch_directory / "second-gateway.log"),
                   "the keeper had accepted the second gateway")
        time.sleep(5)  # Its first sweeps have run.
        assert count_pins(cluster) > 0


@needs_network_namespace
def test_restore_needs_force_after_the_gateway_has_changed_its_network_namespace(cluster):
    def start_gateway_in_namespace():
        cluster.gateways[address] = cluster.spawn(
            "gateway", "gateway", "--listen", address, command_prefix=[
                sys.executable, network_namespace.__file__, str(cluster.base_port),
                str(cluster.base_port + RESERVATION_PORT_OFFSET)])
        wait_until(lambda: is_listening(address), "the gateway ran")

    cluster.create_disk("disk", MEBIBYTE)
    address = f"{cluster.scratch_directory}/namespace.sock"
    start_gateway_in_namespace()
    with NbdClient(address, "disk") as client:
        client.write(0, b"one")
        reconnect_disk(cluster, address)
    kill_gateway(cluster, address)
    start_gateway_in_namespace()
    time.sleep(5)  # It has looked for exited processes.
    assert not try_restore(cluster)
