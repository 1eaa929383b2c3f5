"""Samples growing counters in the background, so that any interval can be evaluated afterwards."""

import threading
import time
from bisect import bisect
from collections.abc import Callable
from typing import Self


class CounterSampler:
    def __init__(self, read_counters: Callable[[], dict[str, int]],
                 interval_seconds: float) -> None:
        self._read_counters = read_counters
        self._interval_seconds = interval_seconds
        self._samples: list[tuple[float, dict[str, int]]] = []
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._sample_periodically)

    def __enter__(self) -> Self:
        self._take_sample()
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop_event.set()
        self._thread.join()
        self._take_sample()

    def _take_sample(self) -> None:
        self._samples.append((time.time(), self._read_counters()))

    def _sample_periodically(self) -> None:
        while not self._stop_event.wait(self._interval_seconds):
            self._take_sample()

    def compute_increases(self, start_time: float, end_time: float) -> dict[str, int]:
        """The Unix times are rounded down to samples."""
        first, last = (self._samples[bisect(self._samples, bound, key=lambda row: row[0]) - 1][1]
                       for bound in (start_time, end_time))
        return {name: last[name] - first[name] for name in last}
