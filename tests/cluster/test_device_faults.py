"""Devices that hang, fail or are not mounted, and a shortage of file descriptors."""

import contextlib
import ctypes
import fcntl
import itertools
import os
import re
import resource
import shutil
import struct
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from local_cluster import MEBIBYTE, TIMEOUT, Node, is_listening, run_program, wait_until
from nbd_client import NbdClient, read_export

# From linux/ext4.h. Afterwards every operation on the file system fails with EIO.
EXT4_IOC_SHUTDOWN = 0x8004587D
CLONE_NEWNS = 0x20000

needs_mounts = pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK),
                                  reason="mounting a loop device needs root")


def enter_mount_namespace():
    """Hides the later mounts of this thread and its children from all other processes.

    A process that creates a mount namespace copies the mounts that it sees, and such a copy keeps a
    failed file system in use after it has been unmounted here.
    """
    assert ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) == 0, ctypes.get_errno()
    run_program("mount", "--make-rprivate", "/")


class LoopDevice:
    def __init__(self, image_path, mount_point, *mkfs_options):
        self.image_path = image_path
        self.mount_point = mount_point
        run_program("mkfs.ext4", "-q", *mkfs_options, image_path, "1G")

    def mount(self):
        self.mount_point.mkdir(exist_ok=True)
        run_program("mount", "-o", "loop", self.image_path, self.mount_point)

    def unmount(self):
        run_program("fsfreeze", "--unfreeze", self.mount_point, check=False)
        run_program("umount", "--lazy", self.mount_point, check=False)

    def fail(self):
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", 1))
        os.close(descriptor)


@contextlib.contextmanager
def add_device(cluster, is_first, has_log_directory=False):
    """Gives node 1 a second data directory on a file system of its own."""
    enter_mount_namespace()
    device = LoopDevice(cluster.scratch_directory / "image", cluster.scratch_directory / "device")
    device.mount()
    try:
        assert device.mount_point.is_mount()
        cluster.nodes[1].destroy()
        config_path = cluster.directory / "cluster.toml"
        old_entry = f'"{cluster.nodes[1].directory.relative_to(cluster.directory)}"'
        entries = [f'"{device.mount_point}/varve"', old_entry][::1 if is_first else -1]
        new_text = f"[{', '.join(entries)}]"
        if has_log_directory:
            new_text += f'\nlog_directory = "{cluster.scratch_directory}/log-device"'
        config_path.write_text(config_path.read_text().replace(f"[{old_entry}]", new_text))
        cluster.start()
        cluster.wait_until_healthy()
        yield device
    finally:
        device.unmount()


def set_lost_after(cluster, duration):
    config_path = cluster.directory / "cluster.toml"
    config_path.write_text(
        re.sub(r"(?m)^lost_after.*", f'lost_after = "{duration}"', config_path.read_text()))
    for node in cluster.nodes.values():
        node.kill()
    cluster.start()


def write_new_disk(cluster, name):
    contents = os.urandom(24 * MEBIBYTE)
    cluster.create_disk(name, len(contents))
    with NbdClient(cluster.nodes[2].address, name) as client:
        for offset in range(0, len(contents), 65536):
            client.write(offset, contents[offset:offset + 65536])
    return contents


def wait_for_reason(cluster, text):
    def has_reason():
        status = cluster.get_status()
        return status["health"] == "degraded" and any(
            text in reason for reason in status["wait_reasons"])
    wait_until(has_reason, f"the status said: {text}")


def wait_for_repair_without_log(cluster):
    def has_only_device_reasons():
        reasons = cluster.get_status()["wait_reasons"]
        return len(reasons) == 2 and "is not used" in reasons[0] and "4 log nodes" in reasons[1]
    wait_until(has_only_device_reasons, "the repair ended")


@needs_mounts
def test_frozen_device_is_named_and_avoided(cluster):
    with add_device(cluster, is_first=True) as device:
        run_program("fsfreeze", "--freeze", device.mount_point)
        reason = f"the device of '{device.mount_point}/varve' is stalled"
        wait_for_reason(cluster, f"node 1: {reason}")
        code, body = cluster.nodes[1].fetch_page("/health")
        assert code == 503 and reason in body
        contents = write_new_disk(cluster, "a")
        run_program("fsfreeze", "--unfreeze", device.mount_point)
        cluster.wait_until_healthy()
        assert read_export(cluster.nodes[1].address, "a") == contents


@needs_mounts
def test_node_starts_without_a_frozen_log_device_and_takes_it_back(cluster):
    with add_device(cluster, is_first=True) as device:
        contents = write_new_disk(cluster, "a")
        cluster.nodes[1].kill()
        run_program("fsfreeze", "--freeze", device.mount_point)
        cluster.spawn("restarted", "node", "run", "--id", 1)
        wait_for_reason(cluster, "is not used: a write has been pending for 30 s")
        wait_for_repair_without_log(cluster)
        assert read_export(cluster.nodes[1].address, "a") == contents
        run_program("fsfreeze", "--unfreeze", device.mount_point)
        cluster.wait_until_healthy()


@needs_mounts
@pytest.mark.parametrize("has_log", [False, True])
def test_device_that_stalls_in_a_running_node_is_left_out(cluster, has_log):
    set_lost_after(cluster, "10s")
    with add_device(cluster, is_first=has_log) as device:
        contents = {"a": write_new_disk(cluster, "a")}
        stalled_process = cluster.nodes[1]
        stalled_process.is_killed = True  # By its successor.
        run_program("fsfreeze", "--freeze", device.mount_point)

        def find_outcome():
            return re.search("is not used|node 1 (is|responds, but still counts as) lost",
                             "; ".join(cluster.get_status()["wait_reasons"]))
        assert wait_until(find_outcome, "the device or its node was given up")[0] == "is not used"
        wait_until(lambda: is_listening(stalled_process.address), "the successor served")
        contents["b"] = write_new_disk(cluster, "b")
        assert read_export(stalled_process.address, "a") == contents["a"]
        assert not stalled_process.has_exited()

        run_program("fsfreeze", "--unfreeze", device.mount_point)
        assert stalled_process.has_exited(TIMEOUT)
        if not has_log:  # Otherwise the successor takes the device back by itself.
            Node(cluster.get_status()["nodes"][0]).kill()
            cluster.start()
        cluster.wait_until_healthy()
        assert {name: read_export(stalled_process.address, name) for name in contents} == contents


@needs_mounts
def test_unmounted_device_is_left_out_and_only_a_replacement_is_refilled(cluster):
    with add_device(cluster, is_first=False) as device:
        cluster.nodes[1].kill()
        shutil.rmtree(device.mount_point / "varve")
        device.unmount()
        process = cluster.spawn("unmounted", "node", "run", "--id", 1)
        wait_for_reason(cluster, f"node 1: the device of '{device.mount_point}/varve' is not mount")
        wait_until(lambda: len(cluster.get_status()["wait_reasons"]) == 1, "the repair ended")
        assert process.poll() is None and not any(device.mount_point.iterdir())
        process.kill()
        process.wait()
        device.mount()
        cluster.start()
        cluster.wait_until_healthy()


@needs_mounts
def test_node_waits_for_a_late_mount(cluster):
    with add_device(cluster, is_first=False) as device:
        cluster.nodes[1].kill()
        run_program("umount", device.mount_point)
        process = cluster.spawn("restarted", "node", "run", "--id", 1)
        log_path = cluster.scratch_directory / "restarted.log"
        wait_until(lambda: "event=waiting_for_mounts" in log_path.read_text(), "the node waited")
        device.mount()
        cluster.wait_until_healthy()
        assert process.poll() is None and "has been replaced" not in log_path.read_text()


@needs_mounts
def test_failed_device_takes_only_its_own_data_out_of_service(cluster):
    # Otherwise a sweep during the test can let a compaction replace a pack of the intact device.
    config_path = cluster.directory / "cluster.toml"
    config_text = re.sub(r"(?m)^gc_interval.*\n", "", config_path.read_text())
    config_path.write_text(f'gc_interval = "0"\n{config_text}')
    for node in cluster.nodes.values():
        node.kill()
    cluster.start()
    with add_device(cluster, is_first=False) as device:
        contents = write_new_disk(cluster, "a")
        cluster.run("cluster", "gc")
        # A restart deletes the empty pack that the store has created in advance.
        packs = {path: path.stat().st_ino for path in cluster.nodes[1].directory.glob("*/pack-*")
                 if path.stat().st_size > 0}
        assert packs
        device.fail()
        wait_for_reason(cluster, f"node 1: the device of '{device.mount_point}/varve' has failed")
        wait_for_reason(cluster, "is not used")
        wait_for_reason(cluster, "remount it and restart the node")
        wait_until(lambda: len(cluster.get_status()["wait_reasons"]) == 1, "the repair ended")
        assert all(path.stat().st_ino == inode for path, inode in packs.items())

        cluster.nodes[1].kill()
        device.unmount()
        device.mount()
        cluster.start()
        cluster.wait_until_healthy()
        assert read_export(cluster.nodes[1].address, "a") == contents


@needs_mounts
def test_device_with_large_sectors_is_refused_with_the_cause(cluster):
    enter_mount_namespace()
    image_path = cluster.scratch_directory / "image"
    run_program("truncate", "-s", "1G", image_path)
    result = run_program("losetup", "--find", "--show", "--sector-size", 16384, image_path,
                         check=False)
    if result.returncode != 0:
        pytest.skip("the kernel has no loop devices with sectors above the page size")
    with contextlib.ExitStack() as stack:
        device_path = result.stdout.strip()
        stack.callback(run_program, "losetup", "--detach", device_path)
        run_program("mkfs.ext4", "-q", "-F", "-b", 16384, device_path)
        node = cluster.nodes[1]
        node.kill()
        contents = shutil.copytree(node.directory, cluster.scratch_directory / "copy")
        if run_program("mount", device_path, node.directory, check=False).returncode != 0:
            pytest.skip("the kernel's ext4 has no blocks above the page size")
        stack.callback(run_program, "umount", "--lazy", node.directory)
        shutil.copytree(contents, node.directory, dirs_exist_ok=True)
        result = cluster.run("node", "run", "--id", 1, check=False)
        assert result.returncode == 1 and "has sectors of 16384 bytes" in result.stderr


@needs_mounts
def test_failed_first_device_is_left_out(cluster):
    with add_device(cluster, is_first=True, has_log_directory=True) as device:
        contents = write_new_disk(cluster, "a")
        device.fail()
        wait_for_reason(cluster, "is not used")
        wait_until(lambda: len(cluster.get_status()["wait_reasons"]) == 1, "the repair ended")
        assert read_export(cluster.nodes[1].address, "a") == contents


@needs_mounts
def test_failed_device_of_the_log_is_left_out_until_it_works_again(cluster):
    with add_device(cluster, is_first=True) as device:
        contents = write_new_disk(cluster, "a")
        device.fail()
        wait_for_reason(cluster, "is not used")
        wait_for_repair_without_log(cluster)
        assert not list(cluster.directory.glob("node-1/log/*"))
        assert read_export(cluster.nodes[1].address, "a") == contents

        device.unmount()
        device.mount()
        cluster.wait_until_healthy()
        assert read_export(cluster.nodes[1].address, "a") == contents


@needs_mounts
def test_short_failure_of_two_log_devices_beside_one_rollback_loses_no_write(cluster):
    enter_mount_namespace()
    config_path = cluster.directory / "cluster.toml"
    config_path.write_text(re.sub(r'"node-([12])"\]', r'"node-\1", "node-\1-second"]',
                                  config_path.read_text()))
    set_lost_after(cluster, "1h")
    cluster.wait_until_healthy()
    cluster.create_disk("a", MEBIBYTE)
    nodes, snapshot_path = cluster.nodes, cluster.scratch_directory / "snapshot"
    with NbdClient(nodes[1].address, "a") as client:
        client.write(0, b"old" * 512)
        for node_id in (4, 5):
            nodes[node_id].pause()
        nodes[3].copy_directory(snapshot_path)
        client.write(0, b"new" * 512)
        for node in nodes.values():
            node.kill()
    nodes[3].roll_back(snapshot_path)

    with contextlib.ExitStack() as read_only_mounts:
        for directory in (nodes[1].directory, nodes[2].directory):
            run_program("mount", "--bind", "-o", "ro", directory, directory)
            read_only_mounts.callback(run_program, "umount", "--lazy", directory)
        processes = [cluster.spawn(f"restarted-{node_id}", "node", "run", "--id", node_id)
                     for node_id in nodes]
        time.sleep(15)  # A recovery that does not wait for nodes 1 and 2 ends within this time.
        for process in processes[:2]:
            process.kill()
            process.wait()
    cluster.start()
    assert read_export(cluster.nodes[3].address, "a")[:3] == b"new"


@needs_mounts
@pytest.mark.parametrize("has_log_directory", [False, True])
def test_log_of_a_node_that_restarts_on_its_failed_device_becomes_lost(cluster, has_log_directory):
    enter_mount_namespace()
    set_lost_after(cluster, "10s")
    with contextlib.ExitStack() as stack:
        image = stack.enter_context(open(os.memfd_create("image", os.MFD_ALLOW_SEALING), "rb"))
        # Without a journal, the file system stays writable after its device has failed a write.
        device = LoopDevice(f"/proc/{os.getpid()}/fd/{image.fileno()}",
                            cluster.scratch_directory / "device", "-O", "^has_journal")
        device.mount()
        stack.callback(device.unmount)
        cluster.nodes[1].destroy()
        config_path = cluster.directory / "cluster.toml"
        directory = f'"{device.mount_point}/varve"'
        config_path.write_text(config_path.read_text().replace(
            '["node-1"]',
            f'["node-1"]\nlog_directory = {directory}' if has_log_directory else f"[{directory}]"))
        cluster.start()
        cluster.wait_until_healthy()
        cluster.nodes[1].kill()
        fcntl.fcntl(image, fcntl.F_ADD_SEALS, fcntl.F_SEAL_WRITE)

        def restart_and_check_loss():
            assert cluster.spawn("restarted", "node", "run", "--id", 1).wait(TIMEOUT) == 1
            log_text = (cluster.scratch_directory / "restarted.log").read_text()
            assert "Input/output error" in log_text and "event=node_starting" not in log_text
            return any(node["id"] == 1 and node["state"] == "lost"
                       for node in cluster.get_status()["nodes"])

        def restart_and_check_loss_of_log():
            process = cluster.spawn("restarted", "node", "run", "--id", 1)
            wait_for_reason(cluster, "has failed and is not used")
            process.kill()
            process.wait()
            log_paths = [*cluster.directory.glob("logs/node-*.log"),
                         cluster.scratch_directory / "restarted.log"]
            return any("event=log_state node_id=1 is_lost=true" in path.read_text()
                       for path in log_paths)
        wait_until(restart_and_check_loss_of_log if has_log_directory else restart_and_check_loss,
                   "node 1 or its log was lost")


@needs_mounts
def test_node_starts_on_a_log_device_without_space_for_the_probe(cluster):
    with add_device(cluster, is_first=True) as device:
        cluster.nodes[1].kill()
        (device.mount_point / "varve/probe").unlink(missing_ok=True)
        with open(device.mount_point / "filler", "wb") as filler:
            for size_bytes in (MEBIBYTE, 4096):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(filler.fileno(), filler.seek(0, os.SEEK_END), size_bytes)
            with pytest.raises(OSError, match="No space left"):
                os.write(filler.fileno(), b"x")
        process = cluster.spawn("restarted", "node", "run", "--id", 1)
        log_path = cluster.scratch_directory / "restarted.log"
        wait_until(lambda: process.poll() or "event=node_ready" in log_path.read_text(),
                   "the node exited or was ready")
        assert process.poll() is None and "event=device_excluded" not in log_path.read_text()


@needs_mounts
def test_node_starts_with_a_corrupt_probe_file(cluster):
    with add_device(cluster, is_first=True) as device:
        cluster.nodes[1].kill()
        run_program("umount", device.mount_point)
        # This clears the extent header, so every lookup of that file fails with EUCLEAN.
        run_program("debugfs", "-w", "-R", "set_inode_field /varve/probe block[0] 0",
                    device.image_path)
        device.mount()
        process = cluster.spawn("restarted", "node", "run", "--id", 1)
        log_path = cluster.scratch_directory / "restarted.log"
        wait_until(lambda: process.poll() or "event=node_ready" in log_path.read_text(),
                   "the node exited or was ready")
        assert process.poll() is None
        wait_until(lambda: re.search("event=(probe_file_unusable|device_probe_failed)",
                                     log_path.read_text()), "the node had probed its device")
        assert "event=device_probe_failed" not in log_path.read_text()
        cluster.wait_until_healthy()


@needs_mounts
def test_node_starts_with_a_corrupt_probe_file_on_a_device_without_free_inodes(cluster):
    with add_device(cluster, is_first=False) as device:
        cluster.nodes[1].kill()
        run_program("umount", device.mount_point)
        run_program("debugfs", "-w", "-R", "set_inode_field /varve/probe block[0] 0",
                    device.image_path)
        device.mount()
        with pytest.raises(OSError, match="No space left"):
            for index in itertools.count():
                (device.mount_point / f"filler-{index}").touch()
        process = cluster.spawn("restarted", "node", "run", "--id", 1)
        log_path = cluster.scratch_directory / "restarted.log"
        wait_until(lambda: process.poll() or "event=node_starting" in log_path.read_text(),
                   "the node exited or had selected its devices")
        assert "event=device_excluded" not in log_path.read_text()
        assert "event=node_starting" in log_path.read_text()


@needs_mounts
@pytest.mark.parametrize("file_name", ["lock", "device"])
def test_second_device_with_two_corrupt_inodes_is_left_out(cluster, file_name):
    with add_device(cluster, is_first=False) as device:
        cluster.nodes[1].kill()
        run_program("umount", device.mount_point)
        for name in ("probe", file_name):
            run_program("debugfs", "-w", "-R", f"set_inode_field /varve/{name} block[0] 0",
                        device.image_path)
        device.mount()
        process = cluster.spawn("restarted", "node", "run", "--id", 1)
        log_path = cluster.scratch_directory / "restarted.log"
        wait_until(lambda: process.poll() or "event=node_ready" in log_path.read_text(),
                   "the node exited or was ready")
        assert process.poll() is None
        assert "event=device_excluded" in log_path.read_text()


def test_writes_complete_while_descriptors_have_run_out(cluster):
    cluster.create_disk("a", MEBIBYTE)
    node = cluster.nodes[1]
    with NbdClient(node.address, "a") as client, ThreadPoolExecutor() as pool:
        client.write(0, os.urandom(4096))
        limits = resource.prlimit(node.pid, resource.RLIMIT_NOFILE)
        resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        # Without these restarts, only some runs need a new connection.
        for node_id in (2, 3, 4):
            cluster.nodes[node_id].kill()
            cluster.spawn(f"restarted-{node_id}", "node", "run", "--id", node_id)
        write = pool.submit(client.write, 0, os.urandom(4096))
        is_answered = bool(wait([write], timeout=10).done)
        resource.prlimit(node.pid, resource.RLIMIT_NOFILE, limits)
    assert is_answered and not write.exception()


def test_roles_work_again_after_descriptors_have_run_out(cluster):
    contents = os.urandom(24 * MEBIBYTE)
    cluster.create_disk("a", len(contents))
    node = cluster.nodes[1]
    log_path = cluster.directory / "logs/node-1.log"
    wait_until((node.directory / "probe").exists, "the node had opened its probe file")

    def write_contents():
        for offset in range(0, len(contents), 65536):
            client.write(offset, contents[offset:offset + 65536])

    with NbdClient(node.address, "a") as client, ThreadPoolExecutor() as pool:
        client.write(0, contents[:4096])
        limits = resource.prlimit(node.pid, resource.RLIMIT_NOFILE)
        resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        # The node's log and store need new files. Its own writes may wait for a new connection.
        writes = pool.submit(write_contents)
        wait_until(lambda: any("path=" in line and "Too many open files" in line
                               for line in log_path.read_text().splitlines()), "an open failed")
        resource.prlimit(node.pid, resource.RLIMIT_NOFILE, limits)
        writes.result()
    cluster.wait_until_healthy()
    assert node.fetch_page("/health")[0] == 200
    assert log_path.read_text().count("event=node_starting") == 1
    assert read_export(node.address, "a") == contents
