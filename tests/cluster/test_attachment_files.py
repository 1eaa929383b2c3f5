"""The gateway's files of attachments: several connections of one process, and faults of the state
directory."""

import contextlib
import errno
import os
import pathlib
import signal
import struct
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from local_cluster import MEBIBYTE, wait_until
from nbd_client import DISCONNECT, WRITE, NbdClient, NbdError, encode_request, read_export
from secured_cluster import NODE_COUNT, SecuredCluster
from test_client_reconnection import (assert_restore_needs_force, lose_connections, reconnect_disk,
                                      restart_gateway, try_write)
from test_gateway_restart import count_descriptors, list_keeper_pids, read_gateway_logs


def end_connections(cluster, address, cause):
    (reconnect_disk if cause == "reconnect" else lose_connections)(cluster, address)


def wait_until_two_connections_are_kept(cluster):
    """A keeper that is still starting has none."""
    descriptor_count = 8  # Three standard ones, the gateway, and each client with its memory.
    wait_until(lambda: any(count_descriptors(pid) >= descriptor_count
                           for pid in list_keeper_pids(cluster)[-1:]), "the keeper held both")


def restart_gateway_of_two_connections(cluster, address):
    wait_until_two_connections_are_kept(cluster)
    restart_gateway(cluster, address)


def close_connection(client):
    client.socket.sendall(encode_request(DISCONNECT, 0, 0))
    assert client.socket.recv(1) == b""


def wait_until_restored_without_force(cluster):
    wait_until(lambda: cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place",
                                   check=False).returncode == 0, "a restore needed no --force")


def open_connections(stack, address, is_reader_first):
    """Returns the writer and the reader."""
    clients = [stack.enter_context(NbdClient(address, "disk")) for _ in range(2)]
    return clients[::-1] if is_reader_first else clients


@pytest.mark.parametrize("cause", ["reconnect", "crash"])
@pytest.mark.parametrize("is_reader_older", [False, True])
def test_writer_and_reader_of_one_process_reconnect_in_any_order(cluster, cause, is_reader_older):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        writer, reader = open_connections(stack, address, is_reader_older)
        writer.write(0, b"old")
        destination = stack.enter_context(NbdClient(cluster.nodes[1].address, "disk"))
        for index, is_reader_first in enumerate([False, True, False]):
            end_connections(cluster, address, cause)
            writer, reader = open_connections(stack, address, is_reader_first)
            for data in (b"a-%d" % index, b"b-%d" % index):
                writer.write(0, data)
                assert reader.read(0, 3) == data
                restart_gateway_of_two_connections(cluster, address)
        destination.write(0, b"new")
        with pytest.raises(NbdError):
            writer.write(0, b"old")
        assert destination.read(0, 3) == b"new"


@pytest.mark.parametrize("cause", ["reconnect", "crash"])
@pytest.mark.parametrize("options", [(), ("--shared",)])
def test_fenced_writer_does_not_write_through_a_newer_reader(cluster, cause, options):
    cluster.create_disk("disk", MEBIBYTE, *options)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        stack.enter_context(NbdClient(address, "disk")).write(0, b"old")
        cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")
        stack.enter_context(NbdClient(address, "disk"))
        for is_reader_first in (False, True):
            end_connections(cluster, address, cause)
            for client in open_connections(stack, address, is_reader_first):
                with pytest.raises(NbdError) as error:
                    client.write(0, b"old")
                assert error.value.code == errno.EPERM
    assert read_export(cluster.nodes[1].address, "disk")[:3] == bytes(3)


def test_late_reader_does_not_take_the_attachment_of_the_writer(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        open_connections(stack, address, False)[0].write(0, b"one")
        destination = stack.enter_context(NbdClient(cluster.nodes[1].address, "disk"))
        reconnect_disk(cluster, address)
        stack.enter_context(NbdClient(address, "disk")).write(0, b"two")
        reconnect_disk(cluster, address)
        open_connections(stack, address, True)[0].write(0, b"six")
        destination.write(0, b"new")


def test_shared_disk_has_two_writers_of_one_process_after_reconnecting(cluster):
    cluster.create_disk("disk", MEBIBYTE, "--shared")
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        for round_index in range(3):
            for index, client in enumerate(open_connections(stack, address, False)):
                client.write(2 * round_index + index, b"x")
            reconnect_disk(cluster, address)
    assert read_export(cluster.nodes[1].address, "disk")[:6] == b"xxxxxx"


def test_late_second_writer_of_a_shared_disk_keeps_its_fence(cluster):
    cluster.create_disk("disk", MEBIBYTE, "--shared")
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        for client in open_connections(stack, address, False):
            client.write(0, b"old")
        reconnect_disk(cluster, address)
        stack.enter_context(NbdClient(address, "disk")).write(0, b"one")
        cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")
        assert not try_write(address, b"old")


def test_fenced_direct_client_that_has_only_read_since_reconnecting_stays_fenced(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, "disk") as client:
        client.write(0, b"old")
        cluster.nodes[1].kill()
    with NbdClient(cluster.nodes[2].address, "disk") as client:
        assert client.read(0, 3) == b"old"
        cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")
        cluster.nodes[2].kill()
    assert not try_write(cluster.nodes[3].address, b"old")
    assert read_export(cluster.nodes[3].address, "disk")[:3] == bytes(3)


def get_temporary_path(cluster):
    """Returns the path through which the only attachment's file is replaced."""
    [name] = {path.with_suffix(".new") for path in cluster.directory.glob("varve-keeper-*/*")}
    return name


def block_replacement(temporary_path,
                      create_obstacle=lambda path: (path / "child").mkdir(parents=True)):
    """Creates an obstacle at temporary_path, which the gateway may be using at that moment."""
    def try_create_obstacle():
        with contextlib.suppress(FileExistsError, NotADirectoryError):
            create_obstacle(temporary_path)
            return True
    wait_until(try_create_obstacle, "the temporary path was free")


def test_stalled_state_directory_stalls_no_client(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as client:
        client.read(0, 3)  # The start of the session replaces the file.
        block_replacement(get_temporary_path(cluster), os.mkfifo)  # Opening it blocks.
        reconnect_disk(cluster, address)
    assert try_write(address, b"one") and try_write(address, b"two")


def test_writer_outlasts_gateways_that_cannot_replace_its_file(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        stack.enter_context(NbdClient(address, "disk")).write(0, b"old")
        block_replacement(get_temporary_path(cluster))
        for data in (b"one", b"two", b"six"):
            lose_connections(cluster, address)
            stack.enter_context(NbdClient(address, "disk")).write(0, data)
            assert read_export(cluster.nodes[1].address, "disk")[:3] == data


def recreate_disk_of_suspended_attachment(cluster):
    """Returns the gateway's address."""
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as client:
        client.write(0, b"old")
        reconnect_disk(cluster, address)
    cluster.run("disk", "delete", "disk", "--force")
    cluster.create_disk("disk", 2 * MEBIBYTE)
    return address


def test_process_opens_a_recreated_disk_after_closing_the_deleted_one(cluster):
    address = recreate_disk_of_suspended_attachment(cluster)
    with NbdClient(address, "disk") as client:
        with pytest.raises(NbdError):
            client.write(0, b"old")
        close_connection(client)
    with NbdClient(address, "disk") as client:
        assert (client.size_bytes, client.read(0, 3)) == (2 * MEBIBYTE, bytes(3))
        client.write(0, b"new")


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a gateway cannot tell that connection from a reconnection")
def test_first_connection_to_a_recreated_disk_is_not_taken_for_a_reconnection(cluster):
    assert try_write(recreate_disk_of_suspended_attachment(cluster), b"new")


def test_refusal_of_a_possible_return_to_a_deleted_disk_names_its_cause(cluster):
    assert not try_write(recreate_disk_of_suspended_attachment(cluster), b"old")
    assert read_export(cluster.nodes[1].address, "disk")[:3] == bytes(3)
    assert "close all of its connections to this name" in read_gateway_logs(cluster)


@pytest.mark.parametrize("cause", ["reconnect", "crash"])
@pytest.mark.parametrize("is_first_closed", [False, True])
def test_no_connection_of_a_process_reaches_a_recreated_disk(cluster, cause, is_first_closed):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        open_connections(stack, address, False)[0].write(0, b"old")
        end_connections(cluster, address, cause)
        cluster.run("disk", "delete", "disk", "--force")
        cluster.create_disk("disk", MEBIBYTE)
        reader = stack.enter_context(NbdClient(address, "disk"))
        if is_first_closed:
            close_connection(reader)
        for _ in range(2):  # The process did not have the last of these connections before.
            with pytest.raises(NbdError):
                stack.enter_context(NbdClient(address, "disk")).write(0, b"old")
    assert read_export(cluster.nodes[1].address, "disk")[:3] == bytes(3)


@pytest.mark.parametrize("cause", ["reconnect", "crash"])
def test_new_reader_does_not_take_the_attachment_of_the_only_writer(cluster, cause):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        stack.enter_context(NbdClient(address, "disk")).write(0, b"old")
        destination = stack.enter_context(NbdClient(cluster.nodes[1].address, "disk"))
        end_connections(cluster, address, cause)
        writer, reader = open_connections(stack, address, True)
        writer.write(0, b"one")
        restart_gateway_of_two_connections(cluster, address)
        assert reader.read(0, 3) == b"one"
        destination.write(0, b"new")


@pytest.mark.parametrize("is_reader_closed", [False, True])
def test_new_reader_does_not_take_the_fence_of_the_only_writer(cluster, is_reader_closed):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as writer:
        writer.write(0, b"old")
        reconnect_disk(cluster, address)
    cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")
    with NbdClient(address, "disk") as reader:
        if is_reader_closed:
            close_connection(reader)
        assert not try_write(address, b"old")


def check_fence_after_closing_a_new_reader(cluster, has_returned, is_lost_socket_closed=False):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        lost_writer = stack.enter_context(NbdClient(address, "disk"))
        lost_writer.write(0, b"old")
        reconnect_disk(cluster, address)
        if is_lost_socket_closed:
            lost_writer.socket.close()
        reader = stack.enter_context(NbdClient(address, "disk"))
        writer = stack.enter_context(NbdClient(address, "disk")) if has_returned else None
        close_connection(reader)
        cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")
        with contextlib.suppress(NbdError):
            (writer or stack.enter_context(NbdClient(address, "disk"))).write(0, b"old")
    assert read_export(cluster.nodes[1].address, "disk")[:3] == bytes(3)


def test_new_reader_does_not_close_the_attachment_of_a_writer_that_has_returned(cluster):
    check_fence_after_closing_a_new_reader(cluster, has_returned=True)


def test_new_reader_does_not_close_the_attachment_of_a_missing_writer(cluster):
    check_fence_after_closing_a_new_reader(cluster, has_returned=False)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a gateway cannot tell that reader from a writer that reads and closes")
def test_new_reader_does_not_close_the_attachment_of_a_writer_between_two_attempts(cluster):
    check_fence_after_closing_a_new_reader(cluster, has_returned=False, is_lost_socket_closed=True)


@pytest.mark.parametrize("cause", ["reconnect", "crash"])
def test_open_lost_socket_keeps_the_fence_across_gateways(cluster, cause):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as writer:
        writer.write(0, b"old")
        end_connections(cluster, address, cause)
        for _ in range(2):
            with NbdClient(address, "disk") as reader:
                assert reader.read(0, 3) == b"old"
                close_connection(reader)
            restart_gateway(cluster, address)
        assert_restore_needs_force(cluster)
    with NbdClient(cluster.nodes[1].address, "disk") as destination:
        assert try_write(address, b"one")
        destination.write(0, b"new")
    assert read_export(cluster.nodes[1].address, "disk")[:3] == b"new"


@pytest.mark.parametrize("is_writer_closed", [False, True])
def test_return_on_a_new_attachment_does_not_overwrite_a_newer_writer(cluster, is_writer_closed):
    """The other process opens the disk before the return, and writes after it."""
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        open_connections(stack, address, True)[0].write(0, b"one")
        reconnect_disk(cluster, address)
        writer = stack.enter_context(NbdClient(address, "disk"))
        newer_writer = stack.enter_context(NbdClient(cluster.nodes[1].address, "disk"))
        second = stack.enter_context(NbdClient(address, "disk"))
        writer.write(0, b"two")
        if is_writer_closed:
            close_connection(writer)
        newer_writer.write(0, b"new")
        with pytest.raises(NbdError):
            second.write(0, b"old")
        assert newer_writer.read(0, 3) == b"new"


def test_replacement_of_a_return_that_has_only_read_writes_once_that_is_closed(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as writer:
        writer.write(0, b"old")
        reconnect_disk(cluster, address)
    with NbdClient(address, "disk") as reader:
        cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")
        with NbdClient(address, "disk") as replacement:
            with pytest.raises(NbdError):
                replacement.write(0, b"old")
            close_connection(replacement)
        close_connection(reader)
    assert try_write(address, b"new")


def test_late_reader_of_a_closed_writer_does_not_reach_a_recreated_disk(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        open_connections(stack, address, False)[0].write(0, b"one")
        reconnect_disk(cluster, address)
        writer = stack.enter_context(NbdClient(address, "disk"))
        writer.write(0, b"two")
        close_connection(writer)
        cluster.run("disk", "delete", "disk", "--force")
        cluster.create_disk("disk", MEBIBYTE)
        with pytest.raises(NbdError):
            stack.enter_context(NbdClient(address, "disk")).read(0, 3)


@pytest.mark.parametrize("has_returned", [False, True])
def test_connection_that_is_closed_while_lost_keeps_its_fence_without_force(cluster, has_returned):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        open_connections(stack, address, False)[0].write(0, b"one")
        reconnect_disk(cluster, address)
    if has_returned:
        with NbdClient(address, "disk") as writer:
            writer.write(0, b"two")
            close_connection(writer)
    wait_until_restored_without_force(cluster)
    restart_gateway(cluster, address)
    assert not try_write(address, b"old")
    assert read_export(cluster.nodes[1].address, "disk")[:3] == bytes(3)


def test_process_writes_again_on_an_attachment_that_only_its_fence_has_kept(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        for client in open_connections(stack, address, False) + [
                stack.enter_context(NbdClient(address, "disk")) for _ in range(2)]:
            client.read(0, 3)
        reconnect_disk(cluster, address)
    for data in (b"one", b"two", b"six"):
        with NbdClient(address, "disk") as writer:
            writer.write(0, data)
            assert_restore_needs_force(cluster)
            close_connection(writer)
        time.sleep(1)  # The gateway detaches it.
        assert read_export(cluster.nodes[1].address, "disk")[:3] == data


def interrupt_exchange(cluster):
    """Stores the other attachment id in the writer's replay buffer, as an exchange first does."""
    writer_ids, other_ids = (
        struct.pack("=2Q", *(int(part, 16) for part in path.name.split("-")))
        for path in sorted(cluster.directory.glob("varve-keeper-*/*[!w]")))
    replacement_count = 0
    for path in pathlib.Path(f"/proc/{list_keeper_pids(cluster)[-1]}/fd").iterdir():
        if "memfd:" not in os.readlink(path):
            continue
        with open(path, "r+b", buffering=0) as memory_file:
            if (offset := memory_file.read(4096).find(writer_ids)) >= 0:
                replacement_count += bool(os.pwrite(memory_file.fileno(), other_ids, offset))
    assert replacement_count == 1


def test_both_connections_outlast_a_gateway_that_is_killed_during_their_exchange(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        open_connections(stack, address, False)
        destination = stack.enter_context(NbdClient(cluster.nodes[1].address, "disk"))
        reconnect_disk(cluster, address)
        writer, reader = open_connections(stack, address, True)
        wait_until_two_connections_are_kept(cluster)
        cluster.gateways[address].kill()
        cluster.gateways[address].wait()
        interrupt_exchange(cluster)
        restart_gateway(cluster, address)
        for data in (b"one", b"two"):
            writer.write(0, data)
            assert reader.read(0, 3) == data
        destination.write(0, b"new")


def test_fence_outlasts_a_gateway_that_is_killed_during_the_first_write(cluster):
    cluster.create_disk("disk", MEBIBYTE, "--shared")
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        for client in open_connections(stack, address, False):
            client.write(0, b"old")
        cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")
        reconnect_disk(cluster, address)
        first, second = open_connections(stack, address, False)
        wait_until_two_connections_are_kept(cluster)
        for node in cluster.nodes.values():
            node.pause()
        first.send_request(WRITE, 0, 3, b"old")
        time.sleep(0.2)
        cluster.gateways[address].kill()
        for node in cluster.nodes.values():
            node.resume()
        restart_gateway(cluster, address)
        with pytest.raises(NbdError):
            first.receive_reply()
        with pytest.raises(NbdError):
            second.write(0, b"old")
    assert read_export(cluster.nodes[1].address, "disk")[:3] == bytes(3)


@pytest.mark.parametrize("is_closed_in_order", [False, True])
def test_process_that_closes_its_connections_without_writing_is_detached(cluster,
                                                                         is_closed_in_order):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        open_connections(stack, address, False)[0].write(0, b"old")
        reconnect_disk(cluster, address)
        stack.close()  # As QEMU does before it reconnects.
        for client in open_connections(stack, address, not is_closed_in_order):
            close_connection(client)
    assert try_write(cluster.nodes[1].address, b"one")
    assert try_write(address, b"two")


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a lost connection whose socket is open may still return")
@pytest.mark.parametrize("is_closed_in_order", [False, True])
def test_process_that_reconnects_before_closing_its_lost_sockets_is_detached(cluster,
                                                                             is_closed_in_order):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        open_connections(stack, address, False)[0].write(0, b"old")
        reconnect_disk(cluster, address)
        for client in open_connections(stack, address, not is_closed_in_order):
            close_connection(client)
    assert try_write(cluster.nodes[1].address, b"one")
    assert try_write(address, b"two")


def test_writer_is_recognized_although_its_file_records_no_write(cluster):
    """The same state follows an upgrade from a gateway without files."""
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        writer, _ = open_connections(stack, address, True)
        paths = wait_until(lambda: sorted(cluster.directory.glob("varve-keeper-*/*[!w]"))[1:],
                           "the writer had a file")
        block_replacement(paths[0].with_suffix(".new"))
        writer.write(0, b"old")
        restart_gateway_of_two_connections(cluster, address)
        assert writer.read(0, 3) == b"old"
        reconnect_disk(cluster, address)
        assert try_write(address, b"new")


@contextlib.contextmanager
def run_secured_cluster():
    """Yields it with its etcd members, and the address of a gateway with a grant of "disk"."""
    with SecuredCluster() as cluster:
        cluster.initialize(cluster.directory)
        members = [cluster.start_etcd_member(number) for number in range(1, NODE_COUNT + 1)]
        for node_id in range(1, NODE_COUNT + 1):
            cluster.start_node(node_id)
        cluster.wait_until_healthy()
        bundle = cluster.issue_client("hypervisor")
        cluster.create_disk("disk", MEBIBYTE)
        cluster.run("client", "grant", "hypervisor", "disk")
        yield cluster, members, cluster.start_gateway("--cluster", bundle)


def test_restored_grant_serves_a_process_that_had_two_connections():
    with run_secured_cluster() as (cluster, _, address), contextlib.ExitStack() as stack:
        open_connections(stack, address, False)[0].write(0, b"old")
        reconnect_disk(cluster, address)
        stack.enter_context(NbdClient(address, "disk")).write(0, b"one")
        cluster.run("client", "revoke", "hypervisor", "disk")
        reconnect_disk(cluster, address)
        with pytest.raises(NbdError):
            stack.enter_context(NbdClient(address, "disk")).write(0, b"two")
        cluster.run("client", "grant", "hypervisor", "disk")
        reconnect_disk(cluster, address)
        assert try_write(address, b"new")


def check_reconnections_without_etcd(is_reader_late, timeout, is_reader_older=False):
    with (ThreadPoolExecutor() as pool, run_secured_cluster() as (cluster, members, address),
          contextlib.ExitStack() as stack):
        def open_first_connection():
            first = stack.enter_context(NbdClient(address, "disk"))
            if is_reader_late:
                first.write(0, b"new")
            return first

        def use_second_connection(first):
            second = stack.enter_context(NbdClient(address, "disk"))
            if not is_reader_late:
                second.write(0, b"new")
            return first.read(0, 3), second.read(0, 3)

        open_connections(stack, address, is_reader_older)[0].write(0, b"old")
        for member in members[:3]:
            member.send_signal(signal.SIGSTOP)
        reconnect_disk(cluster, address)
        # The owner resumes nothing until it has noticed the outage, which takes over 5 s.
        reads = pool.submit(use_second_connection,
                            pool.submit(open_first_connection).result(timeout=60))
        is_completed = not wait([reads], timeout=timeout).not_done
        for member in members:
            member.send_signal(signal.SIGCONT)
        wait([reads])
        assert is_completed and reads.result() == (b"new", b"new")


def test_two_connections_of_one_process_return_without_etcd():
    check_reconnections_without_etcd(is_reader_late=False, timeout=60)


def test_reader_returns_without_etcd_after_its_process_has_written():
    check_reconnections_without_etcd(is_reader_late=True, timeout=30)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that reader needs a new attachment")
def test_reader_that_its_process_has_fenced_returns_without_etcd():
    check_reconnections_without_etcd(is_reader_late=True, timeout=5, is_reader_older=True)


@pytest.mark.parametrize("is_writer_closed", [False, True])
def test_second_connection_that_returns_after_a_write_keeps_its_fence(cluster, is_writer_closed):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        open_connections(stack, address, False)[0].write(0, b"one")
        reconnect_disk(cluster, address)
        writer = stack.enter_context(NbdClient(address, "disk"))
        writer.write(0, b"two")
        if is_writer_closed:
            close_connection(writer)
        cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")
        try_write(address, b"old")
    assert read_export(cluster.nodes[1].address, "disk")[:3] == bytes(3)


def test_new_connection_opens_a_disk_that_was_recreated_after_a_reconnection(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        stack.enter_context(NbdClient(address, "disk")).write(0, b"one")
        reconnect_disk(cluster, address)
        stack.close()  # As QEMU does before it reconnects.
        stack.enter_context(NbdClient(address, "disk")).write(0, b"two")
        cluster.run("disk", "delete", "disk", "--force")
        cluster.create_disk("disk", MEBIBYTE)
        assert try_write(address, b"new")


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the old connection may be a new node, and the new one the return")
@pytest.mark.parametrize("is_recreated", [False, True])
def test_replacement_of_a_return_that_has_only_read_writes(cluster, is_recreated):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as writer:
        writer.write(0, b"old")
        reconnect_disk(cluster, address)
    with NbdClient(address, "disk") as reader:
        reader.read(0, 3)
        if is_recreated:
            cluster.run("disk", "delete", "disk", "--force")
            cluster.create_disk("disk", MEBIBYTE)
        else:
            cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")
        assert try_write(address, b"new")


def test_fence_outlasts_a_change_of_the_host_name(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as client:
        client.write(0, b"old")
        reconnect_disk(cluster, address)
    cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place", "--force")
    cluster.gateways[address].kill()
    cluster.gateways[address].wait()
    [directory] = cluster.directory.glob("varve-keeper-*")
    directory.rename(f"{directory}.former.example.org")
    restart_gateway(cluster, address)
    assert not try_write(address, b"old")
