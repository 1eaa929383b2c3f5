"""A `cluster init` cluster on loopback: credentials, grants, and refusal on every port."""

import contextlib
import json
import os
import shutil
import ssl

import nbd
import pytest

from local_cluster import BINARY, MEBIBYTE, connect_socket, is_listening, run_program, wait_until
from nbd_client import DISCONNECT, NbdClient, NbdError, read_export
from secured_cluster import NODE_COUNT, SecuredCluster

CONTROL, SERVER, LOG, STORE, METRICS = range(1, 6)
TLS_REQUIRED_REPLY = 0x80000005

pytestmark = pytest.mark.xdist_group("secured_cluster")


@pytest.fixture(scope="module")
def cluster():
    with SecuredCluster() as secured_cluster:
        secured_cluster.start()
        yield secured_cluster


@pytest.fixture(scope="module")
def foreign_directory(cluster):
    """The administrator's directory of another cluster with the same addresses."""
    cluster.initialize(cluster.scratch_directory / "foreign")
    return cluster.scratch_directory / "foreign"


def create_tls_context(credentials_directory):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE  # The test is of the server's checks.
    if credentials_directory:
        context.load_cert_chain(f"{credentials_directory}/client-cert.pem",
                                f"{credentials_directory}/client-key.pem")
    return context


def fetch_over_tls(address, credentials_directory, path="/health"):
    """Returns the start of the reply to an HTTP request; a refused handshake raises OSError."""
    context = create_tls_context(credentials_directory)
    with context.wrap_socket(connect_socket(address)) as connection:
        reply = b""
        with contextlib.suppress(BrokenPipeError):
            connection.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
            reply = connection.recv(100)
        if not reply:
            raise ConnectionResetError("the server closed the connection")
        return reply


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_metrics_port_serves_a_client_that_offers_its_previous_session(cluster, version):
    context = create_tls_context(cluster.directory / "credentials")
    context.maximum_version = version
    session = None
    for _ in range(3):
        with context.wrap_socket(connect_socket(cluster.get_node_address(1, METRICS)),
                                 session=session) as connection:
            connection.sendall(b"GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n")
            assert connection.recv(100).startswith(b"HTTP/1.1 200")
            session = connection.session


def test_http_ports_refuse_every_credential_but_their_own(cluster, foreign_directory):
    administrator = cluster.directory / "credentials"
    client = f"{cluster.issue_client('http-client')}/credentials"
    etcd_user = cluster.directory / "nodes/1/etcd-credentials"
    ports = [(cluster.get_node_address(1, METRICS), administrator, etcd_user),
             (cluster.get_etcd_address(1), etcd_user, administrator),
             (cluster.get_etcd_address(1, 1), etcd_user, administrator)]
    for address, accepted, refused in ports:
        assert fetch_over_tls(address, accepted).startswith(b"HTTP/1.1"), address
        for credentials in (None, foreign_directory / "credentials", client, refused):
            with pytest.raises(OSError):
                fetch_over_tls(address, credentials)


@pytest.mark.parametrize("port_offset", [CONTROL, SERVER, LOG, STORE])
def test_rpc_ports_refuse_missing_and_foreign_credentials(cluster, foreign_directory, tmp_path,
                                                          port_offset):
    """Points the command line at each port. Only an accepted peer gets a reply to its request."""
    def get_error(settings):
        port = int(cluster.get_node_address(1, port_offset).split(":")[1]) - CONTROL
        (tmp_path / "cluster.toml").write_text(
            f'cluster_id = "other"\n{settings}\n'
            f'[[node]]\nid = 1\nhost = "127.0.0.1"\nport = {port}\ndata_directories = ["d"]\n')
        result = run_program(BINARY, "disk", "list", "--cluster", tmp_path, check=False)
        assert result.returncode == 1
        return result.stderr

    expected_reply = "belongs to cluster_id" if port_offset == CONTROL else "unknown method"
    assert expected_reply in get_error(f'credentials_directory = "{cluster.directory}/credentials"')
    # This credential trusts the cluster, so that the server is the side that refuses.
    mixed_directory = shutil.copytree(foreign_directory / "credentials", tmp_path / "mixed")
    shutil.copy(cluster.directory / "credentials/ca-cert.pem", mixed_directory)
    for settings in ("plaintext = true", 'credentials_directory = "mixed"'):
        assert "none of its 1 nodes responded" in get_error(settings)
    with pytest.raises(OSError):
        fetch_over_tls(cluster.get_node_address(1, port_offset), None)


def test_nbd_port_refuses_plaintext_and_foreign_credentials(cluster, foreign_directory, tmp_path):
    cluster.create_disk("private", MEBIBYTE)
    with pytest.raises(NbdError) as refusal:
        NbdClient(cluster.get_node_address(1), "private")
    assert refusal.value.code == TLS_REQUIRED_REPLY
    mixed_directory = shutil.copytree(foreign_directory / "credentials", tmp_path / "credentials")
    shutil.copy(cluster.directory / "credentials/ca-cert.pem", mixed_directory)
    with pytest.raises(nbd.Error), cluster.open_nbd(tmp_path, "private"):
        pass
    (mixed_directory / "client-cert.pem").unlink()
    (mixed_directory / "client-key.pem").unlink()
    with pytest.raises(nbd.Error), cluster.open_nbd(tmp_path, "private"):
        pass
    with cluster.open_nbd(cluster.directory, "private") as disk:
        assert disk.get_size() == MEBIBYTE


def test_client_opens_only_the_disks_granted_to_it(cluster):
    bundle = cluster.issue_client("tenant")
    for name in ("granted", "other"):
        cluster.create_disk(name, MEBIBYTE)
    cluster.run("client", "grant", "tenant", "granted")

    def can_open(export_name):
        with contextlib.suppress(nbd.Error), cluster.open_nbd(bundle, export_name, node_id=2):
            return True
        return False

    with cluster.open_nbd(bundle, "granted") as disk:
        disk.pwrite(b"x" * 512, 0)
        assert can_open("granted") and can_open("granted@1")
    assert not can_open("other") and not can_open("other@0")
    cluster.run("disk", "create", "granted-clone", "--from", "granted")
    assert not can_open("granted-clone")
    with cluster.open_nbd(bundle) as handshake:
        names = []
        handshake.opt_list(lambda name, description: names.append(name))
        assert names == ["granted"]
    for command in (("disk", "list"), ("disk", "delete", "granted"), ("cluster", "status"),
                    ("client", "grant", "tenant", "other")):
        assert "administrator" in cluster.run(*command, "--cluster", bundle, check=False).stderr

    cluster.run("disk", "delete", "granted")
    assert "allow_purge" in cluster.run("disk", "purge", "granted", "--yes", check=False).stderr
    cluster.create_disk("granted", MEBIBYTE)
    assert not can_open("granted")
    cluster.run("client", "grant", "tenant", "granted")
    with cluster.open_nbd(bundle, "granted") as disk:
        cluster.run("client", "revoke", "tenant", "granted")
        with pytest.raises(nbd.Error):
            disk.pread(512, 0)
    assert not can_open("granted")
    assert "tenant" not in [grant["client"] for grant in cluster.run_json("client", "list")]


def test_import_gateway_and_export_work_over_tls(cluster, tmp_path):
    contents = os.urandom(3 * MEBIBYTE)
    (tmp_path / "input").write_bytes(contents)
    administrator = cluster.run_json("client", "issue", "operator", "--admin")["directory"]
    cluster.run("image", "import", tmp_path / "input", "image", "--cluster", administrator)
    cluster.run("disk", "create", "vm", "--from", "image")
    bundle = cluster.issue_client("hypervisor")
    cluster.run("client", "grant", "hypervisor", "vm")
    address = f"{cluster.scratch_directory}/gateway.sock"
    cluster.spawn("gateway", "gateway", "--listen", address, "--cluster", bundle)
    wait_until(lambda: is_listening(address), "the gateway listened")
    assert read_export(address, "vm") == contents
    with pytest.raises(NbdError):
        read_export(address, "image")
    cluster.run("disk", "export", "vm", tmp_path / "output")
    assert (tmp_path / "output").read_bytes() == contents
    assert "operator" in [record["peer"] for record in cluster.run_json("cluster", "audit")]


def test_disk_list_and_info_show_load_space_and_clients(cluster):
    bundle = cluster.issue_client("vm-host")
    for name in ("load-idle", "load-large", "load-small"):
        cluster.create_disk(name, 16 * MEBIBYTE)
        cluster.run("client", "grant", "vm-host", name)

    def list_disks(column):
        disks = cluster.run_json("disk", "list", "--sort", column)
        return {disk["name"][5:]: disk for disk in disks if disk["name"].startswith("load-")}

    with (cluster.open_nbd(bundle, "load-large") as large,
          cluster.open_nbd(bundle, "load-small", node_id=2) as small):
        large.pwrite(os.urandom(4 * MEBIBYTE), 0)
        cluster.run("image", "create", "load-image", "--from", "load-large")
        cluster.run("disk", "create", "load-of-image", "--from", "load-image")
        cluster.run("disk", "create", "load-copy", "--from", "load-large")
        disks = list_disks("private")
        assert [(name, disk["private_bytes"] // MEBIBYTE, disk["history_bytes"] // MEBIBYTE)
                for name, disk in disks.items()] == [
            ("copy", 4, 0), ("large", 4, 4), ("idle", 0, 0), ("of-image", 0, 0), ("small", 0, 0)]
        assert disks["idle"]["attachments"] == []
        for name, state in [("large", "writer"), ("small", "reader")]:
            [attachment] = disks[name]["attachments"]
            assert (attachment["client"], attachment["state"]) == ("vm-host", state)
            assert cluster.get_disk_info(f"load-{name}")["attachments"] == [attachment]
        assert "vm-host at 127.0.0.1:" in cluster.run("disk", "info", "load-large").stdout
        assert "vm-host" in cluster.run("disk", "list").stdout

        def has_expected_order():
            """The rates are averages of some seconds, which can pass on a slow machine."""
            large.pread(MEBIBYTE, 0)
            for _ in range(20):
                small.pwrite(b"x" * 512, 0)
            return [*list_disks("iops")][:2] + [*list_disks("bandwidth")][:2] == [
                "small", "large", "large", "small"]

        wait_until(has_expected_order, "the disks were sorted by their load")


def test_bench_uses_tls_for_nodes_but_not_for_a_gateway(cluster):
    for address in (cluster.start_gateway(), cluster.get_node_address(1)):
        report = cluster.run_json("bench", "--connect", address, "--disks", 1, "--rate", 100,
                                  "--duration", "1s", "--drain-timeout", "0s")
        assert report["verified_reads"] > 0


def test_etcd_logs_no_warning_per_request(cluster):
    cluster.create_disk("quiet", MEBIBYTE)
    for number in range(1, NODE_COUNT + 1):
        log_text = (cluster.scratch_directory / f"etcd-{number}.log").read_text()
        assert "ignoring common name" not in log_text


def test_added_node_with_one_role_joins(cluster):
    specification = cluster.describe_node(6) + ",roles=store"
    assert json.loads(cluster.run("node", "add", specification, "--json").stdout)["id"] == 6
    cluster.start_node(6)
    cluster.wait_until_healthy()
    node = cluster.get_status()["nodes"][5]
    assert (node["state"], node["nbd_address"]) == ("up", None)


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3], ids=str)
def test_nbd_speaks_each_tls_version_and_ends_with_close_notify(cluster, version):
    context = create_tls_context(cluster.directory / "credentials")
    context.maximum_version = version
    context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    cluster.create_disk(version.name, MEBIBYTE)
    with (NbdClient(cluster.get_node_address(1), version.name, context) as direct,
          NbdClient(cluster.get_node_address(2), version.name, context) as relayed):
        for client in (direct, relayed):
            # Only this cipher of TLS 1.2 needs no new key.
            assert version == ssl.TLSVersion.TLSv1_3 or "CHACHA20" in client.socket.cipher()[0]
            client.write(0, b"data")
            assert client.read(0, 4) == b"data"
            client.send_request(DISCONNECT, 0, 0)
            assert client.socket.recv(1) == b""  # Without close_notify, this raises SSLError.


def test_status_names_the_role_of_a_monitor_credential(cluster):
    bundle = cluster.run_json("client", "issue", "grafana", "--monitor")["directory"]
    result = cluster.run("cluster", "status", "--cluster", bundle, check=False)
    assert (result.returncode, result.stdout) == (1, "")
    assert "'grafana' has the role monitor" in result.stderr


@pytest.mark.parametrize("name, flag, reads_metrics", [
    ("prometheus", "--monitor", True), ("leaked", "--admin", False)])
def test_monitor_and_revoked_credentials_reach_no_disk(cluster, name, flag, reads_metrics):
    cluster.create_disk(f"{name}-disk", MEBIBYTE)
    bundle = cluster.run_json("client", "issue", name, flag)["directory"]
    cluster.run("client", "grant", name, f"{name}-disk")
    credentials = f"{bundle}/credentials"
    with contextlib.nullcontext() if reads_metrics else pytest.raises(OSError):
        reply = fetch_over_tls(cluster.get_node_address(1, METRICS), credentials, "/metrics")
        assert reply.startswith(b"HTTP/1.1 200")
    with pytest.raises(OSError):
        NbdClient(cluster.get_node_address(1), f"{name}-disk", create_tls_context(credentials))
    assert cluster.run("disk", "list", "--cluster", bundle, check=False).returncode == 1


def test_log_is_only_in_its_own_directory(cluster):
    data = cluster.scratch_directory / "data-2"
    assert {path.parent for path in data.glob("*/log/log-*")} == {data / "third/log"}


@pytest.mark.parametrize("cause", ["revoked", "expired"])
def test_gateway_and_command_line_name_a_refused_credential(cluster, tmp_path, cause):
    """Replaces the certificate of a new bundle with one that has a revoked name or has expired."""
    bundle = cluster.issue_client(f"{cause}-client")
    authority = cluster.directory / "authority"
    run_program("openssl", "req", "-new", "-key", f"{bundle}/credentials/client-key.pem", "-subj",
                "/OU=client/CN=" + ("leaked" if cause == "revoked" else "old"),
                "-out", tmp_path / "request")
    run_program("openssl", "x509", "-req", "-in", tmp_path / "request", "-CA",
                authority / "varve-cert.pem", "-CAkey", authority / "varve-key.pem", "-days",
                1 if cause == "revoked" else -1, "-out", f"{bundle}/credentials/client-cert.pem")
    assert cause in cluster.run("disk", "list", "--cluster", bundle, check=False).stderr
    if cause == "expired":
        assert cause in cluster.run("gateway", "--listen", tmp_path / "socket", "--cluster", bundle,
                                    check=False).stderr
    else:
        with pytest.raises(NbdError, match="certificate revoked"):
            NbdClient(cluster.start_gateway("--cluster", bundle), "disk")
