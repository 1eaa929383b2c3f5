"""`varve backup` with a real S3 server: the bucket and the key restore into an empty cluster."""

import json
import os
import random
import re
import shutil
import struct
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest

from guest import Guest, GuestFiles
from local_cluster import BINARY, MEBIBYTE, REPOSITORY, TIMEOUT, LocalCluster, run_program
from local_cluster import is_listening, wait_until
from nbd_client import NbdClient, read_export
from s3_server import S3Server
from secured_cluster import SecuredCluster
from test_durability import kill_all_nodes
from test_etcd_recovery import force_recovery, lose_etcd, start_hosts
from test_missing_objects import damage_every_copy, write_disk
from workload import Workload, stop_and_verify, wait_for_progress

DISK_SIZE = 8 * MEBIBYTE + 512


def change_disk(cluster, name, seed):
    """Returns the contents afterwards."""
    generator = random.Random(seed)
    with NbdClient(cluster.nodes[1].address, name) as client:
        for _ in range(40):
            length = generator.choice([1, 512, 4096, 70000, MEBIBYTE])
            data = generator.choice([generator.randbytes(length), bytes(length), b"x" * length])
            client.write(generator.randrange(DISK_SIZE - length), data)
        client.write(DISK_SIZE - 8, generator.randbytes(8))
        return client.read_all()


def wait_until_saved(cluster, config, *names):
    expected = {(name, cluster.get_disk_info(name)["last_sequence"]) for name in names}
    wait_until(lambda: expected <= {(point["name"], point["sequence"])
                                    for point in cluster.run_json("backup", "list", config)},
               f"{expected} were saved")


def read_disk(cluster, name):
    return read_export(cluster.nodes[1].address, name)


def make_cluster():
    return LocalCluster("--threads", 1)


def test_every_point_restores_into_an_empty_cluster(server, tmp_path):
    config = server.write_config(tmp_path / "backup.toml")
    names = ["web", "acme/sys", "acme/wal"]
    with make_cluster() as source:
        source.start()
        source.run("project", "create", "acme", "--max-disks", 2)
        for name in names:
            source.create_disk(name, DISK_SIZE, "--retention", "5h")
        source.run("group", "create", "acme/vm", "acme/sys", "acme/wal")
        source.run("backup", "init", config, "--interval", "1s", "--keep", "1h")
        process = source.spawn("backup", "backup", "run", config)
        history = []
        for seed in range(3):
            contents = {name: change_disk(source, name, f"{name}{seed}") for name in names}
            if seed == 1:
                server.kill()
                process.kill()
                process = source.spawn("backup", "backup", "run", config)
                server.start()
                wait_until(lambda: server.list_versions("site/"), "the server responded")
                source.run("image", "create", "golden", "--from", "web")
            wait_until_saved(source, config, *names)
            history.append((source.run_json("backup", "list", config, "web")[-1]["saved_time"],
                            contents["web"]))
        assert process.poll() is None

    # The bucket's credential can hide the objects, but not remove them.
    for key, version_id in server.list_versions("site/manifests/") + server.list_versions(
            "site/packs/"):
        assert server.send_request("DELETE", f"/{key}?versionId={version_id}")[0] >= 400
        assert server.send_request("PUT", f"/{key}", "Content-Length: 0")[0] == 200
        assert server.send_request("DELETE", f"/{key}")[0] == 204

    with make_cluster() as target:
        target.start()
        assert target.run_json("backup", "verify", config, "--full")["problems"] == []
        assert "backup of cluster" in target.run("backup", "run", config, check=False).stderr
        for _ in range(2):
            assert target.run_json("backup", "restore", config)["disk_count"] == 4
        assert {name: read_disk(target, name) for name in names} == contents
        assert read_disk(target, "golden") == history[1][1]
        assert [image["name"] for image in target.run_json("image", "list")] == ["golden"]
        assert [disk["name"] for disk in target.run_json("disk", "list")] == ["web"]
        assert "5h" in target.run("disk", "info", "web").stdout
        assert re.search(r"max disks +2\n", target.run("project", "info", "acme").stdout)
        assert re.search("sys.*wal", target.run("group", "list", "--project", "acme").stdout, re.S)
        for index, (saved_time, expected) in enumerate(history):
            target.run("backup", "restore", config, "web", "--time", saved_time, "--as",
                       f"old-{index}")
            assert read_disk(target, f"old-{index}") == expected
        target.run("backup", "restore", config, "--group", "acme/vm", "--as", "copy")
        assert read_disk(target, "copy-wal") == contents["acme/wal"]


def test_standby_follows_and_its_promotion_ends_the_backup(server, tmp_path, start_cluster):
    source, standby = start_cluster(thread_count=1), start_cluster(thread_count=1)
    config = server.write_config(tmp_path / "backup.toml")
    source.create_disk("web", DISK_SIZE)
    source.run("backup", "init", config, "--interval", "1s", "--keep", "1h", "--shards", 2)
    writer = source.spawn("backup", "backup", "run", config)
    follower = standby.spawn("follower", "backup", "restore", config, "--follow")

    def read_standby_disks():
        return [read_disk(standby, disk["name"] + "@0s ago")
                for disk in standby.run_json("disk", "list")]

    for seed in range(2):
        contents = change_disk(source, "web", seed)
        wait_until(lambda: read_standby_disks() == [contents], "the standby had the writes")
        source.run("disk", "resize", "web", "--size", len(contents) + MEBIBYTE)
    contents = change_disk(source, "web", 2)
    wait_until_saved(source, config, "web")
    assert "backup's source" in source.run("backup", "promote", config, check=False).stderr
    for _ in range(2):
        standby.run("backup", "promote", config)
    assert follower.wait(TIMEOUT) == 0
    log = (standby.scratch_directory / "follower.log").read_text()
    assert "written again" not in log and "another process" not in log
    assert [disk["name"] for disk in standby.run_json("disk", "list")] == ["web"]
    assert read_disk(standby, "web") == contents
    change_disk(source, "web", 3)
    assert writer.wait(TIMEOUT) == 1
    assert "a standby was promoted" in (source.scratch_directory / "backup.log").read_text()


@pytest.mark.parametrize("uses_tcp", [False, True], ids=["ordered", "unordered"])
def test_points_of_a_busy_group_keep_the_write_order(server, tmp_path, cluster, uses_tcp):
    config = server.write_config(tmp_path / "backup.toml")
    for name in ("wal", "table"):
        cluster.create_disk(name, MEBIBYTE)
    cluster.run("group", "create", "vm", "wal", "table")
    cluster.run("backup", "init", config, "--interval", "1s", "--keep", "1h")
    address = cluster.start_gateway(uses_tcp=uses_tcp)
    is_done = threading.Event()

    def write_counters():
        with NbdClient(address, "wal") as wal, NbdClient(address, "table") as table:
            counter = 0
            while not is_done.is_set():
                counter += 1
                for client in (wal, table):
                    client.write(0, struct.pack("<Q", counter))

    def list_points():
        result = cluster.run("backup", "list", config, "wal", "--json", check=False)
        return json.loads(result.stdout) if result.returncode == 0 else []

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_counters)
        try:
            cluster.spawn("backup", "backup", "run", config)
            wait_until(lambda: len(list_points()) >= 2, "two points were saved")
            cluster.get_owner("wal").kill()
            point_count = len(list_points()) + 2
            wait_until(lambda: len(list_points()) >= point_count, "the backup continued")
        finally:
            is_done.set()
        writer.result()
    for index, point in enumerate(list_points()[:point_count]):
        cluster.run("backup", "restore", config, "--group", "vm", "--time", point["saved_time"],
                    "--as", f"copy{index}")
        wal, table = (struct.unpack_from("<Q", read_export(address, f"copy{index}-{name}"))[0]
                      for name in ("wal", "table"))
        assert wal == point["sequence"] and wal - table in (0, 1)


def test_shards_save_clones_from_their_image_and_skip_excluded_disks(server, tmp_path, cluster):
    config = server.write_config(tmp_path / "backup.toml", key_file=None)
    cluster.run("backup", "init", config, "--key-file", tmp_path / "the.key", "--shards", 3,
                "--keep", "1h")
    (tmp_path / "golden.raw").write_bytes(os.urandom(DISK_SIZE))
    cluster.run("image", "import", tmp_path / "golden.raw", "golden")

    def save_shards():
        """Returns the size of all packs."""
        for shard_index in range(3):
            cluster.run("backup", "run", config, "--once", "--shard", shard_index)
        report = cluster.run_json("backup", "verify", config, "--compare")
        assert report["compared_point_count"] > 0 and report["skipped_point_count"] == 0
        return report["pack_bytes"]

    contents = {}
    for name in (f"clone-{index}" for index in range(8)):
        cluster.run("disk", "create", name, "--from", "golden")
        if name == "clone-5":
            cluster.run("disk", "resize", name, "--size", DISK_SIZE + MEBIBYTE)
        with NbdClient(cluster.nodes[1].address, name) as client:
            client.write(5000, os.urandom(10))
            contents[name] = client.read_all()
        cluster.run("disk", "log", name)  # It folds.
        if name == "clone-3":
            save_shards()
    cluster.run("disk", "set", "clone-7", "--backup", "off")
    assert not cluster.get_disk_info("clone-7")["backup"]
    assert save_shards() < 3 * DISK_SIZE + MEBIBYTE
    del contents["clone-7"]
    cluster.run("project", "create", "acme")
    cluster.run("disk", "create", "acme/web", "--from", "golden")
    cluster.run("group", "create", "vm", "clone-0", "clone-1", "clone-2", "clone-3")
    assert cluster.run_json("backup", "run", config, "--once")["disk_count"] == 9
    assert "is not from 0 to 2" in cluster.run("backup", "run", config, "--shard", 3,
                                               check=False).stderr

    with make_cluster() as target:
        target.start()
        target.run("backup", "restore", config, "--shard", 1)
        target.run("backup", "restore", config)
        assert {disk["name"]: read_disk(target, disk["name"])
                for disk in target.run_json("disk", "list")} == contents
        assert read_disk(target, "acme/web") == (tmp_path / "golden.raw").read_bytes()
        assert len(target.run_json("group", "list")[0]["disks"]) == 4


def test_outage_of_the_bucket_shows_in_the_metrics_and_stalls_no_client(
        server, s3_port, tmp_path, cluster):
    config = server.write_config(tmp_path / "backup.toml")
    cluster.run("backup", "init", config, "--interval", "1s", "--keep", "1h")
    workloads = [Workload(cluster, "web", cluster.nodes[1].address)]
    address = f"127.0.0.1:{s3_port + 1}"
    cluster.spawn("backup", "backup", "run", config, "--metrics", address)
    wait_until(lambda: is_listening(address), "the metrics were served")

    def read_metric(name):
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=TIMEOUT) as response:
            sample = re.search(rf"^varve_backup_{name}\S* (.*)", response.read().decode(), re.M)
        return float(sample[1]) if sample else 0

    wait_until(lambda: read_metric("uploaded_bytes_total") > 0, "a pack was uploaded")
    server.kill()
    failure_count = read_metric("failed_rounds_total")
    wait_until(lambda: read_metric("failed_rounds_total") > failure_count, "a round failed")
    assert "cannot reach" in (cluster.scratch_directory / "backup.log").read_text()
    wait_for_progress(workloads)
    stop_and_verify(workloads)
    end_time = time.time()
    assert read_metric("saved_timestamp_seconds") < end_time
    server.start()
    wait_until(lambda: read_metric("saved_timestamp_seconds") > end_time, "the backup caught up")
    assert cluster.run_json("backup", "verify", config, "--compare")["compared_point_count"] == 1


def test_secured_cluster_saves_a_disk_that_shrinks_and_grows_over_https(s3_port, tmp_path):
    with S3Server(tmp_path / "s3", s3_port, uses_tls=True) as server, SecuredCluster() as cluster:
        config = server.write_config(tmp_path / "backup.toml", ca_file=None)
        (tmp_path / "backup.key").write_text(os.urandom(32).hex())
        assert "certificate" in cluster.run("backup", "list", config, check=False).stderr
        server.write_config(config)

        def save_and_compare(copy_name):
            cluster.run("disk", "export", "web", tmp_path / "expected")  # It folds.
            cluster.run("backup", "run", config, "--once")
            cluster.run("backup", "restore", config, "web", "--as", copy_name)
            cluster.run("disk", "export", copy_name, tmp_path / "actual")
            assert (tmp_path / "actual").read_bytes() == (tmp_path / "expected").read_bytes()

        cluster.start()
        cluster.run("backup", "init", config, "--keep", "1h")
        cluster.create_disk("web", MEBIBYTE + 512)
        with cluster.open_nbd(cluster.directory, "web") as disk:
            disk.pwrite(os.urandom(MEBIBYTE + 512), 0)
        cluster.run("disk", "resize", "web", "--size", "2M")
        with cluster.open_nbd(cluster.directory, "web") as disk:
            disk.pwrite(os.urandom(MEBIBYTE), MEBIBYTE)
        save_and_compare("grown")
        cluster.run("disk", "restore", "web", "--sequence", 1, "--in-place", "--force")
        save_and_compare("shrunk")
        cluster.run("disk", "resize", "web", "--size", "3M")
        save_and_compare("regrown")


def test_original_version_is_found_on_a_later_page_of_the_listing(server, tmp_path, cluster):
    config = server.write_config(tmp_path / "backup.toml")
    cluster.run("backup", "init", config, "--keep", "1h")
    [(key, _)] = server.list_versions("site/manifests/")
    # curl repeats the request for each number. A page has at most 1,000 versions.
    server.send_request("PUT", f"/{key}?repetition=[1-1100]", "Content-Length: 0")
    assert len(server.list_versions("site/manifests/")) == 1000
    assert cluster.run_json("backup", "verify", config)["manifest_count"] == 1


def test_expiry_renews_locks_and_deletes_old_versions(server, tmp_path, cluster):
    config = server.write_config(tmp_path / "backup.toml")
    cluster.create_disk("idle", DISK_SIZE)
    cluster.create_disk("deleted", DISK_SIZE)
    contents = change_disk(cluster, "idle", 1)
    change_disk(cluster, "deleted", 2)
    cluster.run("backup", "init", config, "--interval", "1s", "--keep", "5s",
                "--index-interval", "2s")
    process = cluster.spawn("backup", "backup", "run", config)
    wait_until_saved(cluster, config, "idle", "deleted")
    old_manifests = set(server.list_versions("site/manifests/"))
    cluster.run("disk", "delete", "deleted", "--force")
    wait_until(lambda: old_manifests.isdisjoint(server.list_versions("site/manifests/")),
               "the first manifests had expired")
    process.kill()
    process.wait()
    assert cluster.run_json("backup", "restore", config, "idle", "--as", "copy")["disk_count"] == 1
    assert read_disk(cluster, "copy") == contents


def test_errors_name_their_cause(tmp_path, s3_port, cluster):
    def run_failing(*arguments):
        result = cluster.run("backup", *arguments, check=False)
        assert result.returncode == 1
        return result.stderr

    with S3Server(tmp_path / "s3", s3_port, has_object_lock=False) as server:
        config = server.write_config(tmp_path / "backup.toml")
        assert "--no-lock" in run_failing("init", config)
        assert "has no backup" in run_failing("run", config)
        cluster.run("backup", "init", config, "--no-lock")
        assert "already has a backup" in run_failing("init", config, "--no-lock")
        cluster.create_disk("web", DISK_SIZE)
        change_disk(cluster, "web", 1)
        cluster.run("disk", "log", "web")  # It folds.
        cluster.run("backup", "run", config, "--once")
        assert "already exists" in run_failing("restore", config)
        assert "no disk or image 'other'" in run_failing("restore", config, "other")
        assert "precedes the backup" in run_failing("restore", config, "--time", "1d ago")

        (tmp_path / "other.key").write_text(os.urandom(32).hex())
        for overrides, message in [({"key_file": "other.key"}, "wrong key"),
                                   ({"secret_key": "wrong"}, "SignatureDoesNotMatch"),
                                   ({"bucket": "absent"}, "NoSuchBucket"),
                                   ({"endpoint": server.address}, "'endpoint' must be"),
                                   ({"buket": "x"}, "unknown key 'buket'")]:
            other_config = server.write_config(tmp_path / "other.toml", **overrides)
            assert message in run_failing("run", other_config)

        [(key, _)] = server.list_versions("site/packs/")
        assert server.send_request("DELETE", f"/{key}")[0] == 204
        assert "is missing" in run_failing("restore", config, "web", "--as", "copy")
        assert [disk["name"] for disk in cluster.run_json("disk", "list")] == ["web"]
        report = json.loads(cluster.run("backup", "verify", config, "--json", check=False).stdout)
        assert report["problems"] == [f"object '{key[len('site/'):]}' is missing from the bucket"]
    assert "cannot reach" in run_failing("list", config)


def test_one_round_saves_unfolded_writes_and_a_restore_refuses_a_changed_disk(
        server, tmp_path, cluster):
    config = server.write_config(tmp_path / "backup.toml")
    cluster.create_disk("web", MEBIBYTE)
    cluster.run("backup", "init", config, "--keep", "1h")
    with NbdClient(cluster.nodes[1].address, "web") as client:
        client.write(0, b"good")
        cluster.run("backup", "run", config, "--once")
    for _ in range(2):
        cluster.run("backup", "restore", config, "web", "--as", "copy")
    assert read_disk(cluster, "copy")[:4] == b"good"
    with NbdClient(cluster.nodes[1].address, "copy") as client:
        client.write(0, b"evil")
    result = cluster.run("backup", "restore", config, "web", "--as", "copy", check=False)
    assert result.returncode == 1 and "'copy': the disk has changed" in result.stderr


def test_round_fails_while_a_disk_cannot_be_folded(server, tmp_path, start_cluster):
    config = server.write_config(tmp_path / "backup.toml")
    cluster = start_cluster("--no-erasure-coding")
    address = cluster.nodes[1].address
    lost_block = write_disk(cluster, address, "web")[:4096]
    cluster.run("backup", "init", config, "--keep", "1h")
    cluster.run("backup", "run", config, "--once")
    damage_every_copy(cluster, lost_block)
    with NbdClient(address, "web") as client:
        client.write(0, b"patch")
        result = cluster.run("backup", "run", config, "--once", check=False)
    assert result.returncode == 1 and "the last writes of disk 'web'" in result.stderr


def test_sealed_disk_stays_in_the_backup_until_its_clone_is_saved(server, tmp_path, start_cluster):
    config = server.write_config(tmp_path / "backup.toml")
    cluster = start_cluster("--no-erasure-coding")
    contents = write_disk(cluster, cluster.nodes[1].address, "web")
    cluster.run("backup", "init", config, "--keep", "1h")
    cluster.run("backup", "run", config, "--once")
    with NbdClient(cluster.nodes[1].address, "web") as client:
        client.write(MEBIBYTE // 2, b"new")
        kill_all_nodes(cluster, [])
    for node in cluster.nodes.values():
        shutil.rmtree(node.directory / "log")
    cluster.start()
    wait_until(lambda: cluster.run_json("cluster", "accept-loss")["disks"] == ["web"],
               "the lost stream was listed")

    def accept_loss_and_check_health():
        cluster.run("cluster", "accept-loss", "--yes", "--hosts-are-off")
        return cluster.get_status()["health"] == "ok"

    wait_until(accept_loss_and_check_health, "health was ok")
    damage_every_copy(cluster, contents[:4096])
    result = cluster.run("backup", "run", config, "--once", check=False)
    assert result.returncode == 1 and "cannot save disk 'web-recovered'" in result.stderr
    assert [point["name"] for point in cluster.run_json("backup", "list", config)] == ["web"]
    with NbdClient(cluster.nodes[1].address, "web-recovered") as client:
        client.write(0, os.urandom(MEBIBYTE))
    for _ in range(2):
        cluster.run("backup", "run", config, "--once")
    assert [point["name"] for point in cluster.run_json("backup", "list", config)] == [
        "web-recovered"]


def test_forced_recovery_pauses_the_backup_until_it_is_confirmed(server, tmp_path):
    config = server.write_config(tmp_path / "backup.toml")
    with SecuredCluster() as cluster:
        members, nodes = start_hosts(cluster)
        cluster.create_disk("web", MEBIBYTE)
        cluster.run("backup", "init", config, "--keep", "1h")
        cluster.run("backup", "run", config, "--once")
        force_recovery(cluster, members, nodes, accepts_loss=False)
        cluster.run("disk", "delete", "web")
        result = cluster.run("backup", "run", config, "--once", check=False)
        assert result.returncode == 1 and "the backup is paused" in result.stderr
        cluster.run("backup", "restore", config, "web", "--as", "copy")
        cluster.run("cluster", "recover", "--confirm")
        cluster.run("backup", "run", config, "--once")
        assert [point["name"] for point in cluster.run_json("backup", "list", config)] == ["copy"]


def run_page_section(cluster, heading, directory):
    section = (REPOSITORY / "docs/disaster-recovery.md").read_text().split(f"\n## {heading}\n")[1]
    script = re.search(r"^```sh\n(.*?)^```", section, re.MULTILINE | re.DOTALL)[1]
    run_program("bash", "-eux", "-c", 'varve() { "$0" "$@"; }\n' + script, BINARY, cwd=directory,
                env=cluster.environment)


def test_guest_survives_the_loss_of_etcd_and_of_the_site_by_the_page(server, tmp_path):
    config = server.write_config(tmp_path / "backup.toml")
    files = GuestFiles(tmp_path)
    append_data = "dd if=/dev/urandom bs=1M count=2 status=none >>/data; sync; sha256sum /data"
    with make_cluster() as source:
        source.start()
        source.run("image", "import", files.root_image_path, "golden")
        source.run("disk", "create", "web-1", "--from", "golden")
        run_page_section(source, "Prepare", tmp_path)
        process = source.spawn("backup", "backup", "run", config)
        gateway = source.start_gateway()
        workloads = [Workload(source, f"disk-{index}", gateway) for index in range(2)]
        with Guest(files, gateway, "web-1") as guest:
            guest.finish_command()
            guest.run_command(append_data)
            lose_etcd(source.get_status()["etcd_members"])
            run_page_section(source, "etcd is lost", tmp_path)
            wait_for_progress(workloads)
            expected_hash = guest.run_command(append_data)
            guest.shut_down()
        stop_and_verify(workloads)
        contents = {workload.name: read_disk(source, workload.name) for workload in workloads}
        wait_until_saved(source, config, "web-1", *contents)
        assert process.poll() is None
    with make_cluster() as target:
        target.start()
        run_page_section(target, "The site is lost", tmp_path)
        assert {name: read_disk(target, name) for name in contents} == contents
        with Guest(files, target.start_gateway(), "web-1") as guest:
            guest.finish_command()
            assert guest.run_command("sha256sum /data") == expected_hash
            guest.shut_down()
