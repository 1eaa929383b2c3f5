"""Measures a disk with 500 writes/s, alone and beside a tenant that writes as fast as it can, and
likewise with cold reads. The two have gateways of their own, and share a server thread. Each run
has a new cluster."""

import argparse
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from itertools import product
from typing import Any

from comparison.report import Metrics, Results
from latency.bench_metrics import summarize_latency
from resilience.cluster import MEBIBYTE, Cluster, run_gateway, sleep_until
from resilience.cluster_setup import add_comparison_arguments, create_cluster, get_binaries

QUIET_OPTIONS = "--disks 1 --rate 500"
TENANT_OPTIONS = {
    "none": "--rate 1",
    "small": "--queue-depth 128",
    "unaligned": "--workload unaligned --prefill",
    "large": "--workload sequential --queue-depth 16",
    "limited": "--workload sequential --request-size 8M --queue-depth 8",
    "no-reads": "--rate 1",
    "small-reads": "--queue-depth 128",
    "large-reads": "--request-size 1M --queue-depth 16",
    "sequential-reads": "--workload sequential --queue-depth 16",
}
READ_OPTIONS = "--disk-size 512M --prefill --read-percent 100"
READ_CACHE_SIZE = "64MiB"
SETUP_SECONDS = {"writes": 3, "reads": 6}
WARMUP_SECONDS = 2


def get_request_kind(tenant: str) -> str:
    return "reads" if tenant.endswith("reads") else "writes"


def measure_tenant(cluster: Cluster, tenant: str, seconds: int) -> Metrics:
    loads: list[Future[Any]] = []
    kind = get_request_kind(tenant)
    quiet_options = f"{QUIET_OPTIONS} {READ_OPTIONS}" if kind == "reads" else QUIET_OPTIONS
    disk_options = READ_OPTIONS if kind == "reads" else "--disk-size 128M"
    with ExitStack() as stack:
        log_file = stack.enter_context((cluster.directory / "logs/gateways.log").open("wb"))
        pool = stack.enter_context(ThreadPoolExecutor())
        start_time = time.time() + SETUP_SECONDS[kind]
        for options in (quiet_options, f"--disks 1 {disk_options} {TENANT_OPTIONS[tenant]}"):
            socket_path = cluster.directory / f"{len(loads)}.sock"
            stack.enter_context(run_gateway(cluster, log_file, socket_path, "--prefer-node", 1))
            loads.append(pool.submit(
                cluster.run_bench_at, start_time, *options.split(), "--connect", socket_path,
                "--keep", "--threads", 1, "--drain-timeout", "0s", "--data", "compressible",
                "--warmup", f"{WARMUP_SECONDS}s", "--duration", f"{seconds}s"))
        if tenant == "limited":
            sleep_until(start_time - 0.5)
            disk = min(cluster.run_varve("disk", "list"), key=lambda disk: int(disk["size_bytes"]))
            cluster.run_varve("disk", "set", disk["name"], "--max-bandwidth", "32M")
        quiet_report, tenant_report = (load.result() for load in loads)
    latencies = summarize_latency(quiet_report[kind])
    return {"p50_ms": latencies["p50_ms"], "p99_ms": latencies["p99_ms"],
            "tenant_mebibytes_per_second": tenant_report[kind]["bytes_per_second"] / MEBIBYTE}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_comparison_arguments(parser)
    parser.set_defaults(tls=True)
    parser.add_argument("--tenants", nargs="+", choices=list(TENANT_OPTIONS),
                        default=list(TENANT_OPTIONS))
    parser.add_argument("--seconds", type=int, default=10, help="of each run")
    arguments = parser.parse_args()
    with Results(arguments.output) as results:
        for _, tenant, (system_name, binary) in product(
                range(arguments.rounds), arguments.tenants, get_binaries(arguments).items()):
            up_arguments = ["--threads", "1"]
            if get_request_kind(tenant) == "reads":
                up_arguments += ["--cache-size", READ_CACHE_SIZE]
            with (results.tolerate_failure(tenant, system_name),
                  create_cluster(arguments, *up_arguments, binary=binary) as cluster):
                results.add_run(tenant, system_name,
                                measure_tenant(cluster, tenant, arguments.seconds))
