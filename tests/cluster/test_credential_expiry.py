"""A credential that expires while its gateway runs opens no further disk."""

import pathlib
import time

import pytest

from local_cluster import MEBIBYTE, is_listening, run_program, wait_until
from nbd_client import NbdClient, NbdError
from reconnection import create_export
from secured_cluster import SecuredCluster

LIFETIME_SECONDS = 25


def shorten_certificate(cluster, bundle, directory):
    """Replaces the certificate of the client "vm". Returns its new expiry time."""
    expiry_time = int(time.time()) + LIFETIME_SECONDS
    authority = cluster.directory / "authority"
    (directory / "index").touch()
    (directory / "config").write_text(
        "[ca]\ndefault_ca=main\n[main]\ndatabase=index\nserial=serial\nnew_certs_dir=.\n"
        "default_md=sha256\npolicy=subject\n"
        "[subject]\norganizationalUnitName=supplied\ncommonName=supplied\n")
    run_program("openssl", "req", "-new", "-key", f"{bundle}/credentials/client-key.pem", "-subj",
                "/OU=client/CN=vm", "-out", directory / "request")
    run_program("openssl", "ca", "-batch", "-notext", "-rand_serial", "-config", "config", "-in",
                "request", "-cert", authority / "varve-cert.pem", "-keyfile",
                authority / "varve-key.pem", "-enddate",
                time.strftime("%Y%m%d%H%M%SZ", time.gmtime(expiry_time)), "-out",
                f"{bundle}/credentials/client-cert.pem", cwd=directory)
    return expiry_time


def test_gateway_whose_credential_has_expired_serves_only_its_running_clients(tmp_path):
    with SecuredCluster() as cluster:
        cluster.start()
        bundle = cluster.issue_client("vm")
        for name in ("disk", "other"):
            cluster.create_disk(name, MEBIBYTE)
            cluster.run("client", "grant", "vm", name)
        expiry_time = shorten_certificate(cluster, bundle, tmp_path)
        address = cluster.start_gateway("--cluster", bundle)
        with NbdClient(address, "disk") as client:
            client.write(0, b"old")
            time.sleep(max(0, expiry_time + 1 - time.time()))
            with pytest.raises(NbdError, match="expired"):
                NbdClient(address, "other")
            client.write(0, b"new")


def test_reader_that_returns_under_an_expired_credential_reads_after_its_renewal(tmp_path):
    with SecuredCluster() as cluster:
        cluster.start()
        bundle = cluster.issue_client("vm")
        create_export(cluster, "base", b"old")
        cluster.run("client", "grant", "vm", "base")
        certificate_path = pathlib.Path(bundle, "credentials/client-cert.pem")
        valid_certificate = certificate_path.read_bytes()
        expiry_time = shorten_certificate(cluster, bundle, tmp_path)
        address = cluster.start_gateway("--cluster", bundle)
        with NbdClient(address, "base"):
            time.sleep(max(0, expiry_time + 1 - time.time()))
            cluster.run("disk", "reconnect", "base", "--gateway", address)
        with pytest.raises(NbdError, match="expired"):  # QEMU repeats a refused handshake.
            NbdClient(address, "base")
        certificate_path.write_bytes(valid_certificate)
        cluster.gateways[address].kill()
        cluster.gateways[address].wait()
        wait_until(lambda: not is_listening(address), "the listener was closed")
        cluster.start_gateway("--cluster", bundle, address=address)
        with NbdClient(address, "base") as reader:
            assert reader.read(0, 3) == b"old"


def test_reader_that_returns_to_a_deleted_image_under_a_client_credential_fails():
    with SecuredCluster() as cluster:
        cluster.start()
        bundle = cluster.issue_client("vm")
        create_export(cluster, "base", b"old")
        cluster.run("client", "grant", "vm", "base")
        address = cluster.start_gateway("--cluster", bundle)
        with NbdClient(address, "base") as reader:
            assert reader.read(0, 3) == b"old"
            cluster.run("image", "delete", "base")
            cluster.run("disk", "reconnect", "base", "--gateway", address)
        with pytest.raises(NbdError, match="not granted"):
            NbdClient(address, "base")


def test_gateway_whose_credential_has_expired_opens_no_further_connection(tmp_path):
    with SecuredCluster() as cluster:
        cluster.start()
        bundle = cluster.issue_client("vm")
        cluster.create_disk("disk", MEBIBYTE)
        cluster.run("client", "grant", "vm", "disk")
        expiry_time = shorten_certificate(cluster, bundle, tmp_path)
        address = cluster.start_gateway("--cluster", bundle)
        with NbdClient(address, "disk") as client:
            client.write(0, b"old")
            time.sleep(max(0, expiry_time + 1 - time.time()))
            with pytest.raises(NbdError, match="expired"), NbdClient(address, "disk"):
                pass
