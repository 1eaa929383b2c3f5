"""Cinder's API, with the data checked through a gateway."""

import datetime
import os

import pytest

from local_cluster import MEBIBYTE, run_program, wait_until
from tenant import GIBIBYTE, Tenant
from varve.openstack.export_file import ExportFile


def test_snapshot_revert_clone_extend_and_delete(tenant):
    volume_id = tenant.create("volume", size=1)
    tenant.write_volume(volume_id, b"first")
    snapshot_id = tenant.create("snapshot", volume_id=volume_id)
    tenant.write_volume(volume_id, b"later")
    clone_id = tenant.create("volume", size=1, source_volid=volume_id)
    copy_id = tenant.create("volume", size=2, snapshot_id=snapshot_id)
    tenant.run_volume_action(volume_id, "revert", {"snapshot_id": snapshot_id})
    tenant.run_volume_action(volume_id, "os-extend", {"new_size": 3})

    volume_ids = [volume_id, clone_id, copy_id]
    assert [tenant.read_volume(id, 5) for id in volume_ids] == [b"first", b"later", b"first"]
    assert [tenant.get_disk(id)["size_bytes"] / GIBIBYTE for id in volume_ids] == [3, 1, 2]
    tenant.delete("snapshot", snapshot_id)
    assert not list(tenant.project.list_snapshots(f"volume-{volume_id}"))
    for id in volume_ids:
        tenant.delete("volume", id)
    assert not list(tenant.project.list_disks())


def test_snapshot_at_a_past_time_before_an_extension(tenant):
    volume_id = tenant.create("volume", size=1)
    tenant.write_volume(volume_id, b"plain")
    time = tenant.get_disk(volume_id)["last_time"]
    tenant.write_volume(volume_id, b"#$%&!")
    tenant.run_volume_action(volume_id, "os-extend", {"new_size": 2})

    too_early = datetime.datetime(2020, 1, 1, tzinfo=datetime.timezone.utc).isoformat()
    tenant.delete("snapshot", tenant.create("snapshot", "error", volume_id=volume_id,
                                            metadata={"varve:time": too_early}))
    snapshot_id = tenant.create("snapshot", volume_id=volume_id, metadata={"varve:time": time})
    tenant.run_volume_action(volume_id, "revert", {"snapshot_id": snapshot_id})
    assert tenant.read_volume(volume_id, 5) == b"plain"
    assert tenant.get_disk(volume_id)["size_bytes"] == 2 * GIBIBYTE


def test_images_are_cloned_evicted_written_and_uploaded(tenant, tmp_path):
    contents = [os.urandom(MEBIBYTE) + bytes(8 * MEBIBYTE) for _ in range(3)]
    (tmp_path / "raw").write_bytes(contents[0])
    run_program("qemu-img", "convert", "-O", "qcow2", tmp_path / "raw", tmp_path / "qcow2")
    image_ids = [tenant.upload_image((tmp_path / "qcow2").read_bytes(), "qcow2"),
                 *map(tenant.upload_image, contents[1:])]
    volume_ids = [tenant.create("volume", size=1, imageRef=image_ids[index])
                  for index in (0, 0, 1, 2)]
    assert ({image["name"] for image in tenant.project.list_images()}
            == {f"glance-{id}" for id in image_ids[1:]})
    evicted_images = [image["name"] for image in tenant.project.list_images(deleted=True)
                      if image.get("deleted_at")]
    assert evicted_images == [f"glance-{image_ids[0]}"]
    for volume_id, index in zip(volume_ids, (0, 0, 1, 2)):
        assert tenant.read_volume(volume_id, 4096) == contents[index][:4096]

    volume_id = volume_ids[0]
    tenant.write_volume(volume_id, b"stale", 5 * MEBIBYTE)
    tenant.run_volume_action(volume_id, "os-reimage", {"image_id": image_ids[1]})
    is_equal = tenant.read_volume(volume_id, 9 * MEBIBYTE) == contents[1]
    assert is_equal

    image_id = tenant.call_cinder("POST", f"volumes/{volume_id}/action", {
        "os-volume_upload_image": {"image_name": "copy", "disk_format": "qcow2"}}
    )["os-volume_upload_image"]["image_id"]
    tenant.wait_for_status("volume", volume_id)
    (tmp_path / "copy").write_bytes(
        tenant.session.send("image", "GET", f"v2/images/{image_id}/file").content)
    (tmp_path / "raw").write_bytes(contents[1])
    run_program("qemu-img", "compare", "-f", "raw", "-F", "qcow2", tmp_path / "raw",
                tmp_path / "copy")
    assert len(list(tenant.project.list_disks())) == len(volume_ids)


def test_groups_follow_their_members_and_are_cloned(tenant):
    def list_members(group_id):
        return {disk["name"].removeprefix("volume-")
                for disk in tenant.project.get_group(f"group-{group_id}")["disks"]}

    def clone_group(**source):
        group_id = tenant.call_cinder("POST", "groups/action",
                                      {"create-from-src": source})["group"]["id"]
        return tenant.wait_for_status("group", group_id)

    group_type_id = tenant.call_cinder_as_admin("POST", "group_types", {"group_type": {
        "name": "consistent", "group_specs": {"consistent_group_snapshot_enabled": "<is> True"}}}
    )["group_type"]["id"]
    type_id = tenant.create_volume_type({"volume_backend_name": "varve"})
    group_id = tenant.create("group", group_type=group_type_id, volume_types=[type_id])
    volume_ids = [tenant.create("volume", size=1, volume_type=type_id, group_id=group_id),
                  tenant.create("volume", size=1, volume_type=type_id)]
    tenant.call_cinder("PUT", f"groups/{group_id}", {"group": {"add_volumes": volume_ids[1]}})
    tenant.wait_for_status("group", group_id)
    assert list_members(group_id) == set(volume_ids)
    for volume_id, data in zip(volume_ids, (b"a", b"b")):
        tenant.write_volume(volume_id, data)
    snapshot_id = tenant.create("group_snapshot", group_id=group_id)
    tenant.write_volume(volume_ids[0], b"c")

    clone_ids = [clone_group(group_snapshot_id=snapshot_id), clone_group(source_group_id=group_id)]
    assert [{tenant.read_volume(volume_id, 1) for volume_id in list_members(clone_id)}
            for clone_id in clone_ids] == [{b"a", b"b"}, {b"c", b"b"}]
    tenant.delete("group_snapshot", snapshot_id)
    assert not list(tenant.project.list_snapshots(f"volume-{volume_ids[0]}"))
    tenant.call_cinder("PUT", f"groups/{group_id}", {"group": {"remove_volumes": volume_ids[0]}})
    tenant.wait_for_status("group", group_id)
    assert list_members(group_id) == {volume_ids[1]}
    for id in (*clone_ids, group_id):
        tenant.call_cinder("POST", f"groups/{id}/action", {"delete": {"delete-volumes": True}})
        tenant.wait_until_deleted("group", id)
    assert not list(tenant.project.list_groups())
    assert [disk["name"] for disk in tenant.project.list_disks()] == [f"volume-{volume_ids[0]}"]


def test_volume_types_set_limits_and_invalid_ones_fail(tenant):
    limited_id = tenant.create_volume_type({"varve:max_iops": "500",
                                            "varve:retention_seconds": "3600"})
    plain_id = tenant.create_volume_type({})
    volume_id = tenant.create("volume", size=1, volume_type=limited_id)
    disk = tenant.get_disk(volume_id)
    assert (disk["max_iops"], disk["retention_seconds"]) == (500, 3600)
    tenant.run_volume_action(volume_id, "os-retype", {"new_type": plain_id})
    assert tenant.get_disk(volume_id)["max_iops"] == 0

    invalid_id = tenant.create_volume_type({"varve:max_iops": "many"})
    tenant.delete("volume", tenant.create("volume", "error", size=1, volume_type=invalid_id))


def test_retype_to_multiattach_copies_the_disk_and_hosts_share_it(tenant):
    volume_id = tenant.create("volume", size=1, volume_type=tenant.create_volume_type(
        {"volume_backend_name": "varve"}))
    tenant.write_volume(volume_id, b"end", GIBIBYTE - 3)
    type_id = tenant.create_volume_type({"multiattach": "<is> True",
                                         "volume_backend_name": "second"})
    tenant.run_volume_action(volume_id, "os-retype",
                             {"new_type": type_id, "migration_policy": "on-demand"})
    wait_until(lambda: len(list(tenant.project.list_disks())) == 1, "the source was deleted")
    assert tenant.get_disk(volume_id)["shared"]
    assert tenant.read_volume(volume_id, 4, GIBIBYTE - 3) == b"end"

    hosts = ["compute1", "compute1", "compute2"]
    attachments = []
    for host in hosts:
        attachments.append(tenant.attach_volume(volume_id, host))
        tenant.call_cinder("POST", f"attachments/{attachments[-1]['id']}/action",
                           {"os-complete": None})
    files = [ExportFile(str(tenant.cloud.get_gateway_socket(host)),
                        attachment["connection_info"]["export_name"])
             for host, attachment in zip(hosts, attachments)]
    tenant.call_cinder("DELETE", f"attachments/{attachments[0]['id']}")
    for export_file in (*files[1:], *files[1:]):
        export_file.write(b"shared")
    tenant.call_cinder("DELETE", f"attachments/{attachments[1]['id']}")
    assert tenant.list_attached_hosts(volume_id) == [("compute2", "valid")]
    with pytest.raises(OSError):
        files[1].write(b"detached")
    files[2].write(b"shared")


def test_migration_within_the_cluster_keeps_the_disk(tenant):
    def get_volume():
        return tenant.call_cinder_as_admin("GET", f"volumes/{volume_id}")["volume"]

    volume_id = tenant.create("volume", size=1)
    disk_id = tenant.get_disk(volume_id)["id"]
    destination, = ({"controller@varve#varve", "controller@second#second"}
                    - {get_volume()["os-vol-host-attr:host"]})
    tenant.call_cinder_as_admin("POST", f"volumes/{volume_id}/action",
                                {"os-migrate_volume": {"host": destination}})
    wait_until(lambda: get_volume()["migration_status"] in ("success", "error"), "it had migrated")
    assert get_volume()["os-vol-host-attr:host"] == destination
    assert tenant.get_disk(volume_id)["id"] == disk_id


def test_backup_and_restore_through_the_connector(tenant):
    volume_id = tenant.create("volume", size=1)
    tenant.write_volume(volume_id, b"saved", 100 * MEBIBYTE + 1)
    backup_id = tenant.create("backup", volume_id=volume_id)
    tenant.write_volume(volume_id, b"overwritten", 100 * MEBIBYTE)
    tenant.call_cinder("POST", f"backups/{backup_id}/restore",
                       {"restore": {"volume_id": volume_id}})
    tenant.wait_for_status("volume", volume_id)
    assert tenant.read_volume(volume_id, 7, 100 * MEBIBYTE) == b"\0saved\0"


def test_volume_stays_in_its_project(cloud, tenant):
    volume_id = tenant.create("volume", size=1)
    transfer = tenant.call_cinder("POST", "volume-transfers",
                                  {"transfer": {"volume_id": volume_id}})["transfer"]
    response = Tenant(cloud).session.send(
        "volumev3", "POST", f"volume-transfers/{transfer['id']}/accept",
        {"accept": {"auth_key": transfer["auth_key"]}})
    assert response.status_code == 400 and "cannot move" in response.text
    tenant.call_cinder("DELETE", f"volume-transfers/{transfer['id']}")
    tenant.wait_for_status("volume", volume_id)


def test_existing_disk_is_managed_once_and_released(cloud, tenant):
    def manage_disk(expected_status):
        volume = session.call("volumev3", "POST", "manageable_volumes", {"volume": {
            "host": "controller@varve#varve", "ref": {"source-name": "moved"}}})["volume"]
        return tenant.wait_for_status("volume", volume["id"], expected_status)

    tenant.create("volume", size=1)
    tenant.project.create_disk("moved", size_bytes=GIBIBYTE + 4096, labels={"vm": "web"})
    session = cloud.create_admin_session(tenant.session.project_id)
    volume_id = manage_disk("available")
    tenant.write_volume(volume_id, b"end", 2 * GIBIBYTE - 3)
    tenant.delete("volume", manage_disk("error"))
    tenant.call_cinder_as_admin("POST", f"volumes/{volume_id}/action", {"os-unmanage": None})
    tenant.wait_until_deleted("volume", volume_id)
    assert tenant.project.get_disk("moved")["labels"] == {"vm": "web"}
