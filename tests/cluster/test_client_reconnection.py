"""A client that reconnects joins its attachment, or is refused. tests/disk has the rules in the
simulator; these tests add what needs processes: origins on a Unix socket, files and the keeper."""

import contextlib
import json
import os
import signal
import subprocess

import pytest

from local_cluster import MEBIBYTE, TIMEOUT, format_uri, is_listening, run_program, wait_until
from nbd_client import WRITE, NbdClient, NbdError
from qemu_process import Qemu
from reconnection import (assert_is_blocked, create_export, kill_gateway, kill_gateway_and_keeper,
                          list_origin_files, lose_connections, read_start, reconnect_disk,
                          restart_gateway, restore_by_force, try_restore, try_write,
                          wait_until_kept)
from secured_cluster import SecuredCluster
from test_host_names import needs_namespaces
from test_past_state_pins import count_pins


def end_connections(cluster, address, client, cause):
    if cause == "crash":
        lose_connections(cluster, address)
    elif cause == "reconnect":
        reconnect_disk(cluster, address)
    elif cause == "invalid request":
        client.socket.sendall(bytes(28))
        assert client.socket.recv(1) == b""
    else:
        client.socket.close()


def run_qemu_io(address, command, export_name="disk"):
    return run_program("qemu-io", "-f", "raw", "-c", command, format_uri(address, export_name),
                       check=False)


def unblock_gateway(cluster, address, *arguments, name="disk"):
    return cluster.run_json("disk", "unblock", name, "--gateway", address,
                            *arguments)["unblocked_origins"]


@pytest.mark.parametrize("uses_tcp", [False, True])
def test_fenced_origin_is_refused_across_gateways_until_it_is_unblocked(cluster, uses_tcp):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway(uses_tcp=uses_tcp)
    qualified_name = f"disk:{cluster.get_disk_info('disk')['id']}"
    for cause in ["crash", "reconnect", "invalid request", "end of stream"]:
        export_name = qualified_name if cause == "reconnect" else "disk"
        with NbdClient(address, export_name) as client:
            client.write(0, b"old")
            restore_by_force(cluster)
            end_connections(cluster, address, client, cause)
        assert_is_blocked(address, export_name)
        restart_gateway(cluster, address)
        assert_is_blocked(address, export_name)
        assert read_start(cluster) == bytes(3)
        assert unblock_gateway(cluster, address, "--origin", "pid:0") == []
        assert unblock_gateway(cluster, address) == ["any" if uses_tcp else f"pid:{os.getpid()}"]
    assert try_write(address, b"new")
    wait_until(lambda: not list_origin_files(cluster), "no file remained")


def test_another_process_is_a_new_client(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    NbdClient(address, "disk").socket.close()
    restore_by_force(cluster)
    assert run_qemu_io(address, "write -P 7 0 512").returncode == 0
    assert_is_blocked(address)
    assert read_start(cluster, 1) == b"\x07"


def test_connections_of_one_process_return_in_any_order(cluster):
    """It is the source of a migration, with a writing and a reading connection."""
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with contextlib.ExitStack() as stack:
        def connect():
            return stack.enter_context(NbdClient(address, "disk"))

        connect().write(0, b"old")
        destination = stack.enter_context(NbdClient(cluster.nodes[1].address, "disk"))
        # Nothing is lost yet, and this connection still does not fence the destination.
        connect().write(0, b"one")
        for index, cause in enumerate(["reconnect", "crash", "crash", "reconnect"]):
            end_connections(cluster, address, None, cause)
            connect().close()  # A node that QEMU adds and removes before its own next attempt.
            writer, reader = [connect(), connect()][::1 if index % 2 else -1]
            wait_until_kept(cluster, 2)
            for data in (b"a-%d" % index, b"b-%d" % index):
                writer.send_request(WRITE, 0, 3, data)
                restart_gateway(cluster, address)
                writer.receive_reply()
                assert reader.read(0, 3) == destination.read(0, 3) == data
        destination.write(0, b"new")
        with pytest.raises(NbdError):
            writer.write(0, b"old")
        assert_is_blocked(address)
        assert destination.read(0, 3) == b"new"


def test_shared_disk_has_two_writers_of_one_process_until_a_restore(cluster):
    cluster.create_disk("disk", MEBIBYTE, "--shared")
    address = cluster.start_gateway()
    for round_index in range(3):
        with NbdClient(address, "disk") as first, NbdClient(address, "disk") as second:
            second.write(2 * round_index, b"x")
            first.write(2 * round_index + 1, b"x")
            reconnect_disk(cluster, address)
    assert read_start(cluster, 6) == b"xxxxxx"
    restore_by_force(cluster)
    assert_is_blocked(address)


def test_process_opens_a_restored_or_recreated_disk_after_closing_it(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as fenced_client:
        fenced_client.write(0, b"old")
        restore_by_force(cluster)
        assert try_write(address, b"one")  # The fenced connection is open, so this is another.
    cluster.run("disk", "delete", "disk")
    cluster.create_disk("disk", MEBIBYTE)
    with NbdClient(address, "disk") as client:
        client.write(0, b"two")
        reconnect_disk(cluster, address)
    cluster.run("disk", "delete", "disk", "--force")
    cluster.create_disk("disk", MEBIBYTE)
    assert_is_blocked(address)
    assert read_start(cluster) == bytes(3)


@pytest.mark.parametrize("export_name, cause", [("base", "reconnect"), ("base@1", "crash")])
def test_returning_reader_does_not_read_another_export_of_its_name(cluster, export_name, cause):
    def lose_reader():
        with NbdClient(address, export_name) as reader:
            assert reader.read(0, 3) == b"old"
            if cause == "crash":
                lose_connections(cluster, address)
            else:
                reconnect_disk(cluster, address, export_name)

    create_export(cluster, export_name, b"old")
    address = cluster.start_gateway()
    for _ in range(2):
        lose_reader()
    wait_until(lambda: count_pins(cluster) == 0, "no pin remained")
    cluster.run("image" if export_name == "base" else "disk", "delete", "base")
    create_export(cluster, export_name, b"new")
    restart_gateway(cluster, address)
    assert_is_blocked(address, export_name)
    assert unblock_gateway(cluster, address, name="base")
    with NbdClient(address, export_name) as reader:
        assert reader.read(0, 3) == b"new"


def test_returning_direct_reader_does_not_read_another_image_of_its_name(cluster):
    create_export(cluster, "base", b"old")
    with NbdClient(cluster.nodes[1].address, "base"):
        assert cluster.run_json("image", "delete", "base")["blocked_origins"] == ["plaintext"]
        create_export(cluster, "base", b"new")
        with NbdClient(cluster.nodes[2].address, "base") as reader:
            assert reader.read(0, 3) == b"new"
        cluster.nodes[1].kill()
    assert_is_blocked(cluster.nodes[2].address, "base")


def test_superseded_direct_client_stays_fenced_after_its_node_fails(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    node = cluster.nodes[1]
    with NbdClient(node.address, "disk") as client, NbdClient(node.address, "disk") as newer_client:
        client.write(0, b"old")
        newer_client.write(0, b"new")
        node.kill()
    address = cluster.nodes[2].address
    assert_is_blocked(address)
    assert "varve disk unblock disk" in run_qemu_io(address, "write 0 512").stderr
    info = cluster.get_disk_info("disk")
    assert "varve disk unblock disk" in info["last_refusal"]["reason"]
    assert [origin["state"] for origin in info["origins"]] == ["revoked", "valid"]
    assert "last refusal" in cluster.run("disk", "info", "disk").stdout
    assert cluster.run_json("disk", "unblock", "disk")["unblocked_origins"] == ["plaintext"]
    with NbdClient(address, "disk") as client:
        assert client.read(0, 3) == b"new"
        client.write(0, b"two")


def test_restore_names_the_origin_of_a_direct_reader_and_refuses_its_return(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, "disk"):
        assert restore_by_force(cluster)["blocked_origins"] == ["plaintext"]
        cluster.run("disk", "move", "disk", "--to", cluster.list_other_nodes(
            cluster.get_owner("disk"))[0].id)
    assert_is_blocked(cluster.nodes[2].address)


def test_clients_of_one_tcp_origin_share_an_attachment_after_a_loss(cluster):
    """A limit: the node receives the same if these are two clients, or one that returns twice."""
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.nodes[1].address
    with NbdClient(address, "disk") as client:
        client.write(0, b"old")
        client.socket.close()
    assert try_write(address, b"one") and try_write(address, b"two")
    assert [origin["state"] for origin in cluster.get_disk_info("disk")["origins"]] == ["valid"]


def test_restore_needs_force_until_a_process_that_may_return_has_exited(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with Qemu(address) as qemu:
        qemu.write_pattern(1)
        reconnect_disk(cluster, address)
        assert not try_restore(cluster)
        lose_connections(cluster, address)
        qemu.run_request("read 0 4k")
        assert not try_restore(cluster)
    wait_until(lambda: not list_origin_files(cluster), "no file remained")
    assert try_restore(cluster)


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
            wait_until(lambda: len(cluster.get_disk_info("disk")["attachments"]) == 1,
                       "the owner had noticed")
            assert not try_restore(cluster)


def test_restore_needs_force_after_disk_reconnect_on_tcp(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway(uses_tcp=True)
    with NbdClient(address, "disk") as client:
        client.write(0, b"one")
        reconnect_disk(cluster, address)
        wait_until(lambda: not cluster.get_disk_info("disk")["attachments"],
                   "the session had ended")
        assert not try_restore(cluster)


def test_next_gateway_completes_an_interrupted_detachment(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as reader:
        with NbdClient(address, "disk") as writer:
            writer.write(0, b"one")
            for node in cluster.nodes.values():
                node.pause()
        kill_gateway(cluster, address)
        for node in cluster.nodes.values():
            node.resume()
        cluster.start_gateway(address=address)
        assert reader.read(0, 3) == b"one"
        wait_until(lambda: try_restore(cluster), "the restore needed no --force")


def test_process_returns_once_its_revoked_grant_is_restored():
    with SecuredCluster() as cluster:
        cluster.start()
        address = cluster.start_gateway("--cluster", cluster.issue_client("hypervisor"))
        cluster.create_disk("disk", MEBIBYTE)
        cluster.run("client", "grant", "hypervisor", "disk")
        with NbdClient(address, "disk") as writer, NbdClient(address, "disk"):
            writer.write(0, b"old")
            cluster.run("client", "revoke", "hypervisor", "disk")
            reconnect_disk(cluster, address)
        with pytest.raises(NbdError, match="not granted"):
            NbdClient(address, "disk")
        cluster.run("client", "grant", "hypervisor", "disk")
        assert try_write(address, b"new")


def test_handshake_fails_without_a_writable_state_directory(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    state_directory = cluster.scratch_directory / "state"
    address = cluster.start_gateway("--state-dir", state_directory)
    with NbdClient(address, "disk") as client:
        state_directory.rename(cluster.scratch_directory / "former")
        state_directory.touch()
        with pytest.raises(NbdError, match="needs a writable --state-dir"):
            NbdClient(address, "disk@0")
        wait_until_kept(cluster, 1)
        restart_gateway(cluster, address, "--state-dir", state_directory)
        client.write(0, b"one")


def test_stalled_state_directory_stalls_no_connected_client(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as client:
        lost_client = NbdClient(address, "disk")
        [path] = list_origin_files(cluster)
        os.mkfifo(path.with_suffix(".new"))  # Opening it blocks.
        lost_client.socket.close()
        for index in range(100):
            client.write(index, b"x")
        client.socket.close()
    assert read_start(cluster, 100) == b"x" * 100


def test_fence_outlasts_a_change_of_the_host_name(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk"):
        kill_gateway_and_keeper(cluster, address)
    restore_by_force(cluster)
    [directory] = cluster.directory.glob("varve-keeper-*")
    directory.rename(f"{directory}.former.example.org")
    cluster.start_gateway(address=address)
    assert_is_blocked(address)


@needs_namespaces
def test_fence_outlasts_a_change_of_the_gateways_pid_namespace(cluster):
    """There, the gateway does not see the process, and its origin is the whole socket."""
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk"):
        kill_gateway_and_keeper(cluster, address)
    restore_by_force(cluster)
    cluster.gateways[address] = cluster.spawn(
        "hidden-gateway", "gateway", "--listen", address,
        command_prefix=["unshare", "--pid", "--mount-proc", "--kill-child"])
    wait_until(lambda: is_listening(address), "the gateway ran")
    assert_is_blocked(address)
    assert unblock_gateway(cluster, address) == ["any"]
    with NbdClient(address, "disk") as client:
        client.write(0, b"one")
        kill_gateway(cluster, address)
    restore_by_force(cluster)
    cluster.start_gateway(address=address)
    assert_is_blocked(address)


def test_local_gateway_needs_no_command_after_a_killed_tool(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    uri = cluster.get_disk_info("disk")["gateway_uri"]
    for command in (["restore", "disk", "--sequence", 0, "--in-place"], ["delete", "disk"]):
        # It ends without NBD_CMD_DISC, as fio does.
        subprocess.run(["qemu-io", "-f", "raw", "-c", "write 0 4k", "-c", "sigraise 9", uri],
                       capture_output=True)
        wait_until(lambda: not cluster.get_disk_info("disk")["attachments"], "it had detached")
        cluster.run("disk", *command)
    cluster.create_disk("disk", MEBIBYTE)
    assert json.loads(run_program("nbdinfo", "--json", uri).stdout)["exports"]
    assert cluster.run_json("disk", "unblock", "disk")["unblocked_origins"] == []
    cluster.run("cluster", "down")
    for node in cluster.nodes.values():
        node.is_killed = True
    wait_until(lambda: not is_listening(uri.partition("socket=")[2]), "the gateway had ended")
