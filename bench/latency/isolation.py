"""Measures a disk with 500 writes/s, alone and beside a tenant that writes as fast as it can. The
two have gateways of their own, and share a server thread. Each run has a new cluster."""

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
}
SETUP_SECONDS = 3
WARMUP_SECONDS = 2


def measure_tenant(cluster: Cluster, tenant: str, seconds: int) -> Metrics:
    loads: list[Future[Any]] = []
    with ExitStack() as stack:
        log_file = stack.enter_context((cluster.directory / "logs/gateways.log").open("wb"))
        pool = stack.enter_context(ThreadPoolExecutor())
        start_time = time.time() + SETUP_SECONDS
        for options in (QUIET_OPTIONS, f"--disks 1 --disk-size 128M {TENANT_OPTIONS[tenant]}"):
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
    latencies = summarize_latency(quiet_report["writes"])
    return {"p50_ms": latencies["p50_ms"], "p99_ms": latencies["p99_ms"],
            "tenant_mebibytes_per_second": tenant_report["writes"]["bytes_per_second"] / MEBIBYTE}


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
            with (results.tolerate_failure(tenant, system_name),
                  create_cluster(arguments, "--threads", 1, binary=binary) as cluster):
                results.add_run(tenant, system_name,
                                measure_tenant(cluster, tenant, arguments.seconds))
