"""Guests that nova-compute and libvirt run from volumes."""

import os
import re
import socket
import xml.etree.ElementTree
from pathlib import Path

import libvirt
import pytest

import varve
from cloud import COMPUTE_ADDRESSES
from guest import GuestFiles
from local_cluster import MEBIBYTE, REPOSITORY, TIMEOUT, run_program, wait_until
from varve.openstack.export_file import ExportFile


@pytest.fixture(scope="module")
def guest_files(tmp_path_factory):
    return GuestFiles(tmp_path_factory.mktemp("guest"), Path("/opt/kernel"))


@pytest.fixture(scope="module")
def flavor_id(cloud):
    return cloud.admin.call("compute", "POST", "flavors", {"flavor": {
        "name": "small", "ram": 256, "vcpus": 1, "disk": 1}})["flavor"]["id"]


class Server:
    def __init__(self, tenant, files, flavor_id):
        self._tenant = tenant
        self._admin = tenant.cloud.admin
        image_id = tenant.upload_image(
            files.root_image_path.read_bytes(),
            kernel_id=tenant.upload_image(files.kernel_path.read_bytes()),
            ramdisk_id=tenant.upload_image(files.initramfs_path.read_bytes()),
            os_command_line="console=ttyS0 quiet no_timer_check")
        self.volume_id = tenant.create("volume", size=1, imageRef=image_id)
        mapping = {"boot_index": 0, "uuid": self.volume_id, "source_type": "volume",
                   "destination_type": "volume"}
        self.id = tenant.session.call("compute", "POST", "servers", {"server": {
            "name": "web", "flavorRef": flavor_id, "networks": "none",
            "block_device_mapping_v2": [mapping]}})["server"]["id"]
        self.path = f"servers/{self.id}"
        self.wait_for_status("ACTIVE")

    def get_details(self):
        return self._admin.call("compute", "GET", self.path)["server"]

    def get_host(self):
        return self.get_details()["OS-EXT-SRV-ATTR:host"]

    def wait_for_status(self, expected_status):
        def has_status():
            details = self.get_details()
            if details["OS-EXT-STS:task_state"]:
                return False
            assert details["status"] != "ERROR" or expected_status == "ERROR", details.get("fault")
            return details["status"] == expected_status

        wait_until(has_status, f"the server was {expected_status}")

    def run_action(self, action, expected_status, fields=None):
        self._admin.call("compute", "POST", f"{self.path}/action", {action: fields})
        self.wait_for_status(expected_status)

    def run_command(self, command, host=None):
        """Waits until the guest has booted. Returns the output as one line."""
        connection = libvirt.open(self._tenant.cloud.get_libvirt_uri(host or self.get_host()))
        source = xml.etree.ElementTree.fromstring(
            connection.lookupByUUIDString(self.id).XMLDesc()).find("devices/serial/source")
        connection.close()
        with socket.create_connection((source.get("host"), source.get("service")), 1) as console:
            output = b""

            def has_responded():
                nonlocal output
                console.sendall(b"\necho rea''dy\n")
                try:
                    output += console.recv(65536)
                except TimeoutError:
                    pass
                return b"ready" in output

            wait_until(has_responded, "the guest had booted")
            console.settimeout(TIMEOUT)
            console.sendall(f"echo; echo result=$({command}) done=$?\n".encode())
            for line in console.makefile(errors="replace"):
                if line.startswith("result="):
                    return line.removeprefix("result=").rsplit(" done=", 1)[0]
        raise ConnectionError(f"the console closed during command={command}")

    def delete(self):
        self._tenant.session.call("compute", "DELETE", self.path)
        wait_until(lambda: self._admin.send("compute", "GET", self.path).status_code == 404,
                   "the server was deleted")
        self._tenant.wait_for_status("volume", self.volume_id)
        assert self._tenant.list_attached_hosts(self.volume_id) == []


@pytest.fixture
def server(tenant, guest_files, flavor_id):
    server = Server(tenant, guest_files, flavor_id)
    yield server
    server.delete()


def select_project_as_member(tenant):
    token = tenant.project.issue_token("portal", "member")["token"]
    return varve.Client(tenant.cloud.api_urls, token=token,
                        ca_file=tenant.cloud.credentials / "ca-cert.pem"
                        ).select_project(tenant.project.name)


def write_file(server, text):
    assert server.run_command(f"echo {text} > /ledger && sync && echo written") == "written"


def test_vm_that_is_stopped_restored_by_a_member_and_started_runs(tenant, server):
    project, disk_name = select_project_as_member(tenant), f"volume-{server.volume_id}"
    write_file(server, "paid")
    time = project.get_disk(disk_name)["last_time"]
    write_file(server, "encrypted")
    server.run_action("os-stop", "SHUTOFF")
    former_attachment, = project.list_attachments(disk_name)
    project.restore_disk(disk_name, time=time, in_place=True)
    assert former_attachment not in project.list_attachments(disk_name)

    server.run_action("os-start", "ACTIVE")
    assert server.run_command("cat /ledger") == "paid"
    write_file(server, "runs")

    # Without a lookup, Nova uses the name that it stored at the last start.
    for token in list(tenant.project.list_tokens()):
        tenant.project.revoke_token(token["name"])
    server.run_action("reboot", "ACTIVE", {"type": "HARD"})
    assert server.run_command("cat /ledger") == "runs"


def test_saved_memory_does_not_resume_on_a_restored_disk(tenant, server):
    project, disk_name = select_project_as_member(tenant), f"volume-{server.volume_id}"
    write_file(server, "paid")
    time = project.get_disk(disk_name)["last_time"]
    server.run_action("suspend", "SUSPENDED")
    server.run_action("resume", "ACTIVE")
    write_file(server, "encrypted")
    server.run_action("suspend", "SUSPENDED")
    sequence = project.restore_disk(disk_name, time=time, in_place=True)["last_sequence"]

    server.run_action("resume", "ERROR")
    assert project.get_disk(disk_name)["last_sequence"] == sequence
    server.run_action("reboot", "ACTIVE", {"type": "HARD"})
    assert server.run_command("cat /ledger") == "paid"


def test_hot_plug_and_live_migration_in_both_directions(tenant, server):
    volume_id = tenant.create("volume", size=1)
    tenant.session.call("compute", "POST", f"{server.path}/os-volume_attachments",
                        {"volumeAttachment": {"volumeId": volume_id}})
    tenant.wait_for_status("volume", volume_id, "in-use")
    server.run_command("until [ -b /dev/vdb ]; do sleep 0.1; done")
    tenant.call_cinder("POST", f"volumes/{volume_id}/action", {"os-extend": {"new_size": 2}})
    tenant.wait_for_status("volume", volume_id, "in-use")
    assert tenant.get_disk(volume_id)["size_bytes"] == 1024 * MEBIBYTE, "it grew while in use"
    boot_id = server.run_command("cat /proc/sys/kernel/random/boot_id")

    for index in range(2):
        source_host = server.get_host()
        server.run_action("os-migrateLive", "ACTIVE", {"host": None, "block_migration": "auto"})
        host = server.get_host()
        assert host != source_host
        write_file(server, host)
        server.run_command(f"echo move{index} | dd of=/dev/vdb conv=fsync")
        for id in (server.volume_id, volume_id):
            wait_until(lambda: tenant.list_attached_hosts(id) == [(host, "valid")],
                       "the source was detached")
    assert server.run_command("cat /proc/sys/kernel/random/boot_id") == boot_id
    assert server.run_command("dmesg | grep -c 'I/O error'") == "0"

    tenant.session.call("compute", "DELETE", f"{server.path}/os-volume_attachments/{volume_id}")
    tenant.wait_for_status("volume", volume_id)
    assert tenant.read_volume(volume_id, 5) == b"move1"


def test_running_vm_does_not_migrate_onto_a_restored_disk(tenant, server):
    project, disk_name = select_project_as_member(tenant), f"volume-{server.volume_id}"
    write_file(server, "paid")
    time = project.get_disk(disk_name)["last_time"]
    write_file(server, "encrypted")
    project.restore_disk(disk_name, time=time, in_place=True, force=True)

    source_host = server.get_host()
    server.run_action("os-migrateLive", "ACTIVE", {"host": None, "block_migration": "auto"})
    assert server.get_host() == source_host
    assert "needs a hard reboot" in tenant.cloud.read_log(f"{source_host}-nova")
    server.run_action("reboot", "ACTIVE", {"type": "HARD"})
    assert server.run_command("cat /ledger") == "paid"
    server.run_action("os-migrateLive", "ACTIVE", {"host": None, "block_migration": "auto"})
    assert server.get_host() != source_host


def update_compute_service(cloud, host, fields):
    service, = cloud.admin.call("compute", "GET",
                                f"os-services?binary=nova-compute&host={host}")["services"]
    cloud.admin.call("compute", "PUT", f"os-services/{service['id']}", fields)


def test_resize_on_one_host_shelving_and_copy_of_an_attached_volume(cloud, tenant, server):
    def get_volume():
        return tenant.call_cinder_as_admin("GET", f"volumes/{server.volume_id}")["volume"]

    write_file(server, "paid")
    host = server.get_host()
    other_host, = COMPUTE_ADDRESSES.keys() - {host}
    flavor = cloud.admin.call("compute", "POST", "flavors", {"flavor": {
        "name": "large", "ram": 320, "vcpus": 1, "disk": 1}})["flavor"]
    update_compute_service(cloud, other_host, {"status": "disabled"})
    try:
        server.run_action("resize", "VERIFY_RESIZE", {"flavorRef": flavor["id"]})
    finally:
        update_compute_service(cloud, other_host, {"status": "enabled"})
    server.run_action("confirmResize", "ACTIVE")
    assert tenant.list_attached_hosts(server.volume_id) == [(host, "valid")]
    # Nova omits the serial console after a resize on one host.
    server.run_action("reboot", "ACTIVE", {"type": "HARD"})
    assert server.run_command("cat /ledger") == "paid"
    server.run_action("shelve", "SHELVED_OFFLOADED")
    assert tenant.list_attached_hosts(server.volume_id) == []
    server.run_action("unshelve", "ACTIVE")
    assert server.run_command("cat /ledger") == "paid"

    disk_id = tenant.get_disk(server.volume_id)["id"]
    destination, = ({"controller@varve#varve", "controller@second#second"}
                    - {get_volume()["os-vol-host-attr:host"]})
    tenant.call_cinder_as_admin("POST", f"volumes/{server.volume_id}/action", {
        "os-migrate_volume": {"host": destination, "force_host_copy": True}})
    wait_until(lambda: get_volume()["migration_status"] in ("success", "error"), "it had migrated")
    assert tenant.get_disk(server.volume_id)["id"] != disk_id
    write_file(server, "moved")
    server.run_action("reboot", "ACTIVE", {"type": "HARD"})
    assert server.run_command("cat /ledger") == "moved"


def test_blockcopy_of_the_moving_page_switches_a_libvirt_guest(cloud, tenant, tmp_path):
    def find_in_page(name, pattern):
        return re.search(pattern, (REPOSITORY / "docs" / name).read_text(), re.DOTALL)[0]

    data = os.urandom(MEBIBYTE)
    (tmp_path / "old.raw").write_bytes(data)
    tenant.create("volume", size=1)
    tenant.project.create_disk("web-1", size_bytes=len(data))
    export_name = tenant.project.create_attachment("web-1", "compute1")["export_name"]
    (tmp_path / "disk.xml").write_text(
        find_in_page("nbd.md", "<disk .*?</disk>").replace("vm1", export_name))
    uri = cloud.get_libvirt_uri("compute1")
    domain = libvirt.open(uri).defineXML(f"""
        <domain type='qemu'><name>web</name><memory unit='MiB'>64</memory><os><type>hvm</type></os>
        <devices><disk type='file'><source file='{tmp_path}/old.raw'/>
        <target dev='vda' bus='virtio'/></disk></devices></domain>""")
    domain.createWithFlags(libvirt.VIR_DOMAIN_START_PAUSED)
    try:
        run_program(*find_in_page("moving-a-vm.md", "virsh blockcopy .*?\n").split(), cwd=tmp_path,
                    env={**os.environ, "LIBVIRT_DEFAULT_URI": uri})
        assert export_name in domain.XMLDesc()
    finally:
        domain.destroy()
        domain.undefine()
    with ExportFile(str(cloud.get_gateway_socket("compute1")), export_name) as export_file:
        is_equal = export_file.read() == data
    assert is_equal


def test_evacuation_fences_a_guest_that_still_runs(cloud, tenant, server):
    """It is last, since Nova keeps the source host down until that restarts."""
    write_file(server, "paid")
    source_host = server.get_host()
    update_compute_service(cloud, source_host, {"forced_down": True})
    server.run_action("evacuate", "ACTIVE", {})
    # Nova saves the new host after the status.
    wait_until(lambda: server.get_host() != source_host, "the server had another host")
    assert tenant.list_attached_hosts(server.volume_id) == [(server.get_host(), "valid")]
    assert server.run_command("dd if=/dev/zero of=/dev/vda count=1 bs=4k conv=fsync || echo failed",
                              source_host) == "failed"
    assert server.run_command("cat /ledger") == "paid"
