"""Finds the stalls of disks in a history, and how much of each no injected fault explains."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate
from typing import NamedTuple, TypeVar

from resilience.planted_violations import ACKNOWLEDGED, READ, WRITE, Record

# The start and end of an injected fault, in the nanoseconds of time.monotonic_ns and of histories.
Outage = tuple[int, int]
Time = TypeVar("Time", int, float)


class Stall(NamedTuple):
    seconds_without_outage: float
    disk_index: int
    start_time: int
    end_time: int


def list_waits(requests: list[Record]) -> Iterator[tuple[int, int]]:
    """Yields the intervals in which a request was pending and none was answered."""
    requests = sorted(requests, key=lambda request: request.complete_time)
    invoke_times: list[int] = list(
        accumulate((request.invoke_time for request in reversed(requests)), min))
    reply_time = 0
    for request, invoke_time in zip(requests, reversed(invoke_times)):
        yield max(reply_time, invoke_time), request.complete_time
        reply_time = request.complete_time


def list_answered_requests(records: list[Record]) -> Iterator[Record]:
    """Yields reads and acknowledged writes. A resent write has its first send's invoke_time."""
    first_invoke_times: dict[tuple[int, ...], int] = {}
    for record in sorted(records, key=lambda record: record.attachment_index):
        key = (record.disk_index, record.offset, record.length, record.content)
        if record.kind == READ:
            yield record
        elif (record.kind, record.outcome) == (WRITE, ACKNOWLEDGED):
            yield record._replace(invoke_time=first_invoke_times.pop(key, record.invoke_time))
        elif record.kind == WRITE:
            first_invoke_times.setdefault(key, record.invoke_time)


def merge_intervals(intervals: list[tuple[Time, Time]]) -> list[tuple[Time, Time]]:
    """Returns their union as disjoint intervals, in order."""
    merged: list[tuple[Time, Time]] = []
    for start, end in sorted(intervals):
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(end, merged[-1][1]))
        else:
            merged.append((start, end))
    return merged


def list_stalls(records: list[Record], outages: list[Outage], min_seconds: float) -> list[Stall]:
    """Omits the waits that are shorter than min_seconds. outages must not overlap each other."""
    requests_by_disk = defaultdict(list)
    for record in list_answered_requests(records):
        requests_by_disk[record.disk_index].append(record)
    stalls = []
    for disk_index, requests in requests_by_disk.items():
        for start_time, end_time in list_waits(requests):
            if (end_time - start_time) / 1e9 < min_seconds:
                continue
            outage_time = sum(max(0, min(end_time, outage_end) - max(start_time, outage_start))
                              for outage_start, outage_end in outages)
            stalls.append(Stall((end_time - start_time - outage_time) / 1e9, disk_index,
                                start_time, end_time))
    return stalls


def find_longest_stall(records: list[Record], outages: list[Outage]) -> Stall:
    return max(list_stalls(records, outages, 0.05), default=Stall(0, 0, 0, 0))
