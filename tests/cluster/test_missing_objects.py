"""More than two copies are lost, which the scrub and the health must report with the disks."""

import json
import mmap
import os
import random
import re
from pathlib import Path

from local_cluster import MEBIBYTE, wait_until
from nbd_client import NbdClient, read_export

CHUNK_PREFIX = b"VH\x03"


def write_disk(cluster, address, name):
    data = random.randbytes(MEBIBYTE)
    cluster.create_disk(name, MEBIBYTE)
    with NbdClient(address, name) as client:
        client.write(0, data[:MEBIBYTE // 2])
        cluster.read_log(name)  # Forces a fold.
    return data


def damage_every_copy(cluster, block):
    copy_count = 0
    for node in cluster.get_status()["nodes"]:
        for path in Path(node["data_directory"]).rglob("pack-*"):
            if path.stat().st_size == 0:
                continue
            with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as contents:
                if (offset := contents.find(block)) >= 0:
                    contents[offset] ^= 1
                    contents.flush()
                    copy_count += 1
    assert copy_count >= 3


def test_scrub_and_health_name_the_disks_of_a_lost_block(start_cluster):
    cluster = start_cluster("--no-erasure-coding")
    address = cluster.start_gateway()
    write_disk(cluster, address, "intact")
    data = write_disk(cluster, address, "damaged")
    cluster.run("disk", "restore", "damaged", "--sequence", 1, "--as", "clone")
    assert cluster.run_json("cluster", "scrub")["missing_objects"] == {}

    clone, damaged = (f"{name}:{cluster.get_disk_info(name)['id']}"
                      for name in ("clone", "damaged"))
    damage_every_copy(cluster, data[4096:8192])
    scrub = cluster.run("--json", "cluster", "scrub", check=False)
    assert scrub.returncode != 0 and f"1 of '{damaged}'" in scrub.stderr
    assert json.loads(scrub.stdout)["missing_objects"] == {"clone": 1, "damaged": 1}
    status = cluster.get_status()
    assert status["health"] == "degraded"
    assert f"no node has some objects of '{clone}', '{damaged}'" in str(status["wait_reasons"])

    for name in ("clone", "damaged"):
        cluster.run("disk", "delete", name)
    cluster.create_disk("clone", MEBIBYTE)
    scrub = cluster.run("--json", "cluster", "scrub", check=False)
    assert json.loads(scrub.stdout)["missing_objects"] == {clone: 1, damaged: 1}
    for name in (clone, damaged):
        cluster.run("disk", "purge", name, "--yes")
    cluster.run("cluster", "gc")
    cluster.wait_until_healthy()


def damage_chunks(cluster):
    """A chunk starts with "VH", its kind and its version, and is too short to be compressed."""
    for node in cluster.nodes.values():
        for path in node.directory.rglob("pack-*"):
            offsets = [match.start() for match in re.finditer(CHUNK_PREFIX, path.read_bytes())]
            with path.open("r+b") as file:
                for offset in offsets:
                    os.pwrite(file.fileno(), b"X", offset)


def test_collection_resumes_once_the_damage_is_accepted(start_cluster):
    cluster = start_cluster("--no-erasure-coding")
    address = cluster.nodes[1].address
    cluster.create_disk("damaged", MEBIBYTE)
    with NbdClient(address, "damaged") as client:
        client.write(0, random.randbytes(4096))
        cluster.read_log("damaged")
    result = cluster.run("disk", "accept-damage", "damaged", "--yes", check=False)
    assert result.returncode == 1 and "found no page missing" in result.stderr
    damage_chunks(cluster)
    for node in cluster.nodes.values():  # A node that has cached the chunk could still walk it.
        node.kill()
    cluster.start()
    intact_data = write_disk(cluster, address, "intact")
    write_disk(cluster, address, "garbage")
    cluster.run("disk", "delete", "garbage", "--force")
    cluster.run("disk", "purge", "garbage", "--yes")
    result = cluster.run("cluster", "gc", check=False)
    assert result.returncode == 1 and "varve disk accept-damage" in result.stderr

    assert not cluster.run_json("disk", "accept-damage", "damaged", "--yes")["removed"]
    cluster.run("cluster", "gc")
    assert cluster.get_status()["stored_bytes"] < 3 * 0.75 * MEBIBYTE
    assert read_export(address, "intact")[:MEBIBYTE // 2] == intact_data[:MEBIBYTE // 2]
    assert "'damaged:" in str(cluster.get_status()["wait_reasons"])


def test_health_reports_a_loss_without_a_scrub(start_cluster):
    cluster = start_cluster()
    write_disk(cluster, cluster.start_gateway(), "damaged")
    for node in cluster.list_other_nodes()[:3]:
        node.kill()
        for path in node.directory.rglob("pack-*"):
            path.unlink()
    cluster.start()
    wait_until(lambda: "'damaged:" in " ".join(cluster.get_status()["wait_reasons"]),
               "the status named the disk")
    assert cluster.get_status()["health"] != "ok"


def test_partial_write_to_a_lost_block_waits_for_it_and_stops_no_other_disk(start_cluster):
    cluster = start_cluster("--no-erasure-coding", thread_count=1)
    address = cluster.nodes[1].address
    lost_block = write_disk(cluster, address, "damaged")[:4096]
    write_disk(cluster, address, "intact")
    damage_every_copy(cluster, lost_block)
    with NbdClient(address, "damaged") as damaged, NbdClient(address, "intact") as intact:
        damaged.write(0, b"patch")
        intact.write(0, b"other")
        assert len(cluster.read_log("intact")) == 2
        assert "needs a missing object" in str(cluster.get_status()["wait_reasons"])
        assert damaged.read(0, 5) == b"patch"
        cluster.nodes[1].kill()
    cluster.start()
    with NbdClient(cluster.nodes[2].address, "damaged") as damaged:
        assert damaged.read(0, 5) == b"patch"
        with NbdClient(cluster.nodes[2].address, "intact") as intact:
            intact.write(0, lost_block)
            cluster.read_log("intact")
        wait_until(lambda: cluster.run("disk", "log", "damaged", check=False).returncode == 0,
                   "the disk was folded")
        assert damaged.read(0, 4096) == b"patch" + lost_block[5:]
