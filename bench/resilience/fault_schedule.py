"""The seeded schedule of bench/scheduled_fault_run. Faults overlap and do not wait for repair."""

import random
from typing import NamedTuple

NODE_COUNT = 7
ETCD_MEMBER_COUNT = 5
DURATION_SECONDS = 720
FIRST_WIPE_SECONDS = 30
FIRST_FAULT_SECONDS = FIRST_WIPE_SECONDS + 37
MACHINE_FAULT_INTERVAL_SECONDS = 40
OUTAGE_RANGE_SECONDS = (0.2, 9)


class Fault(NamedTuple):
    start_seconds: float
    duration_seconds: float
    kind: str
    # "node", "etcd", "gateway", "clock", or "machine" for a fault that is injected from outside.
    target: str
    node_ids: list[int]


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


def draw_losses(generator: random.Random) -> list[Fault]:
    """All losses hit one pair of nodes, since no repair need end between them."""
    pair = generator.sample(range(1, NODE_COUNT + 1), 2)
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


def draw_machine_faults(generator: random.Random) -> list[Fault]:
    cases = [("partition", count) for count in (1, 1, 1, 2, 2, 3)]
    cases += [("one_way_partition", count) for count in (1, 1, 2)]
    cases += [("power_loss", count) for count in (1, 2, 2, NODE_COUNT, NODE_COUNT, NODE_COUNT)]
    generator.shuffle(cases)
    return [Fault(80 + index * MACHINE_FAULT_INTERVAL_SECONDS,
                  generator.uniform(5, 8) if kind == "power_loss" else generator.uniform(6, 12),
                  kind, "machine", sorted(generator.sample(range(1, NODE_COUNT + 1), count)))
            for index, (kind, count) in enumerate(cases)]


def create_schedule(seed: int) -> list[Fault]:
    generator = random.Random(seed)
    faults = [*draw_process_faults(generator, "node", NODE_COUNT, 79),
              *draw_process_faults(generator, "etcd", ETCD_MEMBER_COUNT, 32),
              *draw_losses(generator), *draw_machine_faults(generator)]
    interval = (DURATION_SECONDS - FIRST_FAULT_SECONDS) / 15
    for index in range(15):
        start_seconds = FIRST_FAULT_SECONDS + index * interval
        faults.append(Fault(start_seconds + generator.uniform(0, interval), 0, "kill", "gateway",
                            []))
        faults.append(Fault(start_seconds + generator.uniform(0, interval - 20),
                            generator.uniform(5, 20),
                            generator.choice(["-3600", "-30", "+30", "+3600"]), "clock",
                            [generator.randint(1, NODE_COUNT)]))
    return sorted(faults)


def emulate_machine_faults(faults: list[Fault]) -> list[Fault]:
    """For one host: a power loss becomes kills, a partition pauses, and no clock jumps."""
    emulated_faults = [fault for fault in faults if fault.target not in ("machine", "clock")]
    emulated_faults += [
        fault._replace(kind="kill" if fault.kind == "power_loss" else "pause", target=target)
        for fault in faults if fault.target == "machine" for target in ("node", "etcd")]
    return sorted(emulated_faults)
