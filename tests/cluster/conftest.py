import contextlib

import pytest

pytest.register_assert_rewrite("local_cluster", "workload")

from local_cluster import LocalCluster, try_reserve_ports, wait_until  # noqa: E402
from s3_server import S3Server  # noqa: E402


def pytest_collection_modifyitems(items):
    """Starts the groups first, since each runs on one worker and takes longer than any test."""
    items.sort(key=lambda item: item.get_closest_marker("xdist_group") is None)


@pytest.fixture
def start_cluster():
    """A function that starts a cluster with further arguments of `cluster up`."""
    with contextlib.ExitStack() as stack:
        def start_with_arguments(*arguments, thread_count=2):
            cluster = stack.enter_context(LocalCluster("--threads", thread_count, *arguments))
            cluster.start()
            return cluster

        yield start_with_arguments


@pytest.fixture
def cluster(start_cluster):
    """A fresh cluster of five nodes."""
    return start_cluster()


@pytest.fixture
def s3_port(monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    port, reservation = wait_until(try_reserve_ports, "a port range was free")
    with reservation:
        yield port


@pytest.fixture
def server(tmp_path, s3_port):
    with S3Server(tmp_path / "s3", s3_port) as running_server:
        yield running_server


@pytest.fixture(params=["--erasure-coding", "--no-erasure-coding"], ids=["stripes", "copies"])
def layout_flag(request):
    """Runs a test with each layout. Other tests use the default, stripes."""
    return request.param
