"""`cluster recover` rebuilds a lost etcd from the nodes, and loses no acknowledged write."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import nbd
import pytest

from etcd_client import run_etcdctl
from local_cluster import (BINARY, MEBIBYTE, REPOSITORY, TIMEOUT, is_listening, run_program,
                           wait_until)
from nbd_client import read_export
from secured_cluster import NODE_COUNT, SecuredCluster
from test_device_faults import add_device, needs_mounts, set_lost_after, wait_for_reason
from test_etcd_rollback import (check_refusal, get_etcdctl_options, kill_nodes, read_status,
                                run_restored_etcd, save_snapshot, write_disk)
from test_foreign_etcd import kill_member
from workload import Workload, stop_and_verify, wait_for_progress


def stop_members(members):
    for member in members:
        kill_member(member)
    addresses = [member["endpoint"].removeprefix("http://") for member in members]
    wait_until(lambda: not any(map(is_listening, addresses)), "the addresses were free")


def lose_etcd(members):
    stop_members(members)
    for member in members:
        shutil.rmtree(member["data_directory"])


def read_journal_revisions(cluster):
    """Parses the table, which the command also prints when it refuses."""
    lines = cluster.run("cluster", "recover", check=False).stdout.splitlines()[1:]
    return [line.split()[2] for line in lines]


def test_running_clients_lose_nothing_with_etcd_and_two_nodes(start_cluster, layout_flag):
    cluster = start_cluster(layout_flag)
    members = cluster.get_status()["etcd_members"]
    gateway = cluster.start_gateway()
    workloads = [Workload(cluster, f"disk-{index}", gateway) for index in range(3)]
    cluster.run("cluster", "gc")
    cluster.create_disk("deleted", MEBIBYTE)
    cluster.run("disk", "delete", "deleted")
    wait_for_progress(workloads)
    cluster.create_disk("last", MEBIBYTE)
    lose_etcd(members)
    lost_nodes = [cluster.nodes[1], cluster.nodes[4]]
    for node in lost_nodes:
        node.destroy()

    cluster.run("cluster", "reset-etcd")
    plan = cluster.run_json("cluster", "recover")
    assert not plan["recovered"]
    assert [node["id"] for node in plan["nodes"] if node["missing_reason"]] == [1, 4]
    assert cluster.run_json("cluster", "recover", "--yes")["recovery_count"] == 1
    wait_for_progress(workloads)
    assert {disk["name"] for disk in cluster.run_json("disk", "list")} == {
        "disk-0", "disk-1", "disk-2", "last"}

    cluster.start()
    cluster.wait_until_healthy()
    cluster.run("cluster", "gc")
    cluster.run("cluster", "scrub")
    stop_and_verify(workloads)


def test_stopped_cluster_is_recovered_twice(cluster):
    contents = {}
    for count in (1, 2):
        members = cluster.get_status()["etcd_members"]
        cluster.create_disk(f"disk-{count}", MEBIBYTE)
        contents[f"disk-{count}"] = write_disk(cluster, f"disk-{count}")
        kill_nodes(cluster)
        lose_etcd(members)
        assert "cluster reset-etcd" in cluster.run("cluster", "up", check=False).stderr
        cluster.run("cluster", "reset-etcd")
        assert "run `varve cluster recover`" in cluster.run("cluster", "up", check=False).stderr
        assert cluster.run_json("cluster", "recover", "--yes")["recovery_count"] == count
        cluster.start()
    assert {name: read_export(cluster.nodes[2].address, name) for name in contents} == contents


def test_older_snapshot_is_recovered_in_place(cluster):
    members = cluster.get_status()["etcd_members"]
    snapshot_path = save_snapshot(cluster)
    cluster.create_disk("web", MEBIBYTE)
    contents = write_disk(cluster, "web")
    with run_restored_etcd(cluster, members, snapshot_path):
        check_refusal(cluster)
        cluster.run("cluster", "recover", "--yes")
        cluster.wait_until_healthy()
        assert read_export(cluster.nodes[2].address, "web") == contents


@needs_mounts
def test_node_with_a_stalled_log_device_restarts_without_it(cluster):
    members = cluster.get_status()["etcd_members"]
    with add_device(cluster, is_first=True) as device:
        set_lost_after(cluster, "1h")  # The stall alone restarts no node.
        cluster.wait_until_healthy()
        cluster.nodes[1].is_killed = True  # By its successor.
        run_program("fsfreeze", "--freeze", device.mount_point)
        lose_etcd(members)
        cluster.run("cluster", "reset-etcd")
        cluster.run("cluster", "recover", "--yes")
        wait_for_reason(cluster, "has stalled and is not used")
        wait_until(lambda: cluster.get_status()["nodes"][0]["state"] == "up", "node 1 was up")
        run_program("fsfreeze", "--unfreeze", device.mount_point)
        cluster.wait_until_healthy()


def test_former_members_that_return_change_nothing(cluster):
    members = cluster.get_status()["etcd_members"]
    for index in range(30):  # A longer Raft log would let the former members win an election.
        run_etcdctl(get_etcdctl_options(cluster), "put", "unrelated", str(index))
    stop_members(members)
    cluster.run("cluster", "reset-etcd")
    cluster.run("cluster", "recover", "--yes")
    cluster.wait_until_healthy()
    cluster.create_disk("web", MEBIBYTE)
    contents = write_disk(cluster, "web")

    returning_members = cluster.get_status()["etcd_members"][3:]
    stop_members(returning_members)
    for member in returning_members:
        directory = Path(member["data_directory"])
        shutil.rmtree(directory)
        next(directory.parent.glob("data.former-*")).rename(directory)
    kill_nodes(cluster)
    cluster.start()
    cluster.create_disk("newer", MEBIBYTE)
    assert read_export(cluster.nodes[2].address, "web") == contents
    wait_until(lambda: [member["state"] for member in read_status(cluster)["etcd_members"]]
               == ["up"] * 3 + ["down"] * 2, "only the new members were up")


@pytest.mark.parametrize("arguments", [["reset-etcd"], ["recover", "--yes"]])
def test_recovery_is_refused_for_an_etcd_that_stalls_briefly(cluster, arguments):
    pids = [member["pid"] for member in cluster.get_status()["etcd_members"]]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    process = cluster.spawn("refused", "cluster", *arguments)
    time.sleep(3)  # Longer than one probe.
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)
    assert process.wait(TIMEOUT) == 1
    assert "etcd needs no recovery" in (cluster.scratch_directory / "refused.log").read_text()


def test_reset_is_refused_although_a_node_exits_during_the_check(cluster):
    cluster.nodes[2].kill()
    paused_nodes = [cluster.nodes[node_id] for node_id in (3, 4, 5)]
    for node in paused_nodes:
        node.pause()
    process = cluster.spawn("refused", "cluster", "reset-etcd")
    wait_until(lambda: "journal_unavailable" in (cluster.directory / "logs/node-1.log").read_text(),
               "node 1 was waiting for the paused nodes")
    cluster.nodes[1].kill()
    for node in paused_nodes:
        node.resume()
    assert process.wait(TIMEOUT) == 1
    assert "etcd needs no recovery" in (cluster.scratch_directory / "refused.log").read_text()


def test_recovery_is_refused_for_a_working_etcd_and_without_three_nodes(cluster):
    members = cluster.get_status()["etcd_members"]
    for arguments in (["reset-etcd"], ["recover", "--yes"]):
        result = cluster.run("cluster", *arguments, check=False)
        assert result.returncode == 1 and "etcd needs no recovery" in result.stderr
    cluster.create_disk("web", MEBIBYTE)
    lose_etcd(members)
    cluster.run("cluster", "reset-etcd")
    for node_id in (1, 2, 3):
        cluster.nodes[node_id].kill()
    result = cluster.run("cluster", "recover", "--yes", check=False)
    assert result.returncode == 1 and "nodes [1, 2, 3] are missing" in result.stderr


def start_hosts(cluster):
    numbers = range(1, NODE_COUNT + 1)
    cluster.initialize(cluster.directory)
    members = [cluster.start_etcd_member(number) for number in numbers]
    nodes = [cluster.start_node(number) for number in numbers]
    cluster.wait_until_healthy()
    return members, nodes


def force_recovery(cluster, members, nodes, accepts_loss=True):
    numbers = range(1, NODE_COUNT + 1)
    # A forced recovery can lose the last changes, but none that all five nodes have.
    wait_until(lambda: len(set(read_journal_revisions(cluster))) == 1, "the journals agreed")
    for process in members + nodes[2:]:
        process.kill()
        process.wait()
    cluster.run("cluster", "reset-etcd")
    for number in numbers:
        shutil.rmtree(cluster.scratch_directory / f"host-etcd-{number}")
        cluster.start_etcd_member(number)
    assert "--force" in cluster.run("cluster", "recover", check=False).stderr
    plan = cluster.run("cluster", "recover", "--force").stdout
    assert "missing nodes [3, 4, 5]" in plan and "acknowledged writes" in plan
    process = cluster.spawn("recover", "cluster", "recover", "--force", "--yes")
    wait_until(lambda: "event=etcd_recovery" in "".join(
        path.read_text() for path in cluster.scratch_directory.glob("node-*.log")),
        "the recovery had counted the nodes")
    for number in numbers[2:]:
        cluster.start_node(number)
    assert process.wait(TIMEOUT) == 0
    if accepts_loss:
        cluster.run("cluster", "accept-loss", "--yes", "--hosts-are-off", "--suffix", "")
    cluster.wait_until_healthy()


def test_forced_recovery_suspends_grants_until_it_is_confirmed():
    contents = os.urandom(MEBIBYTE)
    with SecuredCluster() as cluster:
        members, nodes = start_hosts(cluster)
        bundle = cluster.issue_client("host")
        cluster.create_disk("web", MEBIBYTE)
        cluster.run("client", "grant", "host", "web")
        with cluster.open_nbd(bundle, "web") as disk:
            disk.pwrite(contents, 0)
        cluster.create_disk("attached", MEBIBYTE)
        cluster.run("disk", "attach", "attached", "--host", "host")
        force_recovery(cluster, members, nodes)

        assert any("recover --confirm" in warning for warning in cluster.get_status()["warnings"])
        assert "recover --confirm" in cluster.run("cluster", "gc", check=False).stderr
        with pytest.raises(nbd.Error, match="policy"), cluster.open_nbd(bundle, "web"):
            pass
        cluster.run("cluster", "recover", "--confirm")
        with cluster.open_nbd(bundle, "web") as disk:
            assert disk.pread(MEBIBYTE, 0) == contents
        # The grant that the attachment has made does not outlast it.
        with pytest.raises(nbd.Error, match="policy"), cluster.open_nbd(bundle, "attached"):
            pass
        cluster.run("cluster", "gc")


def test_node_that_is_cut_off_does_not_report_the_others_as_missing():
    with SecuredCluster() as cluster:
        nodes = start_hosts(cluster)[1]
        for process in nodes[:2]:
            process.kill()
            process.wait()
        address = cluster.get_node_address(1, 1)
        wait_until(lambda: not is_listening(address), "the control port was free")
        # Node 1 refuses its peers, and cannot tell them so through etcd.
        config_path = cluster.copy_bundle("nodes", 1) / "cluster.toml"
        config_path.write_text(re.sub(
            r"etcd_endpoints = .*", f'etcd_endpoints = ["https://{cluster.get_node_address(9)}"]\n'
            'revoked_credentials = ["node-3", "node-4", "node-5"]', config_path.read_text()))
        cluster.spawn("cut-off", "node", "run", "--cluster", config_path)
        wait_until(lambda: is_listening(address), "node 1 had opened its control port")
        for process in nodes[2:]:
            process.send_signal(signal.SIGSTOP)
        command = cluster.spawn("plan", "cluster", "recover")
        log_path = cluster.scratch_directory / "cut-off.log"
        wait_until(lambda: "journal_unavailable" in log_path.read_text(), "node 1 coordinated")
        for process in nodes[2:]:
            process.send_signal(signal.SIGCONT)
        command.wait(TIMEOUT)
        output = (cluster.scratch_directory / "plan.log").read_text()
        assert re.findall(r"(?m)^(\d) .*present", output) == ["3", "4", "5"]


def test_changes_continue_beside_another_user_of_etcd(cluster):
    for index in range(3):
        run_etcdctl(get_etcdctl_options(cluster), "put", "unrelated", str(index))
        assert len(cluster.run_json("disk", "list")) == index
        cluster.create_disk(f"disk-{index}", MEBIBYTE)


# The page's scp, ssh and systemctl act on the directories and processes of SecuredCluster.
HOST_FUNCTIONS = """
get_directory() { echo "$SCRATCH/host-etcd-${1#root@store}"; }
scp() { cp "$1" "$(get_directory "${2%%:*}")/"; }
ssh() { (cd "$(get_directory "$1")"; eval "${2//\\/var\\/lib\\/varve\\/etcd/$PWD}"); }
chown() { :; }
systemctl() {
  if [[ $1 == start ]]; then etcd --config-file etcd.yaml >etcd.log 2>&1 & echo $! >pid; fi
}
"""


def test_commands_of_the_page_recover_a_secured_cluster():
    page = (REPOSITORY / "docs/etcd-recovery.md").read_text()
    script = "".join(re.findall(r"^```sh\n(.*?)^```", page, re.MULTILINE | re.DOTALL))
    contents = os.urandom(MEBIBYTE)
    with SecuredCluster() as cluster:
        cluster.initialize(cluster.directory)
        members = [cluster.start_etcd_member(number) for number in range(1, NODE_COUNT + 1)]
        for node_id in range(1, NODE_COUNT + 1):
            cluster.start_node(node_id)
        cluster.wait_until_healthy()
        bundles = {name: cluster.issue_client(name) for name in ("granted", "revoked")}
        cluster.create_disk("web", MEBIBYTE)
        for name in bundles:
            cluster.run("client", "grant", name, "web")
        with cluster.open_nbd(bundles["granted"], "web") as disk:
            disk.pwrite(contents, 0)
        cluster.run("client", "revoke", "revoked", "web")
        for member in members:
            member.kill()
            member.wait()
        (cluster.scratch_directory / "production").symlink_to(cluster.directory)
        config_path = cluster.scratch_directory / "host-etcd-1/etcd.yaml"
        former_token = json.loads(config_path.read_text())["initial-cluster-token"]

        try:
            run_program("timeout", TIMEOUT - 10, "bash", "-eux", "-c", HOST_FUNCTIONS + script,
                        cwd=cluster.scratch_directory, stdin=subprocess.DEVNULL,
                        env={**cluster.environment, "SCRATCH": str(cluster.scratch_directory),
                             "PATH": f"{BINARY.parent}:{os.environ['PATH']}"})
            assert json.loads(config_path.read_text())["initial-cluster-token"] != former_token
            cluster.wait_until_healthy()
            with cluster.open_nbd(bundles["granted"], "web") as disk:
                assert disk.pread(MEBIBYTE, 0) == contents
            assert [grant["client"] for grant in cluster.run_json("client", "list")] == [
                "granted"]
        finally:
            for path in cluster.scratch_directory.glob("host-etcd-*/pid"):
                run_program("kill", "-KILL", path.read_text().strip(), check=False)
