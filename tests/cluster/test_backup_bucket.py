"""`varve backup` with the documented permissions, damaged manifests and nonconforming servers."""

import json
import os
import re
import shutil

import pytest

from local_cluster import MEBIBYTE, REPOSITORY, TIMEOUT, wait_until
from nbd_client import NbdClient
from s3_server import S3Server
from test_backup import read_disk, wait_until_saved


def list_documented_actions():
    page = (REPOSITORY / "docs/backup.md").read_text()
    return re.findall(r"`(s3:\w+)`", re.search("^The credential needs .*", page, re.MULTILINE)[0])


def create_filled_disk(cluster, name):
    contents = os.urandom(MEBIBYTE)
    cluster.create_disk(name, MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, name) as client:
        client.write(0, contents)
    return contents


def test_documented_permissions_suffice_and_init_checks_the_deletion(server, tmp_path, cluster):
    actions = list_documented_actions()
    other_actions = [action for action in actions if action != "s3:DeleteObject"]
    config = server.write_config(tmp_path / "backup.toml", **server.add_user("weak", other_actions))
    assert "s3:DeleteObject" in cluster.run("backup", "init", config, check=False).stderr
    server.write_config(config, **server.add_user("varve", actions))
    contents = create_filled_disk(cluster, "web")
    cluster.run("backup", "init", config, "--interval", "1s", "--keep", "5s",
                "--index-interval", "2s")
    process = cluster.spawn("backup", "backup", "run", config)
    wait_until_saved(cluster, config, "web")
    old_manifests = set(server.list_versions("site/manifests/"))
    wait_until(lambda: old_manifests.isdisjoint(server.list_versions("site/manifests/")),
               "the first manifests had expired")
    process.kill()
    process.wait()
    assert "HTTP status 403" not in (cluster.scratch_directory / "backup.log").read_text()
    cluster.run("backup", "restore", config, "web", "--as", "copy")
    assert read_disk(cluster, "copy") == contents


def test_backdated_versions_hide_nothing_and_both_files_can_move(server, tmp_path, cluster):
    directory = tmp_path / "first"
    directory.mkdir()
    config = server.write_config(directory / "backup.toml", key_file=None)
    contents = create_filled_disk(cluster, "web")
    cluster.run("backup", "init", config, "--key-file", directory / "the.key", "--keep", "1h")
    cluster.run("backup", "run", config, "--once")
    config = shutil.move(directory, tmp_path / "second") / "backup.toml"
    for key, _ in server.list_versions("site/"):
        assert server.send_request("PUT", f"/{key}", "Content-Length: 0",
                                   "x-minio-source-mtime: 2020-01-01T00:00:00Z")[0] == 200
    cluster.run("backup", "verify", config, "--full")
    cluster.run("backup", "restore", config, "web", "--as", "copy")
    assert read_disk(cluster, "copy") == contents


def test_server_may_ignore_a_range_but_not_omit_a_marker(server, tmp_path, cluster):
    config = server.write_config(tmp_path / "backup.toml")
    contents = create_filled_disk(cluster, "web")
    cluster.run("backup", "init", config, "--keep", "1h")
    cluster.run("backup", "run", config, "--once")

    # The signature covers Range, so the proxy pads the response to the offsets of the whole object.
    def ignore_range(_, status, headers, body):
        if status != 206:
            return status, headers, body
        first, last, size = map(int, re.findall(r"\d+", headers.pop("Content-Range")))
        return 200, headers, bytes(first) + body + bytes(size - last - 1)

    with server.run_proxy(ignore_range) as endpoint:
        cluster.run("backup", "restore", server.write_config(config, endpoint=endpoint), "web",
                    "--as", "copy")
    assert read_disk(cluster, "copy") == contents

    def truncate_listing(_, status, headers, body):
        return status, headers, (b"<ListVersionsResult><IsTruncated>true</IsTruncated>"
                                 b"</ListVersionsResult>")

    with server.run_proxy(truncate_listing) as endpoint:
        server.write_config(config, endpoint=endpoint)
        assert cluster.spawn("list", "backup", "list", config).wait(TIMEOUT) == 1
    assert "NextKeyMarker" in (cluster.scratch_directory / "list.log").read_text()


@pytest.fixture
def unlocked_server(tmp_path, s3_port):
    with S3Server(tmp_path / "s3", s3_port, has_object_lock=False) as running_server:
        yield running_server


def find_named_time(message):
    return re.search(r"has the time (\S+Z)", message)[1]


def test_damaged_shard_blocks_no_other(unlocked_server, tmp_path, start_cluster):
    source, target = start_cluster(thread_count=1), start_cluster(thread_count=1)
    config = unlocked_server.write_config(tmp_path / "backup.toml")
    contents = create_filled_disk(source, "web")
    other_index = 1 - int(source.get_disk_info("web")["id"], 16) % 2
    source.run("backup", "init", config, "--no-lock", "--shards", 2)
    source.run("backup", "run", config, "--once")
    prefix = "site/shards/1/" if other_index == 1 else "site/"
    key, _ = unlocked_server.list_versions(f"{prefix}manifests/")[-1]
    assert unlocked_server.send_request("PUT", f"/{key}", "Content-Length: 0")[0] == 200
    report = json.loads(target.run("backup", "verify", config, "--json", check=False).stdout)
    assert len(report["problems"]) == 1 and report["pack_count"] == 1
    error = target.run("backup", "restore", config, check=False).stderr
    assert target.run_json("backup", "list", config, "--time", find_named_time(error)) == []
    target.run("backup", "restore", config, "web")
    assert read_disk(target, "web") == contents


def test_standby_is_promoted_after_an_invalid_manifest(server, tmp_path, start_cluster):
    source, standby = start_cluster(thread_count=1), start_cluster(thread_count=1)
    config = server.write_config(tmp_path / "backup.toml")
    contents = create_filled_disk(source, "web")
    source.run("backup", "init", config, "--keep", "1h")
    source.run("backup", "run", config, "--once")
    follower = standby.spawn("follower", "backup", "restore", config, "--follow")
    wait_until(lambda: standby.run_json("disk", "list"), "the standby had a disk")
    assert "omit --time" in standby.run("backup", "promote", config, "--time", "0s ago",
                                        check=False).stderr
    number = len(server.list_versions("site/manifests/")) + 1
    server.send_request("PUT", f"/site/manifests/{number:016x}", "Content-Length: 0")
    error = standby.run("backup", "promote", config, check=False).stderr
    for _ in range(2):
        standby.run("backup", "promote", config, "--time", find_named_time(error))
    assert follower.wait(TIMEOUT) == 0
    assert [disk["name"] for disk in standby.run_json("disk", "list")] == ["web"]
    assert read_disk(standby, "web") == contents
