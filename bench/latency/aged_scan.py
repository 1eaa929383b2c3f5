"""The scan of disks whose blocks were written in random order over hundreds of folds. fio writes
and verifies them, because `varve bench` reads only the disks that it has just created."""

import json
import subprocess
import time

from comparison.report import Metrics
from comparison.system import read_cpu_seconds
from latency.event_counters import read_event_counters
from resilience.cluster import MEBIBYTE, Cluster

DISK_NAMES = [f"aged-{index}" for index in range(4)]
DISK_SIZE = 256 * MEBIBYTE
BLOCK_SIZE = 4096
FOLD_DELAY = "100ms"
WRITE_SECONDS = 40


def run_fio(cluster: Cluster, *options: str) -> dict[str, float]:
    """Returns the totals of the reads."""
    jobs = [option for name in DISK_NAMES for option in (
        f"--name={name}", f"--uri=nbd+unix:///{name}?socket={cluster.gateway_path}")]
    output = subprocess.run(
        ["fio", "--ioengine=nbd", "--thread", "--group_reporting", "--output-format=json",
         f"--size={DISK_SIZE}", "--verify_state_save=0", *options, *jobs],
        check=True, text=True, stdout=subprocess.PIPE).stdout
    return dict(json.JSONDecoder().raw_decode(output[output.index("{"):])[0]["jobs"][0]["read"])


def write_aged_disks(cluster: Cluster) -> None:
    """Writes each block once, and restarts the cluster so that its caches are empty."""
    cluster.restart_with_setting("max_fold_delay", FOLD_DELAY)
    for name in DISK_NAMES:
        cluster.retry_varve("disk", "create", name, "--size", DISK_SIZE)
    run_fio(cluster, "--rw=randwrite", f"--bs={BLOCK_SIZE}", "--iodepth=128", "--verify=crc32c",
            "--do_verify=0", "--randrepeat=0",
            f"--rate_iops={DISK_SIZE // BLOCK_SIZE // WRITE_SECONDS}")
    while cluster.get_status()["unfolded_bytes"] > 0:
        time.sleep(0.5)
    cluster.restart_with_setting("max_fold_delay", "10s")


def measure_aged_scan(cluster: Cluster) -> Metrics:
    """The figures are per request of 1 MiB."""
    write_aged_disks(cluster)
    status = cluster.get_status()
    pids = {"node": [node["pid"] for node in status["nodes"]]}
    server_pids = pids["node"] + [member["pid"] for member in status["etcd_members"]]
    initial_seconds = read_cpu_seconds(server_pids)
    initial_counters = read_event_counters(pids, cluster.directory, None)
    totals = run_fio(cluster, "--rw=read", "--bs=1m", "--iodepth=4")
    request_count = totals["total_ios"]
    metrics = {"mebibytes_per_second": totals["bw_bytes"] / MEBIBYTE,
               "server_us_per_request":
               1e6 * (read_cpu_seconds(server_pids) - initial_seconds) / request_count}
    for event, count in read_event_counters(pids, cluster.directory, None).items():
        metrics[f"{event}_per_request"] = (count - initial_counters[event]) / request_count
    run_fio(cluster, "--rw=read", f"--bs={BLOCK_SIZE}", "--iodepth=32", "--verify=crc32c")
    return metrics
