"""`client grant`, `revoke` and `list` on a secured cluster."""

import contextlib
import json
import signal

import nbd
import pytest

from local_cluster import MEBIBYTE
from nbd_client import NbdClient, NbdError
from secured_cluster import NODE_COUNT, SecuredCluster

pytestmark = pytest.mark.xdist_group("grants")


@pytest.fixture(scope="module")
def cluster():
    with SecuredCluster() as secured_cluster:
        secured_cluster.start()
        yield secured_cluster


def list_granted_disks(cluster, client_name, *options):
    return sorted(grant["disk"] for grant in cluster.run_json("client", "list", *options)
                  if grant["client"] == client_name)


def test_no_write_is_acknowledged_after_a_revocation(cluster):
    bundle = cluster.issue_client("writer")
    cluster.run("disk", "create", "shared", "--size", MEBIBYTE, "--shared")
    cluster.run("client", "grant", "writer", "shared")
    gateway_address = cluster.start_gateway("--cluster", bundle)
    with contextlib.ExitStack() as stack:
        # One connection is served by the owner, and the others are relayed.
        disks = [stack.enter_context(cluster.open_nbd(bundle, "shared", node_id))
                 for node_id in range(1, NODE_COUNT + 1)]
        gateway_client = stack.enter_context(NbdClient(gateway_address, "shared"))
        gateway_client.write(0, b"old")
        for disk in disks:
            disk.pwrite(b"o" * 512, 0)
        cluster.run("client", "revoke", "writer", "shared")
        for disk in disks:
            with pytest.raises(nbd.Error):
                disk.pwrite(b"n" * 512, 0)
        with pytest.raises(NbdError):
            gateway_client.write(0, b"new")
    assert cluster.run_json("disk", "info", "shared")["last_sequence"] == NODE_COUNT + 1


def test_revocation_fails_and_names_a_paused_node():
    with SecuredCluster() as cluster:
        cluster.initialize(cluster.directory)
        nodes = {}
        for number in range(1, NODE_COUNT + 1):
            cluster.start_etcd_member(number)
            nodes[number] = cluster.start_node(number)
        cluster.wait_until_healthy()
        bundle = cluster.issue_client("vm")
        cluster.create_disk("disk", MEBIBYTE)
        cluster.run("client", "grant", "vm", "disk")
        with cluster.open_nbd(bundle, "disk@0", node_id=4) as disk:
            nodes[4].send_signal(signal.SIGSTOP)
            try:
                result = cluster.run("client", "revoke", "vm", "disk", check=False)
            finally:
                nodes[4].send_signal(signal.SIGCONT)
            assert result.returncode == 1 and "node 4 has not confirmed" in result.stderr
            cluster.run("client", "revoke", "vm", "disk")
            with pytest.raises(nbd.Error):
                disk.pread(512, 0)


def test_one_command_grants_or_revokes_many_disks(cluster):
    cluster.issue_client("bulk")
    names = [f"bulk-{index:03}" for index in range(120)]
    for name in names:
        cluster.create_disk(name, MEBIBYTE)
    assert "'typo'" in cluster.run("client", "grant", "bulk", *names, "typo", check=False).stderr
    assert list_granted_disks(cluster, "bulk") == []

    cluster.run("client", "grant", "bulk", names[7])
    lines = cluster.run("client", "grant", "bulk", *names, "--json").stdout.splitlines()
    assert [json.loads(line)["disk"] for line in lines] == names
    assert list_granted_disks(cluster, "bulk") == names
    cluster.run("client", "revoke", "bulk", *names[1:])
    assert list_granted_disks(cluster, "bulk") == names[:1]


def test_grant_refuses_a_client_that_was_never_issued(cluster, tmp_path):
    for name in ("first", "second"):
        cluster.create_disk(name, MEBIBYTE)
    result = cluster.run("client", "grant", "elsewhere", "first", check=False)
    assert result.returncode == 1 and "no credential named 'elsewhere'" in result.stderr
    cluster.run("client", "grant", "elsewhere", "first", "--force")
    cluster.run("client", "grant", "elsewhere", "second")
    cluster.run("client", "issue", "exported", "--output", tmp_path / "bundle")
    cluster.run("client", "grant", "exported", "first")


def test_grant_of_a_deleted_disk_is_listed_only_on_request(cluster):
    cluster.issue_client("lister")
    cluster.create_disk("temporary", MEBIBYTE)
    cluster.run("client", "grant", "lister", "temporary")
    cluster.run("disk", "delete", "temporary")
    assert list_granted_disks(cluster, "lister") == []
    assert list_granted_disks(cluster, "lister", "--deleted") == ["temporary"]
    cluster.run("disk", "undelete", "temporary")
    assert list_granted_disks(cluster, "lister") == ["temporary"]
