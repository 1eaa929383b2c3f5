"""A past state tells stock NBD clients which blocks have changed since a base."""

import json
import os
import random

import nbd

from local_cluster import MEBIBYTE, format_uri, run_program
from nbd_client import NbdClient, read_export
from secured_cluster import SecuredCluster

BLOCK_SIZE = 4096
DISK_SIZE = 8 * MEBIBYTE
CONTEXT_PREFIX = "qemu:dirty-bitmap:"


def change_disk(cluster, name, seed, size=DISK_SIZE):
    """Returns the last sequence."""
    generator = random.Random(seed)
    with NbdClient(cluster.nodes[1].address, name) as client:
        for _ in range(60):
            length = generator.choice([1, 512, 4096, 70000])
            contents = generator.randbytes(length) if generator.random() < 0.8 else bytes(length)
            client.write(generator.randrange(size - length), contents)
        client.write(0, client.read(0, MEBIBYTE))  # This changes no block.
    return cluster.get_disk_info(name)["last_sequence"]


def compare_states(address, target_name, base_name):
    target, base = (read_export(address, name) for name in (target_name, base_name))
    return {offset // BLOCK_SIZE for offset in range(0, len(target), BLOCK_SIZE)
            if target[offset:offset + BLOCK_SIZE] != base[offset:offset + BLOCK_SIZE]}


def list_blocks(extents):
    return {block for offset, length in extents
            for block in range(offset // BLOCK_SIZE, (offset + length) // BLOCK_SIZE)}


def map_with_nbdinfo(address, name, base):
    output = run_program("nbdinfo", "--json", f"--map={CONTEXT_PREFIX}{base}",
                         format_uri(address, name)).stdout
    return list_blocks((extent["offset"], extent["length"]) for extent in json.loads(output)
                       if extent["type"] == 1)


def map_with_qemu(address, name, base):
    """QEMU reports the dirty blocks of x-dirty-bitmap as holes."""
    host, _, port = address.partition(":")
    server = ({"type": "unix", "path": address} if "/" in address
              else {"type": "inet", "host": host, "port": port})
    options = {"driver": "nbd", "server": server, "export": name,
               "x-dirty-bitmap": CONTEXT_PREFIX + base}
    output = run_program("qemu-img", "map", "--output=json", f"json:{json.dumps(options)}").stdout
    return list_blocks((extent["start"], extent["length"]) for extent in json.loads(output)
                       if not extent["data"])


def open_export(address, name, *contexts):
    handle = nbd.NBD()
    for context in contexts:
        handle.add_meta_context(context)
    handle.connect_uri(format_uri(address, name))
    return handle


def read_flagged_blocks(handle, context):
    extents = []
    offset = 0

    def add_extents(reply_context, _offset, entries, _error):
        nonlocal offset
        for length, flags in zip(entries[::2], entries[1::2]) if reply_context == context else []:
            assert flags < 4
            if flags & 1:
                extents.append((offset, length))
            offset += length

    while offset < handle.get_size():
        handle.block_status(handle.get_size() - offset, offset, add_extents)
    return list_blocks(extents)


def test_bitmap_has_exactly_the_blocks_that_differ(cluster):
    cluster.create_disk("source", DISK_SIZE)
    change_disk(cluster, "source", 1)
    cluster.run("image", "create", "golden", "--from", "source")
    cluster.run("disk", "create", "web", "--from", "golden")
    first = change_disk(cluster, "web", 2)
    time = cluster.read_log("web")[-1]["time"]
    cluster.run("snapshot", "create", "web", "first")
    second = change_disk(cluster, "web", 3)
    cluster.run("disk", "resize", "web", "--size", DISK_SIZE + MEBIBYTE)
    third = change_disk(cluster, "web", 4, DISK_SIZE + MEBIBYTE)
    comparisons = [(f"web@{second}", f"{first}", f"web@{first}"),
                   (f"web@{first}", f"{third}", f"web@{third}"),
                   (f"web@{third}", "snapshot:first", f"web@{first}"),
                   (f"web@{second}", time, f"web@{time}"),
                   ("web@snapshot:first", "image:golden", "golden"),
                   ("golden", "image:golden", "golden")]
    for address in (cluster.nodes[2].address, cluster.start_gateway()):
        for name, base, base_name in comparisons:
            expected_blocks = compare_states(address, name, base_name)
            assert bool(expected_blocks) == (name != base_name)
            assert map_with_nbdinfo(address, name, base) == expected_blocks, (name, base)
            assert map_with_qemu(address, name, base) == expected_blocks, (name, base)


def test_unknown_base_has_no_context(cluster):
    cluster.create_disk("web", DISK_SIZE)
    last = change_disk(cluster, "web", 1)
    bases = [f"{last + 1}", "", "snapshot:absent", "image:absent", "image:web", "1|holes",
             "2001-01-01T00:00:00Z", "bitmap0"]
    for address in (cluster.nodes[2].address, cluster.start_gateway()):
        for name, base in [("web", "1"), *((f"web@{last}", base) for base in bases)]:
            handle = open_export(address, name, CONTEXT_PREFIX + base, "base:allocation")
            assert not handle.can_meta_context(CONTEXT_PREFIX + base), (name, base)
            assert handle.can_meta_context("base:allocation")
            handle.shutdown()


def test_both_contexts_survive_restarts_of_the_nodes_and_the_gateway(cluster):
    cluster.create_disk("web", DISK_SIZE)
    first = change_disk(cluster, "web", 1)
    name = f"web@{change_disk(cluster, 'web', 2)}"
    gateway = cluster.start_gateway()
    expected_blocks = compare_states(gateway, name, f"web@{first}")
    expected_contents = read_export(gateway, name)
    expected_holes = read_flagged_blocks(open_export(gateway, name, "base:allocation"),
                                         "base:allocation")
    context = f"{CONTEXT_PREFIX}{first}"
    handle = open_export(gateway, name, "base:allocation", context)

    def check_export():
        assert read_flagged_blocks(handle, context) == expected_blocks
        assert read_flagged_blocks(handle, "base:allocation") == expected_holes
        is_equal = handle.pread(DISK_SIZE, 0) == expected_contents
        assert is_equal  # A failed comparison of the bytes would print mebibytes.

    check_export()
    change_disk(cluster, "web", 3)
    for node in cluster.nodes.values():
        node.kill()
    cluster.start()
    check_export()
    cluster.gateways[gateway].kill()
    cluster.gateways[gateway].wait()
    cluster.start_gateway(address=gateway)
    check_export()


def test_base_image_needs_a_grant():
    with SecuredCluster() as cluster:
        cluster.start()
        bundle = cluster.issue_client("backup")
        cluster.create_disk("web", DISK_SIZE)
        cluster.run("image", "create", "golden", "--from", "web")
        with cluster.open_nbd(cluster.directory, "web") as disk:
            disk.pwrite(os.urandom(BLOCK_SIZE), 3 * BLOCK_SIZE)
        cluster.run("client", "grant", "backup", "web")

        def read_bitmap(base):
            with cluster.open_nbd(bundle) as handle:
                handle.set_export_name("web@1")
                handle.add_meta_context(CONTEXT_PREFIX + base)
                handle.opt_go()
                if not handle.can_meta_context(CONTEXT_PREFIX + base):
                    return None
                return read_flagged_blocks(handle, CONTEXT_PREFIX + base)

        assert read_bitmap("0") == {3}
        assert read_bitmap("image:golden") is None
        cluster.run("client", "grant", "backup", "golden")
        assert read_bitmap("image:golden") == {3}
