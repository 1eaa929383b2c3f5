"""A gateway restarts while etcd has no quorum."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from local_cluster import MEBIBYTE
from nbd_client import NbdClient
from secured_cluster import NODE_COUNT, SecuredCluster

CLUSTER_COUNT = 16  # The outage races with the node's first reads of the grant.


def is_read_completed_without_etcd():
    with ThreadPoolExecutor() as pool, SecuredCluster() as cluster:
        cluster.initialize(cluster.directory)
        members = [cluster.start_etcd_member(number) for number in range(1, NODE_COUNT + 1)]
        for node_id in range(1, NODE_COUNT + 1):
            cluster.start_node(node_id)
        cluster.wait_until_healthy()
        bundle = cluster.issue_client("hypervisor")
        cluster.create_disk("vm", MEBIBYTE)
        cluster.run("client", "grant", "hypervisor", "vm")
        address = cluster.start_gateway("--cluster", bundle)
        with NbdClient(address, "vm") as client:
            client.write(0, b"A" * 4096)
            for member in members[:3]:
                member.send_signal(signal.SIGSTOP)
            time.sleep(3)
            cluster.gateways[address].kill()
            cluster.gateways[address].wait()
            cluster.start_gateway("--cluster", bundle, address=address)
            read = pool.submit(client.read, 0, 4096)
            is_completed = not wait([read], timeout=25).not_done
            for member in members:
                member.send_signal(signal.SIGCONT)
            assert read.result() == b"A" * 4096
            return is_completed


@pytest.mark.parametrize("cluster_index", range(CLUSTER_COUNT))
def test_gateway_with_a_client_credential_restarts_without_etcd(cluster_index):
    assert is_read_completed_without_etcd(), f"the read waited: cluster_index={cluster_index}"


def test_readers_on_all_nodes_resume_after_a_gateway_restart_without_etcd(cluster):
    cluster.create_disk("vm", MEBIBYTE)
    address = cluster.start_gateway()
    member_pids = [member["pid"] for member in cluster.get_status()["etcd_members"]]
    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as stack:
        stack.enter_context(NbdClient(address, "vm")).write(0, b"data")
        # A gateway uses the next node after 128 attachments.
        readers = [stack.enter_context(NbdClient(address, "vm@1")) for _ in range(600)]
        assert all(reader.read(0, 4) == b"data" for reader in readers)
        try:
            for pid in member_pids:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(12)  # The nodes have noticed the outage.
            cluster.gateways[address].kill()
            cluster.gateways[address].wait()
            cluster.start_gateway(address=address)
            reads = pool.submit(lambda: [reader.read(0, 4) for reader in readers])
            is_completed = not wait([reads], timeout=40).not_done
        finally:
            for pid in member_pids:
                os.kill(pid, signal.SIGCONT)
        assert reads.result() == [b"data"] * len(readers)
        assert is_completed, "the readers waited for etcd"
