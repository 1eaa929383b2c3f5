"""The endpoints that belong to no project."""

import os
import ssl
from collections.abc import Iterator, Sequence
from typing import cast

from varve.models import Cluster, Disk, Project
from varve.project_client import ProjectClient
from varve.transport import Transport, format_path


class Client:
    """A thread-safe client of one cluster.

    urls are the api_url of one or more nodes. Authenticate with token, or with credentials, the
    directory of the administrator's ca-cert.pem, client-cert.pem and client-key.pem. With a token,
    pass the cluster's ca-cert.pem as ca_file, or its text as ca_data.

    A request is repeated on all endpoints for retry_timeout_seconds, and applied at most once.
    """

    def __init__(self, urls: str | Sequence[str], *, token: str | None = None,
                 credentials: str | os.PathLike[str] | None = None,
                 ca_file: str | os.PathLike[str] | None = None, ca_data: str | None = None,
                 attempt_timeout_seconds: float = 30, retry_timeout_seconds: float = 120,
                 operation_timeout_seconds: float = 3600) -> None:
        if token is not None and credentials is not None:
            raise ValueError("both token and credentials are set: expected at most one")
        if credentials is not None and ca_file is None:
            ca_file = os.path.join(credentials, "ca-cert.pem")
        tls_context = ssl.create_default_context(cafile=ca_file, cadata=ca_data)
        if credentials is not None:
            tls_context.load_cert_chain(os.path.join(credentials, "client-cert.pem"),
                                        os.path.join(credentials, "client-key.pem"))
        self._transport = Transport([urls] if isinstance(urls, str) else urls, token, tls_context,
                                    attempt_timeout_seconds, retry_timeout_seconds,
                                    operation_timeout_seconds)

    def select_project(self, name: str) -> ProjectClient:
        """Sends no request."""
        return ProjectClient(self._transport, name)

    def get_cluster(self) -> Cluster:
        return cast(Cluster, self._transport.send_request("GET", "/v1/cluster"))

    def list_projects(self) -> Iterator[Project]:
        return self._transport.iterate_pages("/v1/projects", "projects")

    def create_project(self, name: str, *, max_disks: int | None = None,
                       max_size_bytes: int | None = None,
                       max_retention_seconds: float | None = None, max_iops: int | None = None,
                       max_bytes_per_second: int | None = None,
                       max_history_bytes: int | None = None) -> Project:
        return cast(Project, self._transport.send_request("POST", "/v1/projects", dict(
            name=name, max_disks=max_disks, max_size_bytes=max_size_bytes,
            max_retention_seconds=max_retention_seconds, max_iops=max_iops,
            max_bytes_per_second=max_bytes_per_second, max_history_bytes=max_history_bytes)))

    def update_project(self, name: str, *, max_disks: int | None = None,
                       max_size_bytes: int | None = None,
                       max_retention_seconds: float | None = None, max_iops: int | None = None,
                       max_bytes_per_second: int | None = None,
                       max_history_bytes: int | None = None) -> Project:
        return cast(Project, self._transport.send_request(
            "PATCH", format_path("/v1/projects/{}", name), dict(
                max_disks=max_disks, max_size_bytes=max_size_bytes,
                max_retention_seconds=max_retention_seconds, max_iops=max_iops,
                max_bytes_per_second=max_bytes_per_second, max_history_bytes=max_history_bytes)))

    def delete_project(self, name: str) -> None:
        self._transport.send_request("DELETE", format_path("/v1/projects/{}", name))

    def list_published_images(self) -> Iterator[Disk]:
        return self._transport.iterate_pages("/v1/images", "images")
