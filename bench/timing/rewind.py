"""Each step prints JSON Lines. Run `fill`, then any of the others with the same options."""

import argparse
import json
import os
import random
import secrets
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from comparison.system import run_command
from resilience.cluster import DEFAULT_BINARY, Cluster, open_cluster
from resilience.disk_writer import BLOCK_SIZE, connect_disk
from timing.history import CONTENT_COUNT, History, create_history

READ_COUNT = 500
RESTORE_COUNT = 1000
VERIFICATION_CONCURRENCY = 16
COPY_COUNT = 3


def print_result(name: str, **fields: object) -> None:
    print(json.dumps({"result": name, **{
        key: round(value, 3) if isinstance(value, float) else value
        for key, value in fields.items()}}), flush=True)


def verify_entry(handle: Any, history: History, sequence: int) -> None:
    """The state must be one in which no later entry has overwritten this one."""
    offset, expected_data = history.get_write(sequence)
    if handle.pread(BLOCK_SIZE, offset) != expected_data:
        raise RuntimeError(f"offset={offset} does not hold the data of sequence={sequence}")


def measure_read_latencies(handle: Any, history: History, sequence: int) -> list[float]:
    """Reads blocks that entries up to sequence wrote, one at a time. Returns milliseconds."""
    latencies = []
    for _ in range(READ_COUNT):
        offset, _ = history.get_write(random.randint(1, sequence))
        start_time = time.monotonic()
        data = handle.pread(BLOCK_SIZE, offset)
        latencies.append((time.monotonic() - start_time) * 1000)
        if not any(data):
            raise RuntimeError(f"offset={offset} reads as zeros at sequence={sequence}")
    return latencies


def create_name(history: History) -> str:
    return f"{history.name}-{secrets.token_hex(4)}"


def time_operations(cluster: Cluster, history: History, run_count: int) -> None:
    """Times each operation from the start of its command until a new connection has read."""
    def attach_disk(_: int) -> tuple[str, int]:
        return history.name, history.entry_count

    def attach_past_state(sequence: int) -> tuple[str, int]:
        return f"{history.name}@{sequence}", sequence

    def clone_disk(_: int) -> tuple[str, int]:
        name = create_name(history)
        cluster.run_varve("disk", "create", name, "--from", history.name)
        return name, history.entry_count

    def restore_as(sequence: int) -> tuple[str, int]:
        name = create_name(history)
        cluster.run_varve("disk", "restore", history.name, "--sequence", sequence, "--as", name)
        return name, sequence

    def restore_in_place(sequence: int) -> tuple[str, int]:
        cluster.run_varve("disk", "restore", history.name, "--sequence", sequence, "--in-place")
        return history.name, sequence

    operations: list[Callable[[int], tuple[str, int]]] = [
        attach_disk, attach_past_state, clone_disk, restore_as, restore_in_place]
    for operation in operations:
        durations, latencies = [], []
        for _ in range(run_count):
            start_time = time.monotonic()
            export_name, sequence = operation(random.randint(1, history.entry_count))
            handle = connect_disk(cluster, export_name)
            verify_entry(handle, history, sequence)
            durations.append(time.monotonic() - start_time)
            latencies += measure_read_latencies(handle, history, sequence)
            handle.shutdown()
        percentiles = statistics.quantiles(latencies, n=100)
        print_result(operation.__name__, median_seconds=statistics.median(durations),
                     max_seconds=max(durations), read_p50_ms=percentiles[49],
                     read_p99_ms=percentiles[98])
    restore_in_place(history.entry_count)


def time_many_restores(cluster: Cluster, history: History) -> None:
    """Restores to distinct random points with one command, and then verifies each new disk."""
    points = {create_name(history): random.randint(1, history.entry_count)
              for _ in range(RESTORE_COUNT)}
    with tempfile.NamedTemporaryFile("w") as list_file:
        list_file.writelines(f"{name}={history.name}@{point}\n" for name, point in points.items())
        list_file.flush()
        start_time = time.monotonic()
        run_command(*cluster.get_command("disk", "restore-many", list_file.name))
        seconds = time.monotonic() - start_time
    with ThreadPoolExecutor(VERIFICATION_CONCURRENCY) as pool:
        def verify_and_delete(name: str) -> None:
            handle = connect_disk(cluster, name)
            verify_entry(handle, history, points[name])
            handle.shutdown()
            cluster.run_varve("disk", "delete", name)

        list(pool.map(verify_and_delete, points))
    print_result("many_restores", count=len(points), seconds=seconds)


def time_failover(cluster: Cluster, history: History, is_local: bool) -> None:
    """Reads through the gateway while the owner is killed, and reports the slowest read."""
    def get_owner() -> Any:
        return cluster.run_varve("disk", "info", history.name)["owner"]

    def kill_owner() -> None:
        owner = get_owner()
        node = next(node for node in cluster.get_status()["nodes"] if node["id"] == owner)
        if is_local:
            os.kill(node["pid"], signal.SIGKILL)
        else:
            print(f"kill pid={node['pid']} on the host of {node['nbd_address']}", file=sys.stderr)
        while get_owner() in (owner, None):
            time.sleep(1)

    handle = connect_disk(cluster, history.name)
    verify_entry(handle, history, history.entry_count)
    latencies = []
    with ThreadPoolExecutor(1) as pool:
        killer = pool.submit(kill_owner)
        while not killer.done():
            latencies += measure_read_latencies(handle, history, history.entry_count)
        killer.result()
    verify_entry(handle, history, history.entry_count)
    print_result("failover", max_seconds=max(latencies) / 1000, read_p50_ms=statistics.median(
        measure_read_latencies(handle, history, history.entry_count)))
    handle.shutdown()
    if is_local:
        cluster.start_members()


def measure_space(cluster: Cluster, history: History) -> None:
    """Attributes everything but the content pool to this history, so it must be the only one.
    The cluster must store three copies."""
    start_time = time.monotonic()
    cluster.run_varve("cluster", "gc")
    gc_seconds = time.monotonic() - start_time
    status = cluster.get_status()
    used_fraction = 1 - (1 - 1 / CONTENT_COUNT) ** history.written_count
    pool_bytes = used_fraction * CONTENT_COUNT * BLOCK_SIZE
    print_result(
        "space", gc_seconds=gc_seconds,
        object_bytes_per_write=(status["unique_bytes"] - pool_bytes) / history.entry_count,
        stored_bytes_per_write_per_copy=(
            (status["stored_bytes"] / COPY_COUNT - pool_bytes) / history.entry_count))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path, help="a running cluster's configuration")
    parser.add_argument("steps", nargs="+",
                        choices=["fill", "space", "operations", "restores", "failover"])
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--disk", default="aged")
    parser.add_argument("--size-gib", type=int, default=100)
    parser.add_argument("--entries", type=int, default=10_000_000)
    parser.add_argument("--written", type=int, help="write only these many, and replay the rest")
    parser.add_argument("--writers", type=int, default=1, help="more than 1 needs allow_purge")
    parser.add_argument("--runs", type=int, default=10, help="of each operation")
    parser.add_argument("--remote", action="store_true",
                        help="failover names the process to kill, and waits for the takeover")
    arguments = parser.parse_args()
    history = History(arguments.disk, arguments.size_gib << 30, arguments.entries,
                      arguments.written or arguments.entries)
    with open_cluster(arguments.binary, arguments.cluster) as cluster:
        steps: dict[str, Callable[[], None]] = {
            "fill": lambda: print_result(
                "fill", **create_history(cluster, history, arguments.writers)),
            "space": lambda: measure_space(cluster, history),
            "operations": lambda: time_operations(cluster, history, arguments.runs),
            "restores": lambda: time_many_restores(cluster, history),
            "failover": lambda: time_failover(cluster, history, not arguments.remote)}
        for step in arguments.steps:
            steps[step]()
