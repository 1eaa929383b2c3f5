"""`varve bench` drives a real cluster, and its recorded histories pass `varve bench check`."""

import json
from datetime import datetime, timedelta, timezone

import pytest

from local_cluster import TIMEOUT, wait_until

SMALL_RUN = ["bench", "--disks", 6, "--disk-size", "16M", "--threads", 2, "--queue-depth", 4,
             "--drain-timeout", "0s"]
WORKLOADS = ["uniform", "sequential", "fleet", "database", "boot-storm", "upgrade", "unaligned"]


def test_every_workload_is_verified_and_passes_the_checker(cluster):
    for workload in WORKLOADS:
        history_path = cluster.scratch_directory / f"{workload}.history"
        report = cluster.run_json(*SMALL_RUN, "--workload", workload, "--duration", "1s", "--rate",
                                  100, "--read-percent", 40, "--history", history_path)
        assert report["verified_reads"] > 0 and report["failed_disks"] == 0
        summary = cluster.run_json("bench", "check", history_path, "--restores", 6)
        assert summary["reads"] == report["verified_reads"]
        assert summary["restored_ranges"] > 0


def test_cost_is_counted_until_the_backlog_drains_and_disks_are_deleted(cluster):
    report = cluster.run_json("bench", "--disks", 4, "--disk-size", "16M", "--duration", "1s",
                              "--rate", 500)
    assert report["backlog"]["is_drained"]
    assert report["cost"]["node_cpu_seconds"] > 0
    assert report["cost"]["etcd_cpu_seconds"] is not None
    assert report["cost"]["writes_per_cpu_second"] > 0
    assert cluster.get_status()["logical_bytes"] == 0


def test_checker_rejects_a_write_that_the_history_lacks(cluster):
    history_path = cluster.scratch_directory / "history"
    report = cluster.run_json(*SMALL_RUN, "--duration", "1s", "--rate", 200, "--history",
                              history_path)
    source, target = (f"bench-{report['seed']}-{index}" for index in (0, 1))
    cluster.run("disk", "replay", source, "--onto", target, "--from-sequence", 1,
                "--to-sequence", 1)
    result = cluster.run("bench", "check", history_path, check=False)
    assert result.returncode == 1 and target in result.stderr


@pytest.mark.parametrize("uses_gateway", [False, True])
def test_shards_survive_a_killed_owner_and_merge(cluster, uses_gateway):
    start_time = datetime.now(timezone.utc) + timedelta(seconds=10)
    start = (["--barrier", cluster.scratch_directory / "barrier"] if uses_gateway
             else ["--start-time", start_time.isoformat()])
    route = ["--connect", cluster.start_gateway()] if uses_gateway else []
    stems = [cluster.scratch_directory / f"shard-{index}" for index in range(2)]
    processes = [
        cluster.spawn(stem.name, *SMALL_RUN, *route, "--duration", "5s", "--rate", 1000,
                      "--read-percent", 50, "--seed", 7, "--shard-count", 2, "--shard-index", index,
                      *start, "--history", f"{stem}.history", "--output", f"{stem}.json")
        for index, stem in enumerate(stems)]

    def has_writes():
        result = cluster.run("disk", "info", "bench-7-0", "--json", check=False)
        return result.returncode == 0 and json.loads(result.stdout)["last_sequence"] > 0

    wait_until(has_writes, "the load began")
    cluster.get_owner("bench-7-0").kill()
    assert [process.wait(TIMEOUT) for process in processes] == [0, 0]
    report = cluster.run_json("bench", "merge", *(f"{stem}.json" for stem in stems))
    assert (report["disks"], report["shards"]) == (6, 2)
    summary = cluster.run_json("bench", "check", *(f"{stem}.history" for stem in stems))
    assert summary["reads"] == report["verified_reads"]
