"""Starts OpenStack's services with Varve registered, since their tables of drivers are fixed.

Each function imports the service first, because that applies eventlet's patches.
"""

import sys


def run_cinder_volume() -> None:
    from cinder.cmd import volume

    from varve.openstack.connector import register_connector
    register_connector()
    sys.argv[0] = "cinder-volume"
    sys.exit(volume.main())


def run_cinder_backup() -> None:
    from cinder.cmd import backup

    from varve.openstack.connector import register_connector
    register_connector()
    sys.argv[0] = "cinder-backup"
    sys.exit(backup.main())


def run_nova_compute() -> None:
    from nova.cmd import compute

    from varve.openstack.nova_driver import register_volume_driver
    register_volume_driver()
    sys.argv[0] = "nova-compute"
    sys.exit(compute.main())
