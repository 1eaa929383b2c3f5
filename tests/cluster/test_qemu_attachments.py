"""A real QEMU reconnects, migrates, and is fenced by a restore, with plain names and with named
attachments."""

import contextlib
import json

import pytest

from local_cluster import MEBIBYTE, wait_until
from nbd_client import NbdClient, NbdError, read_export
from qemu_process import Qemu
from reconnection import (kill_gateway, list_origin_files, lose_connections,
                          needs_network_namespace, read_start, reconnect_disk, restore_by_force,
                          wait_until_kept)
from secured_cluster import SecuredCluster
from test_secured_cluster import create_tls_context


def attach_disk(cluster, host, *arguments):
    return cluster.run_json("disk", "attach", "disk", "--host", host, *arguments)["export_name"]


def test_documented_steps_grow_the_disk_of_an_idle_qemu(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with Qemu(address) as qemu:
        qemu.write_pattern(1)
        cluster.run("disk", "resize", "disk", "--size", "2M")
        reconnect_disk(cluster, address)
        qemu.run_request("read 0 4k")
        qemu.execute("block_resize", node_name="root", size=2 * MEBIBYTE)
        qemu.run_request("write -P 2 1M 4k")
    contents = read_export(address, "disk")
    assert (contents[0], contents[MEBIBYTE]) == (1, 2)


@pytest.mark.parametrize("is_named", [False, True])
def test_vm_migrates_there_and_back_while_each_source_reconnects(cluster, is_named):
    cluster.create_disk("disk", MEBIBYTE)
    addresses = [cluster.start_gateway(), cluster.start_gateway()]
    with contextlib.ExitStack() as stack:
        source_name = attach_disk(cluster, "host-0") if is_named else "disk"
        source = stack.enter_context(Qemu(addresses[0], source_name))
        source.write_pattern(1)
        for index in (1, 0):
            name = attach_disk(cluster, f"host-{index}", "--migrate") if is_named else "disk"
            destination = stack.enter_context(Qemu(addresses[index], name, "-incoming", "defer"))
            reconnect_disk(cluster, addresses[1 - index])
            source.write_pattern(10 + index)
            assert read_start(cluster, 1)[0] == 10 + index
            source.migrate_to(destination, cluster.scratch_directory / f"migration-{index}")
            destination.write_pattern(20 + index)
            assert read_start(cluster, 1)[0] == 20 + index
            source.quit()
            if is_named:
                cluster.run("disk", "detach", source_name)
            source, source_name = destination, name


@pytest.mark.parametrize("route", ["node", "tcp gateway", "unix gateway"])
def test_qemu_returns_after_a_failure_but_not_after_a_forced_restore(cluster, route):
    def fail_server():
        if route == "node":
            cluster.nodes[1].kill()
            cluster.start()
        else:
            lose_connections(cluster, address)

    cluster.create_disk("disk", MEBIBYTE)
    address = (cluster.nodes[1].address if route == "node"
               else cluster.start_gateway(uses_tcp=route == "tcp gateway"))
    with Qemu(address) as qemu:
        qemu.write_pattern(1)
        fail_server()
        qemu.write_pattern(2)
        assert read_start(cluster, 1)[0] == 2
        qemu.quit()
    with Qemu(address, reconnect_delay=2) as qemu:
        qemu.write_pattern(3)
        restore_by_force(cluster)
        fail_server()
        wait_until(lambda: qemu.write_pattern(4) or cluster.get_disk_info("disk")["last_refusal"],
                   "QEMU was refused")
    assert read_start(cluster, 1)[0] == 0


def restart_gateway_without_records(cluster, address):
    wait_until_kept(cluster, 1)
    kill_gateway(cluster, address)
    for path in list_origin_files(cluster):
        path.unlink()
    cluster.start_gateway(address=address)


def test_joined_session_returns_after_its_record_was_deleted(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with Qemu(address, reconnect_delay=60) as qemu:
        reconnect_disk(cluster, address)
        qemu.write_pattern(1)
        restart_gateway_without_records(cluster, address)
        qemu.write_pattern(2)
        reconnect_disk(cluster, address)
        qemu.write_pattern(3)
        assert read_start(cluster, 1)[0] == 3


def test_plain_name_does_not_join_a_named_session_whose_record_was_deleted(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway(uses_tcp=True)
    with Qemu(address, attach_disk(cluster, "host")) as qemu:
        restart_gateway_without_records(cluster, address)
        qemu.write_pattern(1)
        reconnect_disk(cluster, address)
        with pytest.raises(NbdError, match="is attached to host=host"):
            NbdClient(address, "disk")


def test_qemu_that_was_probed_while_idle_closes_its_session(cluster):
    """The probes leave unread bytes, so its close resets the connection."""
    cluster.create_disk("disk", MEBIBYTE)
    with Qemu(cluster.nodes[1].address) as first, Qemu(cluster.nodes[2].address) as second:
        with Qemu(cluster.nodes[1].address) as third:
            third.quit()
        first.write_pattern(1)
        assert read_start(cluster, 1)[0] == 1
        first.quit()
        second.quit()
    wait_until(lambda: not cluster.get_disk_info("disk")["origins"], "no origin remained")


@needs_network_namespace
def test_idle_qemu_in_another_network_namespace_keeps_its_fence_after_a_crash(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with Qemu(address, reconnect_delay=2, command_prefix=["unshare", "--net"]) as qemu:
        qemu.write_pattern(1)
        lose_connections(cluster, address)
        qemu.execute("blockdev-add", node_name="reader", driver="nbd", read_only=True,
                     export="disk", server={"type": "unix", "path": address})
        qemu.execute("blockdev-del", node_name="reader")
        restore_by_force(cluster)
        wait_until(lambda: qemu.write_pattern(2) or cluster.get_disk_info("disk")["last_refusal"],
                   "QEMU was refused")
    assert read_start(cluster, 1)[0] == 0


def test_saved_vm_does_not_resume_on_a_restored_disk(cluster):
    """`virsh restore` starts another process with the export name that the saved VM had."""
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    saved_name = attach_disk(cluster, "host")
    for pattern in (1, 2):  # The attachment outlasts a restart of the VM.
        with Qemu(address, saved_name) as qemu:
            qemu.write_pattern(pattern)
            qemu.quit()
    [successor] = restore_by_force(cluster)["export_names"]
    with pytest.raises(ConnectionError, match="replaced by a restore"):
        Qemu(address, saved_name)
    with pytest.raises(ConnectionError, match="is attached to host=host"):
        Qemu(address)
    assert cluster.get_disk_info("disk")["named_attachments"] == [{**successor, "state": "valid"}]
    with Qemu(address, successor["export_name"]) as qemu:
        qemu.write_pattern(3)
    assert read_start(cluster, 1)[0] == 3


def test_restore_of_a_list_prints_the_successors(cluster, tmp_path):
    for name in ("disk", "plain"):
        cluster.create_disk(name, MEBIBYTE)
    attach_disk(cluster, "host")
    (tmp_path / "list").write_text("disk@0\nplain@0\n")
    arguments = ("disk", "restore-many", tmp_path / "list", "--in-place")
    lines = cluster.run(*arguments, "--json").stdout.splitlines()
    [successor] = json.loads(lines[0])["export_names"]
    assert cluster.get_disk_info("disk")["named_attachments"] == [{**successor, "state": "valid"}]
    text = cluster.run(*arguments).stdout
    assert cluster.get_disk_info("disk")["named_attachments"][0]["export_name"] in text


def test_named_attachment_grants_the_disk_to_its_host_alone():
    def list_granted_clients():
        return sorted(grant["client"] for grant in cluster.run_json("client", "list"))

    with SecuredCluster() as cluster:
        cluster.start()
        bundles = {name: cluster.issue_client(name) for name in ("one", "two")}
        cluster.create_disk("disk", MEBIBYTE)
        cluster.run("client", "grant", "two", "disk")
        name = attach_disk(cluster, "one")
        assert list_granted_clients() == ["one", "two"]
        with NbdClient(cluster.start_gateway("--cluster", bundles["one"]), name) as client:
            client.write(0, b"one")
            tls_context = create_tls_context(f"{bundles['two']}/credentials")
            for node_id in (1, 2):  # At least one of them relays.
                with pytest.raises(NbdError, match="not attached to client=two"):
                    NbdClient(cluster.get_node_address(node_id), name, tls_context)
            for arguments in (["detach", name], ["attach", "disk", "--host", "two"]):
                assert "--force" in cluster.run("disk", *arguments, check=False).stderr
            other_name = attach_disk(cluster, "two", "--force")
            with pytest.raises(NbdError):
                client.write(0, b"old")
        for export_name in (name, other_name):
            cluster.run("disk", "detach", export_name)
        assert list_granted_clients() == ["two"]
        name = attach_disk(cluster, "one")
        cluster.run("disk", "delete", "disk")
        cluster.run("disk", "detach", name)
        cluster.run("disk", "undelete", "disk")
        assert list_granted_clients() == ["two"]
