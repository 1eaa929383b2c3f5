"""The volume driver with which Nova's libvirt driver attaches an export of the local gateway."""

import dataclasses
import logging
from collections.abc import Mapping
from typing import Any

from lxml import etree
from nova import exception
from nova.compute import task_states
from nova.virt.libvirt import config, driver, migration
from nova.virt.libvirt.volume import volume

from varve import Client, VarveError
from varve.models import Attachment
from varve.openstack import PROTOCOL

LOG = logging.getLogger(__name__)

_RECONNECT_LIBVIRT_VERSION = (9, 2, 0)
_RECONNECT_DELAY_SECONDS = 600
_LOOKUP_TIMEOUT_SECONDS = 10
# In these states the guest keeps its memory, whose caches do not match a restored disk.
_TASK_STATES_WITH_MEMORY = (task_states.MIGRATING, task_states.RESUMING)

_format_stock_disk = config.LibvirtConfigGuestDisk.format_dom
_parse_stock_disk = config.LibvirtConfigGuestDisk.parse_dom
_get_stock_migration_xml = migration.get_updated_guest_xml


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


def _list_valid_attachments(data: Mapping[str, Any]) -> list[Attachment]:
    client = Client(data["api_urls"], token=data["auth_token"], ca_data=data["ca_certificate"],
                    attempt_timeout_seconds=_LOOKUP_TIMEOUT_SECONDS,
                    retry_timeout_seconds=_LOOKUP_TIMEOUT_SECONDS)
    attachments = client.select_project(data["project"]).list_attachments(data["disk"])
    return [attachment for attachment in attachments if attachment["state"] == "valid"]


def _get_migration_xml(instance: Any, guest: Any, migrate_data: Any, *args: Any,
                       **kwargs: Any) -> Any:
    """Refuses to give a fenced guest, whose disk was restored, the destination's valid attachment.

    The destination's export name is fixed by now, so a later restore revokes that too.
    """
    export_names = {disk.serial: disk.source_name for disk in guest.get_all_disks()}
    for mapping in migrate_data.bdms if "bdms" in migrate_data else ():
        if mapping.connection_info.get("driver_volume_type") != PROTOCOL:
            continue
        attachments = _list_valid_attachments(mapping.connection_info["data"])
        export_name = export_names.get(mapping.serial)
        if export_name not in [attachment["export_name"] for attachment in attachments]:
            raise exception.MigrationError(
                reason=f"the guest's export_name={export_name} was revoked, as by a restore of "
                f"volume_id={mapping.serial}; the instance needs a hard reboot")
    return _get_stock_migration_xml(instance, guest, migrate_data, *args, **kwargs)


def register_volume_driver() -> None:
    driver.VOLUME_DRIVERS[PROTOCOL] = f"{__name__}.VarveVolumeDriver"
    # To detach a disk, Nova parses and formats its XML. The stock class fails on a Unix socket.
    config.LibvirtConfigGuestDisk.format_dom = _format_disk
    config.LibvirtConfigGuestDisk.parse_dom = _parse_disk
    migration.get_updated_guest_xml = _get_migration_xml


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
        try:
            attachments = _list_valid_attachments(data)
        except VarveError as error:
            LOG.warning("Using the stored export_name=%s, since its lookup failed: %s",
                        data["export_name"], error)
            return
        # Another server of this host may have the volume by now. An attachment that an earlier
        # release has made lacks first_id, and is the oldest of its host.
        key = "first_id" if data.get("first_id") else "host"
        export_names = [attachment["export_name"] for attachment in attachments
                        if attachment.get(key) == data[key]]
        if export_names and data["export_name"] not in export_names:
            LOG.info("Replacing export_name=%s with %s", data["export_name"], export_names[0])
            data["export_name"] = export_names[0]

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
