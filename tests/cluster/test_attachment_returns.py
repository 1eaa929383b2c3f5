"""A writer that returns to a gateway keeps its attachment, whatever other nodes its process has."""

import concurrent.futures
import contextlib
import json
import os
import signal
import subprocess
import sys
import time

import pytest

import network_namespace
from local_cluster import BINARY, MEBIBYTE, RESERVATION_PORT_OFFSET, is_listening, wait_until
from nbd_client import READ, WRITE, NbdClient, NbdError, encode_request, read_export
from test_attachment_files import (close_connection, open_connections, run_secured_cluster,
                                   wait_until_restored_without_force,
                                   wait_until_two_connections_are_kept)
from test_client_reconnection import (lose_connections, reconnect_disk, restart_gateway, run_qemu,
                                      try_write)
from test_gateway_restart import count_descriptors, list_keeper_pids, read_gateway_logs

needs_network_namespace = pytest.mark.skipif(
    subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0,
    reason="creating a network namespace is not permitted")


def run_request(execute_command, request, device="root"):
    execute_command("human-monitor-command", {"command-line": f'qemu-io {device} "{request}"'})


def run_command(execute_command, name, arguments):
    reply = execute_command(name, arguments)
    if "error" in reply:
        raise RuntimeError(json.dumps(reply))


def add_node(execute_command, address, node_name, is_read_only):
    run_command(execute_command, "blockdev-add",
                {"node-name": node_name, "driver": "nbd", "read-only": is_read_only,
                 "export": "disk", "server": {"type": "unix", "path": address}})


def remove_node(execute_command, node_name):
    run_command(execute_command, "blockdev-del", {"node-name": node_name})
    time.sleep(1)  # The gateway sees the close.


def restore_by_force(cluster):
    cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")


def read_first_byte(cluster):
    return read_export(cluster.nodes[1].address, "disk")[0]


def kill_gateway_and_keeper(cluster, address):
    keeper_pid = wait_until(lambda: list_keeper_pids(cluster), "a keeper started")[-1]
    gateway = cluster.gateways[address]
    gateway.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, gateway.pid, os.WSTOPPED)
    os.kill(keeper_pid, signal.SIGKILL)
    wait_until(lambda: count_descriptors(keeper_pid) == 0, "the keeper ended")
    gateway.kill()
    gateway.wait()


@needs_network_namespace
def test_client_in_another_network_namespace_cannot_bind_a_name_in_that_of_the_gateway(cluster):
    client_program = """if True:
        import contextlib, socket, sys
        from nbd_client import NbdClient
        client = NbdClient(sys.argv[1], "disk")
        print(flush=True)
        with contextlib.suppress(OSError, IndexError):
            proxy = socket.socket(fileno=socket.recv_fds(client.socket, 1, 1)[1][0])
            proxy.bind("\\0" + sys.argv[1])
        print(flush=True)
        sys.stdin.read()"""
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with subprocess.Popen(["unshare", "--net", sys.executable, "-c", client_program, address],
                          cwd=os.path.dirname(__file__), stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as client:
        client.stdout.readline()
        reconnect_disk(cluster, address)
        client.stdout.readline()
        with open("/proc/net/unix", errors="replace") as sockets:
            assert f"@{address}" not in sockets.read()


def check_fence_in_another_network_namespace(cluster, end_connection):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with run_qemu(address, ["unshare", "--net"]) as execute_command:
        run_request(execute_command, "write -P 1 0 4k")
        end_connection(address)
        add_node(execute_command, address, "reader", is_read_only=True)
        remove_node(execute_command, "reader")
        restore_by_force(cluster)
        run_request(execute_command, "write -P 2 0 4k")
    assert read_first_byte(cluster) == 0


@needs_network_namespace
def test_qemu_in_another_network_namespace_keeps_its_fence_across_gateways(cluster):
    def end_connection(address):
        reconnect_disk(cluster, address)
        lose_connections(cluster, address)
        time.sleep(21)  # The fence must not depend on the gateway's return_timeout.

    check_fence_in_another_network_namespace(cluster, end_connection)


@needs_network_namespace
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="sock_diag does not show that the lost socket is still open")
def test_idle_qemu_in_another_network_namespace_keeps_its_fence_after_a_crash(cluster):
    def end_connection(address):
        lose_connections(cluster, address)
        time.sleep(21)  # The gateway's return_timeout expires.

    check_fence_in_another_network_namespace(cluster, end_connection)


@needs_network_namespace
@pytest.mark.parametrize("request_text", ["read 0 4k", "write -P 1 0 1M"])
def test_qemu_in_another_network_namespace_plugs_in_a_restored_disk(cluster, request_text):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with run_qemu(address, ["unshare", "--net"]) as execute_command:
        run_request(execute_command, "write -P 1 0 4k")
        reconnect_disk(cluster, address)
        run_request(execute_command, request_text)
        remove_node(execute_command, "root")
        wait_until_restored_without_force(cluster)
        add_node(execute_command, address, "root", is_read_only=False)
        run_request(execute_command, "write -P 2 0 4k")
    assert read_first_byte(cluster) == 2


@needs_network_namespace
def test_restore_needs_force_after_the_gateway_has_changed_its_network_namespace(cluster):
    def start_gateway_in_namespace():
        process = subprocess.Popen(
            [sys.executable, network_namespace.__file__, str(cluster.base_port),
             str(cluster.base_port + RESERVATION_PORT_OFFSET), BINARY, "gateway", "--listen",
             address],
            env=cluster.environment)
        stack.callback(process.wait)
        stack.callback(process.kill)
        wait_until(lambda: is_listening(address), "the gateway ran")
        return process

    cluster.create_disk("disk", MEBIBYTE)
    address = f"{cluster.scratch_directory}/namespace.sock"
    with contextlib.ExitStack() as stack:
        gateway = start_gateway_in_namespace()
        stack.enter_context(NbdClient(address, "disk")).write(0, b"one")
        reconnect_disk(cluster, address)
        time.sleep(1)  # The gateway writes the attachment file.
        gateway.kill()
        wait_until(lambda: not is_listening(address), "the listener was closed")
        start_gateway_in_namespace()
        time.sleep(27)  # The gateway's return_timeout expires.
        assert cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place",
                           check=False).returncode != 0


def test_qemu_that_waits_to_retry_after_a_crash_keeps_its_fence(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with run_qemu(address) as execute_command:
        # Unlike a node, a drive takes a request without waiting for its reply.
        run_command(execute_command, "human-monitor-command",
                    {"command-line": "drive_add 0 if=none,id=drive,driver=raw,file.driver=nbd,"
                                     f"file.server.type=unix,file.server.path={address},"
                                     "file.export=disk,file.reconnect-delay=600"})
        remove_node(execute_command, "root")
        run_request(execute_command, "write -P 1 0 4k", "drive")
        assert read_first_byte(cluster) == 1
        kill_gateway_and_keeper(cluster, address)
        run_request(execute_command, "aio_write -P 2 0 4k", "drive")
        time.sleep(7.5)  # QEMU tries after 0, 1, 3, 7 and 15 s.
        restart_gateway(cluster, address)
        add_node(execute_command, address, "reader", is_read_only=True)
        remove_node(execute_command, "reader")
        restore_by_force(cluster)
        run_request(execute_command, "write -P 2 0 4k", "drive")
    assert read_first_byte(cluster) == 0


def close_reader_and_restore(cluster, address, reader):
    """The gateway is down during the restore, so that a slow one cannot outlast its timeout."""
    close_connection(reader)
    cluster.gateways[address].kill()
    wait_until(lambda: not is_listening(address), "the listener was closed")
    restore_by_force(cluster)


def test_process_that_waits_to_retry_a_refused_handshake_keeps_its_fence():
    with run_secured_cluster() as (cluster, _, address):
        with NbdClient(address, "disk") as writer:
            writer.write(0, b"old")
            reconnect_disk(cluster, address)

        def is_handshake_refused():
            try:
                with NbdClient(address, "disk") as client:
                    close_connection(client)
            except NbdError:
                return True
            return False

        with NbdClient(address, "disk") as reader:
            cluster.run("client", "revoke", "hypervisor", "disk")
            wait_until(is_handshake_refused, "the revocation took effect")
            close_reader_and_restore(cluster, address, reader)
        cluster.run("client", "grant", "hypervisor", "disk")
        cluster.start_gateway(*cluster.gateways[address].args[-2:], address=address)  # --cluster
        with NbdClient(address, "disk") as writer, pytest.raises(NbdError):
            writer.write(0, b"old")
        assert "open it again after 20 s" in read_gateway_logs(cluster)


def close_socket_during_a_crash(cluster):
    """Returns the address of the next gateway."""
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as writer:
        writer.write(0, b"old")
        kill_gateway_and_keeper(cluster, address)
    restart_gateway(cluster, address)
    return address


def test_process_that_waits_to_retry_keeps_its_fence_across_a_restart(cluster):
    address = close_socket_during_a_crash(cluster)
    with NbdClient(address, "disk") as reader:
        reader.read(0, 3)
        descriptor_count = 6  # Three standard ones, the gateway, and the client with its memory.
        wait_until(lambda: any(count_descriptors(pid) >= descriptor_count
                               for pid in list_keeper_pids(cluster)[-1:]), "the keeper held it")
        restart_gateway(cluster, address)
        reader.read(0, 3)
        close_reader_and_restore(cluster, address, reader)
    restart_gateway(cluster, address)
    assert not try_write(address, b"old")


def test_fence_of_a_process_that_may_retry_ends_after_the_timeout(cluster):
    address = close_socket_during_a_crash(cluster)
    with NbdClient(address, "disk") as reader:
        close_reader_and_restore(cluster, address, reader)
    restart_gateway(cluster, address)
    assert not try_write(address, b"old")
    assert "open it again after 20 s" in read_gateway_logs(cluster)
    time.sleep(20)
    assert try_write(address, b"new")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a loss clears is_close_deferred")
def test_refusal_during_the_retry_timeout_ends_although_the_failed_node_reconnects(cluster):
    address = close_socket_during_a_crash(cluster)
    with NbdClient(address, "disk") as client:
        close_reader_and_restore(cluster, address, client)
    restart_gateway(cluster, address)
    with NbdClient(address, "disk"):
        reconnect_disk(cluster, address)
    with NbdClient(address, "disk") as client:
        close_connection(client)
    time.sleep(21)  # The gateway's return_timeout expires.
    assert try_write(address, b"new")


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="return_timeout also expires while the gateway is paused")
def test_process_that_connects_to_a_paused_gateway_keeps_its_fence(cluster):
    address = close_socket_during_a_crash(cluster)
    gateway = cluster.gateways[address]
    executor = concurrent.futures.ThreadPoolExecutor()
    with NbdClient(address, "disk") as reader:
        reader.read(0, 3)
        gateway.send_signal(signal.SIGSTOP)
        handshake = executor.submit(NbdClient, address, "disk")
        restore_by_force(cluster)
        time.sleep(21)  # The gateway's return_timeout expires.
    gateway.send_signal(signal.SIGCONT)
    with handshake.result() as writer, contextlib.suppress(NbdError):
        writer.write(0, b"old")
    assert read_first_byte(cluster) == 0


def test_fence_of_a_process_that_may_retry_ends_with_its_writer(cluster):
    address = close_socket_during_a_crash(cluster)
    with NbdClient(address, "disk") as writer:
        writer.write(0, b"one")
        close_connection(writer)
    wait_until_restored_without_force(cluster)
    assert try_write(address, b"new")


@pytest.mark.parametrize("is_queued", [False, True])
def test_write_that_is_stored_across_a_restart_is_applied_after_another_writer(cluster, is_queued):
    read_count = 100 * is_queued  # The gateway starts no request behind that many unread MiB.
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    # A detachment of the first writer within the 250 ms sweep interval hides the bug.
    for offset in range(512, 4 * 512, 512):
        with contextlib.ExitStack() as stack:
            with contextlib.ExitStack() as lost_stack:
                open_connections(lost_stack, address, False)[0].write(0, b"one")
                reconnect_disk(cluster, address)
            first, second = open_connections(stack, address, False)
            assert first.read(0, 3) == second.read(0, 3) == b"one"
            wait_until_two_connections_are_kept(cluster)
            for _ in range(read_count):  # Both writes get the same number.
                first.read(0, 3)
            if not is_queued:
                close_connection(first)
            second.socket.sendall(read_count * encode_request(READ, 0, MEBIBYTE)
                                  + encode_request(WRITE, offset, 3, cookie=1)
                                  + (b"six" if is_queued else b"si"))
            time.sleep(1)  # The gateway stores the request.
            restart_gateway(cluster, address)
            if not is_queued:
                first = stack.enter_context(NbdClient(address, "disk"))
            first.write(0, b"two")
            close_connection(first)
            second.socket.sendall((not is_queued) * b"x")
            for _ in range(read_count + 1):
                cookie, _ = second.receive_reply()  # Raises NbdError for a failed write.
                if cookie == 0:
                    second.receive_bytes(MEBIBYTE)
            assert second.read(offset, 3) == b"six"
            close_connection(second)


def check_destination_after_a_restart(cluster, has_queued_write):
    read_count = 100  # The gateway starts no request behind this many MiB of unread replies.
    reply_header_size = 16
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        with contextlib.ExitStack() as lost_stack:
            open_connections(lost_stack, address, True)[0].write(0, b"one")
            destination = stack.enter_context(NbdClient(cluster.nodes[1].address, "disk"))
            reconnect_disk(cluster, address)
        source, reader = open_connections(stack, address, True)
        assert source.read(0, 3) == reader.read(0, 3) == b"one"
        wait_until_two_connections_are_kept(cluster)
        close_connection(reader)
        source.socket.sendall(read_count * encode_request(READ, 0, MEBIBYTE)
                              + has_queued_write * (encode_request(WRITE, 0, 3) + b"two"))
        source.receive_bytes(reply_header_size + MEBIBYTE)
        restart_gateway(cluster, address)
        for _ in range(read_count - 1):
            source.receive_bytes(reply_header_size + MEBIBYTE)
        if has_queued_write:
            source.receive_bytes(reply_header_size)
        source.write(0, b"six")
        destination.write(0, b"new")


def test_returned_source_that_reads_across_a_restart_does_not_fence_the_destination(cluster):
    check_destination_after_a_restart(cluster, has_queued_write=False)


@pytest.mark.xfail(strict=True, raises=NbdError,
                   reason="the next gateway cannot raise the number of a stored write")
def test_returned_source_with_a_queued_write_does_not_fence_the_destination(cluster):
    check_destination_after_a_restart(cluster, has_queued_write=True)


def test_process_whose_handshake_resumes_a_newer_attachment_keeps_its_fence(cluster):
    address = close_socket_during_a_crash(cluster)
    executor = concurrent.futures.ThreadPoolExecutor()
    with NbdClient(address, "disk") as reader:
        restore_by_force(cluster)
        with NbdClient(address, "disk") as second_reader:
            close_connection(second_reader)
        for node in cluster.nodes.values():
            node.kill()
        handshake = executor.submit(NbdClient, address, "disk")
        time.sleep(21)  # The gateway's return_timeout expires.
        close_connection(reader)
    cluster.start()
    with handshake.result() as writer, contextlib.suppress(NbdError):
        writer.write(0, b"old")
    assert read_first_byte(cluster) == 0


def test_process_whose_handshake_waits_for_the_cluster_keeps_its_fence(cluster):
    address = close_socket_during_a_crash(cluster)
    gateway = cluster.gateways[address]
    executor = concurrent.futures.ThreadPoolExecutor()
    with NbdClient(address, "disk") as reader, NbdClient(address) as writer:
        for node in cluster.nodes.values():
            node.kill()
        option_go, data = 7, b"\0\0\0\4disk\0\0"
        handshake = executor.submit(writer.exchange_option, option_go, data)
        time.sleep(21)  # The gateway's return_timeout expires.
        close_connection(reader)
        gateway.send_signal(signal.SIGSTOP)  # The restore precedes the end of the handshake.
        cluster.start()
        restore_by_force(cluster)
        gateway.send_signal(signal.SIGCONT)
        handshake.result()
        with contextlib.suppress(NbdError):
            writer.write(0, b"old")
    assert read_first_byte(cluster) == 0
