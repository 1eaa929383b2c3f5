"""The staging disks of restores, standbys and imports belong to no tenant."""

import http.client
import json
import os
import signal
import urllib.parse

import pytest

from local_cluster import MEBIBYTE, TIMEOUT, wait_until
from nbd_client import NbdClient
from releases import wait_until_upgraded
from test_backup import read_disk
from test_backup_bucket import create_filled_disk

QUOTA = {"--max-disks": 9, "--max-size": "1G", "--max-history": "2G", "--max-retention": "1d",
         "--max-iops": 9000, "--max-bandwidth": "900M"}
TIGHT_QUOTA = {"--max-disks": 1, "--max-size": "4K", "--max-history": "4K", "--max-retention": "1s",
               "--max-iops": 1, "--max-bandwidth": "1K"}
SETTINGS = ("size_bytes", "retention_seconds", "max_iops", "max_bytes_per_second", "shared",
            "labels", "backup")


@pytest.fixture
def clusters(start_cluster):
    source, target = start_cluster(thread_count=1), start_cluster(thread_count=1)
    wait_until_upgraded(target)
    return source, target


def set_quota(cluster, project_name, quota):
    cluster.run("project", "set", project_name, *(item for pair in quota.items() for item in pair))


def read_quota(cluster, name):
    return {key: value for key, value in cluster.run_json("project", "info", name).items()
            if key.startswith("max_")}


def read_settings(cluster, name):
    info = cluster.get_disk_info(name)
    return {key: info[key] for key in SETTINGS}


def save_source(server, tmp_path, source, *arguments):
    config = server.write_config(tmp_path / "backup.toml")
    source.run("backup", "init", config, "--keep", "1h", *arguments)
    source.run("backup", "run", config, "--once")
    return config


@pytest.mark.parametrize("command", ["restore", "promote"])
def test_every_setting_returns_under_any_quota(server, tmp_path, clusters, command):
    source, target = clusters
    labels = ",".join(f"key-{index}=value" for index in range(32))
    for cluster in clusters:
        cluster.run("project", "create", "tight")
    source.run("project", "create", "acme")
    source.create_disk("acme/set", MEBIBYTE, "--retention", "5d", "--shared", "--max-iops", 70,
                       "--max-bandwidth", "80M", "--labels", labels)
    contents = create_filled_disk(source, "tight/plain")
    source.run("image", "create", "acme/golden", "--from", "tight/plain")
    source.run("image", "publish", "acme/golden")
    source.run("disk", "create", "clone", "--from", "acme/golden")
    set_quota(source, "acme", QUOTA)
    assert all(read_quota(source, "acme").values())
    for project_name in ("default", "tight"):
        set_quota(target, project_name, TIGHT_QUOTA)
    config = save_source(server, tmp_path, source)
    target.run("backup", command, config)
    for name in ("acme/set", "tight/plain", "acme/golden", "clone"):
        assert read_settings(target, name) == read_settings(source, name)
    assert target.get_disk_info("acme/golden")["published"]
    assert read_quota(target, "acme") == read_quota(source, "acme")
    assert read_disk(target, "clone") == contents

    # The clone knows its image, so a new backup saves their blocks once, without deduplication.
    other_config = server.write_config(tmp_path / "other.toml", prefix="other")
    for name in ("clone", "tight/plain"):
        target.run("disk", "set", name, "--backup", "off")
    target.run("backup", "init", other_config, "--keep", "1h")
    target.run("backup", "run", other_config, "--once")
    target.run("disk", "set", "clone", "--backup", "on")
    target.run("backup", "run", other_config, "--once")
    assert target.run_json("backup", "verify", other_config)["pack_bytes"] < 1.5 * len(contents)


def test_token_reaches_no_standby_disk_and_no_backup_saves_one(server, tmp_path, clusters):
    source, standby = clusters
    source.run("project", "create", "acme")
    contents = create_filled_disk(source, "acme/db")
    config = save_source(server, tmp_path, source)
    token = standby.run("token", "issue", "portal", "--project", "default", "--role",
                        "admin").stdout.strip()
    address = urllib.parse.urlparse(standby.get_status()["nodes"][0]["api_url"]).netloc

    def call_api(method, path, body=None):
        connection = http.client.HTTPConnection(address, timeout=TIMEOUT)
        connection.request(method, f"/v1/projects/default{path}", body and json.dumps(body),
                           {"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        return response.status, response.read().decode()

    standby.spawn("follower", "backup", "restore", config, "--follow")
    wait_until(lambda: "reached" in (standby.scratch_directory / "follower.log").read_text(),
               "the standby was complete")
    [disk] = standby.run_json("disk", "list")
    for path in ("", "/disks", "/usage"):
        status, text = call_api("GET", path)
        assert status == 200 and "standby-" not in text
    assert json.loads(call_api("GET", "")[1])["disk_count"] == 0
    for name in (disk["name"], f"{disk['name']}:{disk['id']}"):
        for request in [("GET", f"/disks/{name}"), ("DELETE", f"/disks/{name}"),
                        ("PATCH", f"/disks/{name}", {"labels": {"a": "b"}}),
                        ("POST", f"/disks/{name}:restore", {"sequence": 0, "in_place": True}),
                        ("POST", "/disks", {"name": "own", "source": name}),
                        ("POST", "/disks", {"name": "own", "source": f"default/{name}@0"}),
                        ("POST", "/images", {"name": "own", "source": name}),
                        ("POST", "/groups", {"name": "own", "disks": [name]})]:
            assert call_api(*request)[0] in (400, 404), request
    assert call_api("POST", "/disks", {"name": disk["name"][:-16] + 16 * "0",
                                       "size_bytes": 4096})[0] == 400

    other_config = server.write_config(tmp_path / "other.toml", prefix="other")
    standby.run("backup", "init", other_config, "--keep", "1h")
    assert standby.run_json("backup", "run", other_config, "--once")["disk_count"] == 0

    with NbdClient(standby.nodes[1].address, disk["name"]) as client:
        client.write(0, b"of an administrator")
    standby.run("backup", "promote", config)
    assert read_disk(standby, "acme/db") == contents


def test_standby_keeps_its_disk_through_large_writes_and_a_growth(server, tmp_path, clusters):
    source, standby = clusters
    source.create_disk("web", "3G")
    config = save_source(server, tmp_path, source)
    standby.spawn("follower", "backup", "restore", config, "--follow")
    log_path = standby.scratch_directory / "follower.log"
    wait_until(lambda: "reached" in log_path.read_text(), "the first point was applied")
    [disk] = standby.run_json("disk", "list")
    with NbdClient(source.nodes[1].address, "web") as client:
        for offset in range(0, 16 * MEBIBYTE, MEBIBYTE):
            client.write(offset, os.urandom(MEBIBYTE))
    source.run("disk", "resize", "web", "--size", "4G")
    source.run("backup", "run", config, "--once")
    wait_until(lambda: log_path.read_text().count("reached") >= 2 and
               [entry["size_bytes"] for entry in standby.run_json("disk", "list")] == [4 << 30],
               "the second point was applied")
    assert "level=error" not in log_path.read_text()
    assert [entry["id"] for entry in standby.run_json("disk", "list")] == [disk["id"]]


def test_repeated_restore_completes_a_group_and_ignores_labels(server, tmp_path, clusters):
    source, target = clusters
    for name in ("sys", "wal", "used"):
        source.create_disk(name, MEBIBYTE)
    source.run("group", "create", "vm", "sys", "wal")
    source.run("project", "create", "acme", "--max-disks", 3)
    config = save_source(server, tmp_path, source)
    target.run("backup", "restore", config)
    target.run("disk", "delete", "wal")
    target.run("disk", "set", "sys", "--labels", "tier=gold")
    target.run("project", "delete", "acme")
    with NbdClient(target.nodes[1].address, "used") as client:
        client.write(0, b"new")
    result = target.run("backup", "restore", config, check=False)
    assert "'used': the disk has changed" in result.stderr
    [group] = target.run_json("group", "list")
    assert [(disk["name"], disk["state"]) for disk in group["disks"]] == [("sys", "live"),
                                                                          ("wal", "live")]
    assert read_quota(target, "acme")["max_disks"] == 3


def test_promotion_takes_the_projects_of_the_newest_shard(server, tmp_path, clusters):
    source, standby = clusters
    source.run("project", "create", "acme", "--max-disks", 5)
    config = save_source(server, tmp_path, source, "--shards", 3)
    source.run("project", "set", "acme", "--max-disks", 500)
    source.run("backup", "run", config, "--once", "--shard", 0)
    standby.run("backup", "promote", config)
    assert read_quota(standby, "acme")["max_disks"] == 500


def test_interrupted_import_releases_its_quota(tmp_path, cluster):
    path = tmp_path / "base.raw"
    path.write_bytes(os.urandom(16 * MEBIBYTE))
    cluster.run("project", "create", "acme", "--max-size", "20M", "--max-bandwidth", "64K")
    process = cluster.spawn("import", "image", "import", path, "acme/base")
    wait_until(lambda: cluster.run_json("project", "info", "acme")["disk_count"] == 1,
               "the staging disk existed")
    process.send_signal(signal.SIGTERM)
    assert process.wait(TIMEOUT) != 0
    assert cluster.run_json("project", "info", "acme")["disk_count"] == 0
