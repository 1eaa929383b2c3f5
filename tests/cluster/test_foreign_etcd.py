"""An etcd that answers at a member's address, but lacks the cluster's keys, counts as down."""

import contextlib
import os
import select
import signal
import subprocess

from etcd_client import remove_member, run_etcdctl
from local_cluster import MEBIBYTE, RESERVATION_PORT_OFFSET, TIMEOUT, is_listening, wait_until
from nbd_client import NbdClient, read_export
from test_node_start import replace_node_setting

FIRST_MEMBER_PORT_OFFSET = 980


def kill_member(member):
    with open(os.pidfd_open(member["pid"]), "rb") as pidfd:
        signal.pidfd_send_signal(pidfd.fileno(), signal.SIGKILL)
        assert select.select([pidfd], [], [], TIMEOUT)[0]


def get_member_addresses(cluster, indexes):
    return [f"127.0.0.1:{cluster.base_port + FIRST_MEMBER_PORT_OFFSET + 2 * index}"
            for index in indexes]


def list_keys(address):
    return run_etcdctl([f"--endpoints={address}"], "get", "", "--from-key", "--keys-only").split()


@contextlib.contextmanager
def run_empty_etcd(cluster, addresses):
    """Runs one etcd cluster that answers at all addresses, and checks that it stays empty."""
    wait_until(lambda: not any(map(is_listening, addresses)), "the addresses were free")
    client_urls = ",".join(f"http://{address}" for address in addresses)
    peer_url = f"http://127.0.0.1:{cluster.base_port + RESERVATION_PORT_OFFSET + 100}"
    process = subprocess.Popen(
        ["etcd", f"--data-dir={cluster.scratch_directory}/foreign", "--logger=zap",
         "--log-level=fatal", f"--listen-client-urls={client_urls}",
         f"--advertise-client-urls={client_urls}", f"--listen-peer-urls={peer_url}",
         f"--initial-advertise-peer-urls={peer_url}", f"--initial-cluster=default={peer_url}"])
    try:
        wait_until(lambda: all(map(is_listening, addresses)), "the empty etcd listened")
        assert list_keys(addresses[0]) == []
        yield
        assert list_keys(addresses[0]) == []
    finally:
        process.kill()
        process.wait()


def restart_node(cluster, node, texts=("node_ready", "has no record", "at a majority")):
    """Returns the log once the new process has either logged one of texts, or exited."""
    name = f"restarted-{node.id}"
    process = cluster.spawn(name, "node", "run", "--id", node.id)
    path = cluster.scratch_directory / f"{name}.log"
    wait_until(lambda: process.poll() is not None or any(t in path.read_text() for t in texts),
               f"node_id={node.id} had asked etcd")
    process.kill()
    process.wait()
    return path.read_text()


def test_foreign_member_is_down_and_stays_unused_during_an_outage(cluster):
    contents = os.urandom(MEBIBYTE)
    cluster.create_disk("web", MEBIBYTE)
    members = cluster.get_status()["etcd_members"]
    kill_member(members[4])
    with run_empty_etcd(cluster, get_member_addresses(cluster, [4])):
        assert cluster.get_status()["etcd_members"][4]["state"] == "down"
        with NbdClient(cluster.nodes[1].address, "web") as client:
            client.write(0, contents)
            for member in members[:4]:
                kill_member(member)
            assert "etcd" in cluster.run("disk", "info", "web", check=False).stderr
        cluster.nodes[5].destroy()
        assert "at a majority" in restart_node(cluster, cluster.nodes[5])
    cluster.start()
    assert read_export(cluster.nodes[2].address, "web") == contents


def test_nodes_do_not_use_an_empty_etcd_at_every_address(cluster):
    contents = os.urandom(MEBIBYTE)
    cluster.create_disk("web", MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, "web") as client:
        client.write(0, contents)
    for member in cluster.get_status()["etcd_members"]:
        kill_member(member)
    with run_empty_etcd(cluster, get_member_addresses(cluster, range(5))):
        cluster.nodes[5].kill()
        assert "has no record" in restart_node(cluster, cluster.nodes[5])
        assert "etcd" in cluster.run("disk", "info", "web", check=False).stderr
    cluster.start()
    assert read_export(cluster.nodes[2].address, "web") == contents


def test_directory_of_another_node_is_refused_before_etcd_is_joined(cluster):
    cluster.nodes[1].destroy()
    cluster.nodes[2].kill()
    replace_node_setting(cluster, "data_directories",
                         [str(cluster.nodes[1].directory), str(cluster.scratch_directory / "old")])
    cluster.nodes[2].directory.rename(cluster.scratch_directory / "old")
    for member in cluster.get_status()["etcd_members"]:
        kill_member(member)
    with run_empty_etcd(cluster, get_member_addresses(cluster, range(5))):
        assert "belongs to another node" in restart_node(cluster, cluster.nodes[1])


def test_node_with_an_empty_device_does_not_join_an_empty_etcd(cluster):
    for member in cluster.get_status()["etcd_members"]:
        kill_member(member)
    cluster.nodes[5].destroy()
    with run_empty_etcd(cluster, get_member_addresses(cluster, range(5))):
        log = restart_node(cluster, cluster.nodes[5], ("cluster_version_set", "has no record"))
        assert "cluster_version_set" not in log


def test_first_upgraded_node_starts_with_a_quorum_of_the_remaining_members(cluster):
    members = cluster.get_status()["etcd_members"]
    addresses = get_member_addresses(cluster, range(5))
    options = [f"--endpoints={addresses[0]}"]
    for index in (4, 3):
        remove_member(options, addresses[index])
    kill_member(members[2])
    cluster.nodes[1].kill()
    # An older release writes neither key.
    for key in list_keys(addresses[0]):
        if key.endswith(("/identity/cluster", "/identity/nodes/1")):
            run_etcdctl(options, "del", key)
    assert "node_ready" in restart_node(cluster, cluster.nodes[1])
