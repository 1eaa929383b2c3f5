"""`cluster gc --erase` leaves no purged data in any file of any node."""

import random
import re

from local_cluster import MEBIBYTE
from nbd_client import NbdClient, read_export
from test_node_start import replace_node_setting

BLOCK_SIZE = 4096


def find_files_with_blocks(cluster, blocks):
    paths = []
    for node in cluster.nodes.values():
        for path in node.directory.rglob("*"):
            contents = path.read_bytes() if path.is_file() else b""
            if any(block[3072:3136] in contents for block in blocks):
                paths.append(path)
    return paths


def test_purge_and_erasure_leave_no_data_on_any_node(start_cluster, layout_flag):
    """The purged blocks are a small part of the stripes and packs that hold them."""
    cluster = start_cluster(layout_flag)
    kept = random.randbytes(2 * MEBIBYTE)
    purged = [random.randbytes(BLOCK_SIZE) for _ in range(4)]
    cluster.create_disk("kept", len(kept))
    cluster.create_disk("purged", 4 * MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, "purged") as client:
        client.write(0, purged[0] + kept[:MEBIBYTE] + purged[1])
        client.write(2 * MEBIBYTE, purged[2])
        client.write(3 * MEBIBYTE + 2048, purged[3][2048:])
    with NbdClient(cluster.nodes[1].address, "kept") as client:
        client.write(0, kept)
    cluster.run("disk", "delete", "purged", "--force")
    cluster.run("disk", "purge", "purged", "--yes")
    cluster.run("cluster", "gc", "--erase")
    assert read_export(cluster.nodes[2].address, "kept") == kept
    for node in cluster.nodes.values():
        node.kill()
    assert find_files_with_blocks(cluster, [kept[:BLOCK_SIZE], kept[-BLOCK_SIZE:]])
    assert not find_files_with_blocks(cluster, purged)


def test_erasure_folds_writes_that_would_wait_for_max_fold_delay(cluster):
    config_path = cluster.directory / "cluster.toml"
    settings = re.sub(r"(?m)^max_fold_delay.*", "", config_path.read_text())
    config_path.write_text('max_fold_delay = "1h"\n' + settings)
    for node in cluster.nodes.values():
        node.kill()
    cluster.start()
    block = random.randbytes(BLOCK_SIZE)
    cluster.create_disk("kept", MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, "kept") as client:
        client.write(0, block)
        cluster.run("cluster", "gc", "--erase")
        assert client.read(0, BLOCK_SIZE) == block


def test_erasure_fails_and_names_a_node_that_is_down(cluster):
    cluster.nodes[4].kill()
    result = cluster.run("cluster", "gc", "--erase", check=False)
    assert result.returncode != 0
    assert "node_ids=[4]" in result.stderr


def test_erasure_empties_directories_that_nodes_no_longer_use(start_cluster):
    """Node 1 drops the role log, node 2 the role store, and node 3 gets another log device."""
    cluster = start_cluster("--nodes", 7, thread_count=1)
    purged = [random.randbytes(BLOCK_SIZE) for _ in range(8)]
    cluster.create_disk("purged", MEBIBYTE)
    with NbdClient(cluster.nodes[4].address, "purged") as client:
        client.write(0, b"".join(purged))
    cluster.wait_until_folded()
    for node_id in (1, 2):
        cluster.run("node", "drain", node_id, "--wait")
    for node_id, name in ((1, "log/log-0"), (2, "store/pack-0"), (3, "log/log-0")):
        node = cluster.nodes[node_id]
        node.kill()
        directory = node.directory if node_id < 3 else cluster.scratch_directory / "former"
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(b"".join(purged))
    replace_node_setting(cluster, "roles", ["server", "store"], node_id=1)
    replace_node_setting(cluster, "roles", ["server", "log"], node_id=2)
    replace_node_setting(cluster, "data_directories",
                         [str(cluster.nodes[3].directory), str(directory)], node_id=3)
    cluster.start()
    for node_id in (1, 2):
        cluster.run("node", "drain", node_id, "--cancel")
    cluster.wait_until_healthy()
    cluster.run("disk", "delete", "purged", "--force")
    cluster.run("disk", "purge", "purged", "--yes")
    cluster.run("cluster", "gc", "--erase")
    assert not list((directory / "log").iterdir())
    for node in cluster.nodes.values():
        node.kill()
    assert not find_files_with_blocks(cluster, purged)


def test_erasure_fails_and_names_a_snapshot_that_keeps_a_shadowed_block(cluster):
    """The snapshot's state does not show the first block of the first write."""
    cluster.create_disk("source", MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, "source") as client:
        client.write(0, random.randbytes(MEBIBYTE))
    cluster.run("disk", "restore", "source", "--sequence", 1, "--as", "first")
    with NbdClient(cluster.nodes[1].address, "first") as client:
        client.write(0, random.randbytes(BLOCK_SIZE))
    cluster.run("disk", "restore", "first", "--sequence", 1, "--as", "second")
    cluster.run("snapshot", "create", "second", "kept")
    cluster.run("cluster", "gc", "--erase")  # The disk "first" still shows that block.

    for name in ("source", "first"):
        cluster.run("disk", "delete", name, "--force")
        cluster.run("disk", "purge", name, "--yes")
    result = cluster.run("cluster", "gc", "--erase", check=False)
    assert result.returncode != 0
    assert re.search("the block maps of .*'second[^']*kept'", result.stderr)
