"""A gateway's clients keep their connections through its restart, whatever ends the process."""

import os
import random
import re
import resource
import select
import signal
import threading
import time
import tomllib
import urllib.request
from pathlib import Path

import pytest

from local_cluster import MEBIBYTE, wait_until
from nbd_client import FLUSH, MAX_PAYLOAD_SIZE, READ, WRITE, NbdClient, encode_request, read_export
from workload import Workload, stop_and_verify


def restart_gateway(cluster, address, *arguments, signal_number=signal.SIGKILL):
    cluster.gateways[address].send_signal(signal_number)
    cluster.gateways[address].wait()
    cluster.start_gateway(*arguments, address=address)


def read_gateway_logs(cluster):
    """Returns them in the order of the gateways' starts."""
    paths = sorted(cluster.scratch_directory.glob("gateway-*.log"),
                   key=lambda path: (len(path.name), path.name))
    return "".join(path.read_text() for path in paths)


def list_keeper_pids(cluster):
    return list(map(int, re.findall(r"started a keeper pid=(\d+)", read_gateway_logs(cluster))))


def count_descriptors(pid):
    try:
        return len(os.listdir(f"/proc/{pid}/fd"))
    except OSError:
        return 0


@pytest.mark.parametrize("uses_tcp", [False, True])
def test_restarts_under_load_are_hidden(cluster, uses_tcp):
    address = cluster.start_gateway(uses_tcp=uses_tcp)
    workloads = [Workload(cluster, f"disk-{index}", address) for index in range(2)]
    cluster.create_disk("large", 8 * MEBIBYTE)
    contents = os.urandom(8 * MEBIBYTE)

    def restart_repeatedly():
        for signal_number in [signal.SIGKILL, signal.SIGTERM] * 10:
            time.sleep(random.uniform(0, 0.1))
            restart_gateway(cluster, address, signal_number=signal_number)

    # Large requests and replies are usually cut in the middle.
    with NbdClient(address, "large") as client:
        client.write(0, contents)
        write_count = 1
        restarter = threading.Thread(target=restart_repeatedly)
        restarter.start()
        while restarter.is_alive():
            contents = contents[4096:] + contents[:4096]
            client.write(0, contents)
            write_count += 1
            assert client.read_all() == contents
    assert cluster.get_disk_info("large")["last_sequence"] == write_count
    stop_and_verify(workloads)


def test_pending_write_outlasts_restarts_while_all_nodes_are_paused(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as client:
        for node in cluster.nodes.values():
            node.pause()
        client.send_request(WRITE, 0, 4, b"data")
        for _ in range(2):
            time.sleep(0.2)
            restart_gateway(cluster, address)
        for node in cluster.nodes.values():
            node.resume()
        client.receive_reply()
        assert client.read(0, 4) == b"data"
    assert cluster.get_disk_info("disk")["last_sequence"] == 1


def test_buffer_holds_the_most_replies_that_a_client_can_leave_unread(cluster):
    cluster.create_disk("disk", MAX_PAYLOAD_SIZE)
    address = cluster.start_gateway()
    reply_size = 16
    flush_count = (MAX_PAYLOAD_SIZE + 8 * MEBIBYTE) // reply_size
    with NbdClient(address, "disk") as client:
        for node in cluster.nodes.values():
            node.pause()
        # The replies to the flushes take the space that the pending read has reserved.
        client.send_request(READ, 0, MAX_PAYLOAD_SIZE)
        requests = memoryview(encode_request(FLUSH, 0, 0) * flush_count)
        while requests and select.select([], [client.socket], [], 1)[1]:
            requests = requests[client.socket.send(requests):]
        for node in cluster.nodes.values():
            node.resume()
        read_export(address, "disk")  # The pending read completes meanwhile.
        sender = threading.Thread(target=client.socket.sendall, args=(requests,))
        sender.start()
        client.receive_bytes((flush_count + 1) * reply_size + MAX_PAYLOAD_SIZE)
        sender.join()
        assert client.read(0, 4) == bytes(4)


def test_keeper_is_replaced_when_killed_and_ends_with_the_last_connection(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as client:
        client.write(0, b"data")
        descriptor_count = 6  # Three standard ones, the gateway, the client and its memory.
        os.kill(list_keeper_pids(cluster)[0], signal.SIGKILL)
        keeper_pid = wait_until(lambda: list_keeper_pids(cluster)[1:], "a keeper started")[0]
        wait_until(lambda: count_descriptors(keeper_pid) >= descriptor_count, "it held the client")
        restart_gateway(cluster, address)
        assert client.read(0, 4) == b"data"
        cluster.gateways[address].kill()
        client.socket.close()
    wait_until(lambda: count_descriptors(keeper_pid) == 0, "the keeper ended")


def test_connection_outlasts_a_kill_just_after_its_handshake(cluster):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    for index in range(10):
        with NbdClient(address, "disk") as client:
            restart_gateway(cluster, address)
            client.write(0, bytes([index]))
            assert client.read(0, 1) == bytes([index])


def test_keeper_takes_the_connections_of_a_gateway_that_died_before_it_was_accepted(cluster):
    for name in ("old", "new"):
        cluster.create_disk(name, MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "old") as old_client:
        keeper_pid = wait_until(lambda: list_keeper_pids(cluster), "a keeper started")[0]
        os.kill(keeper_pid, signal.SIGSTOP)
        try:
            restart_gateway(cluster, address)
            wait_until(lambda: read_gateway_logs(cluster).count("Listening") == 2, "it listened")
            new_client = NbdClient(address, "new")
            new_client.write(0, b"data")
            restart_gateway(cluster, address)
        finally:
            os.kill(keeper_pid, signal.SIGCONT)
        with new_client:
            assert new_client.read(0, 4) == b"data"
        assert old_client.read(0, 4) == bytes(4)


def test_gateway_that_ran_out_of_descriptors_resumes_each_connection_once(cluster):
    for name in ("old", "new"):
        cluster.create_disk(name, MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "old") as old_client:
        keeper_pid = list_keeper_pids(cluster)[0]
        wait_until(lambda: count_descriptors(keeper_pid) >= 6, "the keeper held the client")
        os.kill(keeper_pid, signal.SIGSTOP)
        try:
            restart_gateway(cluster, address)
            gateway = cluster.gateways[address]
            wait_until(lambda: read_gateway_logs(cluster).count("Listening") == 2, "it listened")
            new_client = NbdClient(address, "new")
            new_client.write(0, b"data")
            limits = resource.prlimit(gateway.pid, resource.RLIMIT_NOFILE)
            resource.prlimit(gateway.pid, resource.RLIMIT_NOFILE, (1, limits[1]))
            gateway.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, gateway.pid, os.WSTOPPED)  # A signal takes effect later.
        finally:
            os.kill(keeper_pid, signal.SIGCONT)
        with new_client:
            wait_until(lambda: count_descriptors(keeper_pid) >= 8, "the keeper held both clients")
            gateway.send_signal(signal.SIGCONT)
            wait_until(lambda: "cannot receive from the keeper" in read_gateway_logs(cluster),
                       "the gateway ran out of descriptors")
            resource.prlimit(gateway.pid, resource.RLIMIT_NOFILE, limits)
            old_client.write(0, b"data")
            for index in range(100):
                new_client.write(0, bytes([index]))
                assert new_client.read(0, 1) == bytes([index])
            # The keeper now has the new connection twice.
            restart_gateway(cluster, address)
            for index in range(100):
                new_client.write(0, bytes([index]))
                assert new_client.read(0, 1) == bytes([index])
    assert cluster.get_disk_info("new")["last_sequence"] == 201


def write_file_with_one_node(cluster, directory, node_id):
    port = cluster.nodes[node_id].address.split(":")[1]
    cluster_id = tomllib.loads((cluster.directory / "cluster.toml").read_text())["cluster_id"]
    Path(directory, "cluster.toml").write_text(
        f'cluster_id = "{cluster_id}"\nplaintext = true\n[[node]]\nid = {node_id}\n'
        f'host = "127.0.0.1"\nport = {port}\ndata_directories = ["d"]\n')


def test_restarted_gateway_finds_the_owner_without_another_node(cluster, tmp_path):
    cluster.create_disk("disk", MEBIBYTE)
    address = cluster.start_gateway()
    with NbdClient(address, "disk") as client:
        client.write(0, b"data")
        seed = cluster.list_other_nodes(cluster.get_owner("disk"))[0]
        write_file_with_one_node(cluster, tmp_path, seed.id)
        seed.kill()
        restart_gateway(cluster, address, "--cluster", tmp_path)
        assert client.read(0, 4) == b"data"


def test_restarted_gateway_remembers_nodes_that_its_file_lacks(cluster, tmp_path):
    cluster.create_disk("disk", MEBIBYTE)
    write_file_with_one_node(cluster, tmp_path, 1)
    address = cluster.start_gateway("--cluster", tmp_path)
    with NbdClient(address, "disk") as client:
        client.read(0, 4)  # The keeper gets the connection before this reply.
        wait_until((tmp_path / "known-servers").exists, "the gateway saved the list")
        cluster.nodes[1].kill()
        restart_gateway(cluster, address, "--cluster", tmp_path)
        client.write(0, b"data")


def test_reconnect_closes_only_the_resized_disk_and_metrics_count_requests(cluster):
    metrics_address = f"127.0.0.1:{cluster.base_port + 700}"
    address = cluster.start_gateway("--metrics", metrics_address)
    for name in ("resized", "other"):
        cluster.create_disk(name, MEBIBYTE)
    with NbdClient(address, "resized") as client, NbdClient(address, "other") as other_client:
        cluster.run("disk", "resize", "resized", "--size", "2M")
        cluster.run("disk", "reconnect", "resized", "--gateway", address)
        with pytest.raises(ConnectionError):
            client.read(0, 1)
        other_client.write(0, b"data")
    result = cluster.run("disk", "reconnect", "resized", "--gateway", address, check=False)
    assert "no client of this gateway has 'resized' open" in result.stderr
    with NbdClient(address, "resized") as client:
        client.write(MEBIBYTE, b"data")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    metrics = opener.open(f"http://{metrics_address}/metrics").read().decode()
    assert 'varve_gateway_bytes_total{operation="write"} 8\n' in metrics
