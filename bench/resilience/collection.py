"""Collection cycles on a store of many objects: its fill, its restarts and its report."""

import argparse
import json
import random
import time
from array import array
from concurrent.futures import ThreadPoolExecutor, wait

from resilience.cluster import MEBIBYTE, Cluster
from resilience.cluster_setup import add_cluster_arguments, create_cluster
from resilience.disk_writer import BLOCK_SIZE, connect_disk
from resilience.fault_injector import kill_members

FILLED_DISK_COUNT = 10
BLOCKS_PER_WRITE = 1024
RESTARTS_PER_CYCLE = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description="Fills five nodes with distinct blocks, and times `cluster gc` under load: "
        "alternately undisturbed, and with four restarts of the controller or of a random node.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_cluster_arguments(parser)
    parser.add_argument("--block-count", type=int, default=50_000_000,
                        help="each takes about 750 bytes over all nodes")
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
    result = {"restarts": restart_count, "seconds": round(time.monotonic() - start_time, 1),
              "warnings": len(cycle.result()["warnings"]),
              "stored_mebibytes": cluster.get_status()["stored_bytes"] // MEBIBYTE}
    print(result, flush=True)
    return result


def main() -> None:
    arguments = parse_arguments()
    results = []
    with create_cluster(arguments, "--retention", "10s") as cluster:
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
                if load.poll() is not None:
                    raise RuntimeError(f"the load exited with {load.returncode}")
            finally:
                load.kill()
    if arguments.output:
        arguments.output.write_text(json.dumps(results))
