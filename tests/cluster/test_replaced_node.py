"""A node is replaced under its id while its former process still exists."""

import os
import re
import shutil

from local_cluster import MEBIBYTE, try_reserve_ports, wait_until
from nbd_client import NbdClient, read_export
from test_device_faults import add_device, needs_mounts
from test_node_start import read_start_error


def start_replacement(cluster, port):
    """Runs node 1 from another directory, as on another host."""
    directory = cluster.scratch_directory / "replacement"
    directory.mkdir(exist_ok=True)
    head, table, tail = (cluster.directory / "cluster.toml").read_text().split("[[node]]\n", 2)
    table = re.sub("(?m)^(port|data_directories) = .*\n", "", table)
    table = f'port = {port}\ndata_directories = ["{directory}/data"]\n{table}'
    (directory / "cluster.toml").write_text("[[node]]\n".join((head, table, tail)))
    process = cluster.spawn("replacement", "node", "run", "--cluster", directory, "--id", 1)
    log_path = cluster.scratch_directory / "replacement.log"
    wait_until(lambda: "node_ready" in log_path.read_text(), "the replacement was ready")
    return process


def test_former_process_exits_and_does_not_take_its_id_back(cluster):
    contents = os.urandom(MEBIBYTE)
    former_node = cluster.nodes[1]
    cluster.create_disk("a", len(contents))
    with NbdClient(former_node.address, "a") as client:
        client.write(0, contents)
    former_node.pause()
    former_node.is_killed = True
    port, reservation = wait_until(try_reserve_ports, "a port range was free")
    with reservation:
        replacement = start_replacement(cluster, port)
        former_node.resume()
        assert former_node.has_exited(20)
        assert "another process replaced" in read_start_error(cluster)
        assert read_export(f"127.0.0.1:{port}", "a") == contents

        replacement.kill()
        replacement.wait()
    (former_node.directory / "superseded").unlink()
    cluster.start()
    cluster.wait_until_healthy()


def test_former_host_that_was_off_does_not_evict_its_replacement(cluster):
    contents = os.urandom(MEBIBYTE)
    former_node = cluster.nodes[1]
    cluster.create_disk("a", len(contents))
    with NbdClient(former_node.address, "a") as client:
        client.write(0, contents)
    former_node.kill()
    port, reservation = wait_until(try_reserve_ports, "a port range was free")
    with reservation:
        replacement = start_replacement(cluster, port)
        assert "another process replaced" in read_start_error(cluster)
        cluster.wait_until_healthy()
        assert read_export(f"127.0.0.1:{port}", "a") == contents
        assert replacement.poll() is None

        replacement.kill()
        replacement.wait()
        (former_node.directory / "superseded").unlink()
        cluster.start()

        # The replacement is now the superseded one.
        directory = cluster.scratch_directory / "replacement"
        process = cluster.spawn("returned", "node", "run", "--cluster", directory, "--id", 1)
        assert process.wait(20) == 1
        assert (directory / "data/superseded").exists()
    cluster.wait_until_healthy()
    assert read_export(cluster.nodes[1].address, "a") == contents


def check_former_host_is_refused(cluster):
    port, reservation = wait_until(try_reserve_ports, "a port range was free")
    with reservation:
        replacement = start_replacement(cluster, port)
        former = cluster.spawn("former", "node", "run", "--id", 1)
        wait_until(lambda: former.poll() is not None or replacement.poll() is not None,
                   "one of the two processes had exited")
        assert replacement.poll() is None, "the replacement was evicted"
    return (cluster.scratch_directory / "former.log").read_text()


def test_former_host_does_not_evict_a_replacement_with_a_copy_of_it(cluster):
    cluster.nodes[1].kill()
    shutil.copytree(cluster.nodes[1].directory, cluster.scratch_directory / "replacement/data")
    assert "another process replaced" in check_former_host_is_refused(cluster)


def test_node_starts_after_a_crash_before_it_stored_its_label(cluster):
    """etcd then lists a device id that no directory has."""
    for remove_state in (shutil.rmtree, lambda directory: (directory / "device").unlink()):
        cluster.nodes[1].kill()
        remove_state(cluster.nodes[1].directory)
        cluster.start()
    cluster.nodes[1].kill()
    cluster.start()
    cluster.wait_until_healthy()


@needs_mounts
def test_former_host_without_its_device_does_not_evict_its_replacement(cluster):
    with add_device(cluster, is_first=False) as device:
        cluster.nodes[1].destroy()  # Leaves no state outside the device.
        device.unmount()
        assert "is not mounted" in check_former_host_is_refused(cluster)


def test_label_that_is_briefly_unreadable_does_not_supersede_its_node(cluster):
    path = cluster.nodes[1].directory / "device"
    cluster.nodes[1].kill()
    label = path.read_text()
    path.unlink()
    path.mkdir()  # Reads and writes of it fail.
    assert str(path) in read_start_error(cluster)
    path.rmdir()
    path.write_text(label)
    cluster.start()
    cluster.wait_until_healthy()
