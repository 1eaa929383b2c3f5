"""The Cinder volume driver.

Each OpenStack project has a Varve project, so a tenant's token reaches only its own volumes.
A volume's provider_location is PROJECT/DISK, and a snapshot's is the name of its Varve snapshot.
"""

import contextlib
import logging
import shutil
import socket
import uuid
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from cinder import coordination, exception, interface
from cinder.image import image_utils
from cinder.volume import configuration, driver, driver_utils, volume_utils
from eventlet import tpool
from oslo_config import cfg

from varve import (AlreadyExistsError, Client, FailedPreconditionError, NotFoundError,
                   ProjectClient, VarveError)
from varve.openstack import PROTOCOL
from varve.openstack.connection_users import ConnectionUsers
from varve.openstack.connector import register_connector
from varve.openstack.disk import (COPY_SEQUENCE_LABEL, UNKNOWN_SEQUENCE, DiskHandle,
                                  list_group_disks, set_group_disks)

LOG = logging.getLogger(__name__)

OPTIONS = [
    cfg.ListOpt("varve_api_urls", default=[], help="The api_url of several nodes."),
    cfg.StrOpt("varve_credentials", help="The directory of an administrator's ca-cert.pem, "
               "client-cert.pem and client-key.pem. A plaintext cluster needs none."),
    cfg.StrOpt("varve_project_prefix", default="openstack-",
               help="Precedes an OpenStack project's id in the name of its Varve project."),
    cfg.StrOpt("varve_gateway_socket", default="/run/varve/nbd.sock",
               help="The gateway's socket, on every compute and volume host."),
    cfg.StrOpt("varve_gateway_host", help="The credential of this host's gateway. The default is "
               "the host name."),
    cfg.IntOpt("varve_cached_image_count", default=20, min=1,
               help="How many Glance images each project keeps for cloning."),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)

_GIBIBYTE = 1 << 30
_MAX_COPY_COUNT = 3  # Stripes take less.
_COPY_CHUNK_BYTES = 4 << 20
_IMAGE_PREFIX = "glance-"
_LOOKUP_TOKEN_PREFIX = "nova-"
_VOLUME_LABEL = "cinder-volume"
_ATTACHMENT_KEY = "varve_attachment_id"
_SNAPSHOT_TIME_KEY = "varve:time"
_SETTING_NAMES = ("retention_seconds", "max_iops", "max_bytes_per_second")

ModelUpdate = dict[str, Any]


@contextlib.contextmanager
def _convert_errors() -> Iterator[None]:
    try:
        yield
    except VarveError as error:
        raise exception.VolumeBackendAPIException(data=str(error)) from error


def _parse_settings(extra_specs: Mapping[str, str]) -> dict[str, Any]:
    settings = {}
    for key, value in extra_specs.items():
        scope, _, name = key.partition(":")
        if scope != PROTOCOL:
            continue
        if name not in _SETTING_NAMES or not value.isdecimal():
            raise exception.InvalidVolumeType(
                reason=f"extra spec {key}={value} is invalid: expected a non-negative integer for "
                f"one of {', '.join(f'{PROTOCOL}:{name}' for name in _SETTING_NAMES)}")
        settings[name] = int(value)
    return settings


def _is_shared(extra_specs: Mapping[str, str]) -> bool:
    """volume.multiattach does not serve: the copy that a retype creates has its source's."""
    return extra_specs.get("multiattach") == "<is> True"


def _get_snapshot_name(snapshot: Any) -> str:
    """An interrupted creation has stored no provider_location."""
    if snapshot.provider_location:
        return str(snapshot.provider_location)
    if snapshot.group_snapshot_id and volume_utils.is_group_a_cg_snapshot_type(
            snapshot.group_snapshot):
        return f"group-snapshot-{snapshot.group_snapshot_id}"
    return str(snapshot.name)


def _require_consistent_group(group: Any) -> None:
    if not volume_utils.is_group_a_cg_snapshot_type(group):
        raise NotImplementedError("Cinder itself handles a group without consistent snapshots")


@interface.volumedriver
class VarveDriver(driver.ManageableVD, driver.BaseVD):  # type: ignore[misc]
    """Stores volumes as the disks of a Varve cluster."""

    VERSION = "0.1.0"
    SUPPORTS_ACTIVE_ACTIVE = True

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.configuration.append_config_values(OPTIONS)
        self._driver_store = driver_utils.VolumeDriverUtils(PROTOCOL, self.db)
        register_connector()

    @staticmethod
    def get_driver_options() -> list[Any]:
        return OPTIONS

    def do_setup(self, context: Any) -> None:
        urls, credentials = self.configuration.varve_api_urls, self.configuration.varve_credentials
        try:
            self._client = Client(urls, credentials=credentials)
            self._ca_certificate = credentials and Path(credentials, "ca-cert.pem").read_text()
        except (ValueError, OSError) as error:
            raise exception.InvalidInput(
                reason=f"varve_api_urls={urls}, varve_credentials={credentials}: {error}")

    @_convert_errors()
    def check_for_setup_error(self) -> None:
        self._location_info = f"{PROTOCOL}:{self._client.get_cluster()['id']}"

    @_convert_errors()
    def _update_volume_stats(self) -> None:
        cluster = self._client.get_cluster()
        self._stats = {
            "volume_backend_name": self.configuration.safe_get("volume_backend_name") or PROTOCOL,
            "vendor_name": "Varve", "driver_version": self.VERSION, "storage_protocol": PROTOCOL,
            "total_capacity_gb": cluster["capacity_bytes"] / _MAX_COPY_COUNT / _GIBIBYTE,
            "free_capacity_gb": cluster["available_bytes"] / _MAX_COPY_COUNT / _GIBIBYTE,
            "provisioned_capacity_gb": cluster["logical_bytes"] / _GIBIBYTE,
            "max_over_subscription_ratio": self.configuration.max_over_subscription_ratio,
            "reserved_percentage": self.configuration.reserved_percentage,
            "thin_provisioning_support": True, "multiattach": True, "online_extend_support": False,
            "consistent_group_snapshot_enabled": True, "location_info": self._location_info,
        }

    def _select_project(self, resource: Any) -> ProjectClient:
        return self._client.select_project(
            self.configuration.varve_project_prefix + resource.project_id)

    def _ensure_project(self, resource: Any) -> ProjectClient:
        project = self._select_project(resource)
        try:
            project.get_project()
        except NotFoundError:
            with contextlib.suppress(AlreadyExistsError):
                self._client.create_project(project.name)
        return project

    def _locate_disk(self, volume: Any) -> DiskHandle:
        """Cinder copies provider_location to a migration's target, whose creation may then fail.
        So a disk with another name must have the volume's label."""
        own_disk = DiskHandle(self._select_project(volume), volume.name)
        if not volume.provider_location:  # Its creation has not finished.
            return own_disk
        project_name, _, disk_name = volume.provider_location.partition("/")
        if not project_name.endswith(volume.project_id) or not disk_name:
            return own_disk  # The source of a migration has another driver.
        disk = DiskHandle(self._client.select_project(project_name), disk_name)
        if disk_name == volume.name:
            return disk
        try:
            owner_id = disk.project.get_disk(disk.name)["labels"].get(_VOLUME_LABEL)
        except NotFoundError:
            return own_disk
        if owner_id is None:
            raise exception.InvalidVolume(
                reason=f"disk={disk.format_location()} has lost its label {_VOLUME_LABEL}, so it "
                f"may not belong to volume_id={volume.id}; set the label to its volume's name_id")
        return disk if owner_id == volume.name_id else own_disk

    # Volumes

    def _create_disk(self, volume: Any, source: str | None = None) -> ModelUpdate:
        if volume.encryption_key_id:
            raise exception.InvalidVolumeType(reason="Varve does not support encrypted volumes")
        extra_specs = volume.volume_type.extra_specs
        settings = _parse_settings(extra_specs)
        disk = DiskHandle(self._ensure_project(volume), volume.name)
        if source:  # A clone would otherwise inherit the limits of its source's volume type.
            settings = {**self._get_default_limits(disk.project), **settings}
        labels = {_VOLUME_LABEL: volume.id}
        if (volume.migration_status or "").startswith("target:"):
            labels[COPY_SEQUENCE_LABEL] = UNKNOWN_SEQUENCE
            settings = {**self._get_source_retention(volume, disk.project), **settings}
        # Cinder repeats a creation that has failed, possibly after the disk was created.
        with contextlib.suppress(AlreadyExistsError):
            disk.project.create_disk(disk.name, size_bytes=volume.size * _GIBIBYTE, source=source,
                                     shared=_is_shared(extra_specs), labels=labels, **settings)
        self._join_group(volume, disk)
        # A retype that copies the volume finishes by adopting the copy's multiattach.
        return {"provider_location": disk.format_location(), "multiattach": _is_shared(extra_specs)}

    def _clone_disk(self, volume: Any, source_volume: Any,
                    snapshot_name: str | None = None) -> ModelUpdate:
        source = self._locate_disk(source_volume)
        project_name = self._select_project(volume).name
        if source.project.name != project_name:
            raise exception.InvalidVolume(reason=f"Varve cannot clone {source.format_location()} "
                                          f"into another project, {project_name}")
        return self._create_disk(
            volume, f"{source.name}@snapshot:{snapshot_name}" if snapshot_name else source.name)

    @staticmethod
    def _get_default_limits(project: ProjectClient) -> dict[str, Any]:
        quota = project.get_project()
        return {"max_iops": quota["max_iops"],
                "max_bytes_per_second": quota["max_bytes_per_second"]}

    @_convert_errors()
    def create_volume(self, volume: Any) -> ModelUpdate:
        return self._create_disk(volume)

    @_convert_errors()
    def create_cloned_volume(self, volume: Any, src_vref: Any) -> ModelUpdate:
        return self._clone_disk(volume, src_vref)

    @_convert_errors()
    def create_volume_from_snapshot(self, volume: Any, snapshot: Any) -> ModelUpdate:
        return self._clone_disk(volume, snapshot.volume, _get_snapshot_name(snapshot))

    @_convert_errors()
    def extend_volume(self, volume: Any, new_size: int) -> None:
        self._locate_disk(volume).grow_to(new_size * _GIBIBYTE)

    @_convert_errors()
    def delete_volume(self, volume: Any) -> None:
        if not volume.host:
            # Cinder has rescheduled a failed creation, whose next attempt may have the disk.
            LOG.info("keeping any disk of volume_id=%s for its next creation", volume.id)
            return
        disk = self._locate_disk(volume)
        try:
            disk.project.delete_disk(disk.name)
        except NotFoundError:
            LOG.info("disk=%s is already deleted", disk.format_location())
        except FailedPreconditionError as error:
            raise exception.VolumeIsBusy(volume_name=f"{volume.name}: {error}") from error
        self._leave_group(volume, disk)

    @_convert_errors()
    def retype(self, context: Any, volume: Any, new_type: Mapping[str, Any],
               diff: Mapping[str, Any], host: Mapping[str, Any]) -> bool:
        disk = self._locate_disk(volume)
        extra_specs = new_type["extra_specs"]
        if (not self._is_same_cluster(host)
                or disk.project.get_disk(disk.name)["shared"] != _is_shared(extra_specs)):
            return False
        disk.project.update_disk(disk.name, **{**self._get_default_limits(disk.project),
                                               **_parse_settings(extra_specs)})
        return True

    def migrate_volume(self, context: Any, volume: Any,
                       host: Mapping[str, Any]) -> tuple[bool, None]:
        """A retype gets here only if its types differ in nothing but the backend."""
        return self._is_same_cluster(host), None

    @_convert_errors()
    def before_volume_copy(self, context: Any, src_vol: Any, dest_vol: Any,
                           remote: str | None = None) -> None:
        disk = self._locate_disk(src_vol)
        record = disk.project.get_disk(disk.name)
        size_bytes = record["size_bytes"]
        if size_bytes > src_vol.size * _GIBIBYTE:
            raise exception.InvalidVolume(
                reason=f"disk={disk.format_location()} has grown to size_bytes={size_bytes}, and "
                f"Cinder would copy only size={src_vol.size} GiB; extend the volume first")
        # Cinder knows none of these, and deletes the source after the copy.
        losses = [f"snapshot={snapshot['name']}"
                  for snapshot in disk.project.list_snapshots(disk.name)]
        losses += [f"group={group['name']}" for group in disk.project.list_groups()
                   if any(member["name"] == disk.name for member in group["disks"])]
        if not record.get("backup", True):
            losses.append("its exclusion from backups")
        if losses:
            raise exception.InvalidVolume(
                reason=f"a copy of disk={disk.format_location()} would lose {', '.join(losses)}; "
                "remove them from the disk first")

    def update_migrated_volume(self, ctxt: Any, volume: Any, new_volume: Any,
                               original_volume_status: str) -> ModelUpdate:
        """Must not fail: the guest already uses the copy, and Cinder cannot roll back."""
        try:
            self._locate_disk(new_volume).record_end_of_copy()
        except VarveError as error:
            LOG.warning("A later request will record the end of the copy of volume_id=%s: %s",
                        volume.id, error)
        return {"_name_id": new_volume.name_id, "provider_location": new_volume.provider_location}

    @staticmethod
    def _get_source_retention(target: Any, project: ProjectClient) -> dict[str, Any]:
        """A migration's target still has the provider_location of its source."""
        project_name, _, disk_name = (target.provider_location or "").partition("/")
        if project_name != project.name:
            return {}
        try:
            seconds = project.get_disk(disk_name)["retention_seconds"]
        except NotFoundError:  # The source is in another cluster.
            return {}
        max_seconds = project.get_project()["max_retention_seconds"] or seconds
        return {"retention_seconds": min(seconds, max_seconds)}

    def _is_same_cluster(self, host: Mapping[str, Any]) -> bool:
        return bool(host["capabilities"].get("location_info") == self._location_info)

    def accept_transfer(self, context: Any, volume: Any, new_user: str, new_project: str) -> None:
        if new_project != volume.project_id:
            raise exception.InvalidVolume(
                reason=f"Varve cannot move volume_id={volume.id} to project_id={new_project}; "
                "the tokens of its present project would keep their access")

    def _locate_existing_disk(self, volume: Any, existing_ref: Mapping[str, str]) -> DiskHandle:
        if not existing_ref.get("source-name"):
            raise exception.ManageExistingInvalidReference(existing_ref=existing_ref,
                                                           reason="source-name is missing")
        return DiskHandle(self._select_project(volume), existing_ref["source-name"])

    @_convert_errors()
    def manage_existing_get_size(self, volume: Any, existing_ref: Mapping[str, str]) -> int:
        disk = self._locate_existing_disk(volume, existing_ref)
        return -(-disk.project.get_disk(disk.name)["size_bytes"] // _GIBIBYTE)

    @_convert_errors()
    def manage_existing(self, volume: Any, existing_ref: Mapping[str, str]) -> ModelUpdate:
        disk = self._locate_existing_disk(volume, existing_ref)
        with coordination.COORDINATOR.get_lock(f"varve-{disk.project.name}-manage"):
            record = disk.project.get_disk(disk.name)
            if record["labels"].get(_VOLUME_LABEL, volume.id) != volume.id:
                raise exception.ManageExistingAlreadyManaged(volume_ref=disk.format_location())
            extra_specs = volume.volume_type.extra_specs
            if record["shared"] != _is_shared(extra_specs):
                raise exception.ManageExistingVolumeTypeMismatch(
                    reason=f"shared={record['shared']} differs from the extra spec multiattach")
            # Cinder sets volume.size only afterwards.
            disk.grow_to(self.manage_existing_get_size(volume, existing_ref) * _GIBIBYTE)
            disk.project.update_disk(disk.name, add_labels={_VOLUME_LABEL: volume.id},
                                     **_parse_settings(extra_specs))
        return {"provider_location": disk.format_location()}

    @_convert_errors()
    def unmanage(self, volume: Any) -> None:
        disk = self._locate_disk(volume)
        self._leave_group(volume, disk)
        with contextlib.suppress(NotFoundError):
            disk.project.update_disk(disk.name, remove_labels=[_VOLUME_LABEL])

    # Snapshots

    @_convert_errors()
    def create_snapshot(self, snapshot: Any) -> ModelUpdate:
        disk = self._locate_disk(snapshot.volume)
        time = snapshot.metadata.get(_SNAPSHOT_TIME_KEY)
        sequence = disk.project.create_snapshot(disk.name, snapshot.name, time=time)["sequence"]
        if time and sequence < disk.record_end_of_copy():
            disk.project.delete_snapshot(disk.name, snapshot.name)
            raise exception.InvalidSnapshot(
                reason=f"{_SNAPSHOT_TIME_KEY}={time} precedes the end of the copy that moved "
                f"volume_id={snapshot.volume_id} to disk={disk.format_location()}")
        return {"provider_location": snapshot.name}

    @_convert_errors()
    def delete_snapshot(self, snapshot: Any) -> None:
        self._delete_snapshot(snapshot.volume, _get_snapshot_name(snapshot))

    def _delete_snapshot(self, volume: Any, snapshot_name: str) -> None:
        disk = self._locate_disk(volume)
        with contextlib.suppress(NotFoundError):
            disk.project.delete_snapshot(disk.name, snapshot_name)

    @_convert_errors()
    def revert_to_snapshot(self, context: Any, volume: Any, snapshot: Any) -> None:
        disk = self._locate_disk(volume)
        disk.project.restore_disk(disk.name, snapshot=_get_snapshot_name(snapshot), in_place=True)
        disk.grow_to(volume.size * _GIBIBYTE)  # A past state can precede an extension.

    def snapshot_revert_use_temp_snapshot(self) -> bool:
        return False  # A restore is atomic, and the former state stays in the history.

    # Attachments

    def validate_connector(self, connector: Mapping[str, Any]) -> None:
        if not connector.get("host"):
            raise exception.InvalidConnectorException(missing="host")

    @_convert_errors()
    def initialize_connection(self, volume: Any, connector: dict[str, Any],
                              initiator_data: Any = None) -> dict[str, Any]:
        disk = self._locate_disk(volume)
        is_shared = disk.project.get_disk(disk.name)["shared"]
        if volume.multiattach and not is_shared:
            raise exception.InvalidVolume(
                reason=f"volume_id={volume.id} allows multiattach, but its disk has one writer; "
                "retype it to a type with the extra spec multiattach")
        token = self._ensure_lookup_token(disk.project)
        with self._lock_users(volume) as users:
            attachment = disk.attach_host(connector["host"])
            if is_shared:
                connector[_ATTACHMENT_KEY] = attachment.get("first_id", attachment["id"])
            users.add_user(connector)
        return {"driver_volume_type": PROTOCOL, "data": {
            "export_name": attachment["export_name"],
            "socket_path": self.configuration.varve_gateway_socket,
            "volume_id": volume.id, "discard": True, "cacheable": False,
            # With these, Nova looks up the export name that a restore has issued.
            "project": disk.project.name, "disk": disk.name, "host": connector["host"],
            "api_urls": self.configuration.varve_api_urls, "auth_token": token,
            "ca_certificate": self._ca_certificate, "first_id": attachment.get("first_id")}}

    def _ensure_lookup_token(self, project: ProjectClient) -> str:
        """Returns the secret of a viewer's token, which Cinder's database keeps by its name."""
        for token in project.list_tokens():
            if token["name"].startswith(_LOOKUP_TOKEN_PREFIX):
                for row in self._driver_store.get_driver_initiator_data(project.name):
                    if row["key"] == token["name"]:
                        return str(row["value"])
        token = project.issue_token(_LOOKUP_TOKEN_PREFIX + uuid.uuid4().hex, "viewer")
        self._driver_store.insert_driver_initiator_data(project.name, token["name"], token["token"])
        return token["token"]

    @_convert_errors()
    def terminate_connection(self, volume: Any, connector: Mapping[str, Any] | None,
                             **kwargs: Any) -> bool:
        """Returns whether another of Cinder's attachments still uses the host's connection."""
        with self._lock_users(volume) as users:
            disk = self._locate_disk(volume)
            if not connector:
                disk.detach_host(None)
                return False
            has_other_user = users.has_other_user(connector)
            if not has_other_user:
                disk.detach_host(connector["host"])
            elif _ATTACHMENT_KEY in connector:
                disk.delete_attachment(connector[_ATTACHMENT_KEY])
            elif kwargs.get("force"):
                raise exception.InvalidInput(
                    reason=f"the connector does not identify a server of host={connector['host']} "
                    f"that uses volume_id={volume.id}; delete that server's attachment, or omit "
                    "the connector to fence all servers")
            users.remove_user(connector)
        return has_other_user

    @contextlib.contextmanager
    def _lock_users(self, volume: Any) -> Iterator[ConnectionUsers]:
        with coordination.COORDINATOR.get_lock(f"varve-{volume.id}-attachments"):
            yield ConnectionUsers(self._driver_store, volume.id)

    def create_export(self, context: Any, volume: Any, connector: Mapping[str, Any]) -> None:
        """Every disk is an export already."""

    def ensure_export(self, context: Any, volume: Any) -> None:
        """Cinder calls this at its start, before any request. An earlier release gave no ids."""
        with self._lock_users(volume) as users:
            users.identify_stored_connectors()

    def remove_export(self, context: Any, volume: Any) -> None:
        """terminate_connection has removed the host's access."""

    # Images

    @contextlib.contextmanager
    def _fetch_raw_image(self, context: Any, volume: Any, image_service: Any,
                         image_id: str) -> Iterator[Any]:
        with image_utils.temporary_file() as path:
            image_utils.fetch_to_raw(context, image_service, image_id, path,
                                     self.configuration.volume_dd_blocksize, size=volume.size,
                                     run_as_root=False)
            with open(path, "rb") as image_file:
                yield image_file

    def _open_export(self, disk: DiskHandle) -> Any:
        return disk.open_export(self.configuration.varve_gateway_host or socket.gethostname(),
                                self.configuration.varve_gateway_socket)

    @_convert_errors()
    def clone_image(self, context: Any, volume: Any, image_location: Any,
                    image_meta: Mapping[str, Any],
                    image_service: Any) -> tuple[ModelUpdate | None, bool]:
        if "img_signature" in image_meta.get("properties", {}):
            return None, False  # Cinder verifies a signature only before copy_image_to_volume.
        project = self._ensure_project(volume)
        with contextlib.suppress(NotFoundError):
            project.get_disk(volume.name)
            return None, False  # An earlier attempt has left it, perhaps with a part of the image.
        image_name = _IMAGE_PREFIX + image_meta["id"]
        with coordination.COORDINATOR.get_lock(f"varve-{project.name}-{image_name}"):
            try:
                image = project.get_image(image_name)
            except NotFoundError:
                self._evict_images(project)
                with self._fetch_raw_image(context, volume, image_service,
                                           image_meta["id"]) as image_file:
                    image = project.upload_image(image_name, image_file, raw=True)
        image_utils.check_virtual_size(image["size_bytes"], volume.size, image_meta["id"])
        try:
            return self._create_disk(volume, image_name), True
        except NotFoundError:  # A concurrent request has evicted the image.
            return None, False

    def _evict_images(self, project: ProjectClient) -> None:
        """Deletes the oldest cached images until one more fits. Their clones are unaffected."""
        images = [image for image in project.list_images()
                  if image["name"].startswith(_IMAGE_PREFIX)]
        images.sort(key=lambda image: image["created_at"], reverse=True)
        for image in images[self.configuration.varve_cached_image_count - 1:]:
            with contextlib.suppress(NotFoundError):
                project.delete_image(image["name"])

    @_convert_errors()
    def copy_image_to_volume(self, context: Any, volume: Any, image_service: Any, image_id: str,
                             disable_sparse: bool = False) -> None:
        with (self._fetch_raw_image(context, volume, image_service, image_id) as image_file,
              self._open_export(self._locate_disk(volume)) as export_file):
            tpool.execute(shutil.copyfileobj, image_file, export_file, _COPY_CHUNK_BYTES)

    @_convert_errors()
    def copy_volume_to_image(self, context: Any, volume: Any, image_service: Any,
                             image_meta: Mapping[str, Any]) -> None:
        """Reads a clone, so that the image has one state even of an attached volume."""
        disk = self._locate_disk(volume)
        clone = DiskHandle(disk.project, f"upload-{image_meta['id']}")
        with image_utils.temporary_file() as path:
            clone.project.create_disk(clone.name, source=disk.name, retention_seconds=1)
            try:
                with self._open_export(clone) as export_file:
                    tpool.execute(export_file.save_sparse_copy, path)
            finally:
                clone.project.delete_disk(clone.name, force=True)
            volume_utils.upload_volume(context, image_service, image_meta, path, volume,
                                       run_as_root=False)

    # Groups

    def _change_group(self, group: Any, added_names: Sequence[str] = (),
                      removed_names: Sequence[str] = ()) -> None:
        project, group_name = self._select_project(group), f"group-{group.id}"
        with coordination.COORDINATOR.get_lock(f"varve-{group_name}"):
            disk_names = list_group_disks(project, group_name).union(added_names)
            set_group_disks(project, group_name, disk_names.difference(removed_names))

    def _join_group(self, volume: Any, disk: DiskHandle) -> None:
        if volume.group_id and volume_utils.is_group_a_cg_snapshot_type(volume.group):
            self._change_group(volume.group, added_names=[disk.name])

    def _leave_group(self, volume: Any, disk: DiskHandle) -> None:
        if volume.group_id and volume_utils.is_group_a_cg_snapshot_type(volume.group):
            self._change_group(volume.group, removed_names=[disk.name])

    def _snapshot_volumes(self, group: Any, volumes: Sequence[Any], snapshot_name: str) -> None:
        """Cinder has listed volumes earlier, and a member may have joined or left since."""
        project, group_name = self._select_project(group), f"group-{group.id}"
        volumes_by_disk = {self._locate_disk(volume).name: volume for volume in volumes}
        if not volumes:
            return
        with coordination.COORDINATOR.get_lock(f"varve-{group_name}"):
            members = list_group_disks(project, group_name)
            set_group_disks(project, group_name, members.union(volumes_by_disk))
            try:
                project.create_group_snapshot(group_name, snapshot_name)
                for disk_name in members.difference(volumes_by_disk):
                    project.delete_snapshot(disk_name, snapshot_name)
            finally:
                # A tenant's token may have removed a disk whose volume is still in the group.
                for disk_name in volumes_by_disk.keys() - members:
                    volumes_by_disk[disk_name].refresh()
                    if volumes_by_disk[disk_name].group_id == group.id:
                        members.add(disk_name)
                set_group_disks(project, group_name, members)

    def create_group(self, context: Any, group: Any) -> ModelUpdate:
        _require_consistent_group(group)
        return {"status": "available"}  # The first volume creates the Varve group.

    @_convert_errors()
    def update_group(self, context: Any, group: Any, add_volumes: Sequence[Any] | None = None,
                     remove_volumes: Sequence[Any] | None = None) -> tuple[None, None, None]:
        _require_consistent_group(group)
        self._change_group(group, [self._locate_disk(volume).name for volume in add_volumes or ()],
                           [self._locate_disk(volume).name for volume in remove_volumes or ()])
        return None, None, None

    @_convert_errors()
    def delete_group(self, context: Any, group: Any, volumes: Sequence[Any]) -> tuple[None, None]:
        _require_consistent_group(group)
        for volume in volumes:
            self.delete_volume(volume)
        set_group_disks(self._select_project(group), f"group-{group.id}", set())
        return None, None

    @_convert_errors()
    def create_group_snapshot(self, context: Any, group_snapshot: Any,
                              snapshots: Sequence[Any]) -> tuple[None, list[ModelUpdate]]:
        _require_consistent_group(group_snapshot)
        snapshot_name = f"group-snapshot-{group_snapshot.id}"
        self._snapshot_volumes(group_snapshot.group, [snapshot.volume for snapshot in snapshots],
                               snapshot_name)
        return None, [{"id": snapshot.id, "status": "available", "provider_location": snapshot_name}
                      for snapshot in snapshots]

    @_convert_errors()
    def delete_group_snapshot(self, context: Any, group_snapshot: Any,
                              snapshots: Sequence[Any]) -> tuple[None, None]:
        _require_consistent_group(group_snapshot)
        for snapshot in snapshots:
            self._delete_snapshot(snapshot.volume, f"group-snapshot-{group_snapshot.id}")
        return None, None

    @_convert_errors()
    def create_group_from_src(
            self, context: Any, group: Any, volumes: Sequence[Any], group_snapshot: Any = None,
            snapshots: Sequence[Any] | None = None, source_group: Any = None,
            source_vols: Sequence[Any] | None = None) -> tuple[None, list[ModelUpdate]]:
        _require_consistent_group(group)
        if group_snapshot:
            snapshots_by_id = {snapshot.id: snapshot for snapshot in snapshots or ()}
            return None, [
                {"id": volume.id,
                 **self.create_volume_from_snapshot(volume, snapshots_by_id[volume.snapshot_id])}
                for volume in volumes]
        sources_by_id = {volume.id: volume for volume in source_vols or ()}
        snapshot_name = f"clone-{group.id}"
        self._snapshot_volumes(source_group, source_vols or (), snapshot_name)
        try:
            return None, [
                {"id": volume.id,
                 **self._clone_disk(volume, sources_by_id[volume.source_volid], snapshot_name)}
                for volume in volumes]
        finally:
            for source_volume in sources_by_id.values():
                self._delete_snapshot(source_volume, snapshot_name)
