"""The seeded schedule of bench/scheduled_fault_run. Faults overlap and do not wait for repair."""

import math
import random
from collections.abc import Iterable
from itertools import pairwise
from typing import NamedTuple

from resilience.stalls import merge_intervals

ETCD_MEMBER_COUNT = 5
DURATION_SECONDS = 720
FIRST_WIPE_SECONDS = 30
FIRST_FAULT_SECONDS = FIRST_WIPE_SECONDS + 37
MACHINE_FAULT_INTERVAL_SECONDS = 40
OUTAGE_RANGE_SECONDS = (0.2, 9)
STORE_PORT_OFFSET = 4
# From the node's first port, by the kind of fault.
BLOCKED_PORT_OFFSETS = {"block_nbd_port": 0, "block_control_port": 1, "block_server_port": 2,
                        "block_log_port": 3, "block_store_port": STORE_PORT_OFFSET}
BURST_SECONDS = 24
# A restarted process serves, and etcd has elected a leader, within this time.
START_SECONDS = 3
# After the faults that end a process: until the streams have folded the segments that the node was
# a member of, or until its data is repaired.
RECOVERY_SECONDS = {"kill": 10, "power_loss": 10, "wipe": 30, "roll_back": 30}


class Fault(NamedTuple):
    start_seconds: float
    duration_seconds: float
    kind: str
    # "node", "etcd", "gateway", "clock", "network", "load", or "machine" for a fault that is
    # injected from outside.
    target: str
    node_ids: list[int]

    def get_end_seconds(self) -> float:
        return self.start_seconds + self.duration_seconds


class Run(NamedTuple):
    """The contents of run.json."""

    seed: int
    scale: float  # Multiplies the rates and the numbers of disks.
    hosts: list[str]
    base_port: int
    faults: list[Fault]


def draw_process_faults(generator: random.Random, target: str, member_count: int,
                        fault_count: int) -> list[Fault]:
    """Returns fault_count kills and pauses in evenly spread rounds of one or two."""
    rounds: list[list[int]] = []
    while remaining_count := fault_count - sum(map(len, rounds)):
        rounds.append(generator.sample(range(1, member_count + 1),
                                       min(generator.randint(1, 2), remaining_count)))
    interval = (DURATION_SECONDS - OUTAGE_RANGE_SECONDS[1] - FIRST_FAULT_SECONDS) / len(rounds)
    return [Fault(FIRST_FAULT_SECONDS + (index + generator.random()) * interval,
                  generator.uniform(*OUTAGE_RANGE_SECONDS), generator.choice(["kill", "pause"]),
                  target, node_ids) for index, node_ids in enumerate(rounds)]


def draw_losses(generator: random.Random, node_count: int) -> list[Fault]:
    """All losses hit one pair of nodes, since no repair need end between them."""
    pair = generator.sample(range(1, node_count + 1), 2)
    faults = [Fault(FIRST_WIPE_SECONDS, generator.uniform(*OUTAGE_RANGE_SECONDS), "wipe", "node",
                    pair)]
    for index, kind in enumerate(generator.sample(["wipe", "roll_back", "roll_back"], 3)):
        start_seconds = 150 + 160 * index + generator.uniform(0, 120)
        node_ids = [generator.choice(pair)]
        if kind == "roll_back":
            faults.append(Fault(start_seconds - generator.uniform(8, 20), 0, "snapshot", "node",
                                node_ids))
        faults.append(Fault(start_seconds, generator.uniform(*OUTAGE_RANGE_SECONDS), kind, "node",
                            node_ids))
    return faults


def draw_machine_faults(generator: random.Random, node_count: int) -> list[Fault]:
    cases = [("partition", count) for count in (1, 1, 1, 2, 2, 3)]
    cases += [("one_way_partition", count) for count in (1, 1, 2)]
    cases += [("power_loss", count) for count in (1, 2, 2, node_count, node_count, node_count)]
    generator.shuffle(cases)
    return [Fault(80 + index * MACHINE_FAULT_INTERVAL_SECONDS,
                  generator.uniform(5, 8) if kind == "power_loss" else generator.uniform(6, 12),
                  kind, "machine", sorted(generator.sample(range(1, node_count + 1), count)))
            for index, (kind, count) in enumerate(cases)]


def draw_network_faults(generator: random.Random, node_count: int) -> list[Fault]:
    """They fall between the machine faults."""
    kinds = [*BLOCKED_PORT_OFFSETS, *["drop_large_packets"] * 3]
    generator.shuffle(kinds)
    return [Fault(100 + 2 * index * MACHINE_FAULT_INTERVAL_SECONDS, generator.uniform(8, 16), kind,
                  "network", [generator.randint(1, node_count)])
            for index, kind in enumerate(kinds)]


def draw_overloads(generator: random.Random, node_count: int) -> list[Fault]:
    """A burst outruns the folds until its node is killed. Later, images fill the cluster."""
    start_seconds = 94 + MACHINE_FAULT_INTERVAL_SECONDS * generator.choice([1, 3, 5])
    node_ids = [generator.randint(1, node_count)]
    return [Fault(start_seconds, BURST_SECONDS, "burst", "load", node_ids),
            Fault(start_seconds, BURST_SECONDS, "throttle_stores", "network",
                  list(range(1, node_count + 1))),
            Fault(start_seconds + 2 / 3 * BURST_SECONDS, BURST_SECONDS / 3, "kill", "node",
                  node_ids),
            Fault(generator.uniform(400, 460), 120, "fill", "load", [])]


def create_schedule(seed: int, node_count: int) -> list[Fault]:
    generator = random.Random(seed)
    faults = [*draw_process_faults(generator, "node", node_count, 79),
              *draw_process_faults(generator, "etcd", ETCD_MEMBER_COUNT, 32),
              *draw_losses(generator, node_count), *draw_machine_faults(generator, node_count)]
    interval = (DURATION_SECONDS - FIRST_FAULT_SECONDS) / 15
    for index in range(15):
        start_seconds = FIRST_FAULT_SECONDS + index * interval
        faults.append(Fault(start_seconds + generator.uniform(0, interval), 0, "kill", "gateway",
                            []))
        faults.append(Fault(start_seconds + generator.uniform(0, interval - 20),
                            generator.uniform(5, 20),
                            generator.choice(["-3600", "-30", "+30", "+3600"]), "clock",
                            [generator.randint(1, node_count)]))
    return sorted([*faults, *draw_network_faults(generator, node_count),
                   *draw_overloads(generator, node_count)])


def collect_node_ids(faults: Iterable[Fault]) -> set[int]:
    return {node_id for fault in faults for node_id in fault.node_ids}


def lacks_etcd_quorum(started_faults: list[Fault], seconds: float) -> bool:
    node_ids = collect_node_ids(
        fault for fault in started_faults
        if (fault.target in ("etcd", "machine") or fault.kind == "drop_large_packets")
        and seconds < fault.get_end_seconds() + START_SECONDS)
    return sum(node_id <= ETCD_MEMBER_COUNT for node_id in node_ids) > 2


def may_service_wait(started_faults: list[Fault], seconds: float, port_fault_kind: str) -> bool:
    """For the log or the store. port_fault_kind is the fault that blocks its port."""
    faults = [fault for fault in started_faults if fault.target in ("node", "machine")
              or fault.kind in ("drop_large_packets", port_fault_kind)]
    outages = [fault for fault in faults if seconds < fault.get_end_seconds() + (
        START_SECONDS if fault.kind in RECOVERY_SECONDS else 0)]
    # A node that had restarted or lost data when an outage began cannot replace the missing one.
    first_seconds = min((fault.start_seconds for fault in outages), default=math.inf)
    crashes = [fault for fault in faults if fault.kind in RECOVERY_SECONDS
               and first_seconds < fault.get_end_seconds() + RECOVERY_SECONDS[fault.kind]]
    down_ids, crashed_ids = collect_node_ids(outages), collect_node_ids(crashes)
    awaits_crashed_node = len(crashed_ids) > 2 and not crashed_ids.isdisjoint(down_ids)
    awaits_repair = any(fault.kind in ("wipe", "roll_back") for fault in crashes)
    return (len(down_ids) > 2 or awaits_crashed_node
            or (awaits_repair and len(down_ids | crashed_ids) > 2))


def may_disks_wait(faults: list[Fault], seconds: float) -> bool:
    """Returns whether docs/guarantees.md lets a disk wait for a fault to end, at that time."""
    faults = [fault for fault in faults if fault.start_seconds <= seconds]
    return lacks_etcd_quorum(faults, seconds) or any(
        may_service_wait(faults, seconds, kind) for kind in ("block_log_port", "block_store_port"))


def list_allowed_waits(faults: list[Fault]) -> list[tuple[float, float]]:
    """Returns the disjoint intervals of seconds in which may_disks_wait is true."""
    times = sorted({fault.start_seconds for fault in faults} | {
        fault.get_end_seconds() + delay_seconds for fault in faults
        for delay_seconds in (0, START_SECONDS)})
    return merge_intervals([(start, end) for start, end in pairwise(times)
                            if may_disks_wait(faults, (start + end) / 2)])


def emulate_machine_faults(faults: list[Fault]) -> list[Fault]:
    """For one host: a power loss becomes kills, a partition pauses, and no clock jumps."""
    emulated_faults = [fault for fault in faults if fault.target not in ("machine", "clock")]
    emulated_faults += [
        fault._replace(kind="kill" if fault.kind == "power_loss" else "pause", target=target)
        for fault in faults if fault.target == "machine" for target in ("node", "etcd")]
    return sorted(emulated_faults)
