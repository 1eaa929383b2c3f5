"""`node remove` of nodes whose left-out devices hold the last copies of blocks."""

import os
import re
import shutil
import time

from local_cluster import MEBIBYTE, run_program, wait_until
from test_device_faults import enter_mount_namespace, needs_mounts, set_lost_after
from test_node_start import read_start_error, replace_node_setting

pytestmark = needs_mounts


def get_second_directory(cluster, node_id):
    return cluster.scratch_directory / f"second-{node_id}"


def wait_until_repaired(cluster):
    time.sleep(5)  # The status shows a loss only after the next table has recorded it.
    wait_until(lambda: cluster.get_status()["pending_partitions"] == 0, "the repair ended")


def destroy_node(cluster, node_id):
    cluster.nodes[node_id].destroy()
    shutil.rmtree(get_second_directory(cluster, node_id))


def exclude_devices_beside_an_empty_node(cluster, excluded_ids, emptied_ids, has_racks=False):
    enter_mount_namespace()
    config_path = cluster.directory / "cluster.toml"
    text = config_path.read_text()
    for node in cluster.nodes.values():
        node.kill()
        entry = f'"{node.directory.relative_to(cluster.directory)}"'
        new_text = f'[{entry}, "{get_second_directory(cluster, node.id)}"]'
        if has_racks:
            new_text += f'\nfailure_domain = "rack-{node.id % 3}"'
        text = re.sub(re.escape(f"[{entry}]"), new_text, text)
    config_path.write_text(text)
    cluster.start()
    cluster.wait_until_healthy()
    image_path = cluster.scratch_directory / "image.raw"
    image_path.write_bytes(os.urandom(120 * MEBIBYTE))
    cluster.run("image", "import", image_path, "base")
    for node_id in excluded_ids:
        cluster.nodes[node_id].kill()
    for node_id in emptied_ids:
        destroy_node(cluster, node_id)
    directories = [get_second_directory(cluster, node_id) for node_id in excluded_ids]
    for directory in directories:
        run_program("mount", "--bind", "--read-only", directory, directory)
    try:
        cluster.start()
        wait_until_repaired(cluster)
    finally:
        for directory in directories:  # The running nodes continue without them.
            run_program("umount", "--lazy", directory)


def assert_one_removal_is_refused(cluster, node_ids):
    for node_id in node_ids:
        cluster.nodes[node_id].is_killed = True  # A removed node exits.
        result = cluster.run("node", "remove", node_id, check=False)
        if result.returncode != 0 and "without a failed device" in result.stderr:
            return
        result.check_returncode()
        wait_until_repaired(cluster)
    raise AssertionError(f"node_ids={node_ids} were all removed without --force")


def test_drained_nodes_with_left_out_devices_are_not_removed(start_cluster):
    cluster = start_cluster("--nodes", 6, "--no-erasure-coding", thread_count=1)
    exclude_devices_beside_an_empty_node(cluster, (1, 2), (3,))
    for node_id in (1, 2):
        cluster.run("node", "drain", node_id)
    wait_until_repaired(cluster)
    assert_one_removal_is_refused(cluster, (1, 2))


def test_nodes_with_left_out_devices_are_not_removed_after_a_later_loss(start_cluster):
    cluster = start_cluster("--nodes", 6, "--no-erasure-coding", thread_count=1)
    exclude_devices_beside_an_empty_node(cluster, (1, 2), (3,))
    destroy_node(cluster, 3)
    cluster.start()
    wait_until_repaired(cluster)
    assert_one_removal_is_refused(cluster, (1, 2))


def test_nodes_whose_left_out_devices_have_last_fragments_are_not_removed(start_cluster):
    cluster = start_cluster("--nodes", 7, "--erasure-coding", thread_count=1)
    exclude_devices_beside_an_empty_node(cluster, (1, 4), (2,), has_racks=True)
    assert_one_removal_is_refused(cluster, (1, 4))
    cluster.run("node", "drain", 2)  # Its loss still counts.
    wait_until_repaired(cluster)
    assert_one_removal_is_refused(cluster, (1, 4))


def exclude_device_and_drain(cluster, emptied_ids=(3,)):
    """Leaves node 1 stopped, with a left-out device and an empty inventory."""
    exclude_devices_beside_an_empty_node(cluster, (1,), emptied_ids)
    cluster.run("node", "drain", 1)
    wait_until_repaired(cluster)
    cluster.nodes[1].kill()


def test_lost_node_with_a_left_out_device_is_removed_only_by_force(start_cluster):
    cluster = start_cluster("--nodes", 6, "--no-erasure-coding", thread_count=1)
    set_lost_after(cluster, "10s")
    exclude_device_and_drain(cluster, emptied_ids=(2, 3))
    wait_until(lambda: cluster.get_status()["nodes"][0]["state"] == "lost", "node 1 was lost")
    wait_until_repaired(cluster)
    assert_one_removal_is_refused(cluster, (1,))
    cluster.run("node", "remove", 1, "--force")


def test_node_with_a_left_out_device_is_removed_after_the_repair_of_two_losses(start_cluster):
    cluster = start_cluster("--nodes", 6, "--no-erasure-coding", thread_count=1)
    exclude_device_and_drain(cluster)
    cluster.run("node", "remove", 1)
    cluster.wait_until_healthy()
    cluster.run("cluster", "scrub")


def test_store_role_is_dropped_only_after_a_left_out_device_has_returned(start_cluster):
    cluster = start_cluster("--nodes", 6, "--no-erasure-coding", thread_count=1)
    exclude_device_and_drain(cluster)
    replace_node_setting(cluster, "roles", ["server", "log"])
    assert "has left out a failed device" in read_start_error(cluster)

    replace_node_setting(cluster, "roles", ["server", "log", "store"])
    cluster.start()
    wait_until_repaired(cluster)
    cluster.run("node", "drain", 1, "--wait")
    cluster.nodes[1].kill()
    replace_node_setting(cluster, "roles", ["server", "log"])
    cluster.start()


def test_node_is_not_removed_before_its_restored_device_has_been_copied(start_cluster):
    cluster = start_cluster("--nodes", 6, "--no-erasure-coding", thread_count=1)
    exclude_devices_beside_an_empty_node(cluster, (1,), (2, 3))
    time.sleep(10)  # The nodes record the end of the repair in etcd.
    cluster.nodes[1].kill()
    cluster.spawn("restored", "node", "run", "--id", 1)
    log_path = cluster.scratch_directory / "restored.log"
    wait_until(lambda: "event=node_ready" in log_path.read_text(), "node 1 was ready")
    wait_until(lambda: cluster.run("node", "remove", 1, check=False).returncode == 0,
               "node 1 was removed")
    wait_until_repaired(cluster)
    assert "no node has" not in cluster.run("cluster", "scrub", check=False).stderr


def test_node_is_not_removed_before_a_device_that_is_listed_again_has_been_copied(start_cluster):
    cluster = start_cluster("--nodes", 6, "--no-erasure-coding", thread_count=1)
    exclude_devices_beside_an_empty_node(cluster, (1,), (2, 3))
    config_path = cluster.directory / "cluster.toml"
    text = config_path.read_text()
    cluster.nodes[1].kill()
    config_path.write_text(text.replace(f', "{get_second_directory(cluster, 1)}"', ""))
    cluster.start()
    wait_until_repaired(cluster)
    time.sleep(10)  # The nodes record the end of the repair in etcd.
    cluster.nodes[1].kill()
    config_path.write_text(text)
    cluster.spawn("restored", "node", "run", "--id", 1)
    log_path = cluster.scratch_directory / "restored.log"
    wait_until(lambda: "event=node_ready" in log_path.read_text(), "node 1 was ready")
    wait_until(lambda: cluster.run("node", "remove", 1, check=False).returncode == 0,
               "node 1 was removed")
    wait_until_repaired(cluster)
    assert "no node has" not in cluster.run("cluster", "scrub", check=False).stderr


def test_only_dead_node_is_removed_without_force_after_its_rollback(start_cluster):
    cluster = start_cluster("--nodes", 6, "--no-erasure-coding", thread_count=1)
    image_path = cluster.scratch_directory / "image.raw"
    for name in ("first", "second"):
        image_path.write_bytes(os.urandom(8 * MEBIBYTE))
        cluster.run("image", "import", image_path, name)
        if name == "first":
            cluster.nodes[1].copy_directory(cluster.scratch_directory / "backup")
    time.sleep(12)  # Node 1 publishes its write mark.
    cluster.nodes[1].roll_back(cluster.scratch_directory / "backup")
    cluster.nodes[2].pause()  # The repair cannot end without it.
    process = cluster.spawn("restored", "node", "run", "--id", 1)
    log_path = cluster.scratch_directory / "restored.log"
    wait_until(lambda: "event=node_ready" in log_path.read_text(), "node 1 was ready")
    process.kill()
    process.wait()
    cluster.nodes[2].resume()
    time.sleep(10)  # Node 2 reports again.
    result = cluster.run("node", "remove", 1, check=False)
    assert result.returncode == 0, result.stderr
