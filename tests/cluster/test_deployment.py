"""The lifecycle of a `cluster init` deployment: its start, renewal, and the return of a host."""

import json
import re
import shutil
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from local_cluster import MEBIBYTE, run_program, wait_until
from secured_cluster import NODE_COUNT, SecuredCluster

NUMBERS = range(1, NODE_COUNT + 1)


@pytest.fixture
def cluster():
    """A deployment of which no process runs yet."""
    with SecuredCluster() as secured_cluster:
        secured_cluster.initialize(secured_cluster.directory)
        yield secured_cluster


def shorten_authorities(cluster, day_count):
    """Also replaces the copies of their certificates in every bundle."""
    for name in ("varve", "etcd"):
        path = cluster.directory / f"authority/{name}-cert.pem"
        former_text = path.read_text()
        text = run_program("openssl", "x509", "-in", path, "-days", day_count, "-key",
                           path.with_name(f"{name}-key.pem")).stdout
        for copy in cluster.directory.glob("**/*-cert.pem"):
            copy.write_text(copy.read_text().replace(former_text, text))


def read_expiry(path):
    return run_program("openssl", "x509", "-noout", "-enddate", "-in", path).stdout


def list_expiry_warnings(cluster):
    return [warning for warning in cluster.get_status()["warnings"] if "expires at" in warning]


def test_status_does_not_call_etcd_down_while_no_node_has_started(cluster):
    for number in NUMBERS:
        cluster.start_etcd_member(number)
    cluster.start_node(3)
    wait_until(lambda: "node 3 is waiting for the clocks" in str(cluster.get_status()),
               "node 3 had reached etcd")
    for _ in NUMBERS:  # Each command asks a random node first.
        output = cluster.run("cluster", "status", check=False).stdout
        assert "node 3 is waiting" in output and "members up" not in output
    assert {member["state"] for member in cluster.get_status()["etcd_members"]} == {"unknown"}


def test_credentials_warn_of_expiry_and_are_renewed_one_process_at_a_time(cluster, tmp_path):
    shorten_authorities(cluster, 30)
    processes = {(start, number): start(number) for number in NUMBERS
                 for start in (cluster.start_etcd_member, cluster.start_node)}
    cluster.wait_until_healthy()
    assert len(list_expiry_warnings(cluster)) == NODE_COUNT
    assert "cluster renew" in json.loads(cluster.run("disk", "list", "--json").stderr)["warning"]

    authority_path = cluster.directory / "authority/varve-cert.pem"
    former_expiry = read_expiry(authority_path)
    cluster.run("client", "issue", "vm", "--output", tmp_path / "vm")
    leaked_path = Path(cluster.issue_client("leaked"), "credentials/client-cert.pem")
    assert read_expiry(leaked_path) == former_expiry
    shutil.copytree(tmp_path / "vm", tmp_path / "former-vm")
    config_path = cluster.directory / "cluster.toml"
    config_path.write_text('revoked_credentials = ["leaked"]\n' + config_path.read_text())

    directories = cluster.run_json("cluster", "renew", tmp_path / "vm")["directories"]
    assert len(directories) == 3 * NODE_COUNT + 2
    # The two authorities may be extended in different seconds.
    authority_paths = [authority_path, authority_path.with_name("etcd-cert.pem")]
    for path in authority_paths:
        run_program("openssl", "x509", "-checkend", 3650 * 86400, "-in", path)
    assert {read_expiry(path) for directory in directories
            for path in Path(directory).glob("*-cert.pem")} == set(
                    map(read_expiry, authority_paths))
    assert read_expiry(leaked_path) == former_expiry

    cluster.create_disk("disk", MEBIBYTE)
    assert not cluster.run("client", "grant", "vm", "disk").stderr
    for (start, number), process in processes.items():
        assert len(list_expiry_warnings(cluster)) == NODE_COUNT + 1 - number
        for bundle in ("vm", "former-vm"):
            with cluster.open_nbd(tmp_path / bundle, "disk", node_id=3) as disk:
                disk.pwrite(b"x" * 512, 0)
        process.kill()
        process.wait()
        start(number)
        cluster.wait_until_healthy()
    assert list_expiry_warnings(cluster) == []


def test_expired_authority_issues_nothing_until_it_is_renewed(cluster):
    shorten_authorities(cluster, -1)
    for command in (("disk", "list"), ("client", "issue", "vm")):
        result = cluster.run(*command, check=False)
        assert result.returncode == 1 and "expired" in result.stderr.splitlines()[-1]
    cluster.run("cluster", "renew")
    credentials = Path(cluster.issue_client("vm"), "credentials")
    run_program("openssl", "verify", "-CAfile", credentials / "ca-cert.pem",
                credentials / "client-cert.pem")


def test_removed_host_joins_again_and_new_bundles_omit_its_former_id(cluster):
    for number in NUMBERS:
        cluster.start_etcd_member(number)
        last_node = cluster.start_node(number)
    cluster.wait_until_healthy()
    specification = cluster.describe_node(5)
    assert "two nodes use" in cluster.run("node", "add", specification, check=False).stderr
    last_node.kill()
    last_node.wait()
    cluster.run("node", "remove", 5)

    def list_node_ids(directory):
        config = tomllib.loads(Path(directory, "cluster.toml").read_text())
        return [node["id"] for node in config["node"]]

    assert list_node_ids(cluster.issue_client("vm")) == [1, 2, 3, 4]
    bundle = cluster.run_json("node", "add", specification)["directory"]
    assert list_node_ids(bundle) == list_node_ids(cluster.directory) == [1, 2, 3, 4, 6]
    shutil.rmtree(cluster.scratch_directory / "data-5")
    cluster.start_node(6)
    cluster.wait_until_healthy()
    assert [node["state"] for node in cluster.get_status()["nodes"]] == ["up"] * 4 + ["lost", "up"]


def test_concurrent_additions_give_no_id_twice(cluster):
    """No node runs, so each command spends seconds in asking which nodes have been removed."""
    with ThreadPoolExecutor() as pool:
        results = list(pool.map(
            lambda number: cluster.run("node", "add", cluster.describe_node(number), check=False),
            range(6, 9)))
    failures = [result.stderr for result in results if result.returncode != 0]
    assert len(failures) < len(results) and all("is locked" in text for text in failures)
    config = tomllib.loads((cluster.directory / "cluster.toml").read_text())
    assert len(config["node"]) == NODE_COUNT + len(results) - len(failures)


@pytest.mark.parametrize("specification, expected_error", [
    ("store6,domain=rack-1\r", r"domain='rack-1\r'"), ("store6,domain=rack-1 ", "whitespace"),
    ("store6,domain=rack-1\u00a0", "invisible"), ("store6,domain=Rack-1", "only in case"),
    ("store6\r", "address="), ("\ufeffstore6", "address="), ("store6,data=/mnt/a\r", "data=")],
    ids=ascii)
def test_other_spelling_of_a_host_directory_or_domain_is_refused(specification, expected_error):
    with SecuredCluster() as cluster:
        result = cluster.run("cluster", "init", "--dir", cluster.directory, "--node",
                             *map(cluster.describe_node, NUMBERS), specification, check=False)
        assert result.returncode != 0 and expected_error in result.stderr
        assert not cluster.directory.exists()


def test_added_node_gets_the_settings_of_the_running_nodes(cluster):
    for number in NUMBERS:
        path = cluster.directory / f"nodes/{number}/cluster.toml"
        path.write_text(re.sub("(?m)^retention = .*", 'retention = "30d"', path.read_text()))
        cluster.start_etcd_member(number)
        cluster.start_node(number)
    cluster.wait_until_healthy()
    assert "'retention'" in cluster.run("node", "add", cluster.describe_node(6)).stderr
    config = tomllib.loads((cluster.directory / "nodes/6/cluster.toml").read_text())
    assert config["retention"] == "720h"
