#!/usr/bin/python3
"""Writes a fixture whose etcd records result from faults: write_refill_fixture.py ARCHIVE.tar.xz

It needs root and Debian's package faketime.
"""

import glob
import sys

from etcd_records import read_records
from local_cluster import MEBIBYTE, wait_until
from test_device_faults import LoopDevice, enter_mount_namespace
from test_empty_directories import expect_refusal, restore_directory, start_node, stop_processes
from write_format_fixture import DiskModel, archive_cluster, create_cluster, write_disks

# A host whose clock precedes the fixture's timestamps would refuse them as ambiguous.
CLOCK_OFFSET_HOURS = -24


def set_clock_offset(cluster, offset_hours):
    """Applies to the processes that start later."""
    [library_path] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    cluster.environment |= {"LD_PRELOAD": library_path, "FAKETIME": f"{offset_hours:+}h",
                            "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def wait_for_field(cluster, key_prefix, field_name):
    wait_until(lambda: field_name in read_records(cluster, key_prefix),
               f"key_prefix={key_prefix} had field_name={field_name}", 60)


def write_disks_around_wrong_clocks(cluster):
    """Returns the model of each disk. "verified" is written first, and "skewed" while two of three
    running nodes are an hour behind."""
    models = {name: DiskModel(cluster, name, bytes(MEBIBYTE)) for name in ("verified", "skewed")}
    for name in models:
        cluster.create_disk(name, MEBIBYTE)
    models["verified"].apply_random_requests(2)
    wait_for_field(cluster, "disks/", "last_unattached_epoch")
    for node in cluster.nodes.values():
        node.kill()
    processes = [cluster.spawn("node-1", "node", "run", "--id", 1)]
    set_clock_offset(cluster, CLOCK_OFFSET_HOURS - 1)
    processes += [cluster.spawn(f"node-{node_id}", "node", "run", "--id", node_id)
                  for node_id in (2, 3)]
    set_clock_offset(cluster, CLOCK_OFFSET_HOURS)
    wait_until(lambda: "event=node_ready" in (cluster.scratch_directory / "node-1.log").read_text(),
               "node 1 was ready")
    models["skewed"].apply_random_requests(2)
    processes += [start_node(cluster, node_id)[0] for node_id in (4, 5)]
    wait_for_field(cluster, "clock/errors", "stamped_disks")
    wait_until(lambda: (text := read_records(cluster, "clock/errors")).count("periods {")
               == text.count("is_closed"), "all periods were closed")
    stop_processes(processes)
    cluster.start()
    return models


def start_beside_failed_device(cluster, node_id):
    """Returns the process of a node that has left out an additional, empty data directory."""
    device = LoopDevice(cluster.scratch_directory / "image", cluster.scratch_directory / "device")
    device.mount()
    (device.mount_point / "varve").mkdir()
    device.fail()
    config_path = cluster.directory / "cluster.toml"
    config_text = config_path.read_text()
    config_path.write_text(config_text.replace(
        f'["node-{node_id}"]', f'["node-{node_id}", "{device.mount_point}/varve"]'))
    cluster.nodes[node_id].kill()
    process, _ = start_node(cluster, node_id)
    config_path.write_text(config_text)
    device.unmount()
    wait_for_field(cluster, f"store/holdings/{node_id}", "has_excluded_device")
    return process


def write_fixture(archive_path):
    enter_mount_namespace()
    with create_cluster() as cluster:
        set_clock_offset(cluster, CLOCK_OFFSET_HOURS)
        cluster.start()
        models = write_disks_around_wrong_clocks(cluster)
        cluster.nodes[5].destroy()
        cluster.start()
        cluster.wait_until_healthy()
        models |= write_disks(cluster)
        cluster.wait_until_folded()
        cluster.wait_until_healthy()

        # Nodes 1 and 2 cannot complete their refill without node 3, which is refused.
        for node_id in (1, 2, 3):
            cluster.nodes[node_id].kill()
            (cluster.nodes[node_id].directory / "store").rename(
                cluster.scratch_directory / f"former-{node_id}")
        processes = [start_node(cluster, node_id)[0] for node_id in (1, 2)]
        expect_refusal(cluster)
        restore_directory(cluster, 3, "store")
        processes.append(start_beside_failed_device(cluster, 4))
        wait_for_field(cluster, "store/holdings/1", "losses")
        stop_processes(processes)
        cluster.nodes[5].kill()
        cluster.run("cluster", "down")
        archive_cluster(cluster, models, archive_path)


if __name__ == "__main__":
    write_fixture(sys.argv[1])
