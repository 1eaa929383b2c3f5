"""Changes a history (docs/formats/checker.md) so that it violates one guarantee.

The history must come from aligned 4 KiB requests to initially empty disks.
"""

import ctypes
import struct
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

HEADER = struct.Struct("<4sIQQII")
RECORD = struct.Struct("<qqQQIIIBBH")
WRITE, ATTACH, READ = 1, 16, 17
ACKNOWLEDGED, REFUSED = 1, 2


class Record(NamedTuple):
    invoke_time: int
    complete_time: int
    offset: int
    content: int
    length: int
    disk_index: int
    attachment_index: int
    kind: int
    outcome: int
    reserved: int


def compute_crc32c(data: bytes) -> int:
    checksum: int = ctypes.CDLL("libisal.so.2").crc32_iscsi(data, len(data), -1)
    return ~checksum & 0xffffffff


def find_recent_write(records: list[Record]) -> int:
    """Returns the index of a write that is within the retention and that other writes follow."""
    indexes = (index for index in reversed(range(len(records))) if records[index].kind == WRITE)
    return next(index for count, index in enumerate(indexes)
                if count >= 1000 and records[index].outcome == ACKNOWLEDGED)


def plant_lost_write(records: list[Record]) -> None:
    index = find_recent_write(records)
    records.insert(index, records[index])


def plant_extra_entry(records: list[Record]) -> None:
    del records[find_recent_write(records)]


def plant_applied_refused_write(records: list[Record]) -> None:
    index = find_recent_write(records)
    records[index] = records[index]._replace(outcome=REFUSED)


def plant_fenced_write(records: list[Record]) -> None:
    """Moves one write to a newer attachment, which should have fenced the original one."""
    write = records.pop(find_recent_write(records))._replace(
        attachment_index=sum(record.kind == ATTACH for record in records))
    records += [write._replace(kind=ATTACH, complete_time=write.invoke_time, offset=0, content=0,
                               length=0), write]


def plant_stale_read(records: list[Record]) -> None:
    """Makes one read return the initial zeros of a block that had been overwritten."""
    write_times: dict[tuple[int, int], int] = {}
    for index, record in enumerate(records):
        block = (record.disk_index, record.offset)
        if record.kind == WRITE and record.outcome == ACKNOWLEDGED:
            write_times.setdefault(block, record.complete_time)
        if record.kind == READ and write_times.get(block, record.invoke_time) < record.invoke_time:
            records[index] = record._replace(content=0)
            return
    raise RuntimeError("the history has no read of a written block")


def plant_wrong_restore(records: list[Record]) -> None:
    """Changes the content of each disk's last acknowledged write and of all later writes.

    Those may or may not have been applied, so any of them can be the last entry of the log, which
    the checker restores. The reads, which could see the change, are removed.
    """
    records[:] = [record for record in records if record.kind < READ]
    last_indexes = {record.disk_index: index for index, record in enumerate(records)
                    if record.kind == WRITE and record.outcome == ACKNOWLEDGED}
    for index, record in enumerate(records):
        if record.kind == WRITE and index >= last_indexes.get(record.disk_index, 0):
            records[index] = record._replace(content=record.content ^ 1)


def keep_records(records: list[Record]) -> None:
    """The control: rewriting the file by itself violates nothing."""


VIOLATIONS = [plant_lost_write, plant_extra_entry, plant_applied_refused_write, plant_fenced_write,
              plant_stale_read, plant_wrong_restore]


def read_disk_names(path: Path) -> list[str]:
    """Returns them by disk index."""
    with path.open("rb") as history_file:
        names_size = HEADER.unpack(history_file.read(HEADER.size))[4]
        return history_file.read(names_size).decode().split()


def read_records(path: Path) -> list[Record]:
    data = path.read_bytes()
    records_offset = HEADER.size + HEADER.unpack_from(data)[4]
    return list(map(Record._make, RECORD.iter_unpack(data[records_offset:])))


def rewrite_history(source: Path, destination: Path,
                    change_records: Callable[[list[Record]], None]) -> None:
    data = source.read_bytes()
    magic, version, seed, _, names_size, _ = HEADER.unpack_from(data)
    records_offset = HEADER.size + names_size
    records = read_records(source)
    change_records(records)
    body = data[HEADER.size:records_offset] + b"".join(RECORD.pack(*record) for record in records)
    fields = (magic, version, seed, len(records), names_size)
    destination.write_bytes(
        HEADER.pack(*fields, compute_crc32c(HEADER.pack(*fields, 0) + body)) + body)
