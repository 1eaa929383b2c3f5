"""The driver with Cinder's objects and database. Each test makes the calls of Cinder's manager in
the order of a race or an interruption."""

import contextlib
import json
import socket
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import eventlet
import pytest
from cinder import objects

objects.register_all()

from cinder import context, coordination, db, exception  # noqa: E402
from cinder.common import config  # noqa: E402
from cinder.db import migration  # noqa: E402
from cinder.volume import configuration, group_types, volume_types  # noqa: E402
from os_brick.exception import BrickException  # noqa: E402

import varve  # noqa: E402
from local_cluster import TIMEOUT, LocalCluster, run_program  # noqa: E402
from varve.openstack.cinder_driver import OPTIONS, VarveDriver  # noqa: E402
from varve.openstack.connector import VarveConnector  # noqa: E402

GIBIBYTE = 1 << 30


@pytest.fixture(scope="module")
def backend(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cinder")
    with LocalCluster("--threads", 1) as cluster:
        cluster.start()
        urls = [node["api_url"] for node in cluster.get_status()["nodes"]]
        (directory / "cinder.conf").write_text(
            f"[DEFAULT]\nstate_path = {directory}\n"
            f"[database]\nconnection = sqlite:///{directory}/cinder.sqlite\n"
            f"sqlite_synchronous = false\n[varve]\nvarve_api_urls = {','.join(urls)}\n")
        config.CONF(["--config-file", str(directory / "cinder.conf")], project="cinder")
        migration.db_sync()
        coordination.COORDINATOR.start()
        driver = VarveDriver(configuration=configuration.Configuration(OPTIONS, "varve"), db=db)
        driver.do_setup(None)
        driver.check_for_setup_error()
        yield driver, varve.Client(urls)
        coordination.COORDINATOR.stop()


class Tenant:
    def __init__(self, driver, client):
        self.driver = driver
        self.context = context.RequestContext("user", uuid.uuid4().hex, is_admin=True)
        self.project = client.select_project(f"openstack-{self.context.project_id}")
        self.location_info = f"varve:{client.get_cluster()['id']}"

    def create_row(self, row_class, **fields):
        row = row_class(self.context, user_id="user", project_id=self.context.project_id, **fields)
        row.create()
        return row_class.get_by_id(self.context, row.id)

    def create_volume_row(self, extra_specs=None, **fields):
        type_id = volume_types.create(self.context, uuid.uuid4().hex, extra_specs)["id"]
        return self.create_row(objects.Volume, size=1, volume_type_id=type_id, host="volume@varve",
                               **fields)

    def create_volume(self, extra_specs=None, **fields):
        volume = self.create_volume_row(extra_specs, **fields)
        volume.update(self.driver.create_volume(volume))
        volume.save()
        return volume

    def create_snapshot_row(self, volume, **metadata):
        return self.create_row(objects.Snapshot, volume_id=volume.id, metadata=metadata,
                               volume_type_id=volume.volume_type_id)

    def access_disk(self, volume, command):
        run_program("qemu-io", "-f", "raw", "-c", command,
                    self.project.get_disk(volume.name)["nbd_uri"])

    def reserve_attachment(self, volume, connector=None):
        row = objects.VolumeAttachment(self.context, volume_id=volume.id, attach_status="reserved")
        row.create()
        if connector:
            store_connector(row, connector)
        return row

    def initialize_connection(self, volume, host="compute-1"):
        connector = {"host": host, "mountpoint": "/dev/vdb"}
        self.driver.initialize_connection(volume, connector)
        return connector

    def connect_attachment(self, volume):
        row = self.reserve_attachment(volume)
        store_connector(row, self.initialize_connection(volume))
        return row

    def terminate_connection(self, volume, row):
        row = objects.VolumeAttachment.get_by_id(self.context, row.id)
        self.driver.terminate_connection(objects.Volume.get_by_id(self.context, volume.id),
                                         row.connector)

    def list_hosts(self, volume):
        return sorted({entry["host"] for entry in self.project.list_attachments(volume.name)})


def store_connector(row, connector):
    row.connector = connector
    row.save()


@pytest.fixture
def tenant(backend):
    return Tenant(*backend)


@pytest.fixture
def shared_volume(tenant):
    return tenant.create_volume({"multiattach": "<is> True"})


@pytest.mark.parametrize("is_managed", [False, True], ids=["created", "managed"])
@pytest.mark.parametrize("has_disk", [False, True], ids=["without-disk", "with-disk"])
def test_unfinished_target_of_a_migration_changes_only_its_own_disk(tenant, is_managed, has_disk):
    source = tenant.create_volume()
    if is_managed:
        reference = {"source-name": source.name}
        tenant.driver.unmanage(source)
        source = tenant.create_volume_row()
        source.update(tenant.driver.manage_existing(source, reference))
    tenant.initialize_connection(source)
    (expected_disk,) = tenant.project.list_disks()
    target = tenant.create_volume_row(provider_location=source.provider_location)
    if has_disk:
        tenant.driver.create_volume(target)
    tenant.driver.terminate_connection(target, None)
    tenant.driver.unmanage(target)
    tenant.driver.delete_volume(target)
    (disk,) = tenant.project.list_disks()
    assert (disk["id"], disk["labels"]) == (expected_disk["id"], expected_disk["labels"])
    assert len(tenant.project.list_attachments(disk["name"])) == 1
    tenant.driver.terminate_connection(source, None)
    tenant.driver.delete_volume(source)
    assert not list(tenant.project.list_disks())


def test_disk_with_another_name_and_without_its_label_is_not_deleted(tenant):
    source = tenant.create_volume()
    tenant.project.update_disk(source.name, labels={"vm": "web"})
    target = tenant.create_volume_row(provider_location=source.provider_location)
    with pytest.raises(exception.InvalidVolume, match="has lost its label"):
        tenant.driver.delete_volume(target)
    tenant.driver.delete_volume(source)


@pytest.mark.parametrize("has_ids", [True, False], ids=["new", "earlier-release"])
def test_host_is_fenced_when_its_users_detach_together(tenant, shared_volume, has_ids):
    rows = [tenant.connect_attachment(shared_volume) for _ in range(2)]
    if not has_ids:
        for row in rows:
            store_connector(row, {"host": "compute-1"})
        tenant.driver.ensure_export(tenant.context, shared_volume)
    for _ in range(2):  # Cinder repeats a call whose reply was lost.
        tenant.terminate_connection(shared_volume, rows[0])
        assert tenant.list_hosts(shared_volume) == ["compute-1"]
    tenant.terminate_connection(shared_volume, rows[1])
    assert tenant.list_hosts(shared_volume) == []


def test_export_stays_for_a_user_whose_connector_is_not_stored_yet(tenant, shared_volume):
    first_row = tenant.connect_attachment(shared_volume)
    second_row = tenant.reserve_attachment(shared_volume)
    tenant.reserve_attachment(shared_volume)  # It never connects.
    connector = tenant.initialize_connection(shared_volume)
    tenant.terminate_connection(shared_volume, first_row)
    assert tenant.list_hosts(shared_volume) == ["compute-1"]
    store_connector(second_row, connector)
    tenant.terminate_connection(shared_volume, second_row)
    assert tenant.list_hosts(shared_volume) == []


def test_evacuation_fences_a_host_whose_connection_was_initialized_twice(tenant):
    volume = tenant.create_volume()
    row = tenant.connect_attachment(volume)
    store_connector(row, tenant.initialize_connection(volume))
    tenant.reserve_attachment(volume)
    tenant.terminate_connection(volume, row)
    assert tenant.list_hosts(volume) == []


def list_attachment_ids(tenant, volume):
    return [attachment["id"] for attachment in tenant.project.list_attachments(volume.name)]


def test_one_of_a_hosts_servers_is_fenced_alone(tenant, shared_volume):
    tenant.connect_attachment(shared_volume)
    expected_ids = list_attachment_ids(tenant, shared_volume)
    row = tenant.connect_attachment(shared_volume)
    assert len(list_attachment_ids(tenant, shared_volume)) == 2
    tenant.terminate_connection(shared_volume, row)
    assert list_attachment_ids(tenant, shared_volume) == expected_ids


def test_server_whose_detachment_has_failed_stays_a_user(tenant, shared_volume):
    kept_row = tenant.connect_attachment(shared_volume)
    expected_ids = list_attachment_ids(tenant, shared_volume)
    row = tenant.connect_attachment(shared_volume)
    with (mock.patch.object(varve.ProjectClient, "list_attachments",
                            side_effect=varve.UnavailableError),
          pytest.raises(exception.VolumeBackendAPIException)):
        tenant.terminate_connection(shared_volume, kept_row)
    tenant.terminate_connection(shared_volume, row)
    assert list_attachment_ids(tenant, shared_volume) == expected_ids


def test_forced_detachment_that_identifies_no_server_is_refused(tenant, shared_volume):
    for _ in range(2):
        tenant.connect_attachment(shared_volume)
    with pytest.raises(exception.InvalidInput, match="does not identify a server"):
        tenant.driver.terminate_connection(shared_volume, {"host": "compute-1"}, force=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Cinder calls no driver afterwards")
def test_creation_that_fails_for_good_leaves_no_disk(tenant):
    volume = tenant.create_volume_row()
    with (mock.patch.object(VarveDriver, "_join_group", side_effect=varve.UnavailableError),
          pytest.raises(exception.VolumeBackendAPIException)):
        tenant.driver.create_volume(volume)
    volume.host = None
    tenant.driver.delete_volume(volume)
    assert not list(tenant.project.list_disks())


def test_one_of_a_hosts_servers_is_fenced_alone_after_a_restore(tenant, shared_volume):
    rows = [tenant.connect_attachment(shared_volume) for _ in range(2)]
    tenant.project.restore_disk(shared_volume.name, sequence=0, in_place=True, force=True)
    tenant.terminate_connection(shared_volume, rows[0])
    attachments = tenant.project.list_attachments(shared_volume.name)
    assert [attachment["state"] for attachment in attachments].count("valid") == 1


def look_up_export_name(data):
    return run_program("python3", "-c", """
import json, sys, types
from nova import objects
objects.register_all()
from varve.openstack.nova_driver import VarveVolumeDriver
data = json.loads(sys.argv[1])
VarveVolumeDriver(None).connect_volume({"data": data}, types.SimpleNamespace(task_state=None))
print(data["export_name"])
""", json.dumps(data)).stdout.strip()


def test_nova_follows_a_restore_but_takes_no_other_servers_attachment(tenant):
    volume = tenant.create_volume()
    former_data = tenant.driver.initialize_connection(volume, {"host": "compute-1"})["data"]
    tenant.driver.terminate_connection(volume, None)
    data = tenant.driver.initialize_connection(volume, {"host": "compute-1"})["data"]
    tenant.project.restore_disk(volume.name, sequence=0, in_place=True, force=True)
    (attachment,) = tenant.project.list_attachments(volume.name)
    assert look_up_export_name(data) == attachment["export_name"] != data["export_name"]
    assert look_up_export_name(former_data) == former_data["export_name"]


def test_stopped_server_has_a_valid_attachment_after_an_undeletion(tenant):
    volume = tenant.create_volume()
    tenant.connect_attachment(volume)
    tenant.project.delete_disk(volume.name)
    tenant.project.undelete_disk(volume.name)
    tenant.project.restore_disk(volume.name, sequence=0, in_place=True)
    assert [entry["state"] for entry in tenant.project.list_attachments(volume.name)] == ["valid"]


def test_connection_of_an_earlier_release_takes_no_newer_attachment(tenant, shared_volume):
    data = tenant.driver.initialize_connection(shared_volume, {"host": "compute-1"})["data"]
    del data["first_id"]
    tenant.connect_attachment(shared_volume)
    tenant.project.restore_disk(shared_volume.name, sequence=0, in_place=True, force=True)
    attachments = tenant.project.list_attachments(shared_volume.name)
    assert look_up_export_name(data) == attachments[0]["export_name"]


def test_destination_of_a_migration_gets_the_newest_attachment(tenant):
    volume = tenant.create_volume()
    # A failed migration has left this row.
    tenant.reserve_attachment(volume, tenant.initialize_connection(volume, "compute-2"))
    tenant.connect_attachment(volume)
    for _ in range(2):
        data = tenant.driver.initialize_connection(volume, {"host": "compute-2"})["data"]
        attachments = tenant.project.list_attachments(volume.name)
        assert [entry["export_name"] for entry in attachments][2:] == [data["export_name"]]
    tenant.initialize_connection(volume, "compute-1")
    assert attachments[1] in tenant.project.list_attachments(volume.name)


def test_cleanup_of_a_rescheduled_creation_keeps_the_disk_of_the_next_attempt(tenant):
    volume = tenant.create_volume()
    volume.host = None
    tenant.driver.delete_volume(volume)
    assert [disk["name"] for disk in tenant.project.list_disks()] == [volume.name]
    assert tenant.driver.clone_image(tenant.context, volume, None, {"id": "a"}, None) == (
        None, False)


def test_snapshot_without_a_location_is_cloned_and_not_the_present_state(tenant):
    volume = tenant.create_volume()
    tenant.access_disk(volume, "write -P 1 0 4k")
    snapshot = tenant.create_snapshot_row(volume)
    tenant.driver.create_snapshot(snapshot)
    tenant.access_disk(volume, "write -P 2 0 4k")
    clone = tenant.create_volume_row()
    tenant.driver.create_volume_from_snapshot(clone, snapshot)
    tenant.access_disk(clone, "read -P 1 0 4k")
    tenant.driver.revert_to_snapshot(tenant.context, volume, snapshot)
    tenant.access_disk(volume, "read -P 1 0 4k")


def test_retype_within_the_cluster_copies_nothing(tenant):
    volume = tenant.create_volume(status="retyping")
    host = {"capabilities": {"location_info": tenant.location_info}}
    assert tenant.driver.migrate_volume(tenant.context, volume, host) == (True, None)


@pytest.mark.parametrize("has_outage", [False, True], ids=["plain", "outage"])
@pytest.mark.parametrize("max_seconds", [0, 432000], ids=["no-quota", "lowered-quota"])
def test_copy_keeps_the_retention_and_refuses_its_partial_states(backend, tenant, max_seconds,
                                                                 has_outage):
    source = tenant.create_volume({"varve:retention_seconds": "864000"})
    backend[1].update_project(tenant.project.name, max_retention_seconds=max_seconds)
    target = tenant.create_volume(migration_status=f"target:{source.id}",
                                  provider_location=source.provider_location)
    tenant.access_disk(target, "write 0 4k")
    time = tenant.project.get_disk(target.name)["last_time"]
    tenant.access_disk(target, "write 4k 4k")
    outage = mock.patch.object(varve.ProjectClient, "get_disk", side_effect=varve.UnavailableError)
    with outage if has_outage else contextlib.nullcontext():
        tenant.driver.update_migrated_volume(tenant.context, source, target, "available")
    disk = tenant.project.get_disk(target.name)
    assert disk["retention_seconds"] == (max_seconds or 864000)
    with pytest.raises(exception.InvalidSnapshot, match="precedes the end of the copy"):
        tenant.driver.create_snapshot(tenant.create_snapshot_row(target, **{"varve:time": time}))
    assert not list(tenant.project.list_snapshots(target.name))
    tenant.driver.create_snapshot(
        tenant.create_snapshot_row(target, **{"varve:time": disk["last_time"]}))


def test_copy_of_a_disk_that_a_token_has_grown_is_refused(tenant):
    source, target = tenant.create_volume(), tenant.create_volume()
    tenant.driver.before_volume_copy(tenant.context, source, target)
    tenant.project.update_disk(source.name, size_bytes=2 * GIBIBYTE)
    with pytest.raises(exception.InvalidVolume, match="extend the volume first"):
        tenant.driver.before_volume_copy(tenant.context, source, target)


def test_copy_of_a_disk_with_a_tokens_snapshot_or_group_is_refused(tenant):
    source, target = tenant.create_volume(), tenant.create_volume()
    tenant.project.create_snapshot(source.name, "kept")
    tenant.project.create_group("vm", [source.name])
    with pytest.raises(exception.InvalidVolume, match="would lose snapshot=kept, group=vm;"):
        tenant.driver.before_volume_copy(tenant.context, source, target)
    tenant.project.delete_snapshot(source.name, "kept")
    tenant.project.delete_group("vm")
    tenant.driver.before_volume_copy(tenant.context, source, target)


def test_group_snapshot_undoes_no_concurrent_change_of_the_members(tenant):
    type_id = group_types.create(tenant.context, uuid.uuid4().hex,
                                 {"consistent_group_snapshot_enabled": "<is> True"})["id"]
    group = tenant.create_row(objects.Group, group_type_id=type_id, status="available")
    kept, removed = (tenant.create_volume(group_id=group.id, status="available") for _ in range(2))
    snapshots = [tenant.create_snapshot_row(volume) for volume in (kept, removed)]
    group_snapshot = tenant.create_row(objects.GroupSnapshot, group_id=group.id,
                                       group_type_id=type_id)
    added = tenant.create_volume()
    tenant.driver.update_group(tenant.context, group, [added], [removed])
    removed.group_id = None
    removed.save()
    tenant.driver.create_group_snapshot(tenant.context, group_snapshot, snapshots)
    members = tenant.project.get_group(f"group-{group.id}")["disks"]
    assert {disk["name"] for disk in members} == {kept.name, added.name}
    assert [len(list(tenant.project.list_snapshots(volume.name)))
            for volume in (kept, removed, added)] == [1, 1, 0]


def test_stalled_handshake_blocks_no_other_green_thread(tmp_path):
    """The gateway closes the connection once another green thread has run, or after TIMEOUT."""
    path = str(tmp_path / "gateway.sock")
    has_accepted, has_run = threading.Event(), threading.Event()

    def stall_connection(listener):
        with listener.accept()[0]:
            has_accepted.set()
            return has_run.wait(TIMEOUT)

    def run_other_request():
        while not has_accepted.is_set():
            eventlet.sleep(0.01)
        has_run.set()

    with socket.socket(socket.AF_UNIX) as listener, ThreadPoolExecutor() as executor:
        listener.bind(path)
        listener.listen()
        result = executor.submit(stall_connection, listener)
        eventlet.spawn(run_other_request)
        with pytest.raises(BrickException):
            VarveConnector(None).connect_volume({"socket_path": path, "export_name": "disk"})
        assert result.result()
