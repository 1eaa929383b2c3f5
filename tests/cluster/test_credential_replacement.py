"""Runs the commands with which docs/security.md replaces a revoked credential."""

import os
import re

from local_cluster import (BINARY, MEBIBYTE, REPOSITORY, format_uri, is_listening, run_program,
                           wait_until)
from nbd_client import NbdClient
from reconnection import create_export, reconnect_disk, restart_gateway, wait_until_kept
from secured_cluster import SecuredCluster


def run_documented_commands(cluster):
    section = (REPOSITORY / "docs/security.md").read_text().split("## Revoking a credential")[1]
    [script] = re.findall(r"^```sh\n(.*?)^```", section.split("\n#")[0], re.MULTILINE | re.DOTALL)
    return run_program("bash", "-e", "-c", script, env={
        **cluster.environment, "PATH": f"{BINARY.parent}:{os.environ['PATH']}"})


def test_running_client_continues_under_the_replacement_credential():
    with SecuredCluster() as cluster:
        cluster.start()
        bundle = cluster.issue_client("hypervisor-1")
        for name in ("web", "reused"):
            cluster.create_disk(name, MEBIBYTE)
            cluster.run("client", "grant", "hypervisor-1", name)
        create_export(cluster, "base", b"image")
        cluster.run("client", "grant", "hypervisor-1", "base")
        cluster.run("disk", "delete", "reused")
        cluster.create_disk("reused", MEBIBYTE)
        address = cluster.start_gateway("--cluster", bundle)
        with NbdClient(address, "web") as client:
            client.write(0, b"old")
            run_documented_commands(cluster)
            for options, disk_names in (((), ["base", "web"]), (("--deleted",), ["reused"])):
                grants = cluster.run_json("client", "list", *options)
                assert sorted(grant["disk"] for grant in grants
                              if grant["client"] == "hypervisor-2") == disk_names

            cluster.gateways[address].kill()
            cluster.gateways[address].wait()
            wait_until(lambda: not is_listening(address), "the listener was closed")
            cluster.start_gateway("--cluster", cluster.directory / "clients/hypervisor-2",
                                  address=address)
            client.write(3, b"new")
            assert client.read(0, 6) == b"oldnew"


def test_client_of_a_named_attachment_reconnects_under_the_replacement_credential():
    with SecuredCluster() as cluster:
        cluster.start()
        address = cluster.start_gateway("--cluster", cluster.issue_client("hypervisor-1"))
        cluster.create_disk("disk", MEBIBYTE)
        name = cluster.run_json("disk", "attach", "disk", "--host", "hypervisor-1")["export_name"]
        with NbdClient(address, name) as client:
            client.write(0, b"old")
            run_documented_commands(cluster)
            wait_until_kept(cluster, 1)
            restart_gateway(cluster, address, "--cluster",
                            cluster.directory / "clients/hypervisor-2")
            client.write(3, b"new")
            reconnect_disk(cluster, address)
        with NbdClient(address, name) as client:
            assert client.read(0, 6) == b"oldnew"
        # Another process has no session whose secret the gateway could present.
        result = run_program("qemu-io", "-f", "raw", "-c", "read 0 512", format_uri(address, name),
                             check=False)
        assert "not attached to client=hypervisor-2" in result.stderr


def test_reader_of_a_replaced_image_continues_under_the_replacement_credential():
    with SecuredCluster() as cluster:
        cluster.start()
        bundle = cluster.issue_client("hypervisor-1")
        create_export(cluster, "base", b"old")
        cluster.run("client", "grant", "hypervisor-1", "base")
        address = cluster.start_gateway("--cluster", bundle)
        with NbdClient(address, "base") as reader:
            cluster.run("image", "delete", "base")
            create_export(cluster, "base", b"new")
            assert reader.read(0, 3) == b"old"
            run_documented_commands(cluster)
            cluster.gateways[address].kill()
            cluster.gateways[address].wait()
            wait_until(lambda: not is_listening(address), "the listener was closed")
            cluster.start_gateway("--cluster", cluster.directory / "clients/hypervisor-2",
                                  address=address)
            assert reader.read(0, 3) == b"old"


def test_forget_releases_only_the_past_states_that_a_gateway_has_left():
    with SecuredCluster() as cluster:
        cluster.start()
        bundle = cluster.issue_client("hypervisor-1")
        create_export(cluster, "base", b"image")
        cluster.run("client", "grant", "hypervisor-1", "base")
        address = cluster.start_gateway("--cluster", bundle)

        def forget_client(name):
            return cluster.run_json("client", "forget", name)["released_count"]

        reader = NbdClient(address, "base")
        assert forget_client("hypervisor-1") == 0
        assert reader.read(0, 5) == b"image"
        cluster.gateways[address].kill()
        cluster.gateways[address].wait()
        reader.socket.close()
        assert forget_client("hypervisor-2") == 0
        wait_until(lambda: forget_client("hypervisor-1") == 1, "the image was released")
        assert forget_client("hypervisor-1") == 0
