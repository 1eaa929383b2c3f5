"""The volume driver with which Nova's libvirt driver attaches an export of the local gateway."""

import dataclasses
import logging
from typing import Any

from lxml import etree
from nova.compute import task_states
from nova.virt.libvirt import config, driver
from nova.virt.libvirt.volume import volume

from varve import Client, VarveError
from varve.openstack import PROTOCOL

LOG = logging.getLogger(__name__)

_RECONNECT_LIBVIRT_VERSION = (9, 2, 0)
_RECONNECT_DELAY_SECONDS = 600
_LOOKUP_TIMEOUT_SECONDS = 10
# In these states the guest keeps its memory, whose caches do not match a restored disk.
_TASK_STATES_WITH_MEMORY = (task_states.MIGRATING, task_states.RESUMING)

_format_stock_disk = config.LibvirtConfigGuestDisk.format_dom
_parse_stock_disk = config.LibvirtConfigGuestDisk.parse_dom


@dataclasses.dataclass(frozen=True)
class _SocketSource:
    """The parts of a <disk> that LibvirtConfigGuestDisk has no attributes for."""

    socket_path: str
    reconnect_delay: str | None
    error_policy: str | None


def _format_disk(disk: Any) -> Any:
    element = _format_stock_disk(disk)
    if socket_source := getattr(disk, "socket_source", None):
        source = element.find("source")
        etree.SubElement(source, "host", transport="unix", socket=socket_source.socket_path)
        if socket_source.reconnect_delay:
            etree.SubElement(source, "reconnect", delay=socket_source.reconnect_delay)
        if socket_source.error_policy:
            element.find("driver").set("error_policy", socket_source.error_policy)
    return element


def _parse_disk(disk: Any, element: Any) -> None:
    _parse_stock_disk(disk, element)
    if paths := element.xpath("source[@protocol='nbd']/host[@transport='unix']/@socket"):
        disk.source_hosts, disk.source_ports = [], []
        disk.socket_source = _SocketSource(str(paths[0]),
                                           element.xpath("string(source/reconnect/@delay)"),
                                           element.xpath("string(driver/@error_policy)"))


def register_volume_driver() -> None:
    driver.VOLUME_DRIVERS[PROTOCOL] = f"{__name__}.VarveVolumeDriver"
    # To detach a disk, Nova parses and formats its XML. The stock class fails on a Unix socket.
    config.LibvirtConfigGuestDisk.format_dom = _format_disk
    config.LibvirtConfigGuestDisk.parse_dom = _parse_disk


class VarveVolumeDriver(volume.LibvirtBaseVolumeDriver):  # type: ignore[misc]
    def __init__(self, host: Any) -> None:
        super().__init__(host, is_block_dev=False)

    def connect_volume(self, connection_info: dict[str, Any], instance: Any) -> None:
        """Updates export_name, which a restore in place replaces without Nova's knowledge.

        If the lookup fails, the stored name is safe to try: the gateway refuses a replaced one.
        """
        if instance.task_state in _TASK_STATES_WITH_MEMORY:
            return
        data = connection_info["data"]
        client = Client(data["api_urls"], token=data["auth_token"], ca_data=data["ca_certificate"],
                        attempt_timeout_seconds=_LOOKUP_TIMEOUT_SECONDS,
                        retry_timeout_seconds=_LOOKUP_TIMEOUT_SECONDS)
        try:
            attachments = client.select_project(data["project"]).list_attachments(data["disk"])
        except VarveError as error:
            LOG.warning("Using the stored export_name=%s, since its lookup failed: %s",
                        data["export_name"], error)
            return
        export_names = [attachment["export_name"] for attachment in attachments
                        if attachment["host"] == data["host"] and attachment["state"] == "valid"]
        if export_names and data["export_name"] not in export_names:
            LOG.info("Replacing export_name=%s with %s", data["export_name"], export_names[-1])
            data["export_name"] = export_names[-1]

    def get_config(self, connection_info: dict[str, Any], disk_info: dict[str, Any]) -> Any:
        data = connection_info["data"]
        disk = super().get_config(connection_info, disk_info)
        disk.source_type = "network"
        disk.source_protocol = "nbd"
        disk.source_name = data["export_name"]
        # Acknowledged writes are durable, so the guest needs to send no flushes.
        disk.driver_cache = "directsync"
        can_reconnect = self.host.has_min_version(lv_ver=_RECONNECT_LIBVIRT_VERSION)
        disk.socket_source = _SocketSource(
            data["socket_path"], str(_RECONNECT_DELAY_SECONDS) if can_reconnect else None,
            "enospace")
        return disk
