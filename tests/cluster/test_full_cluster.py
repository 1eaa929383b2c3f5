"""A cluster that runs out of space, and recovers from it."""

import errno
import hashlib
import itertools
import random

import pytest

from local_cluster import MEBIBYTE, wait_until
from nbd_client import TRIM, NbdClient, NbdError, read_export

NODE_CAPACITY = 256 * MEBIBYTE
UNIQUE_CAPACITY = 5 * NODE_CAPACITY // 3
DISK_SIZE = 16 * MEBIBYTE
WRITES_PER_PASS = DISK_SIZE // MEBIBYTE


class UniqueWriter:
    """Overwrites a disk in a circle. digests[N] is that of the state at sequence N."""

    def __init__(self, cluster, address, name):
        cluster.create_disk(name, DISK_SIZE)
        self.client = NbdClient(address, name)
        self.contents = bytearray(DISK_SIZE)
        self.digests = [compute_digest(self.contents)]

    def write_next(self):
        offset = (len(self.digests) - 1) % WRITES_PER_PASS * MEBIBYTE
        data = random.randbytes(MEBIBYTE)
        self.client.write(offset, data)
        self.contents[offset:offset + MEBIBYTE] = data
        self.digests.append(compute_digest(self.contents))

    def try_write_next(self):
        try:
            self.write_next()
        except NbdError as error:
            assert error.code == errno.ENOSPC
            return False
        return True


def compute_digest(data):
    return hashlib.sha256(data).digest()


def assert_history_is_complete(cluster, address, name, writer):
    last_sequence = len(writer.digests) - 1
    info = cluster.get_disk_info(name)
    assert (info["oldest_sequence"], info["last_sequence"]) == (0, last_sequence)
    for sequence in (0, 1, last_sequence // 2, last_sequence):
        contents = read_export(address, f"{name}@{sequence}")
        assert compute_digest(contents) == writer.digests[sequence]


@pytest.mark.parametrize("is_paced", [True, False])
def test_full_cluster_refuses_writes_and_keeps_history(start_cluster, layout_flag, is_paced):
    """Unless is_paced, writes outrun the fold, and their backlog must still fit."""
    cluster = start_cluster(layout_flag, "--node-capacity", NODE_CAPACITY)
    address = cluster.start_gateway()
    kept, filler = (UniqueWriter(cluster, address, name) for name in ("kept", "filler"))
    for _ in range(2 * WRITES_PER_PASS):
        kept.write_next()

    has_early_warning = False
    for write_count in itertools.count(1):
        assert write_count * MEBIBYTE < 3 * UNIQUE_CAPACITY, "no write was refused"
        if not filler.try_write_next():
            break
        if is_paced and write_count % 8 == 0:
            cluster.run("disk", "log", "filler", "--from-sequence", write_count)  # Forces a fold.
            has_early_warning |= "capacity left" in str(cluster.get_status()["warnings"])
    assert has_early_warning or not is_paced
    assert write_count * MEBIBYTE > UNIQUE_CAPACITY / 2
    assert "is full" in str(cluster.get_status()["warnings"])

    cluster.run("cluster", "gc")
    cluster.get_owner("filler").kill()
    cluster.start()
    wait_until(lambda: "is full" in str(cluster.get_status()["warnings"]), "the status was full")
    assert not kept.try_write_next()
    for name, writer in (("kept", kept), ("filler", filler)):
        assert writer.client.read_all() == writer.contents
        assert_history_is_complete(cluster, address, name, writer)
    cluster.run("disk", "restore", "kept", "--sequence", 5, "--as", "restored")
    assert compute_digest(read_export(address, "restored")) == kept.digests[5]

    filler.client.socket.close()
    wait_until(lambda: cluster.run("disk", "delete", "filler", check=False).returncode == 0,
               "the disk was deleted")
    cluster.run("disk", "purge", "filler", "--yes")
    cluster.run("cluster", "gc")
    wait_until(kept.try_write_next, "a write was accepted")
    for _ in range(2 * WRITES_PER_PASS):
        kept.write_next()
    assert_history_is_complete(cluster, address, "kept", kept)
    wait_until(lambda: not cluster.get_status()["warnings"], "the warnings ended")
    cluster.wait_until_healthy()


def test_guest_frees_a_full_cluster_by_trimming(start_cluster, layout_flag):
    cluster = start_cluster(layout_flag, "--node-capacity", NODE_CAPACITY, "--retention", "2s")
    cluster.create_disk("filler", 2 * UNIQUE_CAPACITY // MEBIBYTE * MEBIBYTE)
    client = NbdClient(cluster.start_gateway(), "filler")

    def try_write(offset):
        try:
            client.write(offset, random.randbytes(MEBIBYTE))
        except NbdError as error:
            assert error.code == errno.ENOSPC
            return False
        return True

    end_offset = next(offset for offset in itertools.count(0, MEBIBYTE) if not try_write(offset))
    client.call(TRIM, 0, end_offset)
    wait_until(lambda: cluster.get_status()["stored_bytes"] < UNIQUE_CAPACITY,
               "the trimmed blocks were reclaimed")
    wait_until(lambda: try_write(0), "a write was accepted")
    assert client.read(MEBIBYTE, MEBIBYTE) == bytes(MEBIBYTE)
