"""Nodes and gateways that are configured by name."""

import subprocess

import pytest

from local_cluster import BINARY, METRICS_PORT_OFFSET, RESERVATION_PORT_OFFSET, is_listening
from secured_cluster import SecuredCluster

needs_namespaces = pytest.mark.skipif(
    subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0,
    reason="a mount namespace needs root")


class NamedCluster(SecuredCluster):
    """Node 1 has a name, which its own hosts file maps to 127.0.1.1 as Debian's installer does."""

    def describe_node(self, node_id):
        description = super().describe_node(node_id)
        return description.replace("127.0.0.1", "store-1") if node_id == 1 else description

    def start_node(self, node_id):
        bundle = self.copy_bundle("nodes", node_id)
        hosts_path = self.scratch_directory / f"hosts-{node_id}"
        hosts_path.write_text(f"127.0.{int(node_id == 1)}.1 store-1\n")
        with open(self.scratch_directory / f"node-{node_id}.log", "ab") as log_file:
            self._children.append(subprocess.Popen(
                ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"',
                 hosts_path, BINARY, "node", "run", "--cluster", bundle],
                stdout=log_file, stderr=log_file))


@needs_namespaces
def test_node_whose_own_name_is_127_0_1_1_is_reachable():
    with NamedCluster() as cluster:
        cluster.start()
        for port_offset in range(METRICS_PORT_OFFSET + 1):
            assert is_listening(cluster.get_node_address(1, port_offset))


@needs_namespaces
def test_gateway_whose_name_is_127_0_1_1_listens_only_there(cluster):
    hosts_path = cluster.scratch_directory / "hosts"
    hosts_path.write_text("127.0.1.1 hypervisor-1\n")
    ports = [cluster.base_port + RESERVATION_PORT_OFFSET + offset for offset in (1, 2)]
    with subprocess.Popen(
            ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"',
             hosts_path, BINARY, "gateway", "--plaintext", "--listen", f"hypervisor-1:{ports[0]}",
             "--metrics", f"hypervisor-1:{ports[1]}"],
            env=cluster.environment, stdout=subprocess.PIPE, text=True) as gateway:
        try:
            # The keeper's name is a hash of this address, so it must be that of older releases.
            assert gateway.stdout.readline() == f"Listening on 127.0.1.1:{ports[0]}\n"
            for port in ports:
                assert is_listening(f"127.0.1.1:{port}")
                assert not is_listening(f"127.0.0.1:{port}")
        finally:
            gateway.kill()
