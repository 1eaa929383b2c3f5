import pytest

pytest.register_assert_rewrite("cloud", "local_cluster", "tenant")

from cloud import Cloud  # noqa: E402
from secured_cluster import SecuredCluster  # noqa: E402
from tenant import Tenant  # noqa: E402


@pytest.fixture(scope="session")
def cloud():
    with SecuredCluster() as cluster:
        cluster.start()
        cloud = Cloud(cluster)
        try:
            cloud.start()
            yield cloud
        finally:
            cloud.print_errors()


@pytest.fixture
def tenant(cloud):
    return Tenant(cloud)
