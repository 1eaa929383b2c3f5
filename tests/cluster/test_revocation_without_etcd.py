"""A revoked credential gets no answer, whatever the state of etcd, until the operator undoes it."""

import os
import re
import shutil
import tomllib

import pytest

from local_cluster import MEBIBYTE, REPOSITORY, is_listening, run_program, wait_until
from secured_cluster import SecuredCluster
from test_revocation import CONTROL_PORT_OFFSET, METRICS_PORT_OFFSET, NUMBERS, fetch_page, is_closed


class RevokingCluster(SecuredCluster):
    """Only the file of node 1 ever has the name `former`, that of a second administrator."""

    def start(self):
        self.initialize(self.directory)
        self.members = [self.start_etcd_member(number) for number in NUMBERS]
        self.processes = {}
        for node_id in NUMBERS:
            self.restart_node(node_id)
        self.wait_until_healthy()
        self.bundle = self.run_json("client", "issue", "former", "--admin")["directory"]

    def stop_node(self, node_id):
        if process := self.processes.pop(node_id, None):
            process.kill()
            process.wait()
        for port_offset in range(7):
            address = self.get_node_address(node_id, port_offset)
            wait_until(lambda: not is_listening(address), f"address={address} was free")

    def restart_node(self, node_id, revokes_name=False, knows_peers=True):
        self.stop_node(node_id)
        path = self.copy_bundle("nodes", node_id) / "cluster.toml"
        cluster_keys, *tables = path.read_text().split("[[node]]")
        tables = tables if knows_peers else [tables[node_id - 1]]
        path.write_text('revoked_credentials = ["former"]\n' * revokes_name
                        + "[[node]]".join([cluster_keys, *tables]))
        self.processes[node_id] = self.spawn(f"node-{node_id}", "node", "run", "--cluster", path)

    def is_refused(self, node_id):
        address = self.get_node_address(node_id, METRICS_PORT_OFFSET)
        wait_until(lambda: fetch_page(address, "/metrics", self.directory / "credentials"),
                   f"node {node_id} served its metrics")
        return not fetch_page(address, "/metrics", f"{self.bundle}/credentials")

    def wait_until_saved(self, node_ids):
        paths = [self.scratch_directory / f"data-{node_id}/first/revoked_credentials"
                 for node_id in node_ids]
        wait_until(lambda: all(path.exists() for path in paths), "the nodes had saved the name")

    def stop_etcd(self):
        for member in self.members:
            member.kill()
            member.wait()


@pytest.fixture
def cluster():
    with RevokingCluster() as revoking_cluster:
        revoking_cluster.start()
        yield revoking_cluster


def test_restart_of_one_node_closes_the_connections_to_all_others(cluster):
    cluster.create_disk("web", MEBIBYTE)
    with cluster.open_nbd(cluster.bundle, "web", node_id=2) as disk:
        disk.pwrite(os.urandom(512), 0)
        cluster.restart_node(1, revokes_name=True)
        cluster.wait_until_saved([2])
        assert is_closed(disk)


def test_nodes_that_start_without_etcd_refuse_a_revoked_administrator(cluster):
    cluster.stop_node(5)
    cluster.restart_node(1, revokes_name=True)
    cluster.wait_until_saved([1, 2, 3, 4])
    cluster.stop_etcd()
    for node_id in NUMBERS:
        cluster.stop_node(node_id)
    for node_id in (2, 3, 4):
        cluster.restart_node(node_id)
        assert cluster.is_refused(node_id)
    cluster.restart_node(5, knows_peers=False)
    wait_until(lambda: all(is_listening(cluster.get_node_address(node_id, CONTROL_PORT_OFFSET))
                           for node_id in (2, 3, 4, 5)), "the control ports were open")
    result = cluster.run("cluster", "recover", "--cluster", cluster.bundle, check=False)
    assert result.returncode == 1 and "is revoked, according to node" in result.stderr
    cluster.restart_node(5)
    wait_until(lambda: cluster.is_refused(5), "node 5 had learned the name from its peers")


def test_commands_of_the_page_undo_a_revocation_after_a_recovery(cluster):
    cluster.restart_node(1, revokes_name=True)
    cluster.wait_until_saved(NUMBERS)
    cluster.wait_until_healthy()
    cluster.stop_etcd()
    cluster.run("cluster", "reset-etcd")
    for number in NUMBERS:
        shutil.rmtree(cluster.scratch_directory / f"host-etcd-{number}")
        cluster.start_etcd_member(number)
    cluster.run("cluster", "recover", "--yes")
    wait_until(lambda: cluster.get_status()["health"] == "ok", "the nodes had restarted")
    assert cluster.is_refused(2)

    page = (REPOSITORY / "docs/security.md").read_text()
    [script] = re.findall(r"^```sh\n(etcdctl .*?)^```", page, re.MULTILINE | re.DOTALL)
    cluster_id = tomllib.loads((cluster.directory / "cluster.toml").read_text())["cluster_id"]
    credentials = cluster.directory / "nodes/1/etcd-credentials"
    environment = {**os.environ, "ETCDCTL_ENDPOINTS": f"https://{cluster.get_etcd_address(1)}",
                   "ETCDCTL_CACERT": f"{credentials}/ca-cert.pem",
                   "ETCDCTL_CERT": f"{credentials}/client-cert.pem",
                   "ETCDCTL_KEY": f"{credentials}/client-key.pem", "ETCDCTL_COMMAND_TIMEOUT": "60s"}
    run_program("bash", "-ec", script.replace("CLUSTER_ID", cluster_id), env=environment)
    for node_id in NUMBERS:
        cluster.restart_node(node_id)
    cluster.wait_until_healthy()
    assert not any(map(cluster.is_refused, NUMBERS))
