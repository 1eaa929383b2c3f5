"""When the attachments of one process and disk end, and what it costs a gateway to track them."""

import contextlib
import json
import pathlib
import re
import subprocess
import time

import pytest

from local_cluster import MEBIBYTE, wait_until
from nbd_client import NbdClient, NbdError, read_export
from test_attachment_files import (close_connection, end_connections, open_connections,
                                   wait_until_restored_without_force,
                                   wait_until_two_connections_are_kept)
from test_client_reconnection import reconnect_disk, restart_gateway, run_qemu, try_write
from test_reader_reconnection import create_export


def return_and_write(cluster, stack, address, cause):
    """Returns the writer and the reader, which have both been lost once."""
    with contextlib.ExitStack() as lost_stack:
        open_connections(lost_stack, address, False)[0].write(0, b"one")
        end_connections(cluster, address, cause)
    writer, reader = open_connections(stack, address, False)
    writer.write(0, b"two")
    wait_until_two_connections_are_kept(cluster)
    return writer, reader


def assert_new_connection_cannot_write(address):
    with NbdClient(address, "disk") as client:
        with pytest.raises(NbdError):
            client.write(0, b"old")
        close_connection(client)


@pytest.mark.parametrize("cause", ["reconnect", "crash"])
@pytest.mark.parametrize("options", [(), ("--shared",)])
def test_fence_of_a_closed_writer_ends_with_the_last_connection(cluster, cause, options):
    cluster.create_disk("disk", MEBIBYTE, *options)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        writer, reader = return_and_write(cluster, stack, address, cause)
        close_connection(writer)
        cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")
        assert_new_connection_cannot_write(address)  # The reader may be new, and this the return.
        restart_gateway(cluster, address)
        close_connection(reader)
    assert try_write(address, b"new")


@pytest.mark.parametrize("is_opened_before_the_close", [False, True])
def test_fence_of_a_lost_writer_outlasts_the_close_of_an_earlier_one(cluster,
                                                                     is_opened_before_the_close):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        writer, second_writer = return_and_write(cluster, stack, address, "reconnect")
        close_connection(writer)
        if not is_opened_before_the_close:
            reader, second_writer = second_writer, stack.enter_context(NbdClient(address, "disk"))
            close_connection(reader)
        second_writer.write(0, b"six")
        reconnect_disk(cluster, address)
    cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")
    for _ in range(2):
        assert_new_connection_cannot_write(address)


def count_read_calls(pid):
    return int(re.search(r"syscr: (\d+)", pathlib.Path(f"/proc/{pid}/io").read_text())[1])


@pytest.mark.parametrize("export_name", ["disk", "base"])
def test_gateway_checks_a_process_once_for_all_of_its_connections(cluster, export_name):
    connection_count = 64
    cluster.create_disk("disk", MEBIBYTE, "--shared")
    create_export(cluster, "base", b"old")
    address = cluster.start_gateway()
    pid = cluster.gateways[address].pid
    with contextlib.ExitStack() as stack:
        initial_count = count_read_calls(pid)
        for _ in range(connection_count):
            stack.enter_context(NbdClient(address, export_name))
        assert count_read_calls(pid) - initial_count < 32 * connection_count
        cluster.run("disk", "reconnect", export_name, "--gateway", address)
        start_time, initial_count = time.monotonic(), count_read_calls(pid)
        time.sleep(2)
        call_count = count_read_calls(pid) - initial_count
        assert call_count / (time.monotonic() - start_time) < 4 * connection_count


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_next_gateway_detaches_a_retained_writer(cluster, is_interrupted):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        writer, reader = return_and_write(cluster, stack, address, "reconnect")
        for node in cluster.nodes.values() if is_interrupted else ():
            node.pause()
        close_connection(writer)
        time.sleep(1)  # The gateway starts the detachment.
        cluster.gateways[address].kill()
        for node in cluster.nodes.values():
            node.resume()
        restart_gateway(cluster, address)
        assert reader.read(0, 3) == b"two"
        wait_until_restored_without_force(cluster)


def test_detached_writer_stays_detached_after_a_reader_resumes_its_attachment(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        with contextlib.ExitStack() as lost_stack:
            open_connections(lost_stack, address, False)
            end_connections(cluster, address, "reconnect")
        writer = stack.enter_context(NbdClient(address, "disk"))
        writer.write(0, b"one")
        close_connection(writer)
        time.sleep(0.6)  # The gateway detaches the writer. A longer delay would allow a fold.
        reader = stack.enter_context(NbdClient(address, "disk"))
        reader.read(0, 3)
        close_connection(reader)
    time.sleep(0.6)  # The gateway detaches the reader.
    [destination, *_] = cluster.list_other_nodes(cluster.get_owner("disk"))
    cluster.run("disk", "move", "disk", "--to", destination.id)
    wait_until(lambda: cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place",
                                   check=False).returncode == 0,
               "the restore needed no --force", timeout=10)


def test_writer_that_follows_a_detached_one_outlasts_a_move(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        with contextlib.ExitStack() as lost_stack:
            open_connections(lost_stack, address, False)
            end_connections(cluster, address, "reconnect")
        writer, second_writer = open_connections(stack, address, False)
        [destination, *_] = cluster.list_other_nodes(cluster.get_owner("disk"))
        for _ in range(12):
            writer.write(0, b"one")
        close_connection(writer)
        time.sleep(0.6)  # The gateway detaches the writer. A longer delay would allow a fold.
        second_writer.write(0, b"two")
        cluster.run("disk", "move", "disk", "--to", destination.id)
        second_writer.write(0, b"six")
        assert second_writer.read(0, 3) == b"six"


@pytest.mark.skipif(subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode,
                    reason="creating a network namespace is not permitted")
def test_idle_qemu_in_another_network_namespace_keeps_its_fence(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with run_qemu(address, ["unshare", "--net"]) as execute_command:
        def write_pattern(pattern):
            execute_command("human-monitor-command",
                            {"command-line": f'qemu-io root "write -P {pattern} 0 4k"'})

        write_pattern(1)
        reconnect_disk(cluster, address)
        for name, arguments in [
                ("blockdev-add", {"driver": "nbd", "read-only": True, "export": "disk",
                                  "server": {"type": "unix", "path": address}}),
                ("blockdev-del", {})]:
            reply = execute_command(name, {"node-name": "reader", **arguments})
            if "error" in reply:
                raise RuntimeError(json.dumps(reply))
        time.sleep(1)  # The gateway sees the close.
        cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")
        write_pattern(2)
    assert read_export(cluster.nodes[1].address, "disk")[0] == 0


def test_returned_source_does_not_fence_the_destination_after_a_gateway_restart(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        with contextlib.ExitStack() as lost_stack:
            open_connections(lost_stack, address, True)[0].write(0, b"one")
            destination = stack.enter_context(NbdClient(cluster.nodes[1].address, "disk"))
            end_connections(cluster, address, "reconnect")
        source, reader = open_connections(stack, address, True)
        assert source.read(0, 3) == reader.read(0, 3) == b"one"
        wait_until_two_connections_are_kept(cluster)
        close_connection(reader)
        restart_gateway(cluster, address)
        source.write(0, b"two")
        destination.write(0, b"new")
