"""Runs `varve bench` as a customer's fleet would load a cluster: five nodes with TLS and default
settings, ten gateways, and many skewed disks. Each run has a new cluster."""

import argparse
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import product
from pathlib import Path

from comparison.report import Metrics, Results
from latency.aged import DISK_SIZE, compute_disk_count, measure_aging, measure_repair
from latency.bench_metrics import summarize_report
from latency.cpu_sampler import CpuSampler
from resilience.cluster import Cluster, run_gateway
from resilience.cluster_setup import add_comparison_arguments, create_cluster, get_binaries

GATEWAY_COUNT = 10
FLEET = "--workload fleet --disks 1000 --queue-depth 128"
# Reads go to distinct blocks, of six times the size of five caches of READ_CACHE_SIZE.
PREFILLED = "--images 0 --prefill"
READ_CACHE_SIZE = "128MiB"
AGED = (f"--workload fleet --disks {{disk_count}} --queue-depth 128 --disk-size {DISK_SIZE} "
        f"{PREFILLED} --request-size 4K --read-percent 0 --rate {{rate}}")
# Each scenario's options of `varve bench`. One with {rate} runs at each of --rates.
SCENARIOS = {
    "writes": f"{FLEET} --disk-size 100G --images 3 --fill-size 16M --request-size 4K "
              "--read-percent 0 --rate {rate}",
    "reads": f"{FLEET} --disk-size 4M {PREFILLED} --request-size 4K --rate 20000",
    "mixed": f"{FLEET} --disk-size 4M {PREFILLED} --rate 5000",
    "database": "--workload database --disks 64",
    "database-1": "--workload database --disks 1",
    "upgrade": "--workload upgrade --disks 64 --disk-size 10G --fill-size 64M --rate 1000",
    "unaligned": f"--workload unaligned {PREFILLED} --rate 10000",
    "cold-reads": f"{PREFILLED} --data compressible --read-percent 100 --queue-depth 1",
    "cold-reads-32": f"{PREFILLED} --data compressible --read-percent 100 --queue-depth 32",
    "sequential-reads": f"--workload sequential {PREFILLED} --read-percent 100",
    "sequential-writes": "--workload sequential --read-percent 0",
    "aged": AGED,
    "repair": f"{AGED} --drain-timeout 0s",
}


def measure_scenario(cluster: Cluster, arguments: argparse.Namespace, scenario: str,
                     options: str) -> Metrics:
    socket_paths = [cluster.directory / f"{index}.sock" for index in range(GATEWAY_COUNT)]
    # Both systems get the same load generator. It needs a node's credentials for etcd's metrics.
    client = Cluster(arguments.binary, cluster.directory / ("nodes/1" if arguments.tls else ""), [])
    with ExitStack() as stack:
        log_file = stack.enter_context((cluster.directory / "logs/gateways.log").open("wb"))
        gateway_pids = [stack.enter_context(run_gateway(cluster, log_file, path))
                        for path in socket_paths]
        if arguments.pid_file:
            write_pid_file(arguments.pid_file, cluster, gateway_pids)
        sampler = stack.enter_context(CpuSampler({"gateway": gateway_pids}))
        seconds = {"aged": arguments.retention_count * arguments.retention_seconds,
                   "repair": 3 * arguments.seconds}.get(scenario, arguments.seconds)
        load = stack.enter_context(ThreadPoolExecutor()).submit(
            client.run_varve, "bench", *options.split(), "--keep",
            "--connect", ",".join(map(str, socket_paths)),
            "--warmup", f"{arguments.warmup_seconds}s", "--duration", f"{seconds}s")
        if scenario == "aged":
            return measure_aging(cluster, load, arguments.warmup_seconds,
                                 arguments.retention_seconds)
        if scenario == "repair":
            return measure_repair(cluster, load, arguments.warmup_seconds, min(arguments.rates))
        report = load.result()
    cost = report["cost"]
    cpu_seconds = {"server": cost["node_cpu_seconds"] + cost["etcd_cpu_seconds"],
                   "etcd": cost["etcd_cpu_seconds"]}
    start_time = report["start_unix_seconds"]
    for group in ("gateway", "kernel", "steal"):
        cpu_seconds[group] = sampler.compute_cpu_seconds(
            group, start_time, start_time + arguments.warmup_seconds + arguments.seconds)
    request_count = cpu_seconds["server"] * sum(
        cost[field] or 0 for field in ("writes_per_cpu_second", "reads_per_cpu_second"))
    return {f"{group}_us_per_request": 1e6 * seconds / request_count
            for group, seconds in cpu_seconds.items()} | summarize_report(report)


def write_pid_file(path: Path, cluster: Cluster, gateway_pids: list[int]) -> None:
    node_pids = [node["pid"] for node in cluster.get_status()["nodes"]]
    path.write_text("".join(",".join(map(str, pids)) + "\n" for pids in (node_pids, gateway_pids)))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_comparison_arguments(parser)
    parser.set_defaults(tls=True)
    parser.add_argument("--scenarios", nargs="+", choices=list(SCENARIOS),
                        default=["writes", "reads", "mixed", "database"])
    parser.add_argument("--rates", type=int, nargs="+", default=[10000, 20000, 30000, 37500],
                        help="of `writes`, `aged` and `repair`, per second")
    parser.add_argument("--seconds", type=int, default=20, help="of each run")
    parser.add_argument("--warmup-seconds", type=int, default=12)
    parser.add_argument("--retention-seconds", type=int, default=30,
                        help="of `aged`; its disks, and those of `repair`, hold 2.5 times as much "
                             "as is written in that time")
    parser.add_argument("--retention-count", type=int, default=8,
                        help="`aged` lasts for this many retentions")
    parser.add_argument("--pid-file", type=Path,
                        help="receives a line of node pids and one of gateway pids, for `perf -p`")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    jobs = {f"{name} {rate}/s" if "{rate}" in SCENARIOS[name] else name:
            (name, SCENARIOS[name].format(
                rate=rate, disk_count=compute_disk_count(rate, arguments.retention_seconds)))
            for name, rate in product(arguments.scenarios, arguments.rates)}
    with Results(arguments.output) as results:
        for _, (job_name, (scenario, options)), (system_name, binary) in product(
                range(arguments.rounds), jobs.items(), get_binaries(arguments).items()):
            has_small_caches = arguments.tls and PREFILLED in options
            up_arguments = ["--cache-size", READ_CACHE_SIZE] if has_small_caches else []
            if scenario == "repair":  # Five nodes remain, so stripes keep their code.
                up_arguments += ["--nodes", "6"]
            if scenario == "aged":
                up_arguments += ["--retention", f"{arguments.retention_seconds}s"]
            with (results.tolerate_failure(job_name, system_name),
                  create_cluster(arguments, *up_arguments, binary=binary) as cluster):
                results.add_run(job_name, system_name,
                                measure_scenario(cluster, arguments, scenario, options))
