"""An export publishes a file only if it is complete and exact."""

import os

from local_cluster import BINARY, MEBIBYTE, run_program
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
