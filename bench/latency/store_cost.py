"""Writes requests of real sizes to a new cluster whose history expires, and reports the CPU time of
all nodes' stores per written 4 KiB block: in the first retention, and in the second half of the
run. The I/O threads also write the log, so their figure is an upper bound."""

import argparse
import re
import tempfile
from contextlib import suppress
from functools import partial
from itertools import product
from pathlib import Path

from comparison.report import Metrics, Results
from latency.aged import BLOCK_SIZE
from latency.production import CORPUS_PATHS
from latency.sampler import CounterSampler
from resilience.cluster import Cluster
from resilience.cluster_setup import add_comparison_arguments, create_cluster, get_binaries

SAMPLE_INTERVAL_SECONDS = 0.5
WARMUP_SECONDS = 5
THREAD_NAME_PREFIXES = {"store_loop": ("varve-store\n",), "collection_loop": ("varve-store-gc",),
                        "connection_loops": ("varve-store-io",),
                        "io_threads": ("blocking", "iou-wrk")}


class ThreadTimeReader:
    """Sums CPU nanoseconds by THREAD_NAME_PREFIXES. A thread that has ended keeps its last time."""

    def __init__(self, pids: list[int]) -> None:
        self._pids = pids
        self._threads: dict[Path, tuple[str, int]] = {}

    def read_times(self) -> dict[str, int]:
        for pid in self._pids:
            for path in Path("/proc").glob(f"{pid}/task/*"):
                with suppress(FileNotFoundError, ProcessLookupError):  # The thread has ended.
                    self._threads[path] = ((path / "comm").read_text(),
                                           int((path / "schedstat").read_text().split()[0]))
        return {group: sum(time for name, time in self._threads.values()
                           if name.startswith(prefixes))
                for group, prefixes in THREAD_NAME_PREFIXES.items()}


def set_store_thread_count(cluster: Cluster, thread_count: int) -> None:
    cluster.stop_members()
    for path in cluster.directory.rglob("cluster.toml"):
        path.write_text(re.sub(r"(?m)^(\[\[node\]\])$", rf"\1\nstore_threads = {thread_count}",
                               path.read_text()))
    cluster.start_members()


def measure_store_cost(cluster: Cluster, arguments: argparse.Namespace, corpus: Path) -> Metrics:
    pids = [node["pid"] for node in cluster.get_status()["nodes"]]
    if arguments.pid_file:
        arguments.pid_file.write_text(",".join(map(str, pids)) + "\n")
    client = Cluster(arguments.binary, cluster.directory / ("nodes/1" if arguments.tls else ""), [])
    seconds = arguments.retention_count * arguments.retention_seconds
    run_bench = partial(client.run_varve, "bench", "--workload", "production", "--keep")
    with CounterSampler(ThreadTimeReader(pids).read_times, SAMPLE_INTERVAL_SECONDS) as sampler:
        report = run_bench(
            "--disks", arguments.disks, "--disk-size", "100G", "--fill-size", arguments.fill_size,
            "--queue-depth", 128, "--read-percent", 0, "--overwrite-percent", 100,
            "--rate", arguments.rate, "--corpus", corpus, "--warmup", f"{WARMUP_SECONDS}s",
            "--duration", f"{seconds}s")
    bytes_per_second = report["writes"]["bytes_per_second"]
    metrics = {"client_megabytes_per_second": bytes_per_second / 1e6}
    periods = {"young": (0, arguments.retention_seconds - WARMUP_SECONDS)}
    if arguments.retention_count > 1:
        periods["aged"] = (seconds / 2, seconds)
    for period, (start, end) in periods.items():
        origin = report["start_unix_seconds"] + WARMUP_SECONDS
        block_count = (end - start) * bytes_per_second / BLOCK_SIZE
        times = sampler.compute_increases(origin + start, origin + end)
        for group, nanoseconds in times.items():
            metrics[f"{period}_{group}_us_per_block"] = nanoseconds / 1e3 / block_count
        # The client bytes per second, in MB, that one fully busy store loop would take.
        metrics[f"{period}_megabytes_per_loop_second"] = (
            block_count * BLOCK_SIZE * 1e3 / times["store_loop"])
    return metrics


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_comparison_arguments(parser)
    parser.set_defaults(tls=True, erasure_coding=True)
    parser.add_argument("--rate", type=int, default=7000, help="writes per second, of about 30 KB")
    parser.add_argument("--disks", type=int, default=200)
    parser.add_argument("--fill-size", default="64M", help="the mean live bytes per disk")
    parser.add_argument("--retention-seconds", type=int, default=120)
    parser.add_argument("--retention-count", type=int, default=10,
                        help="the run lasts for this many retentions; 1 omits the aged period")
    parser.add_argument("--store-threads", type=int, help="of each node of --binary")
    parser.add_argument("--pid-file", type=Path, help="receives the node pids, for `perf -p`")
    arguments = parser.parse_args()
    if arguments.retention_seconds <= WARMUP_SECONDS:
        parser.error(f"--retention-seconds must exceed the warm-up of {WARMUP_SECONDS} s")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory() as directory, Results(arguments.output) as results:
        corpus = Path(directory, "corpus")
        corpus.write_bytes(b"".join(map(Path.read_bytes, CORPUS_PATHS)))
        for _, (system_name, binary) in product(range(arguments.rounds),
                                                get_binaries(arguments).items()):
            with (results.tolerate_failure("store", system_name),
                  create_cluster(arguments, "--retention", f"{arguments.retention_seconds}s",
                                 binary=binary) as cluster):
                if arguments.store_threads and system_name == "varve":
                    set_store_thread_count(cluster, arguments.store_threads)
                results.add_run("store", system_name,
                                measure_store_cost(cluster, arguments, corpus))
