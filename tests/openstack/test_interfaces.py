"""Checks that need no running service. Cinder and Nova cannot share a process."""

from local_cluster import run_program


def test_driver_implements_cinders_interfaces():
    run_program("python3", "-c", """
from cinder import objects
objects.register_all()
from cinder.interface import (volume_driver, volume_group_driver, volume_snapshot_revert)
from varve.openstack.cinder_driver import VarveDriver
for interface in (volume_driver.VolumeDriverCore, volume_group_driver.VolumeGroupDriver,
                  volume_snapshot_revert.VolumeSnapshotRevertDriver):
    assert issubclass(VarveDriver, interface), interface
assert not VarveDriver.__abstractmethods__
""")


def test_os_brick_creates_the_connector_and_reports_a_missing_gateway():
    output = run_program("python3", "-c", """
from os_brick import exception
from os_brick.initiator.connector import InitiatorConnector
from varve.openstack.connector import register_connector
register_connector()
try:
    InitiatorConnector.factory("varve", None).connect_volume(
        {"socket_path": "/tmp/missing.sock", "export_name": "a"})
except exception.BrickException as error:
    print(error)
""").stdout
    assert "socket_path=/tmp/missing.sock" in output and "No such file" in output


def test_nova_formats_and_parses_the_socket_with_and_without_reconnect():
    run_program("python3", "-c", """
from unittest import mock
from nova import objects
objects.register_all()
from nova.virt.libvirt import config
from varve.openstack import nova_driver
nova_driver.register_volume_driver()
for is_new in (False, True):
    host = mock.Mock(**{"has_min_version.return_value": is_new, "find_secret.return_value": None})
    xml = nova_driver.VarveVolumeDriver(host).get_config(
        {"serial": "1", "data": {"export_name": "p/a+1-2", "socket_path": "/run/n.sock"}},
        {"type": "disk", "dev": "vdb", "bus": "virtio"}).to_xml()
    assert '<host transport="unix" socket="/run/n.sock"/>' in xml, xml
    assert ('<reconnect delay="600"/>' in xml) == is_new, xml
    disk = config.LibvirtConfigGuestDisk()
    disk.parse_str(xml)
    assert disk.to_xml() == xml, disk.to_xml()
""")
