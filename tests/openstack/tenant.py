"""What a member of one OpenStack project does, and the means to check the outcome in Varve."""

import contextlib
import uuid

import varve
from cloud import CONTROLLER
from local_cluster import wait_until
from varve.openstack.export_file import ExportFile

GIBIBYTE = 1 << 30


class Tenant:
    def __init__(self, cloud):
        self.cloud = cloud
        self.session = cloud.create_tenant()
        self.project = varve.Client(cloud.api_urls, credentials=cloud.credentials).select_project(
            f"openstack-{self.session.project_id}")

    def call_cinder(self, method, path, body=None):
        return self.session.call("volumev3", method, path, body)

    def call_cinder_as_admin(self, method, path, body=None):
        return self.cloud.admin.call("volumev3", method, path, body)

    def wait_for_status(self, kind, resource_id, expected_status="available"):
        def has_status():
            status = self.call_cinder("GET", f"{kind}s/{resource_id}")[kind]["status"]
            assert status == expected_status or "error" not in status, f"{kind} has {status=}"
            return status == expected_status

        wait_until(has_status, f"{kind} {resource_id} was {expected_status}")
        return resource_id

    def create(self, kind, expected_status="available", **fields):
        resource_id = self.call_cinder("POST", f"{kind}s", {kind: fields})[kind]["id"]
        return self.wait_for_status(kind, resource_id, expected_status)

    def wait_until_deleted(self, kind, resource_id):
        wait_until(lambda: self.session.send("volumev3", "GET", f"{kind}s/{resource_id}")
                   .status_code == 404, f"{kind} {resource_id} was deleted")

    def delete(self, kind, resource_id):
        self.call_cinder("DELETE", f"{kind}s/{resource_id}")
        self.wait_until_deleted(kind, resource_id)

    def run_volume_action(self, volume_id, action, fields):
        self.call_cinder("POST", f"volumes/{volume_id}/action", {action: fields})
        self.wait_for_status("volume", volume_id)

    def create_volume_type(self, extra_specs):
        return self.call_cinder_as_admin("POST", "types", {"volume_type": {
            "name": uuid.uuid4().hex, "extra_specs": extra_specs}})["volume_type"]["id"]

    def upload_image(self, data, disk_format="raw", container_format="bare", **properties):
        image_id = self.session.call("image", "POST", "v2/images", {
            "name": "image", "disk_format": disk_format, "container_format": container_format,
            **properties})["id"]
        self.session.call("image", "PUT", f"v2/images/{image_id}/file", data=data)
        return image_id

    def get_disk(self, volume_id):
        name_id = self.call_cinder_as_admin(
            "GET", f"volumes/{volume_id}")["volume"]["os-vol-mig-status-attr:name_id"]
        return self.project.get_disk(f"volume-{name_id or volume_id}")

    def list_attached_hosts(self, volume_id):
        return [(attachment["host"], attachment["state"])
                for attachment in self.get_disk(volume_id)["named_attachments"]]

    def attach_volume(self, volume_id, host):
        return self.call_cinder("POST", "attachments", {"attachment": {
            "volume_uuid": volume_id, "connector": {"host": host}}})["attachment"]

    @contextlib.contextmanager
    def open_volume(self, volume_id):
        attachment = self.attach_volume(volume_id, CONTROLLER)
        with ExportFile(str(self.cloud.get_gateway_socket(CONTROLLER)),
                        attachment["connection_info"]["export_name"]) as export_file:
            yield export_file
        self.call_cinder("DELETE", f"attachments/{attachment['id']}")
        self.wait_for_status("volume", volume_id)

    def write_volume(self, volume_id, data, offset=0):
        with self.open_volume(volume_id) as export_file:
            export_file.seek(offset)
            export_file.write(data)

    def read_volume(self, volume_id, length, offset=0):
        with self.open_volume(volume_id) as export_file:
            export_file.seek(offset)
            return export_file.read(length)
