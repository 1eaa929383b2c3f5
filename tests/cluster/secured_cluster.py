"""Runs `varve cluster init` clusters on loopback."""

import contextlib
import shutil
import subprocess

import nbd

from local_cluster import LocalCluster

NODE_COUNT = 5


class SecuredCluster(LocalCluster):
    """Runs each bundle from a copy of its own, as on a separate host."""

    def get_node_address(self, node_id, port_offset=0):
        return f"127.0.0.1:{self.base_port + 10 * node_id + port_offset}"

    def get_etcd_address(self, number, port_offset=0):
        return self.get_node_address(80 + number, port_offset)

    def describe_node(self, node_id):
        data = self.scratch_directory / f"data-{node_id}"
        return (f"{self.get_node_address(node_id)},domain=rack-{node_id},threads=1,"
                f"data={data}/first,data={data}/second"
                + (f",log={data}/third" if node_id == 2 else ""))

    def initialize(self, directory):
        numbers = range(1, NODE_COUNT + 1)
        self.run("cluster", "init", "--dir", directory, "--node", *map(self.describe_node, numbers),
                 "--etcd", *map(self.get_etcd_address, numbers))

    def copy_bundle(self, kind, number):
        return shutil.copytree(self.directory / kind / str(number),
                               self.scratch_directory / f"host-{kind}-{number}", dirs_exist_ok=True)

    def start_node(self, node_id):
        bundle = self.copy_bundle("nodes", node_id)
        config_path = bundle / "cluster.toml"
        config_path.write_text('revoked_credentials = ["leaked"]\n' + config_path.read_text())
        return self.spawn(f"node-{node_id}", "node", "run", "--cluster", bundle)

    def start_etcd_member(self, number):
        with open(self.scratch_directory / f"etcd-{number}.log", "ab") as log_file:
            self._children.append(subprocess.Popen(
                ["etcd", "--config-file", "etcd.yaml"], cwd=self.copy_bundle("etcd", number),
                stdout=log_file, stderr=log_file))
        return self._children[-1]

    def start(self):
        self.initialize(self.directory)
        for number in range(1, NODE_COUNT + 1):
            self.start_etcd_member(number)
            self.start_node(number)
        self.wait_until_healthy()

    def issue_client(self, name):
        """Returns the directory of the client's bundle."""
        return self.run_json("client", "issue", name)["directory"]

    @contextlib.contextmanager
    def open_nbd(self, bundle, export_name=None, node_id=1):
        handle = nbd.NBD()
        handle.set_tls(nbd.TLS_REQUIRE)
        handle.set_tls_certificates(f"{bundle}/credentials")
        handle.set_opt_mode(export_name is None)
        handle.set_export_name(export_name or "")
        handle.connect_tcp(*self.get_node_address(node_id).split(":"))
        yield handle
        with contextlib.suppress(nbd.Error):
            handle.shutdown()
