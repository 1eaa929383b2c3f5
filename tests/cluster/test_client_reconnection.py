"""A client that reconnects does not escape its fence."""

import contextlib
import errno
import json
import os
import signal
import subprocess
import time

import pytest

from local_cluster import MEBIBYTE, TIMEOUT, is_listening, wait_until
from nbd_client import NbdClient, NbdError, read_export
from test_gateway_restart import count_descriptors, list_keeper_pids


def try_write(address, data, export_name="disk"):
    """Writes on a new connection. Returns False if the handshake or the write is refused."""
    try:
        with NbdClient(address, export_name) as client:
            client.write(0, data)
    except NbdError:
        return False
    return True


def reconnect_disk(cluster, address):
    cluster.run("disk", "reconnect", "disk", "--gateway", address)


@contextlib.contextmanager
def run_qemu(socket_path, command_prefix=()):
    """Yields a function that executes a QMP command on a QEMU whose node "root" is "disk"."""
    options = (f"driver=nbd,node-name=root,server.type=unix,server.path={socket_path},"
               "export=disk,reconnect-delay=600")
    with subprocess.Popen([*command_prefix, "qemu-system-x86_64", "-machine", "none", "-nodefaults",
                           "-display", "none", "-qmp", "stdio", "-blockdev", options],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        def execute_command(name, arguments):
            print(json.dumps({"execute": name, "arguments": arguments}), file=process.stdin,
                  flush=True)
            for line in process.stdout:
                if line.startswith(('{"return"', '{"error"')):
                    return json.loads(line)
            raise ConnectionError("QEMU has exited")

        try:
            execute_command("qmp_capabilities", {})
            yield execute_command
        finally:
            process.kill()


def test_documented_steps_grow_the_disk_of_an_idle_qemu(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with run_qemu(address) as execute_command:
        def run_request(request):
            execute_command("human-monitor-command", {"command-line": f'qemu-io root "{request}"'})

        run_request("write -P 1 0 4k")
        cluster.run("disk", "resize", "disk", "--size", "2M")
        reconnect_disk(cluster, address)
        run_request("read 0 4k")
        assert "return" in execute_command("block_resize",
                                           {"node-name": "root", "size": 2 * MEBIBYTE})
        run_request("write -P 2 1M 4k")
    contents = read_export(address, "disk")
    assert (contents[0], contents[MEBIBYTE]) == (1, 2)


def test_reconnected_source_does_not_fence_the_destination_behind_a_gateway(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as source:
        source.write(0, b"one")
        with NbdClient(cluster.start_gateway(), "disk") as destination:
            reconnect_disk(cluster, address)
            with NbdClient(address, "disk") as reconnected_source:
                reconnected_source.write(0, b"two")
                assert destination.read(0, 3) == b"two"
                destination.write(0, b"new")
                with pytest.raises(NbdError):
                    reconnected_source.write(0, b"old")
            assert destination.read(0, 3) == b"new"


def test_fenced_client_stays_fenced_after_disk_reconnect(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as client:
        client.write(0, b"old")
        cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")
        reconnect_disk(cluster, address)
    assert [try_write(address, b"old") for _ in range(2)] == [False, False]
    # Another process is a new client.
    subprocess.run(["qemu-io", "-f", "raw", "-c", "write -P 7 512 512",
                    f"nbd+unix:///disk?socket={address}"], check=True, capture_output=True)
    assert read_export(cluster.nodes[1].address, "disk")[:513] == bytes(512) + b"\x07"


def test_fenced_client_of_a_qualified_name_stays_fenced_after_disk_reconnect(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    export_name = f"disk:{cluster.get_disk_info('disk')['id']}"
    with NbdClient(address, export_name) as client:
        client.write(0, b"old")
        cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")
        reconnect_disk(cluster, address)
    assert not try_write(address, b"old", export_name)
    assert read_export(cluster.nodes[1].address, "disk")[:3] == bytes(3)


def test_fenced_client_reconnects_and_its_requests_fail(cluster):
    """QEMU repeats a refused handshake, and blocks its requests meanwhile."""
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as client:
        client.write(0, b"old")
        reconnect_disk(cluster, address)
    cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")
    with NbdClient(address, "disk") as client:
        assert client.size_bytes == MEBIBYTE
        with pytest.raises(NbdError) as error:
            client.write(0, b"old")
        assert error.value.code == errno.EPERM
    assert read_export(cluster.nodes[1].address, "disk")[:3] == bytes(3)


def restart_gateway(cluster, address):
    cluster.gateways[address].kill()
    cluster.gateways[address].wait()
    # The kernel closes the listener a moment after the process has ended.
    wait_until(lambda: not is_listening(address), "the listener was closed")
    cluster.start_gateway(address=address)


def lose_connections(cluster, address):
    """Kills the gateway with its keeper, and starts another."""
    keeper_pid = wait_until(lambda: list_keeper_pids(cluster), "a keeper started")[-1]
    gateway = cluster.gateways[address]
    gateway.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, gateway.pid, os.WSTOPPED)
    os.kill(keeper_pid, signal.SIGKILL)
    wait_until(lambda: count_descriptors(keeper_pid) == 0, "the keeper ended")
    restart_gateway(cluster, address)


def end_connection(cluster, address, client, cause):
    if cause == "crash":
        return lose_connections(cluster, address)
    if cause == "reconnect":
        reconnect_disk(cluster, address)
    else:
        client.socket.sendall(bytes(28))
    assert client.socket.recv(1) == b""
    return restart_gateway(cluster, address)


@pytest.mark.parametrize("cause", ["crash", "reconnect", "invalid request"])
def test_fenced_process_stays_fenced_across_gateways(cluster, cause):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as client:
        client.write(0, b"old")
        cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")
        end_connection(cluster, address, client, cause)
    assert not try_write(address, b"old")
    restart_gateway(cluster, address)
    assert not try_write(address, b"old")
    assert read_export(cluster.nodes[1].address, "disk")[:3] == bytes(3)


@pytest.mark.parametrize("cause", ["crash", "reconnect", "invalid request"])
def test_source_that_reconnects_to_the_next_gateway_does_not_fence_the_destination(cluster, cause):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as source:
        source.write(0, b"one")
        with NbdClient(cluster.nodes[1].address, "disk") as destination:
            end_connection(cluster, address, source, cause)
            with NbdClient(address, "disk") as reconnected_source:
                reconnected_source.write(0, b"two")
                assert destination.read(0, 3) == b"two"
                restart_gateway(cluster, address)
                reconnected_source.write(0, b"six")
                assert destination.read(0, 3) == b"six"
                destination.write(0, b"new")
                with pytest.raises(NbdError):
                    reconnected_source.write(0, b"old")


@pytest.mark.parametrize("is_idle_node_first", [False, True])
def test_writer_with_an_older_idle_connection_writes_after_reconnecting(cluster,
                                                                        is_idle_node_first):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk"), NbdClient(address, "disk") as writer:
        writer.write(0, b"old")
        reconnect_disk(cluster, address)
    with NbdClient(address, "disk") if is_idle_node_first else contextlib.nullcontext():
        assert try_write(address, b"new")


def test_process_that_exits_without_reconnecting_is_detached(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with run_qemu(address) as execute_command:
        execute_command("human-monitor-command", {"command-line": 'qemu-io root "write 0 4k"'})
        reconnect_disk(cluster, address)
        assert_restore_needs_force(cluster)
    wait_until(lambda: cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place",
                                   check=False).returncode == 0, "a restore needed no --force")
    wait_until(lambda: not list(cluster.directory.glob("varve-keeper-*/*")), "no file remained")


def assert_restore_needs_force(cluster):
    time.sleep(2)  # A detachment would take effect meanwhile.
    result = cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", check=False)
    assert result.returncode != 0 and "--force" in result.stderr


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_restore_needs_force_after_the_relay_of_a_writer_ends(cluster, signal_number):
    cluster.create_disk("disk", MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, "disk"):
        relay = cluster.list_other_nodes(cluster.get_owner("disk"))[0]
        with NbdClient(relay.address, "disk") as client:
            client.write(0, b"one")
            assert cluster.get_owner("disk").id != relay.id
            relay.is_killed = True
            relay.send_signal(signal_number)
            assert relay.has_exited(TIMEOUT)
            assert_restore_needs_force(cluster)


def test_restore_needs_force_after_disk_reconnect_on_tcp(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway(uses_tcp=True)
    with NbdClient(address, "disk") as client:
        client.write(0, b"one")
        reconnect_disk(cluster, address)
        assert_restore_needs_force(cluster)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a node cannot tell a client that reconnects from a new one")
def test_reconnected_direct_source_does_not_fence_the_destination(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.nodes[1].address
    with NbdClient(address, "disk") as source, NbdClient(address, "disk") as destination:
        source.write(0, b"one")
        source.socket.close()
        with NbdClient(address, "disk") as reconnected_source:
            reconnected_source.write(0, b"two")
        with contextlib.suppress(NbdError):
            destination.write(0, b"new")
        assert destination.read(0, 3) == b"new"


def test_fenced_direct_client_stays_fenced_after_its_node_fails(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    node = cluster.nodes[1]
    with NbdClient(node.address, "disk") as client:
        client.write(0, b"old")
        cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")
        node.kill()
    assert not try_write(cluster.nodes[2].address, b"old")
    cluster.run("disk", "resize", "disk", "--size", "2M")
    assert not try_write(cluster.nodes[3].address, b"old")
    assert read_export(cluster.nodes[2].address, "disk")[:3] == bytes(3)
    cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place")
    assert try_write(cluster.nodes[2].address, b"new")


def test_direct_client_writes_after_the_fenced_one_has_closed(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, "disk") as client:
        client.write(0, b"old")
        cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")
    time.sleep(3)  # The owner records the close.
    cluster.nodes[1].kill()
    assert try_write(cluster.nodes[2].address, b"new")


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a node cannot tell a client that reconnects from a new one")
def test_superseded_direct_client_stays_fenced_after_its_node_fails(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    node = cluster.nodes[1]
    with NbdClient(node.address, "disk") as client, NbdClient(node.address, "disk") as newer_client:
        client.write(0, b"old")
        newer_client.write(0, b"new")
        node.kill()
    assert not try_write(cluster.nodes[2].address, b"old")
