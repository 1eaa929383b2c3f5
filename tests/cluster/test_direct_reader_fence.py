"""A restore also fences, across a reconnection, a client without a gateway that has only read."""

import pytest

from local_cluster import MEBIBYTE, wait_until
from nbd_client import NbdClient, NbdError, read_export


def test_fenced_direct_client_that_has_never_written_stays_fenced(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, "disk") as former_client:
        former_client.write(0, b"old")
    with NbdClient(cluster.nodes[1].address, "disk") as client:
        assert client.read(0, 3) == b"old"
        cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place")
        cluster.nodes[1].kill()
    address = cluster.nodes[2].address
    with NbdClient(address, "disk") as client, pytest.raises(NbdError):
        client.write(0, b"old")
    assert read_export(address, "disk")[:3] == bytes(3)
    cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place")
    with NbdClient(address, "disk") as client:
        client.write(0, b"new")


def test_direct_client_writes_after_a_fenced_reader_has_closed(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.nodes[1].address
    with NbdClient(address, "disk") as reader:
        reader.read(0, 3)
        cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place")
    with NbdClient(address, "disk") as client:
        client.write(0, b"new")


def test_move_does_not_close_a_fenced_direct_connection(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.nodes[1].address
    with NbdClient(address, "disk") as reader:
        reader.read(0, 3)
        cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place")
        result = cluster.run("disk", "move", "disk", "--to", 3, check=False)
        assert result.returncode == 1 and "stop that client first" in result.stderr
        assert reader.read(0, 3) == bytes(3)
    wait_until(lambda: cluster.run("disk", "move", "disk", "--to", 3, check=False).returncode == 0,
               "the disk had moved")
    with NbdClient(address, "disk") as client:
        client.write(0, b"new")


def test_refusal_of_a_move_says_that_its_peer_may_be_a_relay(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, "disk") as first_client:
        first_client.read(0, 3)
        relayed_client = NbdClient(cluster.nodes[2].address, "disk")
    with relayed_client:
        relayed_client.read(0, 3)
        cluster.run("disk", "restore", "disk", "--sequence", 0, "--in-place")
        result = cluster.run("disk", "move", "disk", "--to", 3, check=False)
        assert result.returncode == 1 and "or a node that relays for one" in result.stderr
