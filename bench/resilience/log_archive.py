"""Reads disks' logs before they expire, to decide which unanswered writes were applied.

Without the log, the checker's bounded search can end undecided.
"""

import json
import shutil
import subprocess
import threading
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import accumulate
from pathlib import Path
from typing import Any

from resilience.cluster import Cluster
from resilience.planted_violations import (ACKNOWLEDGED, READ, REFUSED, WRITE, Record,
                                           read_disk_names, rewrite_history)

UNKNOWN = 0
NEVER = 1 << 63
READ_INTERVAL_SECONDS = 4
READ_TIMEOUT_SECONDS = 20
REPEATED_ENTRY_COUNT = 200
MAX_FINAL_READ_COUNT = 10

# The offset and length of each log entry, or None if it was not read.
LoggedRanges = list[tuple[Any, ...] | None]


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
        """Gives each unanswered write an outcome. That only removes orders from those that the
        checker may accept. The original history and the archive are kept with the logs."""
        log_directory = self._cluster.directory / "logs"
        shutil.copy(history_path, log_directory / f"undecided-{history_path.name}")
        (log_directory / "log-archive.json").write_text(json.dumps(self._entries))
        rewrite_history(history_path, history_path,
                        partial(self._decide_records, read_disk_names(history_path)))

    def _decide_records(self, disk_names: list[str], records: list[Record]) -> None:
        for disk_index, name in enumerate(disk_names):
            entries = self._entries[name]
            # An entry can expire during an outage, before it has been read.
            ranges = [entries[sequence][1:] if sequence in entries else None
                      for sequence in range(1, max(entries, default=0) + 1)]
            print(f"disk={name} unread_entries={ranges.count(None)}")
            decide_disk_records(records, disk_index, ranges)


def decide_disk_records(records: list[Record], disk_index: int, ranges: LoggedRanges) -> None:
    # The log has the writes of one attachment after another, in the order of sending.
    indexes = sorted((index for index, record in enumerate(records)
                      if (record.disk_index, record.kind) == (disk_index, WRITE)
                      and record.outcome != REFUSED),
                     key=lambda index: records[index].attachment_index)
    writes = [records[index] for index in indexes]
    # A write is visible once it or a later one has been acknowledged.
    visible_times: list[int] = list(accumulate(
        (write.complete_time if write.outcome == ACKNOWLEDGED else NEVER
         for write in reversed(writes)), min))
    visible_times.reverse()
    reads = [record for record in records if (record.disk_index, record.kind) == (disk_index, READ)]
    outcomes = choose_outcomes(infer_outcomes(writes, visible_times, reads), ranges)
    for index, outcome, visible_time in zip(indexes, outcomes, visible_times):
        if outcome == REFUSED:
            records[index] = records[index]._replace(outcome=REFUSED)
        elif records[index].outcome == UNKNOWN and visible_time != NEVER:
            records[index] = records[index]._replace(outcome=outcome, complete_time=visible_time)


def infer_outcomes(writes: list[Record], visible_times: list[int],
                   reads: list[Record]) -> list[Record]:
    """Returns writes with the outcomes that reads prove. Every request is one aligned block."""
    indexes_by_data = defaultdict(list)
    for index, write in enumerate(writes):
        indexes_by_data[write.offset, write.content].append(index)
    reads_by_offset = defaultdict(list)
    for read in reads:
        reads_by_offset[read.offset].append(read)
    inferred_writes = list(writes)
    for index, write in enumerate(writes):
        for read in reads_by_offset[write.offset] if write.outcome == UNKNOWN else []:
            source_indexes = [source_index
                              for source_index in indexes_by_data[read.offset, read.content]
                              if writes[source_index].invoke_time <= read.complete_time]
            if source_indexes == [index]:
                inferred_writes[index] = write._replace(outcome=ACKNOWLEDGED)
            elif visible_times[index] < read.invoke_time and max([-1, *source_indexes]) < index:
                inferred_writes[index] = write._replace(outcome=REFUSED)
    return inferred_writes


def choose_outcomes(writes: list[Record], ranges: LoggedRanges) -> list[int]:
    """Returns ACKNOWLEDGED or REFUSED for each write, so that the former yield the log. Among
    unread entries several choices may fit, and the earliest writes count as applied."""
    def is_match(write: Record, position: int) -> bool:
        return (write.outcome != REFUSED and position < len(ranges)
                and ranges[position] in (None, (write.offset, write.length)))

    # Before each write, the numbers of entries that the earlier ones may have.
    prefix_counts = [{0}]
    for write in writes:
        counts = {count + 1 for count in prefix_counts[-1] if is_match(write, count)}
        prefix_counts.append(counts if write.outcome == ACKNOWLEDGED
                             else counts | prefix_counts[-1])
    entry_count = len(ranges)
    if entry_count not in prefix_counts.pop():
        raise RuntimeError(f"the writes of disk_index={writes[0].disk_index} cannot yield its log")
    outcomes = []
    for write, earlier_counts in zip(reversed(writes), reversed(prefix_counts)):
        is_applied = write.outcome == ACKNOWLEDGED or entry_count not in earlier_counts
        outcomes.append(ACKNOWLEDGED if is_applied else REFUSED)
        entry_count -= is_applied
    return outcomes[::-1]
