"""Reads disks' logs before they expire, to decide which unanswered writes were applied.

Without the log, the checker's bounded search can end undecided.
"""

import json
import subprocess
import threading
from collections import Counter, deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

from resilience.cluster import Cluster
from resilience.planted_violations import ACKNOWLEDGED, REFUSED, WRITE, Record

UNKNOWN = 0
READ_INTERVAL_SECONDS = 4
READ_TIMEOUT_SECONDS = 5
REPEATED_ENTRY_COUNT = 200


class LogArchive:
    def __init__(self, cluster: Cluster, disk_names: list[str]) -> None:
        self._cluster = cluster
        self._disk_names = disk_names
        # By disk index, then by sequence number: the entry's time, offset and length.
        self._entries: list[dict[int, tuple[Any, ...]]] = [{} for _ in disk_names]

    def follow_logs(self, stop_event: threading.Event) -> None:
        """Reads each log once more after stop_event is set."""
        def follow_log(name: str, entries: dict[int, tuple[Any, ...]]) -> None:
            while not stop_event.wait(READ_INTERVAL_SECONDS):
                with suppress(subprocess.TimeoutExpired):
                    self._read_log(name, entries, READ_TIMEOUT_SECONDS)
            self._read_log(name, entries, None)

        with ThreadPoolExecutor(len(self._disk_names)) as pool:
            list(pool.map(follow_log, self._disk_names, self._entries))

    def _read_log(self, name: str, entries: dict[int, tuple[Any, ...]],
                  timeout_seconds: float | None) -> None:
        """Repeats some entries, which must not have changed. An error is left to the next read."""
        command = self._cluster.get_command("disk", "log", name)
        first_sequence = max(entries, default=0) - REPEATED_ENTRY_COUNT
        for arguments in ([*command, "--from-sequence", str(max(first_sequence, 1))], command):
            result = subprocess.run(arguments, capture_output=True, text=True,
                                    timeout=timeout_seconds)
            if "out_of_range" not in result.stderr:
                break
        for entry in map(json.loads, result.stdout.splitlines()):
            if "sequence" not in entry:
                continue
            fields = (entry["time"], entry["offset"], entry["length"])
            if entries.setdefault(entry["sequence"], fields) != fields:
                raise RuntimeError(f"entry={entry} of disk={name} has changed")

    def refuse_unapplied_writes(self, records: list[Record]) -> None:
        """Marks the unanswered writes as refused that the log lacks."""
        writes: list[list[int]] = [[] for _ in self._disk_names]
        for index, record in enumerate(records):
            if record.kind == WRITE and record.outcome != REFUSED:
                writes[record.disk_index].append(index)
        for name, entries, indexes in zip(self._disk_names, self._entries, writes):
            if len(entries) != max(entries, default=0):
                print(f"the archive of disk={name} lacks sequence="
                      f"{min(set(range(1, max(entries))) - set(entries), default=0)}")
                continue
            ranges = deque(fields[1:] for _, fields in sorted(entries.items()))
            # The entries that no acknowledged write accounts for.
            spare_counts = Counter(ranges)
            spare_counts.subtract((records[index].offset, records[index].length)
                                  for index in indexes if records[index].outcome == ACKNOWLEDGED)
            # The log has the writes of one attachment after another, in the order of sending.
            for index in sorted(indexes, key=lambda index: records[index].attachment_index):
                write_range = (records[index].offset, records[index].length)
                is_next = bool(ranges) and ranges[0] == write_range
                if records[index].outcome == UNKNOWN:
                    if not is_next or spare_counts[write_range] <= 0:
                        records[index] = records[index]._replace(outcome=REFUSED)
                        continue
                    spare_counts[write_range] -= 1
                if not is_next:
                    raise RuntimeError(f"the log of disk={name} lacks write={records[index]}")
                ranges.popleft()
