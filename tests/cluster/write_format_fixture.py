#!/usr/bin/python3
"""Writes a cluster directory for test_format_fixture.py.

Usage: [VARVE_BINARY=RELEASE] write_format_fixture.py ARCHIVE.tar.xz (copies | stripes)

Add a fixture of each layout for every release, and keep the earlier ones.
"""

import hashlib
import json
import random
import sys

from local_cluster import FIXTURE_BASE_PORT, MEBIBYTE, LocalCluster, run_program
from nbd_client import TRIM, WRITE_ZEROES, NbdClient

IMAGE_SIZE = MEBIBYTE + 100
BLOCK_SIZE = 4096
EXTENT_SIZE = 64 * BLOCK_SIZE
SNAPSHOT_SEQUENCE = 3


class DiskModel:
    """Changes a disk, and computes the digest of each state without reading it from the cluster."""

    def __init__(self, cluster, name, contents):
        self._cluster = cluster
        self._name = name
        self._random = random.Random(name)
        self.states = [contents]

    def apply_random_requests(self, count):
        with NbdClient(self._cluster.nodes[1].address, self._name) as client:
            for _ in range(count):
                offset = self._random.randrange(MEBIBYTE // 2)
                length = self._random.choice([1, 700, BLOCK_SIZE, 5 * BLOCK_SIZE])
                if self._random.random() < 0.5:
                    offset -= offset % BLOCK_SIZE
                if self._random.random() < 0.3:
                    client.call(self._random.choice([TRIM, WRITE_ZEROES]), offset, length)
                    self._record_write(offset, bytes(length))
                else:
                    data = (self._random.randbytes(50) * length)[:length]
                    client.write(offset, data)
                    self._record_write(offset, data)

    def write_stream(self):
        """Overwrites the disk in one request that is large enough to bypass the log."""
        data = self._random.randbytes(2 * BLOCK_SIZE) * (len(self.states[-1]) // (2 * BLOCK_SIZE))
        with NbdClient(self._cluster.nodes[2].address, self._name) as client:
            client.write(0, data)
        self._record_write(0, data)

    def write_extents(self, extents):
        """Writes each pair of offset and data in one request."""
        with NbdClient(self._cluster.nodes[4].address, self._name) as client:
            for offset, data in extents:
                client.write(offset, data)
                self._record_write(offset, data)

    def restore(self, sequence):
        self._cluster.run("disk", "restore", self._name, "--sequence", sequence, "--in-place",
                          "--force")
        self.states.append(self.states[sequence])

    def resize(self, size_bytes):
        self._cluster.run("disk", "resize", self._name, "--size", size_bytes)
        self.states.append(self.states[-1].ljust(size_bytes, b"\0"))

    def _record_write(self, offset, data):
        state = self.states[-1]
        self.states.append(state[:offset] + data + state[offset + len(data):])


def create_extents(label, count):
    """Returns extents of unique blocks that xz compresses and LZ4 does not. They are in descending
    order, so that no write bypasses the log."""
    filler = random.Random(1).randbytes(BLOCK_SIZE)
    return [(index * EXTENT_SIZE, b"".join(
        (label + b" %d %d" % (index, offset) + filler)[:BLOCK_SIZE]
        for offset in range(0, EXTENT_SIZE, BLOCK_SIZE))) for index in reversed(range(count))]


def write_striped_disk(cluster, name):
    cluster.create_disk(name, 2 * MEBIBYTE)
    model = DiskModel(cluster, name, bytes(2 * MEBIBYTE))
    model.write_extents(create_extents(b"folded", 4))
    cluster.read_log(name)  # Forces a fold.
    return model


def count_nodes_with_bytes(cluster, file_pattern, data):
    return sum(any(data in path.read_bytes() for path in node.directory.glob(file_pattern))
               for node in cluster.nodes.values())


def check_formats(cluster, has_stripes):
    """A whole copy is on three nodes, and a range of a stripe or of a coded batch on one."""
    def list_copy_counts(file_pattern, label, count):
        return [count_nodes_with_bytes(cluster, file_pattern, data[:BLOCK_SIZE])
                for _, data in create_extents(label, count)]

    assert (1 in list_copy_counts("store/pack-*", b"folded", 4)) == has_stripes, "wrong layout"
    assert 1 in list_copy_counts("log/log-*", b"logged", 3), "no batch is coded"
    if has_stripes:
        assert count_nodes_with_bytes(cluster, "store/pack-*", b"VH\x08\x01"), "no chunk is paged"
    assert not any(list_copy_counts("store/pack-*", b"logged", 3)), "the last writes are folded"


def write_disks(cluster):
    """Returns the model of each disk. The last writes are only in the log."""
    image = random.Random(0).randbytes(3 * BLOCK_SIZE).ljust(MEBIBYTE // 2, b"i")
    image = image.ljust(IMAGE_SIZE, b"\0")
    (cluster.scratch_directory / "image.raw").write_bytes(image)
    cluster.run("image", "import", cluster.scratch_directory / "image.raw", "image")
    cluster.run("disk", "create", "clone", "--from", "image")
    clone = DiskModel(cluster, "clone", image)
    clone.apply_random_requests(15)
    clone.restore(7)
    clone.resize(2 * MEBIBYTE)
    clone.apply_random_requests(5)
    cluster.run("disk", "restore", "clone", "--sequence", 12, "--as", "deleted")
    deleted = DiskModel(cluster, "deleted", clone.states[12])
    deleted.apply_random_requests(3)
    cluster.run("disk", "delete", "deleted")
    cluster.create_disk("stream", 16 * MEBIBYTE)
    stream = DiskModel(cluster, "stream", bytes(16 * MEBIBYTE))
    striped = write_striped_disk(cluster, "striped")
    duplicate = write_striped_disk(cluster, "duplicate")
    cluster.run("cluster", "gc")
    clone.apply_random_requests(10)
    stream.write_stream()
    striped.write_extents(create_extents(b"logged", 3))
    return {"image": DiskModel(cluster, "image", image), "clone": clone, "deleted": deleted,
            "stream": stream, "striped": striped, "duplicate": duplicate}


def write_project(cluster):
    """Adds records that need cluster version 3, and returns the model of each written disk."""
    cluster.run("project", "create", "shop", "--max-disks", 3)
    models = {}
    for name in ("shop/system", "shop/journal"):
        cluster.create_disk(name, MEBIBYTE, "--labels", "vm=web")
        models[name] = DiskModel(cluster, name, bytes(MEBIBYTE))
        models[name].apply_random_requests(SNAPSHOT_SEQUENCE)
    cluster.run("group", "create", "shop/web", *models)
    cluster.run("group", "snapshot", "shop/web", "nightly")
    for model in models.values():
        model.apply_random_requests(2)
    cluster.create_disk("shop/empty", MEBIBYTE)
    export_names = [
        cluster.run_json("disk", "attach", "shop/empty", "--host", host, "--force")["export_name"]
        for host in ("revoked-host", "current-host")]
    (cluster.directory / "attachments.json").write_text(json.dumps(export_names))
    return models


def create_cluster(has_stripes=True):
    return LocalCluster("--threads", 1, "--retention", "36500d",
                        "--erasure-coding" if has_stripes else "--no-erasure-coding",
                        base_ports=[FIXTURE_BASE_PORT])


def archive_cluster(cluster, models, archive_path):
    digests = {name: [hashlib.sha256(state).hexdigest() for state in model.states]
               for name, model in models.items()}
    (cluster.directory / "digests.json").write_text(json.dumps(digests, indent=1))
    run_program("tar", "--create", "--use-compress-program=xz -9", "--sparse", "--owner=0",
                "--group=0", "--numeric-owner", "--exclude=./logs", "--exclude=./run",
                "--exclude=*.tmp", "--exclude=ballast-*", "--file", archive_path, "-C",
                cluster.directory, ".")


def write_fixture(archive_path, has_stripes):
    with create_cluster(has_stripes) as cluster:
        cluster.start()
        models = write_project(cluster) | write_disks(cluster)
        for node in cluster.nodes.values():
            node.pause()
        for node in cluster.nodes.values():
            node.kill()
        cluster.run("cluster", "down")
        check_formats(cluster, has_stripes)
        archive_cluster(cluster, models, archive_path)


if __name__ == "__main__":
    write_fixture(sys.argv[1], {"copies": False, "stripes": True}[sys.argv[2]])
