"""Samples the CPU time of groups of processes, of kernel workers and of the hypervisor."""

import os
from contextlib import suppress
from functools import cache
from pathlib import Path

from comparison.system import read_cpu_tick_count
from latency.sampler import CounterSampler

SAMPLE_INTERVAL_SECONDS = 0.2
STEAL_FIELD_INDEX = 8


@cache
def is_kernel_thread(pid: int) -> bool:
    with suppress(FileNotFoundError, ProcessLookupError):
        return "\nPPid:\t2\n" in Path(f"/proc/{pid}/status").read_text()
    return False


class CpuSampler(CounterSampler):
    def __init__(self, pids_by_group: dict[str, list[int]]) -> None:
        super().__init__(self._read_tick_counts, SAMPLE_INTERVAL_SECONDS)
        self._pids_by_group = pids_by_group
        # A process that has exited keeps its last count.
        self._tick_counts: dict[str, dict[int, int]] = {}

    def _read_tick_counts(self) -> dict[str, int]:
        kernel_pids = list(filter(is_kernel_thread,
                                  map(int, filter(str.isdigit, os.listdir("/proc")))))
        totals = {"steal": int(Path("/proc/stat").read_text().split()[STEAL_FIELD_INDEX])}
        for group, pids in (self._pids_by_group | {"kernel": kernel_pids}).items():
            tick_counts = self._tick_counts.setdefault(group, {})
            for pid in pids:
                with suppress(FileNotFoundError, ProcessLookupError):
                    tick_counts[pid] = read_cpu_tick_count(pid)
            totals[group] = sum(tick_counts.values())
        return totals

    def compute_cpu_seconds(self, group: str, start_time: float, end_time: float) -> float:
        return self.compute_increases(start_time, end_time)[group] / os.sysconf("SC_CLK_TCK")
