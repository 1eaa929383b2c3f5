"""Counts the events that a request's CPU time follows. They vary far less than that time."""

import os
import re
import sys
from contextlib import suppress
from pathlib import Path

# Fields of /sys/dev/block/MAJOR:MINOR/stat.
DEVICE_FIELD_INDEXES = {"device_reads": 0, "device_writes": 4, "device_flushes": 15}
# The last count of each thread, so that the sum does not fall when a thread ends.
WAKEUP_COUNTS_BY_PID: dict[int, dict[Path, int]] = {}


def count_wakeups(pid: int) -> int:
    counts = WAKEUP_COUNTS_BY_PID.setdefault(pid, {})
    for path in Path(f"/proc/{pid}/task").glob("*/status"):
        with suppress(FileNotFoundError, ProcessLookupError):  # The thread has ended.
            counts[path] = int(
                re.findall(r"(?m)^voluntary_ctxt_switches:\s*(\d+)", path.read_text())[0])
    return sum(counts.values())


def count_read_bytes(pid: int) -> int:
    """The bytes that the process has read from devices, which other programs do not affect."""
    return int(re.findall(r"(?m)^read_bytes:\s*(\d+)", Path(f"/proc/{pid}/io").read_text())[0])


def count_data_segments() -> int:
    """Over the whole network namespace. On loopback, a send of under 64 KiB is one segment."""
    names, values = (line.split() for line in Path("/proc/net/netstat").read_text().splitlines()
                     if line.startswith("TcpExt:"))
    return int(values[names.index("TCPOrigDataSent")])


def count_device_requests(directory: Path) -> dict[str, int]:
    """Over the whole device of directory. The result is empty for a tmpfs."""
    device = directory.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    if not path.exists():
        return {}
    fields = path.read_text().split()
    return {name: int(fields[index]) for name, index in DEVICE_FIELD_INDEXES.items()}


def read_event_counters(pids_by_group: dict[str, list[int]], directory: Path,
                        copy_counts_directory: Path | None) -> dict[str, int]:
    """copy_counts_directory is that of bench/copy_counter, if the processes have loaded it."""
    counters = {"sends": count_data_segments(), **count_device_requests(directory),
                "node_device_read_bytes": sum(map(count_read_bytes, pids_by_group["node"]))}
    for group, pids in pids_by_group.items():
        counters[f"{group}_wakeups"] = sum(map(count_wakeups, pids))
        if copy_counts_directory:
            counters[f"{group}_copied_bytes"] = sum(
                int.from_bytes((copy_counts_directory / str(pid)).read_bytes(), sys.byteorder)
                for pid in pids)
    return counters
