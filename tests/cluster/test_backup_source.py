"""`varve backup run` while its source is replaced, rewound, upgraded, limited or large."""

import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from etcd_client import run_etcdctl
from local_cluster import MEBIBYTE, TIMEOUT, wait_until
from releases import VERSION_3_COMMIT, upgrade_node, use_release, wait_until_upgraded
from secured_cluster import SecuredCluster
from test_backup import DISK_SIZE, change_disk, make_cluster, read_disk, wait_until_saved
from test_backup_bucket import create_filled_disk
from test_etcd_rollback import delete_progress, get_etcdctl_options, kill_nodes, run_nodes
from test_etcd_rollback import run_restored_etcd, save_snapshot, wait_until_progress_is_saved


def list_saved_names(cluster, config):
    return [point["name"] for point in cluster.run_json("backup", "list", config)]


def test_cluster_that_is_deployed_again_replaces_no_point(server, tmp_path):
    config = server.write_config(tmp_path / "backup.toml")
    with SecuredCluster() as cluster:
        def deploy_hosts():
            processes = [start(number) for number in range(1, 6)
                         for start in (cluster.start_etcd_member, cluster.start_node)]
            cluster.wait_until_healthy()
            wait_until_upgraded(cluster)
            return processes

        cluster.initialize(cluster.directory)
        processes = deploy_hosts()
        cluster.create_disk("web", MEBIBYTE)
        cluster.run("backup", "init", config, "--interval", "1s", "--keep", "1h")
        writer = cluster.spawn("backup", "backup", "run", config)
        wait_until_saved(cluster, config, "web")
        for process in processes:
            process.kill()
            process.wait()
        for pattern in ("host-*", "data-*"):
            for directory in list(cluster.scratch_directory.glob(pattern)):
                shutil.rmtree(directory)
        deploy_hosts()
        assert writer.wait(TIMEOUT) == 1
        assert "none of the 1 saved disks" in (cluster.scratch_directory / "backup.log").read_text()
        assert cluster.run_json("backup", "promote", config)["disk_count"] == 1


@pytest.mark.parametrize("has_early_round", [True, False])
def test_salvaged_snapshot_of_etcd_replaces_no_point(server, tmp_path, cluster, has_early_round):
    config = server.write_config(tmp_path / "backup.toml")
    members = cluster.get_status()["etcd_members"]

    def advance_revision(count):
        for _ in range(count):
            run_etcdctl(get_etcdctl_options(cluster), "put", "unrelated", "")

    wait_until_upgraded(cluster)
    cluster.create_disk("web", MEBIBYTE)
    cluster.run("backup", "init", config, "--keep", "1h")
    cluster.run("backup", "run", config, "--once")
    snapshot_path = save_snapshot(cluster)
    with ThreadPoolExecutor() as executor:
        list(executor.map(advance_revision, [250] * 4))
    cluster.create_disk("newer", MEBIBYTE)
    cluster.run("backup", "run", config, "--once")
    wait_until_progress_is_saved(cluster)
    kill_nodes(cluster)
    for node in cluster.nodes.values():
        delete_progress(node)
    with run_restored_etcd(cluster, members, snapshot_path), run_nodes(cluster):
        def is_round_refused():
            result = cluster.run("backup", "run", config, "--once", check=False)
            assert result.returncode == 1
            return "before the saved revision" in result.stderr

        if has_early_round:
            wait_until(is_round_refused, "a round was refused")
        with ThreadPoolExecutor() as executor:
            list(executor.map(advance_revision, [400] * 4))
        wait_until(is_round_refused, "a round was refused at a later revision")
    assert list_saved_names(cluster, config) == ["newer", "web"]


@pytest.mark.parametrize("upgrades_writer_first", [False, True])
def test_backup_continues_during_a_rolling_upgrade(server, tmp_path, upgrades_writer_first):
    config = server.write_config(tmp_path / "backup.toml")
    with make_cluster() as cluster:
        with use_release(VERSION_3_COMMIT):
            cluster.start()
            cluster.create_disk("web", DISK_SIZE)
            cluster.run("backup", "init", config, "--interval", "1s", "--keep", "1h", "--shards", 2)
            first_contents = change_disk(cluster, "web", 0)
            cluster.run("backup", "run", config, "--once")
            writer = cluster.spawn("former", "backup", "run", config)
        first_time = cluster.run_json("backup", "list", config, "web")[-1]["saved_time"]
        if upgrades_writer_first:
            writer.kill()
            cluster.spawn("backup", "backup", "run", config)
        for node_id in list(cluster.nodes):
            contents = change_disk(cluster, "web", node_id)
            wait_until_saved(cluster, config, "web")
            cluster.run("backup", "restore", config, "web", "--as", f"copy-{node_id}")
            assert read_disk(cluster, f"copy-{node_id}") == contents
            upgrade_node(cluster, node_id)
        wait_until_upgraded(cluster)
        contents = change_disk(cluster, "web", 6)
        wait_until_saved(cluster, config, "web")
        cluster.run("backup", "restore", config, "web", "--time", first_time, "--as", "first")
        assert read_disk(cluster, "first") == first_contents
        with use_release(VERSION_3_COMMIT):
            cluster.run("backup", "restore", config, "web", "--as", "last")
        assert read_disk(cluster, "last") == contents


def test_rate_limits_do_not_delay_the_backup(server, tmp_path, cluster):
    config = server.write_config(tmp_path / "backup.toml")
    wait_until_upgraded(cluster)
    create_filled_disk(cluster, "web")
    cluster.run("disk", "set", "web", "--max-bandwidth", "1K")
    cluster.run("backup", "init", config, "--keep", "1h")
    assert cluster.spawn("backup", "backup", "run", config, "--once").wait(TIMEOUT) == 0
    assert list_saved_names(cluster, config) == ["web"]


def test_backup_continues_without_the_nodes_of_its_configuration(server, tmp_path, cluster):
    config = server.write_config(tmp_path / "backup.toml")
    directory = tmp_path / "administrator"
    directory.mkdir()
    header, *sections = re.split(r"(?m)^(?=\[\[)", (cluster.directory / "cluster.toml").read_text())
    (directory / "cluster.toml").write_text(header + "".join(
        section for section in sections
        if not section.startswith("[[node") or re.search(r"(?m)^id = 5$", section)))
    cluster.create_disk("web", DISK_SIZE)
    cluster.run("backup", "init", config, "--interval", "1s", "--keep", "1h")
    cluster.spawn("backup", "backup", "run", config, "--cluster", directory)
    wait_until_saved(cluster, config, "web")
    cluster.nodes[5].kill()
    change_disk(cluster, "web", 1)
    wait_until_saved(cluster, config, "web")
