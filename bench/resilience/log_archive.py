"""Reads disks' logs before they expire, to decide which unanswered writes were applied.

Without the log, the checker's bounded search can end undecided.
"""

import json
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from resilience.cluster import Cluster
from resilience.planted_violations import ACKNOWLEDGED, REFUSED, WRITE, Record

UNKNOWN = 0


class LogArchive:
    def __init__(self, cluster: Cluster, disk_names: list[str]) -> None:
        self._cluster = cluster
        self._disk_names = disk_names
        # By disk index, then by sequence number: the entry's time, offset and length.
        self._entries: list[dict[int, tuple[Any, ...]]] = [{} for _ in disk_names]

    def read_logs(self) -> None:
        """A disk that is unavailable is skipped."""
        with ThreadPoolExecutor(len(self._disk_names)) as pool:
            list(pool.map(self._read_log, self._disk_names, self._entries))

    def _read_log(self, name: str, entries: dict[int, tuple[Any, ...]]) -> None:
        output = self._cluster.try_varve("disk", "log", name).stdout
        for entry in map(json.loads, output.splitlines()):
            if "sequence" not in entry:
                continue
            fields = (entry["time"], entry["offset"], entry["length"])
            if entries.setdefault(entry["sequence"], fields) != fields:
                raise RuntimeError(f"entry={entry} of disk={name} has changed")

    def refuse_unapplied_writes(self, records: list[Record]) -> None:
        """Marks the unanswered writes as refused whose range has no entry left for them."""
        remaining_counts = Counter((disk_index, offset, length)
                                   for disk_index, entries in enumerate(self._entries)
                                   for _, offset, length in entries.values())
        remaining_counts.subtract((record.disk_index, record.offset, record.length)
                                  for record in records
                                  if record.kind == WRITE and record.outcome == ACKNOWLEDGED)
        is_gapless = [len(entries) == max(entries, default=0) for entries in self._entries]
        for index, record in enumerate(records):
            if (record.kind == WRITE and record.outcome == UNKNOWN and is_gapless[record.disk_index]
                    and remaining_counts[record.disk_index, record.offset, record.length] <= 0):
                records[index] = record._replace(outcome=REFUSED)
