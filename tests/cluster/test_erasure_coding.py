"""Clusters that store blocks in stripes, and the change between the two layouts."""

import errno
import itertools
import os
import re

from local_cluster import MEBIBYTE, LocalCluster, wait_until
from nbd_client import TRIM, NbdClient, NbdError, read_export

SIZE = 32 * MEBIBYTE


def write_disk(cluster, name, contents, is_duplicate=False):
    """Returns the growth of the stored bytes, as a multiple of the contents."""
    initial_bytes = cluster.get_status()["stored_bytes"]
    cluster.create_disk(name, len(contents))
    with NbdClient(cluster.nodes[1].address, name) as client:
        for offset in range(0, len(contents), MEBIBYTE):
            client.write(offset, contents[offset:offset + MEBIBYTE])
        cluster.run("disk", "log", name)  # Forces a fold.

    def compute_growth():
        return (cluster.get_status()["stored_bytes"] - initial_bytes) / len(contents)

    if is_duplicate:
        wait_until(lambda: compute_growth() < 0.2 or
                   cluster.sum_metric("varve_store_late_requests_total") > 0,
                   "the space of the discarded stripes was freed")
    return compute_growth()


def switch_layout(cluster, flag):
    cluster.run("cluster", "down")
    cluster.nodes = {}
    cluster.run("cluster", "up", flag)
    cluster.start()  # Without the flag, which must not reset the setting.
    cluster.wait_until_healthy()


def try_measure_layouts():
    """Returns the growth of each write, or None if a store request was hedged during one.

    A hedged request puts its objects on a fallback node too, whether or not they are duplicates.
    """
    replicated, striped = os.urandom(SIZE), os.urandom(SIZE)
    phases = [("--no-erasure-coding", {"replicated": replicated}),
              ("--erasure-coding", {"striped": striped, "replicated-again": replicated}),
              ("--no-erasure-coding", {"striped-again": striped})]
    growths, hedged_count = {}, 0
    with LocalCluster("--threads", 2) as cluster:
        cluster.start()
        for flag, disks in phases:
            switch_layout(cluster, flag)
            for name, contents in disks.items():
                growths[name] = write_disk(cluster, name, contents, name.endswith("-again"))
            hedged_count += cluster.sum_metric("varve_store_late_requests_total")
        assert read_export(cluster.nodes[2].address, "replicated-again") == replicated
        assert read_export(cluster.nodes[2].address, "striped-again") == striped
    return None if hedged_count else growths


def test_layouts_deduplicate_against_each_other():
    growths = wait_until(try_measure_layouts, "no store request was hedged")
    assert 3 < growths["replicated"] < 3.2
    assert 5 / 3 < growths["striped"] < 2.3
    assert growths["replicated-again"] < 0.2
    assert growths["striped-again"] < 0.2


def test_stripes_begin_when_a_fourth_node_joins(start_cluster):
    cluster = start_cluster("--nodes", 3)
    contents = os.urandom(SIZE)
    assert write_disk(cluster, "replicated", contents) > 3
    cluster.run("cluster", "up", "--nodes", 4)
    cluster.start()
    names = (f"disk{index}" for index in itertools.count())

    def try_write_stripe():
        write_disk(cluster, next(names), os.urandom(MEBIBYTE))
        return cluster.sum_metric("varve_store_striped_blocks_total") > 0

    wait_until(try_write_stripe, "stripes began")
    assert read_export(cluster.nodes[4].address, "replicated") == contents


def test_collection_moves_copies_into_stripes(cluster):
    switch_layout(cluster, "--no-erasure-coding")
    contents = os.urandom(SIZE)
    assert write_disk(cluster, "replicated", contents) > 3
    switch_layout(cluster, "--erasure-coding")

    def try_convert_copies():
        cluster.run("cluster", "gc")
        return cluster.get_status()["stored_bytes"] < 2.3 * SIZE

    wait_until(try_convert_copies, "the copies became stripes")
    for node_id in (1, 2):
        cluster.nodes[node_id].kill()
    assert read_export(cluster.nodes[3].address, "replicated") == contents


def test_stripes_are_narrowed_after_a_removal_and_survive_two_more_losses(start_cluster):
    cluster = start_cluster("--erasure-coding")
    contents = os.urandom(SIZE)
    write_disk(cluster, "disk", contents)
    cluster.nodes[5].kill()
    cluster.run("node", "remove", 5)
    # Four nodes are never healthy, since two of them could not accept writes.
    wait_until(lambda: cluster.get_status()["under_replicated_partitions"] == 0, "repair ended")
    for node_id in (1, 2):
        cluster.nodes[node_id].destroy()
    cluster.start()
    assert read_export(cluster.nodes[3].address, "disk") == contents


def test_drain_narrows_stripes_without_automatic_collection(start_cluster):
    cluster = start_cluster("--erasure-coding")
    config_path = cluster.directory / "cluster.toml"
    config_text = re.sub(r"(?m)^gc_interval.*\n", "", config_path.read_text())
    config_path.write_text(f'gc_interval = "0"\n{config_text}')
    switch_layout(cluster, "--erasure-coding")
    contents = os.urandom(SIZE)
    write_disk(cluster, "disk", contents)
    cluster.run("node", "drain", 5, "--wait")
    cluster.nodes[5].kill()
    cluster.run("node", "remove", 5)
    assert read_export(cluster.nodes[1].address, "disk") == contents


def test_full_cluster_compacts_stripes_that_are_half_trimmed(start_cluster):
    cluster = start_cluster("--erasure-coding", "--node-capacity", "256M", "--retention", "2s")
    cluster.create_disk("filler", 1024 * MEBIBYTE)
    client = NbdClient(cluster.start_gateway(), "filler")
    half_size = MEBIBYTE // 2
    kept_halves = {}

    def try_write(offset):
        data = os.urandom(MEBIBYTE)
        try:
            client.write(offset, data)
        except NbdError as error:
            assert error.code == errno.ENOSPC
            return False
        kept_halves[offset] = data[:half_size]
        return True

    end_offset = next(offset for offset in itertools.count(0, MEBIBYTE) if not try_write(offset))
    assert end_offset > 5 * 256 * MEBIBYTE / 3, "stripes held no more than three copies would"
    for offset in kept_halves:
        client.call(TRIM, offset + half_size, half_size)
    wait_until(lambda: cluster.get_status()["stored_bytes"] < 1.5 * end_offset,
               "the trimmed blocks were reclaimed")
    wait_until(lambda: try_write(end_offset), "a write was accepted")
    assert all(client.read(offset, half_size) == data for offset, data in kept_halves.items())


def test_collection_recompresses_the_blocks_that_it_copies(start_cluster):
    cluster = start_cluster("--erasure-coding", "--retention", "2s")
    config_path = cluster.directory / "cluster.toml"
    config_path.write_text(f'recompression_age = "1s"\n{config_path.read_text()}')
    switch_layout(cluster, "--erasure-coding")
    # LZ4 cannot compress random hexadecimal digits, and zstd halves them.
    contents = bytearray(os.urandom(SIZE // 2).hex().encode())
    write_disk(cluster, "disk", bytes(contents))
    kept_size, part_size = 16 * 1024, 128 * 1024
    with NbdClient(cluster.nodes[1].address, "disk") as client:
        for offset in range(0, SIZE, part_size):
            client.call(TRIM, offset + kept_size, part_size - kept_size)
            contents[offset + kept_size:offset + part_size] = bytes(part_size - kept_size)

    def try_recompress():
        cluster.run("cluster", "gc")
        saved_bytes = cluster.sum_metric("varve_store_recompression_saved_bytes_total")
        return saved_bytes > 0.3 * SIZE * kept_size / part_size

    wait_until(try_recompress, "the survivors were recompressed")
    for node_id in (1, 2):
        cluster.nodes[node_id].kill()
    assert read_export(cluster.nodes[3].address, "disk") == contents
