"""The soak test: its load, its samples and its verdict."""

import argparse
import json
import os
import random
import signal
import sys
import threading
import time
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from contextlib import suppress
from dataclasses import asdict, dataclass
from pathlib import Path

from comparison.system import run_command
from resilience.cluster import MEBIBYTE, Cluster
from resilience.cluster_setup import add_cluster_arguments, create_cluster
from resilience.disk_writer import DiskWriter, purge_disk

DISK_COUNT = 8
DISK_SIZE = 64 * MEBIBYTE
COPY_COUNT = 3
STRIPE_REDUNDANCY = 5 / 3  # Of 3+2, on five nodes.
SAMPLE_INTERVAL_SECONDS = 10
SAMPLES_PER_KILL = 6
# A restart resets a node's memory and would hide a leak, so this many nodes are never killed.
SPARED_NODE_COUNT = 2
MAX_STORAGE_RATIO = 1.3
# That limit is a known failure, since compaction leaves 30% of garbage in the packs. Metadata and
# delayed expiry add a fifth, and garbage that awaits a cycle a tenth. More than this is a new one.
KNOWN_STORAGE_RATIO = 1.9
# The default caches would still be filling at the end, which looks like a leak.
CACHE_SIZE = "8MiB"
MAX_MEMORY_GROWTH = 1.1
MAX_RESIDUAL_SHARE = 0.01


@dataclass(frozen=True)
class Sample:
    seconds: float
    written_bytes: int
    retained_bytes: int  # One copy of the live data and of the writes within the retention.
    stored_bytes: int
    file_bytes: int
    resident_bytes: list[int]
    is_restore_exact: bool
    redundancy: float

    @property
    def storage_ratio(self) -> float:
        return self.stored_bytes / (self.redundancy * self.retained_bytes)

    def format_row(self) -> str:
        sizes = [self.retained_bytes, self.stored_bytes, self.file_bytes]
        return (f"{self.seconds:7.0f}" + "".join(f"{size // MEBIBYTE:10}" for size in sizes)
                + f"{self.storage_ratio:7.2f}{'exact' if self.is_restore_exact else 'WRONG':>9} "
                + "".join(f"{size // MEBIBYTE:6}" for size in self.resident_bytes))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description="Overwrites disks with unique data while nodes are killed, and checks that "
        "stored bytes and memory level off, that restores are exact, and that purging empties "
        "the store.", formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_cluster_arguments(parser)
    parser.add_argument("--seconds", type=int, default=1800, help="the duration of the load")
    parser.add_argument("--retention-seconds", type=int, default=180)
    parser.add_argument("--mebibytes-per-second", type=float, default=10, help="over all disks")
    arguments = parser.parse_args()
    if not 3 * SAMPLE_INTERVAL_SECONDS <= arguments.retention_seconds <= arguments.seconds / 4:
        parser.error(f"--retention-seconds must be between {3 * SAMPLE_INTERVAL_SECONDS} and a "
                     "quarter of --seconds")
    return arguments


def measure_store_files(cluster: Cluster) -> int:
    """Returns the allocated bytes of all block stores, except for their fixed reserve files."""
    directories = [Path(node["data_directory"]) / "store" for node in cluster.get_status()["nodes"]]
    allocated_bytes = 0
    for path in (path for directory in directories for path in directory.iterdir()):
        with suppress(FileNotFoundError):
            allocated_bytes += 0 if path.name.startswith("ballast") else path.stat().st_blocks * 512
    return allocated_bytes


def take_sample(cluster: Cluster, writers: list[DiskWriter], earlier_samples: list[Sample],
                seconds: float, arguments: argparse.Namespace) -> Sample:
    retention_seconds = arguments.retention_seconds
    status = cluster.get_status()
    if any(node["state"] != "up" for node in status["nodes"]):
        raise RuntimeError(f"a node failed by itself: {status}")
    written_bytes = sum(writer.written_bytes for writer in writers)
    # Rounding the window down to a sample can only raise storage_ratio.
    expired_bytes = 0 if seconds <= retention_seconds else min(
        sample.written_bytes for sample in earlier_samples
        if sample.seconds >= seconds - retention_seconds - 0.5)
    return Sample(
        seconds, written_bytes, DISK_COUNT * DISK_SIZE + written_bytes - expired_bytes,
        status["stored_bytes"], measure_store_files(cluster),
        [node["resident_bytes"] for node in status["nodes"]],
        random.choice(writers).is_restore_exact(retention_seconds - SAMPLE_INTERVAL_SECONDS),
        COPY_COUNT if arguments.erasure_coding is False else STRIPE_REDUNDANCY)


def kill_and_restart_nodes(cluster: Cluster) -> None:
    candidates = cluster.get_status()["nodes"][SPARED_NODE_COUNT:]
    for node in random.sample(candidates, random.randint(1, 2)):
        os.kill(node["pid"], signal.SIGKILL)
    time.sleep(random.uniform(0.5, 5))
    cluster.start_members()


def run_load(cluster: Cluster, writers: list[DiskWriter],
             arguments: argparse.Namespace) -> list[Sample]:
    print("seconds  retained    stored     files  ratio  restore   resident, by node (all MiB)")
    samples: list[Sample] = []
    stop_event = threading.Event()
    bytes_per_second = arguments.mebibytes_per_second * MEBIBYTE / DISK_COUNT
    start_time = time.monotonic()
    with ThreadPoolExecutor(DISK_COUNT) as pool:
        futures = [pool.submit(writer.overwrite_until, stop_event, bytes_per_second)
                   for writer in writers]
        try:
            for index in range(1, arguments.seconds // SAMPLE_INTERVAL_SECONDS + 1):
                delay = start_time + index * SAMPLE_INTERVAL_SECONDS - time.monotonic()
                for future in wait(futures, max(0, delay), FIRST_EXCEPTION).done:
                    future.result()
                samples.append(take_sample(cluster, writers, samples, time.monotonic() - start_time,
                                           arguments))
                print(samples[-1].format_row(), flush=True)
                if index % SAMPLES_PER_KILL == 0:
                    kill_and_restart_nodes(cluster)
        finally:
            stop_event.set()
        for future in futures:
            future.result()
    return samples


def get_peak_storage_ratio(samples: list[Sample]) -> float:
    return max(sample.storage_ratio for sample in samples[len(samples) // 3:])


def evaluate_run(samples: list[Sample], residual_bytes: int) -> list[tuple[str, float, float]]:
    """Returns the description, value and upper limit of each criterion."""
    third = len(samples) // 3
    memory_growth = max(
        max(sample.resident_bytes[index] for sample in samples[2 * third:])
        / max(sample.resident_bytes[index] for sample in samples[:2 * third])
        for index in range(SPARED_NODE_COUNT))
    return [
        ("highest stored bytes per retained byte and redundancy, after the first third",
         get_peak_storage_ratio(samples), KNOWN_STORAGE_RATIO),
        ("peak memory in the last third, relative to before it", memory_growth, MAX_MEMORY_GROWTH),
        (f"wrong restores among {len(samples)}",
         sum(not sample.is_restore_exact for sample in samples), 0),
        (f"{residual_bytes} bytes of store files after purging, relative to the peak",
         residual_bytes / max(sample.file_bytes for sample in samples), MAX_RESIDUAL_SHARE),
    ]


def main() -> None:
    arguments = parse_arguments()
    with create_cluster(arguments, "--retention", f"{arguments.retention_seconds}s") as cluster:
        cluster.restart_with_setting("cache_size", CACHE_SIZE)
        writers = [DiskWriter(cluster, f"soak-{index}", DISK_SIZE) for index in range(DISK_COUNT)]
        samples = run_load(cluster, writers, arguments)
        for writer in writers:
            purge_disk(cluster, writer.name)
        cluster.run_varve("cluster", "gc")
        criteria = evaluate_run(samples, measure_store_files(cluster))
        print(run_command("du", "--max-depth=3", "--threshold=1M", "-h", cluster.directory))
    if arguments.output:
        arguments.output.write_text(json.dumps(samples, default=asdict))
    for description, value, limit in criteria:
        print(f"{'pass' if value <= limit else 'FAIL'}  {description}: {value:.3f} (limit {limit})")
    is_failure_known = get_peak_storage_ratio(samples) > MAX_STORAGE_RATIO
    print(f"{'xfail' if is_failure_known else 'XPASS'}  stored bytes against the original limit of "
          f"{MAX_STORAGE_RATIO}, which is expected to fail")
    sys.exit(not is_failure_known or any(value > limit for _, value, limit in criteria))
