"""The log, the timeline and the space figures answer for exactly what was asked."""

import json
import os
import subprocess

from local_cluster import BINARY, MEBIBYTE, TIMEOUT, format_uri, run_program, wait_until
from nbd_client import NbdClient


def test_timeline_lists_nothing_from_outside_its_range(cluster):
    cluster.create_disk("web", MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, "web") as client:
        client.write(0, os.urandom(MEBIBYTE // 2))

    def list_rows(*options):
        return cluster.run_json("disk", "timeline", "web", *options)

    assert list_rows("--from-time", "2h ago")[0]["bursts"]
    assert list_rows("--to-time", "2h ago") == []
    assert list_rows("--from-time", "2100-01-01T00:00:00Z") == []
    wait_until(lambda: list_rows("--from-time", "1s ago") == [], "the write left the range", 30)
    for option in ("--from-sequence", "--to-sequence"):
        result = cluster.run("disk", "timeline", "web", option, 999, check=False)
        assert result.returncode == 1 and "sequence 999 is outside" in result.stderr


def test_log_continues_after_its_head_has_been_collected(cluster):
    entry_count = 40_000
    cluster.create_disk("web", 64 * MEBIBYTE)
    uri = format_uri(cluster.start_gateway(), "web")
    run_program("fio", "--name=fill", "--ioengine=nbd", f"--uri={uri}", "--rw=write", "--bs=512",
                "--iodepth=128", f"--size={512 * entry_count}")
    with subprocess.Popen([BINARY, "disk", "log", "web"], stdout=subprocess.PIPE,
                          env=cluster.environment) as log:
        try:
            lines = [log.stdout.readline()]  # The command now waits within its first page.
            run_program("qemu-io", "-f", "raw", "-c", "write 0 512", uri)
            cluster.run("disk", "log", "web", "--from-sequence", entry_count)  # Forces a fold.
            for _ in range(2):
                cluster.run("cluster", "gc")
            for node in cluster.nodes.values():  # Empties the caches.
                node.kill()
            cluster.start()
        finally:
            lines += log.stdout.readlines()
        assert log.wait(TIMEOUT) == 0
    assert [json.loads(line)["sequence"] for line in lines] == list(range(1, entry_count + 1))


def test_data_of_a_purged_image_is_private_to_its_clone(cluster, tmp_path):
    (tmp_path / "disk.raw").write_bytes(os.urandom(4 * MEBIBYTE))
    cluster.run("image", "import", tmp_path / "disk.raw", "golden")
    cluster.run("disk", "create", "clone", "--from", "golden")
    assert cluster.get_disk_info("clone")["private_bytes"] == 0
    cluster.run("image", "delete", "golden")
    cluster.run("image", "purge", "golden", "--yes")
    assert cluster.get_disk_info("clone")["private_bytes"] == 4 * MEBIBYTE
    with NbdClient(cluster.nodes[1].address, "clone"):
        assert cluster.run_json("disk", "list")[0]["private_bytes"] == 4 * MEBIBYTE


def test_timeline_lists_a_burst_beside_compressible_writes(cluster):
    cluster.create_disk("web", 2 * MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, "web") as client:
        for _ in range(500):
            client.write(0, os.urandom(65536))
            client.write(MEBIBYTE, b"a line of a log\n" * 2048)
    rows = cluster.run_json("disk", "timeline", "web")
    bursts = [burst for row in rows for burst in row.get("bursts", [])]
    assert sum(burst["incompressible_bytes"] for burst in bursts) >= 500 * 65536
    assert bursts[0]["first_sequence"] == 1
