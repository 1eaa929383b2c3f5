"""The binaries of the earlier releases, and the rolling upgrade from them."""

import contextlib
import os
from pathlib import Path
from unittest import mock

import local_cluster
from local_cluster import wait_until

CLUSTER_VERSION = 4
VERSION_2_COMMIT, VERSION_3_COMMIT = "de1f7e8", "c9a4ca6"


def get_release_binary(commit):
    cache_directory = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"))
    path = cache_directory / "varve/releases" / commit / "varve"
    assert path.exists(), f"{path} is missing: run scripts/build-releases"
    return path


@contextlib.contextmanager
def use_release(commit):
    """Meanwhile, every command and every new process of a LocalCluster is of that release."""
    with mock.patch.object(local_cluster, "BINARY", get_release_binary(commit)):
        yield


def upgrade_node(cluster, node_id):
    cluster.nodes[node_id].kill()
    cluster.start()
    cluster.wait_until_healthy()


def wait_until_upgraded(cluster):
    def is_upgraded():
        status = cluster.get_status()
        return (status["cluster_version"] == CLUSTER_VERSION
                and "the upgrade to" not in str(status["warnings"]))

    wait_until(is_upgraded, f"the upgrade to version {CLUSTER_VERSION} was complete")
