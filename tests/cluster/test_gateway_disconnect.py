"""A client that disconnects while its gateway restarts."""

import socket

import pytest

from local_cluster import MEBIBYTE, wait_until
from nbd_client import DISCONNECT, WRITE, NbdClient
from test_gateway_restart import count_descriptors, list_keeper_pids


def kill_gateway_of_one_client(cluster, address):
    """Returns the keeper's pid."""
    keeper_pid = wait_until(lambda: list_keeper_pids(cluster), "a keeper started")[0]
    wait_until(lambda: count_descriptors(keeper_pid) >= 6, "the keeper held the client")
    cluster.gateways[address].kill()
    cluster.gateways[address].wait()
    return keeper_pid


@pytest.mark.parametrize("uses_tcp", [False, True])
def test_requests_before_a_disconnect_outlast_a_restart(cluster, uses_tcp):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway(uses_tcp=uses_tcp)
    with NbdClient(address, "disk") as client:
        kill_gateway_of_one_client(cluster, address)
        cookies = [client.send_request(WRITE, index, 1, b"x") for index in range(8)]
        client.send_request(DISCONNECT, 0, 0)
        client.socket.shutdown(socket.SHUT_WR)
        cluster.start_gateway(address=address)
        assert [client.receive_reply()[0] for _ in cookies] == cookies
    assert cluster.get_disk_info("disk")["last_sequence"] == len(cookies)


def test_keeper_without_a_gateway_ends_after_its_last_tcp_client(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway(uses_tcp=True)
    with NbdClient(address, "disk"):
        keeper_pid = kill_gateway_of_one_client(cluster, address)
    wait_until(lambda: count_descriptors(keeper_pid) == 0, "the keeper ended")
