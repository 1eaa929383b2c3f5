"""The os-brick connector, with which Cinder copies a volume for a backup or a migration."""

from collections.abc import Mapping
from typing import Any

from eventlet import tpool
from os_brick import exception
from os_brick.initiator import connector
from os_brick.initiator.connectors import base

from varve.openstack import PROTOCOL
from varve.openstack.export_file import ExportFile


def register_connector() -> None:
    connector.get_connector_mapping()[PROTOCOL.upper()] = f"{__name__}.VarveConnector"


class VarveConnector(base.BaseLinuxConnector):  # type: ignore[misc]
    """As with the RBD connector, the path of a connected volume is a file object.

    Its calls run in eventlet's thread pool, so that a stalled disk blocks no other request.
    """

    @staticmethod
    def get_connector_properties(root_helper: str, *args: Any, **kwargs: Any) -> dict[str, Any]:
        return {}

    def connect_volume(self, connection_properties: Mapping[str, Any]) -> dict[str, Any]:
        try:
            return {"path": tpool.execute(ExportFile, connection_properties["socket_path"],
                                          connection_properties["export_name"],
                                          connection_properties.get("access_mode") == "ro")}
        except OSError as error:
            raise exception.BrickException(message=str(error)) from error

    def disconnect_volume(self, connection_properties: Mapping[str, Any],
                          device_info: Mapping[str, Any] | None, force: bool = False,
                          ignore_errors: bool = False) -> None:
        if device_info:
            tpool.execute(device_info["path"].close)

    def check_valid_device(self, path: ExportFile, run_as_root: bool = True) -> bool:
        offset = path.tell()
        try:
            tpool.execute(path.read, 512)
        except OSError:
            return False
        path.seek(offset)
        return True

    def extend_volume(self, connection_properties: Mapping[str, Any]) -> int:
        raise NotImplementedError("NBD reports a volume's size only to a new connection")

    def get_volume_paths(self, connection_properties: Mapping[str, Any]) -> list[str]:
        return []

    def get_search_path(self) -> None:
        return None
