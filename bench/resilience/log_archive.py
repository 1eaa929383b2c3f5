"""Reads disks' logs before they expire, to decide which unanswered writes were applied.

Without the log, the checker's bounded search can end undecided.
"""

import json
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

from resilience.cluster import Cluster
from resilience.planted_violations import (ACKNOWLEDGED, REFUSED, WRITE, Record, read_disk_names,
                                           rewrite_history)

UNKNOWN = 0
READ_INTERVAL_SECONDS = 4
READ_TIMEOUT_SECONDS = 20
REPEATED_ENTRY_COUNT = 200
MAX_FINAL_READ_COUNT = 10


class LogArchive:
    def __init__(self, cluster: Cluster, disk_names: list[str]) -> None:
        self._cluster = cluster
        # By disk name, then by sequence number: the entry's time, offset and length.
        self._entries: dict[str, dict[int, tuple[Any, ...]]] = {name: {} for name in disk_names}

    def follow_logs(self, stop_event: threading.Event) -> None:
        """Reads each log once more after stop_event is set."""
        def follow_log(name: str, entries: dict[int, tuple[Any, ...]]) -> None:
            while not stop_event.wait(READ_INTERVAL_SECONDS):
                with suppress(subprocess.TimeoutExpired):
                    self._read_log(name, entries, READ_TIMEOUT_SECONDS)
            for _ in range(MAX_FINAL_READ_COUNT):
                if self._read_log(name, entries, None):
                    break

        with ThreadPoolExecutor(len(self._entries)) as pool:
            list(pool.map(follow_log, self._entries, self._entries.values()))

    def _read_log(self, name: str, entries: dict[int, tuple[Any, ...]],
                  timeout_seconds: float | None) -> bool:
        """Repeats some entries, which must not have changed. Returns whether it read to the end."""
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
        return result.returncode == 0

    def decide_writes(self, history_path: Path) -> None:
        """Gives each unanswered write the outcome that the archive proves, if any."""
        rewrite_history(history_path, history_path,
                        partial(self._decide_records, read_disk_names(history_path)))

    def _decide_records(self, disk_names: list[str], records: list[Record]) -> None:
        writes: list[list[int]] = [[] for _ in disk_names]
        for index, record in enumerate(records):
            if record.kind == WRITE and record.outcome != REFUSED:
                writes[record.disk_index].append(index)
        for name, indexes in zip(disk_names, writes):
            entries = self._entries[name]
            # The log has the writes of one attachment after another, in the order of sending.
            indexes.sort(key=lambda index: records[index].attachment_index)
            # An entry can expire during an outage, before it has been read.
            ranges = [entries[sequence][1:] if sequence in entries else None
                      for sequence in range(1, max(entries, default=0) + 1)]
            outcomes = find_outcomes([records[index] for index in indexes], ranges)
            print(f"disk={name} unread_entries={ranges.count(None)} "
                  f"undecided_writes={outcomes.count(UNKNOWN)}")
            # A write is visible once a later one has been acknowledged.
            complete_time = None
            for index, outcome in zip(reversed(indexes), reversed(outcomes)):
                record = records[index]
                if record.outcome == ACKNOWLEDGED:
                    complete_time = record.complete_time
                elif outcome == REFUSED:
                    records[index] = record._replace(outcome=REFUSED)
                elif outcome == ACKNOWLEDGED and complete_time is not None:
                    records[index] = record._replace(outcome=outcome, complete_time=complete_time)


def find_outcomes(writes: list[Record], ranges: list[tuple[Any, ...] | None]) -> list[int]:
    """Returns for each write whether it has an entry in all, none or some of the ways in which
    writes can yield the log. ranges has the offset and length of each entry that was read."""
    def is_match(write: Record, position: int) -> bool:
        return position < len(ranges) and ranges[position] in (None, (write.offset, write.length))

    # Before each write, the numbers of entries that the earlier ones may have.
    prefix_counts = [{0}]
    for write in writes:
        counts = {count + 1 for count in prefix_counts[-1] if is_match(write, count)}
        prefix_counts.append(counts | prefix_counts[-1] if write.outcome == UNKNOWN else counts)
    counts = prefix_counts.pop() & {len(ranges)}
    if not counts:
        raise RuntimeError(f"the writes of disk_index={writes[0].disk_index} cannot yield its log")
    outcomes = []
    for write, earlier_counts in zip(reversed(writes), reversed(prefix_counts)):
        if_applied = {count for count in earlier_counts
                      if count + 1 in counts and is_match(write, count)}
        if_lost = earlier_counts & counts if write.outcome == UNKNOWN else set()
        outcomes.append(REFUSED if not if_applied else UNKNOWN if if_lost else ACKNOWLEDGED)
        counts = if_applied | if_lost
    return outcomes[::-1]
