"""A revoked credential stays revoked on every node, and a revoked node loses its access to etcd."""

import contextlib
import os
import re
import shutil
import signal
import socketserver
import ssl
import threading
import time
import tomllib
import urllib.request
from pathlib import Path

import nbd
import pytest

from etcd_client import add_member, remove_member
from local_cluster import MEBIBYTE, run_program, wait_until
from secured_cluster import NODE_COUNT, SecuredCluster

NUMBERS = range(1, NODE_COUNT + 1)
CONTROL_PORT_OFFSET = 1
METRICS_PORT_OFFSET = 5


@pytest.fixture
def cluster():
    """A deployment of which no process runs yet. start_node revokes the name `leaked`."""
    with SecuredCluster() as secured_cluster:
        secured_cluster.initialize(secured_cluster.directory)
        yield secured_cluster


def start_processes(cluster):
    processes = {(start, number): start(number) for number in NUMBERS
                 for start in (cluster.start_etcd_member, cluster.start_node)}
    cluster.wait_until_healthy()
    return processes


def fetch_page(address, path, credentials):
    """Returns None if the server refuses the credentials. It trusts any server."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.load_cert_chain(f"{credentials}/client-cert.pem", f"{credentials}/client-key.pem")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                         urllib.request.HTTPSHandler(context=context))
    try:
        return opener.open(f"https://{address}{path}", timeout=30).read().decode()
    except OSError:
        return None


def test_added_node_and_renewal_honour_the_revocations_of_other_nodes(cluster):
    start_processes(cluster)
    leaked_bundle = cluster.run_json("client", "issue", "leaked", "--admin")["directory"]
    cluster.create_disk("disk", MEBIBYTE)
    bundle = cluster.run_json("node", "add", cluster.describe_node(6))["directory"]
    cluster.spawn("node-6", "node", "run", "--cluster", bundle)
    wait_until(lambda: [node["state"] for node in cluster.get_status()["nodes"]] == ["up"] * 6,
               "node 6 was up")
    cluster.wait_until_healthy()

    with cluster.open_nbd(cluster.directory, "disk", node_id=6) as disk:
        disk.pread(512, 0)
    with pytest.raises(nbd.Error), cluster.open_nbd(leaked_bundle, "disk", node_id=6):
        pass
    metrics_address = cluster.get_node_address(6, METRICS_PORT_OFFSET)
    assert fetch_page(metrics_address, "/metrics", cluster.directory / "credentials")
    assert not fetch_page(metrics_address, "/metrics", f"{leaked_bundle}/credentials")
    assert f"{leaked_bundle}/credentials" not in cluster.run_json("cluster", "renew")["directories"]


def is_closed(disk):
    try:
        disk.pread(512, 0)
    except nbd.Error:
        return True
    return False


def use_only_first_member_on_first_node(cluster):
    config_path = cluster.directory / "nodes/1/cluster.toml"
    config, count = re.subn(r"etcd_endpoints = \[[^]]*\]",
                            f'etcd_endpoints = ["https://{cluster.get_etcd_address(1)}"]',
                            config_path.read_text())
    assert count == 1
    config_path.write_text(config)


def test_revocation_closes_a_connection_on_a_node_without_etcd(cluster):
    use_only_first_member_on_first_node(cluster)
    only_member = start_processes(cluster)[cluster.start_etcd_member, 1]
    bundle = cluster.issue_client("vm")
    cluster.create_disk("disk", MEBIBYTE)
    cluster.run("client", "grant", "vm", "disk")

    with cluster.open_nbd(bundle, "disk@0", node_id=1) as disk:
        only_member.send_signal(signal.SIGSTOP)
        try:
            assert not is_closed(disk)
            # The first attempts can meet an election in etcd.
            wait_until(lambda: "no grant" in cluster.run("client", "revoke", "vm", "disk",
                                                         check=False).stderr, "the grant was gone")
            wait_until(lambda: is_closed(disk), "the connection was closed", timeout=60)
        finally:
            only_member.kill()


def test_revocation_closes_a_connection_although_etcd_stops_after_the_commit(cluster):
    use_only_first_member_on_first_node(cluster)
    processes = start_processes(cluster)
    members = [processes[cluster.start_etcd_member, number] for number in NUMBERS]
    bundle = cluster.issue_client("vm")
    cluster.create_disk("disk", MEBIBYTE)
    cluster.run("client", "grant", "vm", "disk")
    commands = []

    def poll_revocation():
        # The first attempts can meet an election in etcd.
        if not commands or commands[-1].poll() is not None:
            commands.append(cluster.spawn("revoke", "client", "revoke", "vm", "disk"))
        result = cluster.run("client", "list", "--json", check=False)
        return result.returncode == 0 and "disk" not in result.stdout

    with cluster.open_nbd(bundle, "disk@0", node_id=1) as disk:
        assert not is_closed(disk)
        try:
            members[0].send_signal(signal.SIGSTOP)
            wait_until(poll_revocation, "the grant was gone")
            for member in members:
                member.kill()
            wait_until(lambda: is_closed(disk), "the connection was closed", timeout=60)
        finally:
            members[0].kill()


def test_other_direct_client_writes_after_a_fenced_reader_is_revoked(cluster):
    start_processes(cluster)
    bundle = cluster.issue_client("backup")
    cluster.create_disk("disk", MEBIBYTE)
    cluster.run("client", "grant", "backup", "disk")
    with cluster.open_nbd(bundle, "disk") as reader:
        cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place")
        cluster.run("client", "revoke", "backup", "disk")
        wait_until(lambda: is_closed(reader), "the connection was closed", timeout=60)
    with cluster.open_nbd(cluster.directory, "disk") as disk:
        disk.pwrite(b"n" * 512, 0)
        assert disk.pread(512, 0) == b"n" * 512


@contextlib.contextmanager
def impersonate_node(cluster, node_id):
    """Listens on the stopped node's control port with its credential, and reports no revocation.

    Yields a list, to which each handshake adds "accepted" or the client's alert.
    """
    credentials = cluster.directory / f"nodes/{node_id}/credentials"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(credentials / "client-cert.pem", credentials / "client-key.pem")
    outcomes = []

    class ControlHandler(socketserver.BaseRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError):
                try:
                    context.wrap_socket(self.request, server_side=True).close()
                    outcomes.append("accepted")
                except ssl.SSLError as error:
                    outcomes.append(error.reason)

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True

    host, port = cluster.get_node_address(node_id, CONTROL_PORT_OFFSET).split(":")
    with Server((host, int(port)), ControlHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield outcomes
        finally:
            server.shutdown()


def test_command_refuses_a_node_that_another_node_has_revoked(cluster):
    config_path = cluster.directory / "nodes/1/cluster.toml"
    processes = start_processes(cluster)
    gateway_bundle = cluster.issue_client("hypervisor")

    def kill_node(node_id):
        processes[cluster.start_node, node_id].kill()
        processes[cluster.start_node, node_id].wait()

    kill_node(1)
    kill_node(5)
    config_path.write_text('revoked_credentials = ["node-5"]\n' + config_path.read_text())
    processes[cluster.start_node, 1] = cluster.spawn("node-1", "node", "run", "--cluster",
                                                     cluster.copy_bundle("nodes", 1))

    def has_learned(directory):
        path = directory / "revoked-nodes"
        return path.exists() and path.read_text() == "node-5\n"

    def run_command_and_check():
        cluster.run("disk", "list", check=False)
        return has_learned(cluster.directory)

    wait_until(run_command_and_check, "a command had learned of the revocation")
    state_directory = cluster.scratch_directory / "gateway-state"
    state_directory.mkdir()
    cluster.start_gateway("--cluster", gateway_bundle, "--state-dir", state_directory)
    wait_until(lambda: has_learned(state_directory), "the gateway had learned of the revocation")

    for node_id in range(1, 5):
        kill_node(node_id)
    with impersonate_node(cluster, 5) as outcomes:
        assert cluster.run("disk", "list", check=False).returncode == 1
        wait_until(lambda: outcomes, "the command had connected")
        assert set(outcomes) == {"SSLV3_ALERT_CERTIFICATE_REVOKED"}


def test_gateway_asks_for_revoked_nodes_if_its_last_check_is_old_or_in_the_future(cluster):
    start_processes(cluster)
    gateway_bundle = cluster.issue_client("hypervisor")
    for age_seconds in (3600, -3600):
        path = cluster.scratch_directory / f"state{age_seconds}" / "revoked-nodes-checked"
        path.parent.mkdir()
        path.touch()
        start_time = time.time()
        os.utime(path, (start_time - age_seconds, start_time - age_seconds))
        cluster.start_gateway("--cluster", gateway_bundle, "--state-dir", path.parent)
        wait_until(lambda: abs(path.stat().st_mtime - start_time) < 1800, "the gateway had checked")


def test_replacing_the_etcd_authority_ends_the_access_of_a_revoked_node(cluster):
    processes = start_processes(cluster)
    config_path = cluster.directory / "cluster.toml"
    config_without_node = config_path.read_text()
    credentials = Path(cluster.run_json("node", "add", cluster.describe_node(6))["directory"],
                       "etcd-credentials")
    config_path.write_text('revoked_credentials = ["node-6"]\n' + config_without_node)

    def count_accepting_members(directory):
        return sum(bool(fetch_page(cluster.get_etcd_address(number), "/version", directory))
                   for number in NUMBERS)

    for step in (1, 2, 3):
        assert count_accepting_members(credentials) == NODE_COUNT
        result = cluster.run_json("cluster", "renew", "--replace-etcd-authority", step)
        assert len(result["directories"]) == 2 * NODE_COUNT
        if step == 1:
            for command in (("cluster", "renew", "--replace-etcd-authority", 3),
                            ("cluster", "renew"), ("node", "add", cluster.describe_node(7))):
                assert cluster.run(*command, check=False).returncode == 1
        # The cluster must work with two processes of each kind at this step and three before it.
        for numbers in ((1, 2), (3, 4), (5,)):
            for (start, number), process in processes.items():
                if number in numbers:
                    process.kill()
                    process.wait()
                    processes[start, number] = start(number)
            wait_until(lambda: [member["state"] for member in cluster.get_status()["etcd_members"]]
                       == ["up"] * NODE_COUNT, "every etcd member was up")
            cluster.wait_until_healthy()

    assert count_accepting_members(credentials) == 0
    assert count_accepting_members(cluster.directory / "nodes/1/etcd-credentials") == NODE_COUNT
    cluster.create_disk("disk", MEBIBYTE)
    assert str(credentials) not in cluster.run_json("cluster", "renew")["directories"]


def test_etcd_member_of_a_revoked_host_is_replaced_with_a_new_key(cluster):
    """Follows security.md, "Revoking a node", and then operations.md, "etcd members"."""
    processes = start_processes(cluster)
    revoked_credentials = shutil.copytree(cluster.directory / "etcd/3/credentials",
                                          cluster.scratch_directory / "revoked-credentials")
    credentials = cluster.directory / "etcd/1/credentials"
    etcdctl_options = [f"--endpoints=https://{cluster.get_etcd_address(1)}",
                       f"--cacert={credentials}/ca-cert.pem",
                       f"--cert={credentials}/client-cert.pem",
                       f"--key={credentials}/client-key.pem"]

    def count_healthy_members():
        return [member["state"] for member in cluster.get_status()["etcd_members"]].count("up")

    def restart_processes(numbers):
        for (start, number), process in processes.items():
            if number in numbers:
                process.kill()
                process.wait()
                processes[start, number] = start(number)

    remove_member(etcdctl_options, cluster.get_etcd_address(3))
    revoked_member = processes.pop((cluster.start_etcd_member, 3))
    revoked_member.kill()
    revoked_member.wait()
    config_path = cluster.directory / "cluster.toml"
    config = config_path.read_text()
    config_path.write_text('revoked_credentials = ["etcd-3"]\n' + config)
    replacement_credentials = cluster.directory / "etcd/3/credentials"
    for step in (1, 2, 3):
        result = cluster.run_json("cluster", "renew", "--replace-etcd-authority", step)
        assert str(replacement_credentials) not in result["directories"]
    # The preceding test covers the restarts between the steps.
    restart_processes(NUMBERS)
    wait_until(lambda: count_healthy_members() == NODE_COUNT - 1, "four etcd members were up")

    config_path.write_text(config)
    add_member(etcdctl_options, "etcd-3", cluster.get_etcd_address(3, 1))
    shutil.rmtree(cluster.scratch_directory / "host-etcd-3")
    member_config_path = cluster.directory / "etcd/3/etcd.yaml"
    member_config_path.write_text(member_config_path.read_text().replace('"new"', '"existing"'))
    cluster.start_etcd_member(3)
    wait_until(lambda: count_healthy_members() == NODE_COUNT, "every etcd member was up")
    cluster.wait_until_healthy()

    assert not any(fetch_page(cluster.get_etcd_address(number), "/version", revoked_credentials)
                   for number in NUMBERS)
    assert ((revoked_credentials / "client-key.pem").read_text()
            != (replacement_credentials / "client-key.pem").read_text())
    assert str(replacement_credentials) in cluster.run_json("cluster", "renew")["directories"]


def test_added_node_does_not_revoke_an_etcd_member_and_renewal_names_one_that_it_omits(cluster):
    start_processes(cluster)
    config_path = cluster.directory / "cluster.toml"
    config_path.write_text('revoked_credentials = ["etcd-backup", "etcd-3"]\n'
                           + config_path.read_text())
    bundle = Path(cluster.run_json("node", "add", cluster.describe_node(6))["directory"])
    bundle_config = tomllib.loads((bundle / "cluster.toml").read_text())
    assert bundle_config["revoked_credentials"] == ["etcd-backup"]
    result = cluster.run("cluster", "renew")
    assert str(cluster.directory / "etcd/3") not in result.stdout
    assert re.findall("etcd member '(.*)'", result.stderr) == ["etcd-3"]


def test_certificate_expiry_of_each_etcd_member_is_exported(cluster):
    path = cluster.directory / "etcd/2/credentials/client-cert.pem"
    request = run_program("openssl", "x509", "-in", path, "-x509toreq", "-copy_extensions", "copy",
                          "-key", path.with_name("client-key.pem")).stdout
    path.write_text(run_program(
        "openssl", "x509", "-req", "-copy_extensions", "copy", "-days", 30, "-CA",
        cluster.directory / "authority/etcd-cert.pem", "-CAkey",
        cluster.directory / "authority/etcd-key.pem", input=request).stdout)
    expiry = run_program("openssl", "x509", "-noout", "-enddate", "-in", path).stdout
    start_processes(cluster)
    prefix = ("varve_etcd_certificate_expiry_timestamp_seconds"
              f'{{member="{cluster.get_etcd_address(2)}"}} ')
    pages = [fetch_page(cluster.get_node_address(number, METRICS_PORT_OFFSET), "/metrics",
                        cluster.directory / "credentials") for number in NUMBERS]
    assert {float(line.removeprefix(prefix)) for page in pages for line in page.splitlines()
            if line.startswith(prefix)} == {ssl.cert_time_to_seconds(expiry.strip().split("=")[1])}
