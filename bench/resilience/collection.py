"""Collection cycles on a store of many objects: its fill, its restarts and its report."""

import argparse
import json
import random
import re
import time
from array import array
from concurrent.futures import ThreadPoolExecutor, wait

from resilience.cluster import MEBIBYTE, Cluster
from resilience.cluster_setup import add_cluster_arguments, create_cluster
from resilience.disk_writer import BLOCK_SIZE, connect_disk
from resilience.fault_injector import kill_members

FILLED_DISK_COUNT = 10
BLOCKS_PER_WRITE = 1024
BLOCKS_PER_TRIM = 16
RESTARTS_PER_CYCLE = 4
RETENTION_SECONDS = 10


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description="Fills five nodes with distinct blocks, and times `cluster gc` under load: "
        "alternately undisturbed, and with four restarts of the controller or of a random node. "
        "A last cycle copies the survivors of half-trimmed stripes.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_cluster_arguments(parser)
    parser.add_argument("--block-count", type=int, default=50_000_000,
                        help="each takes about 750 bytes over all nodes")
    parser.add_argument("--survivor-count", type=int, default=500_000,
                        help="each takes about 11 KB over all nodes")
    parser.add_argument("--rate", type=int, default=37_500, help="4 KiB writes per second")
    parser.add_argument("--rounds", type=int, default=3)
    return parser.parse_args()


def fill_disk(cluster: Cluster, disk_index: int, write_count: int) -> None:
    """A block is a unique number followed by zeros, so it is stored in few bytes."""
    name = f"filled-{disk_index}"
    data = bytearray(BLOCKS_PER_WRITE * BLOCK_SIZE)
    cluster.run_varve("disk", "create", name, "--size", write_count * len(data))
    handle = connect_disk(cluster, name)
    words = memoryview(data).cast("Q")
    for write_index in range(write_count):
        first = (disk_index * write_count + write_index) * BLOCKS_PER_WRITE + 1
        words[::BLOCK_SIZE // words.itemsize] = array("Q", range(first, first + BLOCKS_PER_WRITE))
        handle.pwrite(data, write_index * len(data))
    handle.shutdown()


def write_half_trimmed_disk(cluster: Cluster, survivor_count: int) -> None:
    """Its blocks compress to half their size."""
    size = 2 * survivor_count // BLOCKS_PER_WRITE * BLOCKS_PER_WRITE * BLOCK_SIZE
    cluster.run_varve("disk", "create", "half-trimmed", "--size", size)
    handle = connect_disk(cluster, "half-trimmed")
    for offset in range(0, size, BLOCKS_PER_WRITE * BLOCK_SIZE):
        handle.pwrite(b"".join(random.randbytes(BLOCK_SIZE // 2).ljust(BLOCK_SIZE, b"\0")
                               for _ in range(BLOCKS_PER_WRITE)), offset)
    for offset in range(0, size, 2 * BLOCKS_PER_TRIM * BLOCK_SIZE):
        handle.trim(BLOCKS_PER_TRIM * BLOCK_SIZE, offset)
    handle.shutdown()


def read_last_cycle(cluster: Cluster) -> dict[str, int]:
    """Returns the fields of the last cycle's log line, and the bytes that its nodes copied."""
    log_text = "".join(path.read_text() for path in cluster.directory.glob("logs/node-*.log"))

    def parse_lines(message: str) -> list[dict[str, int]]:
        return [{key: int(value) for key, value in re.findall(r"(\w+)=(\d+)", line)}
                for line in re.findall(f"{message} (.*)", log_text)]

    cycle = max(parse_lines("gc cycle ended"), key=lambda fields: fields["gc_epoch"])
    cycle["copied_bytes"] = sum(
        fields["copied_bytes"] for fields in parse_lines("gc stripe collection ended")
        if fields["gc_epoch"] == cycle["gc_epoch"])
    return cycle


def restart_node(cluster: Cluster, is_controller: bool) -> None:
    nodes = [node for node in cluster.get_status()["nodes"] if node["pid"]]
    candidates = [node for node in nodes if node["controller"] or not is_controller]
    kill_members([random.choice(candidates or nodes)])
    cluster.start_members()


def measure_cycle(cluster: Cluster, restart_times: list[float]) -> dict[str, float]:
    start_time = time.monotonic()
    restart_count = 0
    with ThreadPoolExecutor(1) as pool:
        cycle = pool.submit(cluster.run_varve, "cluster", "gc")
        for restart_time in restart_times:
            if wait([cycle], max(0, start_time + restart_time - time.monotonic())).not_done:
                restart_node(cluster, is_controller=restart_count % 2 == 0)
                restart_count += 1
    # The command also waits for the compaction of packs, which is no part of the cycle.
    last_cycle = read_last_cycle(cluster)
    result = {"restarts": restart_count, "seconds": round(last_cycle["duration_ms"] / 1000, 1),
              "references": last_cycle["references"],
              "mark_seconds": round(last_cycle["mark_ms"] / 1000, 1),
              "sweep_seconds": round(last_cycle["sweep_ms"] / 1000, 1),
              "command_seconds": round(time.monotonic() - start_time, 1),
              "copied_mebibytes": last_cycle["copied_bytes"] // MEBIBYTE,
              "warnings": len(cycle.result()["warnings"]),
              "stored_mebibytes": cluster.get_status()["stored_bytes"] // MEBIBYTE}
    print(result, flush=True)
    return result


def main() -> None:
    arguments = parse_arguments()
    results = []
    with create_cluster(arguments, "--retention", f"{RETENTION_SECONDS}s") as cluster:
        cluster.restart_with_setting("gc_interval", "0")
        write_count = arguments.block_count // FILLED_DISK_COUNT // BLOCKS_PER_WRITE
        with ThreadPoolExecutor(FILLED_DISK_COUNT) as pool:
            list(pool.map(lambda index: fill_disk(cluster, index, write_count),
                          range(FILLED_DISK_COUNT)))
        with cluster.spawn_varve(
                "bench", "--disks", 25, "--disk-size", "16M", "--data", "compressible", "--rate",
                arguments.rate, "--duration", "24h", "--connect", cluster.gateway_path) as load:
            try:
                cluster.run_varve("cluster", "gc")
                for _ in range(arguments.rounds):
                    results.append(measure_cycle(cluster, []))
                    interval = results[-1]["seconds"] / (RESTARTS_PER_CYCLE + 1)
                    results.append(measure_cycle(
                        cluster, [interval * (index + 1) for index in range(RESTARTS_PER_CYCLE)]))
                write_half_trimmed_disk(cluster, arguments.survivor_count)
                time.sleep(3 * RETENTION_SECONDS)
                results.append(measure_cycle(cluster, []))
                if load.poll() is not None:
                    raise RuntimeError(f"the load exited with {load.returncode}")
            finally:
                load.kill()
    if arguments.output:
        arguments.output.write_text(json.dumps(results))
