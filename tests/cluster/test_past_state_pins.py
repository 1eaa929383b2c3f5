"""A past state that its client has closed is no longer pinned."""

import base64
import json
import time
import urllib.request

from local_cluster import MEBIBYTE, wait_until
from nbd_client import NbdClient
from test_gateway_restart import count_descriptors, list_keeper_pids


def count_pins(cluster):
    endpoint = cluster.get_status()["etcd_members"][0]["endpoint"].removeprefix("http://")
    zero_key = base64.b64encode(b"\0").decode()
    request = json.dumps({"key": zero_key, "range_end": zero_key, "keys_only": True}).encode()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{endpoint}/v3/kv/range", request) as response:
        return sum(b"pins/" in base64.b64decode(entry["key"])
                   for entry in json.load(response)["kvs"])


def open_past_state(cluster, address):
    cluster.create_disk("disk", MEBIBYTE)
    with NbdClient(address, "disk") as writer:
        writer.write(0, b"data")
    client = NbdClient(address, "disk@1")
    assert client.read(0, 4) == b"data"
    assert count_pins(cluster) > 0
    return client


def close_past_state_without_gateway(cluster, address):
    """Returns the keeper's pid."""
    with open_past_state(cluster, address).socket:
        keeper_pid = wait_until(lambda: list_keeper_pids(cluster), "a keeper started")[0]
        wait_until(lambda: count_descriptors(keeper_pid) >= 6, "the keeper held the client")
        time.sleep(1)  # The keeper has dropped the writer's connection and received this one.
        cluster.gateways[address].kill()
        cluster.gateways[address].wait()
        time.sleep(0.5)  # The keeper has noticed that.
    return keeper_pid


def test_past_state_that_is_closed_during_a_gateway_restart_is_unpinned(cluster):
    address = cluster.start_gateway()
    close_past_state_without_gateway(cluster, address)
    cluster.start_gateway(address=address)
    wait_until(lambda: count_pins(cluster) == 0, "no pin remained", timeout=60)


def test_past_state_that_is_closed_while_its_node_hangs_is_unpinned(cluster):
    address = cluster.start_gateway()
    with open_past_state(cluster, address).socket:
        for node in cluster.nodes.values():
            node.pause()
    time.sleep(1)
    for node in cluster.nodes.values():
        node.kill()
    cluster.start()
    wait_until(lambda: count_pins(cluster) == 0, "no pin remained", timeout=60)


def test_past_state_that_is_closed_during_a_long_gateway_outage_is_unpinned(cluster):
    address = cluster.start_gateway()
    keeper_pid = close_past_state_without_gateway(cluster, address)
    wait_until(lambda: count_descriptors(keeper_pid) == 0, "the keeper ended")
    cluster.start_gateway(address=address)
    time.sleep(5)
    assert count_pins(cluster) == 0
