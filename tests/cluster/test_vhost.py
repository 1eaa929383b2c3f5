"""The gateway serves named attachments by vhost-user-blk."""

import contextlib
import json
import os
import random
import select
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from guest import Guest, GuestFiles
from local_cluster import MEBIBYTE, TIMEOUT, connect_socket, run_program, wait_until
from nbd_client import read_export
from test_gateway_restart import count_descriptors, list_keeper_pids, restart_gateway
from test_guest import HASH_FILES, WRITE_FILES
from vhost_client import (DISCARD, FLUSH, GET_ID, HAS_NEXT, IO_ERROR, IS_WRITABLE, MAX_DATA_SIZE,
                          OK, PAGE_SIZE, READ, SLOT_COUNT, UNSUPPORTED, WRITE, WRITE_ZEROES,
                          VhostClient)

DISK_SIZE = 16 * MEBIBYTE


def add_socket(cluster, gateway_path, disk_name="vm", *attach_arguments):
    """Returns the export name and the socket's path."""
    name = cluster.run_json("disk", "attach", disk_name, "--host", "host",
                            *attach_arguments)["export_name"]
    return name, cluster.run_json("vhost", "add", name, "--gateway", gateway_path)["socket_path"]


@pytest.fixture
def gateway_path(cluster):
    cluster.create_disk("vm", DISK_SIZE)
    return cluster.start_gateway()


def reconnect(client):
    def try_reconnect():
        client.socket.close()
        try:
            client.connect()
            client.start()
        except (ConnectionError, FileNotFoundError):  # A starting gateway replaces the socket.
            return False
        return True

    wait_until(try_reconnect, "the gateway had accepted the hypervisor")


def run_monitor_command(socket_path, name):
    with connect_socket(f"{socket_path}.qmp") as monitor, monitor.makefile("rw") as stream:
        for command in ("qmp_capabilities", name):
            print(json.dumps({"execute": command}), file=stream, flush=True)
            assert next(line for line in stream if line.startswith(('{"return"', '{"error"'))
                        ).startswith('{"return"')


def test_every_command_and_its_errors(cluster, gateway_path):
    _, path = add_socket(cluster, gateway_path)
    data = os.urandom(MAX_DATA_SIZE)
    with VhostClient(path) as client:
        assert client.size_bytes == DISK_SIZE
        client.write(512, data)
        assert client.read(512, len(data)) == data
        assert client.execute(FLUSH)[0] == OK
        for command, sector in [(DISCARD, 8), (WRITE_ZEROES, 17)]:
            assert client.execute(command, data=struct.pack("<QII", sector, 8, 0))[0] == OK
        expected = bytearray(bytes(512) + data).ljust(DISK_SIZE, b"\0")
        expected[4096:8192] = expected[8704:12800] = bytes(4096)
        assert client.read(0, 16384) == expected[:16384]
        disk_id = os.path.basename(path).split("-")[0]
        assert client.execute(GET_ID, read_size=20) == (OK, disk_id.encode() + bytes(4))

        assert client.execute(WRITE, DISK_SIZE - 512, bytes(1024))[0] == IO_ERROR
        assert client.execute(READ, 2**64 * 512 - 512, read_size=1024)[0] == IO_ERROR
        assert client.execute(WRITE, 0, bytes(100))[0] == IO_ERROR
        assert client.execute(DISCARD, data=struct.pack("<QII", 0, 8, 1))[0] == UNSUPPORTED
        assert client.execute(99)[0] == UNSUPPORTED
    assert [entry["op"] for entry in cluster.read_log("vm")] == ["write", "trim", "write_zeroes"]
    assert read_export(gateway_path, "vm@now") == expected


def test_each_write_is_applied_once_across_crashes(cluster, gateway_path):
    _, path = add_socket(cluster, gateway_path)
    block_count = DISK_SIZE // MAX_DATA_SIZE
    expected = bytearray(DISK_SIZE)
    pending = {}
    write_count = 0

    def inject_faults():
        for index in range(20):
            time.sleep(random.uniform(0.1, 0.3))
            if index == 10:
                cluster.get_owner("vm").kill()
            restart_gateway(cluster, gateway_path)

    def submit_request(queue):
        nonlocal write_count
        busy_offsets = {offset for offset, _ in pending.values()}
        offset = random.choice([index * MAX_DATA_SIZE for index in range(block_count)
                                if index * MAX_DATA_SIZE not in busy_offsets])
        size = random.choice([512, 4096, 4096, 65536])
        if random.random() < 0.3:
            slot = queue.submit(READ, offset, read_size=size)
            pending[queue, slot] = offset, expected[offset:offset + size]
        else:
            expected[offset:offset + size] = os.urandom(size)
            slot = queue.submit(WRITE, offset, expected[offset:offset + size])
            pending[queue, slot] = offset, b""
            write_count += 1

    with VhostClient(path, queue_count=3) as client:
        injector = threading.Thread(target=inject_faults)
        injector.start()
        try:
            while injector.is_alive() or pending:
                for queue in client.queues:
                    while injector.is_alive() and len(queue.pending_sizes) < SLOT_COUNT // 4:
                        submit_request(queue)
                try:
                    for queue, slot, status, data in client.wait_for_completions():
                        assert (status, data) == (OK, pending.pop((queue, slot))[1])
                except ConnectionError:
                    reconnect(client)
        finally:
            injector.join()
    assert cluster.get_disk_info("vm")["last_sequence"] == write_count
    assert read_export(gateway_path, "vm@now") == expected


def test_stopped_device_continues_if_the_keeper_replies_at_once(cluster, gateway_path):
    name, path = add_socket(cluster, gateway_path)
    with VhostClient(path) as client:
        keeper_pid = list_keeper_pids(cluster)[0]
        wait_until(lambda: count_descriptors(keeper_pid) >= 6, "the keeper held the hypervisor")
        client.stop()
        cluster.run("vhost", "add", name, "--gateway", gateway_path)  # The stop is then recorded.
        cluster.gateways[gateway_path].kill()
        cluster.gateways[gateway_path].wait()
        # On one processor, a real-time keeper preempts the gateway that connects to it.
        processor = min(os.sched_getaffinity(0))
        os.sched_setaffinity(keeper_pid, {processor})
        with contextlib.suppress(PermissionError):
            os.sched_setscheduler(keeper_pid, os.SCHED_FIFO, os.sched_param(1))
        cluster.spawn("next-gateway", "gateway", "--listen", gateway_path,
                      command_prefix=("taskset", "--cpu-list", str(processor)))
        client.start()
        client.write(0, bytes(512))


def test_dirty_log_has_every_changed_page(cluster, gateway_path):
    _, path = add_socket(cluster, gateway_path)
    with VhostClient(path, queue_count=2) as client:
        client.write(0, os.urandom(MAX_DATA_SIZE))
        assert client.stop() == [1, 0]
        client.start(is_logged=True)  # A failed migration leaves a log that nobody reads.
        client.stop()
        for queue in client.queues:
            queue.submit(READ, 512, read_size=MAX_DATA_SIZE - 512)
            queue.submit(WRITE, MEBIBYTE, bytes(4096))
            queue.submit(GET_ID, read_size=20)
        before = client.memory[:]
        log = client.start(is_logged=True)
        while any(queue.pending_sizes for queue in client.queues):
            client.wait_for_completions()
        assert client.stop() == [4, 3]
        pages = range(len(before) // PAGE_SIZE)
        changed_pages = {page for page in pages
                         if before[page * PAGE_SIZE:(page + 1) * PAGE_SIZE] !=
                         client.memory[page * PAGE_SIZE:(page + 1) * PAGE_SIZE]}
        assert len(changed_pages) > 2 * MAX_DATA_SIZE // PAGE_SIZE
        assert {page for page in pages if log[page // 8] >> page % 8 & 1} == changed_pages


def test_migration_drains_the_source_and_then_fences_it(cluster, gateway_path):
    source_name, source_path = add_socket(cluster, gateway_path)
    _, destination_path = add_socket(cluster, cluster.start_gateway(), "vm", "--migrate")
    with VhostClient(source_path) as source, VhostClient(destination_path) as destination:
        source.write(0, b"a" * 4096)
        for _ in range(SLOT_COUNT):
            source.queues[0].submit(WRITE, 0, b"b" * 4096)
        source.set_memory_table()
        (next_index,) = source.stop()
        assert [status for _, status, _ in source.queues[0].take_completions()] == [OK] * (
            next_index - 1)
        assert cluster.get_disk_info("vm")["last_sequence"] == next_index
        destination.write(0, b"c" * 4096)

        source.start()
        source.queues[0].submit(WRITE, 0, b"d" * 4096)
        while source.queues[0].pending_sizes:
            assert {result[2] for result in source.wait_for_completions()} == {IO_ERROR}
        assert destination.read(0, 4096) == b"c" * 4096
    with pytest.raises(ConnectionError):
        VhostClient(source_path)
    assert "fenced" in cluster.run("vhost", "add", source_name, "--gateway", gateway_path,
                                   check=False).stderr


def test_broken_queue_harms_only_itself(cluster, gateway_path):
    cluster.create_disk("other", DISK_SIZE)
    chains = [[(0, 16, HAS_NEXT), (2**64 - 8, 512, HAS_NEXT), (16, 1, IS_WRITABLE)],
              [(0, 16, HAS_NEXT)] * 128,
              [(0, 16, 0)]]
    with (VhostClient(add_socket(cluster, gateway_path)[1], 1 + len(chains)) as client,
          VhostClient(add_socket(cluster, gateway_path, "other")[1]) as other):
        for queue, chain in zip(client.queues[1:], chains):
            queue.publish(0, chain)
            assert select.select([queue.error], [], [], TIMEOUT)[0]
        for guest in (client, other):
            guest.write(0, b"a" * 512)
            assert guest.read(0, 512) == b"a" * 512
        assert client.stop() == [2, 0, 0, 0]


def test_write_waits_while_the_cluster_is_full(start_cluster):
    cluster = start_cluster("--node-capacity", 256 * MEBIBYTE)
    gateway_path = cluster.start_gateway()
    for name in ("vm", "filler"):
        cluster.create_disk(name, DISK_SIZE)

    def has_refusal():
        return any("has failed" in path.read_text()
                   for path in cluster.scratch_directory.glob("gateway-*.log"))

    with VhostClient(add_socket(cluster, gateway_path, "filler")[1]) as filler:
        queue = filler.queues[0]
        while not has_refusal():
            while len(queue.pending_sizes) < SLOT_COUNT:
                queue.submit(WRITE, random.randrange(64) * MAX_DATA_SIZE, os.urandom(MAX_DATA_SIZE))
            time.sleep(0.01)
            assert all(status == OK for _, status, _ in queue.take_completions())
    with VhostClient(add_socket(cluster, gateway_path)[1]) as client:
        data = os.urandom(MAX_DATA_SIZE)
        client.queues[0].submit(WRITE, 0, data)
        cluster.run("disk", "delete", "filler", "--force")
        cluster.run("disk", "purge", "filler", "--yes")
        cluster.run("cluster", "gc")
        assert [result[2] for result in client.wait_for_completions()] == [OK]
        assert client.read(0, len(data)) == data
    assert cluster.get_disk_info("vm")["last_sequence"] == 1


def test_commands_manage_sockets(cluster, gateway_path):
    def run_vhost(*arguments, gateway=gateway_path):
        return cluster.run("vhost", *arguments, "--gateway", gateway, check=False)

    name, path = add_socket(cluster, gateway_path)
    assert run_vhost("add", name).stdout == f"{path}\n"
    assert "varve disk attach" in run_vhost("add", "vm").stderr
    assert "Unix socket" in run_vhost("add", name, gateway="127.0.0.1:1").stderr
    restart_gateway(cluster, gateway_path)
    assert cluster.run_json("vhost", "list", "--gateway", gateway_path) == {
        "sockets": [{"export_name": name, "socket_path": path}]}
    run_vhost("add", name)  # The gateway has started its sockets before it responds.
    with VhostClient(path) as client:
        client.write(0, b"a" * 512)
        with pytest.raises(ConnectionError):
            VhostClient(path)
        assert "a hypervisor is connected" in run_vhost("remove", name).stderr
    assert run_vhost("remove", name).returncode == 0
    assert os.listdir(os.path.dirname(path)) == []
    cluster.run("disk", "detach", name)  # The closed connection has left no writer.


@contextlib.contextmanager
def boot_guest(cluster):
    """Yields the guest, and the sockets of its gateway and of its disk."""
    files = GuestFiles(cluster.scratch_directory)
    cluster.run("image", "import", files.root_image_path, "golden")
    cluster.run("disk", "create", "vm", "--from", "golden")
    gateway_path = cluster.start_gateway()
    _, path = add_socket(cluster, gateway_path)
    with Guest(files, path) as guest:
        guest.finish_command()
        yield guest, gateway_path, path


def pause_guest(cluster, gateway_path, path):
    """Returns once the gateway has recorded the stop, which follows its reply."""
    def is_stop_recorded():
        for file in Path(f"/proc/{cluster.gateways[gateway_path].pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if "varve-device" in os.readlink(file):
                    return file.read_text().startswith("varve-device-1:s")
        return False

    run_monitor_command(path, "stop")
    wait_until(is_stop_recorded, "the gateway had recorded the stop")


def grow_disk(cluster, guest, gateway_path):
    cluster.run("disk", "resize", "vm", "--size", 256 * MEBIBYTE)
    cluster.run("disk", "reconnect", "vm", "--gateway", gateway_path)
    wait_until(lambda: guest.run_command("cat /sys/block/vda/size")[-1] == str(256 * 2048),
               "the guest had the new size")


def test_guest_outlasts_restarts_during_and_after_its_pause(cluster):
    with boot_guest(cluster) as (guest, gateway_path, path):
        pause_guest(cluster, gateway_path, path)
        for _ in range(2):
            restart_gateway(cluster, gateway_path)
        run_monitor_command(path, "cont")
        guest.run_command("echo data > /file; sync")
        restart_gateway(cluster, gateway_path)
        guest.run_command("echo more >> /file; sync")
        guest.shut_down()


def test_guest_that_is_resumed_while_its_gateway_is_down_continues_and_grows(cluster):
    with boot_guest(cluster) as (guest, gateway_path, path), ThreadPoolExecutor() as executor:
        pause_guest(cluster, gateway_path, path)
        cluster.gateways[gateway_path].kill()
        cluster.gateways[gateway_path].wait()
        sequence = cluster.get_disk_info("vm")["last_sequence"]
        resumption = executor.submit(run_monitor_command, path, "cont")
        time.sleep(2)  # The monitor awaits the next gateway, and does not show it.
        restart_gateway(cluster, gateway_path)
        resumption.result()
        guest.run_command("echo data > /file; sync; mkdir /sys; mount -t sysfs sysfs /sys")
        assert cluster.get_disk_info("vm")["last_sequence"] > sequence
        grow_disk(cluster, guest, gateway_path)


def test_guest_outlasts_crashes_and_sees_its_disk_grow(cluster):
    with boot_guest(cluster) as (guest, gateway_path, _):
        guest.run_command("mkdir /sys; mount -t sysfs sysfs /sys")
        assert guest.run_command("ls -1 /sys/block/vda/mq | cat") == ["0", "1"]
        guest.start_command(WRITE_FILES)
        for count in (10, 20, 30):
            guest.read_until(f"wrote={count}")
            restart_gateway(cluster, gateway_path)
        guest.read_until("wrote=40")
        cluster.get_owner("vm").kill()
        guest.run_command("stop")
        expected_hashes = guest.run_command("sha256sum /data/*")
        assert guest.run_command(HASH_FILES) == expected_hashes

        grow_disk(cluster, guest, gateway_path)
        guest.run_command("dd if=/bin/busybox of=/dev/vda bs=1M seek=255 count=1 conv=fsync; "
                          "rm /data/*; sync; fstrim /")
        guest.shut_down()
    export_path = cluster.scratch_directory / "vm.img"
    cluster.run("disk", "export", "vm", export_path)
    run_program("/sbin/e2fsck", "-f", "-n", export_path)
    with open("/bin/busybox", "rb") as program:
        assert export_path.read_bytes()[255 * MEBIBYTE:] == program.read(MEBIBYTE)
    assert "trim" in {entry["op"] for entry in cluster.read_log("vm")}
