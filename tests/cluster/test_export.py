"""An export publishes a file only if it is complete and exact."""

import os
import subprocess

from local_cluster import BINARY, MEBIBYTE, TIMEOUT, run_program, wait_until
from nbd_client import NbdClient


def test_export_leaves_the_partial_file_of_another_process_with_its_pid_alone(cluster, tmp_path):
    """The processes of different containers have equal pids."""
    contents = os.urandom(MEBIBYTE)
    cluster.create_disk("web", len(contents))
    with NbdClient(cluster.nodes[1].address, "web") as client:
        client.write(0, contents)
    run_program("/bin/sh", "-c",
                'echo other >backup.partial-$$ && exec "$0" disk export web backup', BINARY,
                cwd=tmp_path, env=cluster.environment)
    assert (tmp_path / "backup").read_bytes() == contents
    assert [path.read_text() for path in tmp_path.glob("*.partial-*")] == ["other\n"]


def test_export_survives_a_crash_of_its_servers_after_its_state_has_gone(cluster):
    chunk = os.urandom(MEBIBYTE)
    chunk_count = 272  # More than one window of the copy.
    cluster.create_disk("web", chunk_count * MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, "web") as client:
        for index in range(chunk_count):
            client.write(index * MEBIBYTE, chunk)
        with subprocess.Popen([BINARY, "disk", "export", "web", "-"], stdout=subprocess.PIPE,
                              env=cluster.environment) as export:
            try:
                exact_count = export.stdout.read(MEBIBYTE) == chunk  # It now waits for the pipe.
                cluster.run("disk", "delete", "web", "--force")
                cluster.run("disk", "purge", "web", "--yes")
                cluster.nodes[1].kill()
                cluster.nodes[2].kill()
            finally:
                while data := export.stdout.read(MEBIBYTE):
                    exact_count += data == chunk
            assert (export.wait(TIMEOUT), exact_count) == (0, chunk_count)


def test_export_completes_when_its_requests_queue_for_longer_than_their_timeout(cluster, tmp_path):
    contents = os.urandom(32 * MEBIBYTE)
    cluster.create_disk("web", len(contents))
    with NbdClient(cluster.nodes[1].address, "web") as client:
        for offset in range(0, len(contents), MEBIBYTE):
            client.write(offset, contents[offset:offset + MEBIBYTE])
    cluster.run("disk", "set", "web", "--max-bandwidth", "900K")  # Like a slow link: 36 s.
    cluster.run("disk", "export", "web", tmp_path / "backup")
    is_exact = (tmp_path / "backup").read_bytes() == contents
    assert is_exact


def test_export_waits_for_a_bandwidth_limit_beyond_its_timeout(cluster):
    contents = os.urandom(MEBIBYTE)
    cluster.create_disk("limited", MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, "limited") as client:
        client.write(0, contents)
    cluster.run("disk", "set", "limited", "--max-bandwidth", "31K")  # One chunk takes 33 s.
    path = cluster.scratch_directory / "limited.raw"
    cluster.run("disk", "export", "limited", path)
    assert path.read_bytes() == contents


def test_export_waits_for_the_bandwidth_limit_of_a_purged_disk(cluster):
    contents = os.urandom(2 * MEBIBYTE)
    cluster.create_disk("limited", len(contents))
    with NbdClient(cluster.nodes[1].address, "limited") as client:
        client.write(0, contents[:4096])
        client.write(MEBIBYTE, contents[MEBIBYTE:])
    cluster.run("disk", "set", "limited", "--max-bandwidth", "31K")  # The second chunk takes 33 s.
    path = cluster.scratch_directory / "limited.raw"

    def has_first_chunk():
        return any(partial_path.read_bytes().startswith(contents[:4096])
                   for partial_path in path.parent.glob("limited.raw.partial-*"))

    with subprocess.Popen([BINARY, "disk", "export", "limited", path],
                          env=cluster.environment) as export:
        wait_until(has_first_chunk, "the export had begun")
        cluster.run("disk", "delete", "limited", "--force")
        cluster.run("disk", "purge", "limited", "--yes")
        assert export.wait(TIMEOUT) == 0
    assert path.read_bytes() == contents[:4096].ljust(MEBIBYTE, b"\0") + contents[MEBIBYTE:]
