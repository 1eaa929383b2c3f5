"""Runs `varve bench` as a customer's fleet would load a cluster: five nodes with TLS and default
settings, gateways, and many skewed disks of 100 GiB. Each run has a new cluster."""

import argparse
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, replace
from functools import partial
from itertools import product
from pathlib import Path
from typing import Any

from comparison.report import Metrics, Results
from comparison.system import read_cpu_seconds
from latency.aged import DISK_SIZE, compute_disk_count, measure_aging, measure_repair
from latency.aged_scan import measure_aged_scan
from latency.bench_metrics import summarize_report
from latency.cpu_sampler import SAMPLE_INTERVAL_SECONDS, CpuSampler
from latency.event_counters import read_event_counters
from latency.sampler import CounterSampler
from resilience.cluster import Cluster, run_gateway
from resilience.cluster_setup import add_comparison_arguments, create_cluster, get_binaries

# Written blocks come from these programs, which scripts/install-packages provides.
CORPUS_PATHS = [Path("/usr/bin", name)
                for name in ("etcd", "prometheus", "python3", "qemu-system-x86_64", "fio")]


@dataclass(frozen=True)
class Scenario:
    options: str  # Of `varve bench`. With {rate}, the scenario runs at each of --rates.
    gateway_count: int = 10
    # Prefilled data is at least six times the five nodes' caches of this size.
    cache_size: str | None = "128MiB"
    # Whether history expires, so that the run compares a young period with an aged one.
    is_aged: bool = False

    @property
    def is_read_only(self) -> bool:
        return "--read-percent 100" in self.options


PRODUCTION = "--workload production --disks 1000 --disk-size 100G --queue-depth 128"
SMALL_WRITES = ("--workload fleet --disks 1000 --disk-size 100G --queue-depth 128 --images 3 "
                "--fill-size 16M --request-size 4K --read-percent 0")
PREFILLED = "--images 0 --prefill --data compressible"
COLD_READS = f"{PREFILLED} --disk-size 100G --read-percent 100"
AGED = (f"--workload fleet --disks {{disk_count}} --queue-depth 128 --disk-size {DISK_SIZE} "
        f"{PREFILLED} --request-size 4K --read-percent 0 --rate {{rate}}")
SCENARIOS = {
    "mixed": Scenario(f"{PRODUCTION} --rate 5000"),
    "mixed-heavy": Scenario(f"{PRODUCTION} --rate 15000", gateway_count=14),
    # With more filled data, the stored bytes would still grow at the end of the run.
    "mixed-aged": Scenario(f"{PRODUCTION} --rate 2500 --fill-size 4M --overwrite-percent 100",
                           is_aged=True),
    "writes": Scenario(f"{SMALL_WRITES} --rate {{rate}}", cache_size=None),
    # 750 writes per second and gateway, as on 2,000 hypervisors with 1.5 M in all.
    "writes-small-gateways": Scenario(f"{SMALL_WRITES} --rate 37500", 50, cache_size=None),
    "writes-dense": Scenario(f"{SMALL_WRITES} --rate 187500 --threads 6", cache_size=None),
    "reads": Scenario(f"{PRODUCTION} --request-size 4K --rate 20000"),
    "database": Scenario("--workload database --disks 64", cache_size=None),
    "database-1": Scenario("--workload database --disks 1", cache_size=None),
    "upgrade": Scenario("--workload upgrade --disks 64 --disk-size 10G --fill-size 64M --rate 1000",
                        cache_size=None),
    "unaligned": Scenario(f"--workload unaligned {PREFILLED} --rate 10000"),
    "cold-reads": Scenario(f"{COLD_READS} --fill-size 256M --queue-depth 1"),
    "cold-reads-32": Scenario(f"{COLD_READS} --fill-size 256M --queue-depth 32"),
    # The maps, locators and indexes of these 4 M blocks are each over ten times their caches.
    "cold-metadata": Scenario(f"{COLD_READS} --fill-size 1G --queue-depth 1", cache_size="2MiB"),
    "cold-metadata-32": Scenario(f"{COLD_READS} --fill-size 1G --queue-depth 32",
                                 cache_size="2MiB"),
    "sequential-reads": Scenario(f"--workload sequential {COLD_READS} --fill-size 256M"),
    "one-gateway-reads": Scenario(f"--workload sequential {COLD_READS} --fill-size 256M", 1),
    "aged-scan": Scenario("", cache_size="64MiB"),
    "sequential-writes": Scenario("--workload sequential --disk-size 100G --read-percent 0 "
                                  "--data compressible --rate 400", cache_size=None),
    "aged": Scenario(AGED, is_aged=True),
    "repair": Scenario(f"{AGED} --drain-timeout 0s"),
    "idle": Scenario("", cache_size=None),
}


def measure_idle_cost(cluster: Cluster, warmup_seconds: int, seconds: int) -> Metrics:
    status = cluster.get_status()
    server_pids = [member["pid"] for member in status["nodes"] + status["etcd_members"]]
    time.sleep(warmup_seconds)
    initial_seconds = read_cpu_seconds(server_pids)
    time.sleep(seconds)
    return {"server_cores": (read_cpu_seconds(server_pids) - initial_seconds) / seconds}


def measure_scenario(cluster: Cluster, arguments: argparse.Namespace, name: str,
                     scenario: Scenario, scratch_directory: Path) -> Metrics:
    if name == "aged-scan":
        return measure_aged_scan(cluster)
    if name == "idle":
        return measure_idle_cost(cluster, arguments.warmup_seconds, arguments.seconds)
    if scenario.is_read_only:  # The prefill would start collection cycles that outlast it.
        cluster.restart_with_setting("gc_interval", "0s")
    socket_paths = [cluster.directory / f"{index}.sock" for index in range(scenario.gateway_count)]
    # Both systems get the same load generator. It needs a node's credentials for etcd's metrics.
    client = Cluster(arguments.load_generator or arguments.binary,
                     cluster.directory / ("nodes/1" if arguments.tls else ""), [])
    with ExitStack() as stack:
        log_file = stack.enter_context((cluster.directory / "logs/gateways.log").open("wb"))
        pids = {"node": [node["pid"] for node in cluster.get_status()["nodes"]],
                "gateway": [stack.enter_context(run_gateway(cluster, log_file, path))
                            for path in socket_paths]}
        if arguments.pid_file:
            arguments.pid_file.write_text(
                "".join(",".join(map(str, group)) + "\n" for group in pids.values()))
        cpu_sampler = stack.enter_context(CpuSampler({"gateway": pids["gateway"]}))
        event_sampler = CounterSampler(
            partial(read_event_counters, pids, cluster.directory,
                    scratch_directory if arguments.count_copies else None),
            SAMPLE_INTERVAL_SECONDS)
        if name != "repair":  # It kills a node, whose counters then cannot be read.
            stack.enter_context(event_sampler)
        seconds = (arguments.retention_count * arguments.retention_seconds if scenario.is_aged
                   else 3 * arguments.seconds if name == "repair" else arguments.seconds)
        load = stack.enter_context(ThreadPoolExecutor()).submit(
            client.run_varve, "bench", *scenario.options.split(), "--keep",
            "--corpus", scratch_directory / "corpus", "--connect", ",".join(map(str, socket_paths)),
            "--warmup", f"{arguments.warmup_seconds}s", "--duration", f"{seconds}s")
        if name == "repair":
            return measure_repair(cluster, load, arguments.warmup_seconds, min(arguments.rates))
        metrics = (measure_aging(cluster, load, arguments.warmup_seconds,
                                 arguments.retention_seconds) if scenario.is_aged else {})
        report = load.result()
    return (metrics | summarize_costs(report, arguments.warmup_seconds + seconds, cpu_sampler,
                                      event_sampler) | summarize_report(report))


def summarize_costs(report: Any, load_seconds: int, cpu_sampler: CpuSampler,
                    event_sampler: CounterSampler) -> Metrics:
    """The servers' CPU time includes the fold of the last backlog. The other costs end with the
    load."""
    cost = report["cost"]
    cpu_seconds = {"server": cost["node_cpu_seconds"] + cost["etcd_cpu_seconds"],
                   "etcd": cost["etcd_cpu_seconds"]}
    interval = report["start_unix_seconds"], report["start_unix_seconds"] + load_seconds
    for group in ("gateway", "kernel", "steal"):
        cpu_seconds[group] = cpu_sampler.compute_cpu_seconds(group, *interval)
    request_count = cpu_seconds["server"] * sum(
        cost[field] or 0 for field in ("writes_per_cpu_second", "reads_per_cpu_second"))
    client_bytes = cpu_seconds["server"] * cost["bytes_per_cpu_second"]
    metrics = {"requests_per_cpu_second":
               request_count / (cpu_seconds["server"] + cpu_seconds["gateway"])}
    for group, seconds in cpu_seconds.items():
        metrics[f"{group}_us_per_request"] = 1e6 * seconds / request_count
    for event, count in event_sampler.compute_increases(*interval).items():
        if event.endswith("_bytes"):
            metrics[f"{event}_per_client_byte"] = count / client_bytes
        else:
            metrics[f"{event}_per_request"] = count / request_count
    return metrics


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_comparison_arguments(parser)
    parser.set_defaults(tls=True)
    parser.add_argument("--scenarios", nargs="+", choices=list(SCENARIOS),
                        default=["mixed", "writes", "reads", "database"])
    parser.add_argument("--rates", type=int, nargs="+", default=[37500],
                        help="of `writes`, `aged` and `repair`, per second")
    parser.add_argument("--seconds", type=int, default=20, help="of each run")
    parser.add_argument("--warmup-seconds", type=int, default=12)
    parser.add_argument("--retention-seconds", type=int, default=30,
                        help="of the aged scenarios; the disks of `aged` and `repair` hold 2.5 "
                             "times as much as is written in that time")
    parser.add_argument("--retention-count", type=int, default=8,
                        help="an aged scenario lasts for this many retentions")
    parser.add_argument("--load-generator", type=Path,
                        help="the varve binary that runs `bench`, if not --binary")
    parser.add_argument("--pid-file", type=Path,
                        help="receives a line of node pids and one of gateway pids, for `perf -p`")
    parser.add_argument("--count-copies", action="store_true",
                        help="count the bytes of memcpy, which costs some CPU time; needs the "
                             "build target copy_counter")
    arguments = parser.parse_args()
    arguments.copy_counter = arguments.binary.resolve().parent / "libcopy_counter.so"
    if arguments.count_copies and not arguments.copy_counter.exists():
        parser.error(f"--count-copies needs {arguments.copy_counter}: build copy_counter")
    return arguments


def list_up_arguments(arguments: argparse.Namespace, name: str, scenario: Scenario) -> list[str]:
    up_arguments = []
    if arguments.tls and scenario.cache_size:
        up_arguments += ["--cache-size", scenario.cache_size]
    if name == "repair":  # Five nodes remain, so stripes keep their code.
        up_arguments += ["--nodes", "6"]
    if scenario.is_aged:
        up_arguments += ["--retention", f"{arguments.retention_seconds}s"]
    return up_arguments


def main() -> None:
    arguments = parse_arguments()
    jobs = {}
    for name, rate in product(arguments.scenarios, arguments.rates):
        scenario = SCENARIOS[name]
        options = scenario.options.format(
            rate=rate, disk_count=compute_disk_count(rate, arguments.retention_seconds))
        job_name = f"{name} {rate}/s" if "{rate}" in scenario.options else name
        jobs[job_name] = name, replace(scenario, options=options)
    with tempfile.TemporaryDirectory() as directory, Results(arguments.output) as results:
        Path(directory, "corpus").write_bytes(b"".join(map(Path.read_bytes, CORPUS_PATHS)))
        if arguments.count_copies:
            os.environ.update(LD_PRELOAD=str(arguments.copy_counter), VARVE_COPY_COUNTS=directory)
        for _, (job_name, (name, scenario)), (system_name, binary) in product(
                range(arguments.rounds), jobs.items(), get_binaries(arguments).items()):
            with (results.tolerate_failure(job_name, system_name),
                  create_cluster(arguments, *list_up_arguments(arguments, name, scenario),
                                 binary=binary) as cluster):
                results.add_run(job_name, system_name, measure_scenario(
                    cluster, arguments, name, scenario, Path(directory)))
