"""Samples the CPU time of groups of processes, of kernel workers and of the hypervisor."""

import os
import threading
import time
from bisect import bisect
from contextlib import suppress
from functools import cache
from pathlib import Path

from comparison.system import read_cpu_tick_count

SAMPLE_INTERVAL_SECONDS = 0.2
STEAL_FIELD_INDEX = 8


@cache
def is_kernel_thread(pid: int) -> bool:
    with suppress(FileNotFoundError, ProcessLookupError):
        return "\nPPid:\t2\n" in Path(f"/proc/{pid}/status").read_text()
    return False


class CpuSampler:
    def __init__(self, pids_by_group: dict[str, list[int]]) -> None:
        self._pids_by_group = pids_by_group
        # A process that has exited keeps its last count.
        self._tick_counts: dict[str, dict[int, int]] = {}
        self._samples: list[tuple[float, dict[str, int]]] = []
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._sample_periodically)

    def __enter__(self) -> "CpuSampler":
        self._take_sample()
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop_event.set()
        self._thread.join()
        self._take_sample()

    def _take_sample(self) -> None:
        kernel_pids = list(filter(is_kernel_thread,
                                  map(int, filter(str.isdigit, os.listdir("/proc")))))
        totals = {"steal": int(Path("/proc/stat").read_text().split()[STEAL_FIELD_INDEX])}
        for group, pids in (self._pids_by_group | {"kernel": kernel_pids}).items():
            tick_counts = self._tick_counts.setdefault(group, {})
            for pid in pids:
                with suppress(FileNotFoundError, ProcessLookupError):
                    tick_counts[pid] = read_cpu_tick_count(pid)
            totals[group] = sum(tick_counts.values())
        self._samples.append((time.time(), totals))

    def _sample_periodically(self) -> None:
        while not self._stop_event.wait(SAMPLE_INTERVAL_SECONDS):
            self._take_sample()

    def compute_cpu_seconds(self, group: str, start_time: float, end_time: float) -> float:
        """The Unix times are rounded down to samples."""
        first, last = (self._samples[bisect(self._samples, bound, key=lambda row: row[0]) - 1][1]
                       for bound in (start_time, end_time))
        return (last[group] - first[group]) / os.sysconf("SC_CLK_TCK")
