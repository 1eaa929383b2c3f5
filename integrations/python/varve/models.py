"""The resources of the API, with the names and fields of docs/openapi.json."""

from typing import TypedDict


class Project(TypedDict, total=False):
    name: str
    created_at: str | None
    max_disks: int
    max_size_bytes: int
    max_retention_seconds: float
    max_iops: int
    max_bytes_per_second: int
    disk_count: int
    provisioned_bytes: int


class Token(TypedDict, total=False):
    name: str
    project: str
    role: str
    allow_attach: bool
    created_at: str
    expires_at: str | None
    token: str


class AttachedClient(TypedDict, total=False):
    client: str | None
    address: str
    gateway: bool
    state: str


class NamedAttachment(TypedDict, total=False):
    export_name: str
    host: str
    state: str


class Origin(TypedDict, total=False):
    origin: str
    export_name: str
    state: str
    has_lost_session: bool


class Refusal(TypedDict, total=False):
    time: str
    client: str | None
    address: str
    reason: str


class Disk(TypedDict, total=False):
    name: str
    id: str
    project: str
    kind: str
    size_bytes: int
    owner: int | None
    shared: bool
    retention_seconds: float
    max_iops: int
    max_bytes_per_second: int
    created_at: str
    deleted_at: str
    labels: dict[str, str]
    published: bool
    last_sequence: int
    last_time: str
    oldest_sequence: int
    oldest_time: str
    nbd_uri: str
    private_bytes: int | None
    history_bytes: int
    read_iops: float | None
    write_iops: float | None
    read_bytes_per_second: int | None
    write_bytes_per_second: int | None
    attachments: list[AttachedClient] | None
    named_attachments: list[NamedAttachment]
    origins: list[Origin]
    last_refusal: Refusal | None
    live_bytes: int
    live_bytes_is_estimate: bool


class ExportName(TypedDict, total=False):
    export_name: str
    host: str


class ChangedDisk(TypedDict, total=False):
    name: str
    last_sequence: int
    undo: str
    may_be_unordered: bool
    export_names: list[ExportName]
    blocked_origins: list[str]


class Attachment(TypedDict, total=False):
    id: str
    export_name: str
    host: str
    state: str


class UnblockedDisk(TypedDict, total=False):
    name: str
    unblocked_origins: list[str]


class RestoredDisk(Disk, total=False):
    undo: str
    may_be_unordered: bool
    export_names: list[ExportName]
    blocked_origins: list[str]


Restore = TypedDict("Restore", {"name": str, "sequence": int, "time": str, "snapshot": str,
                                "as": str, "in_place": bool}, total=False)


class RestoredDisks(TypedDict, total=False):
    name: str
    disks: list[ChangedDisk]


class Burst(TypedDict, total=False):
    start_time: str
    first_sequence: int
    incompressible_bytes: int
    restore_sequence: int


class Bucket(TypedDict, total=False):
    start_time: str
    end_time: str
    first_sequence: int | None
    entry_count: int
    written_bytes: int
    compressed_bytes: int
    incompressible_burst: bool
    burst_start_sequence: int
    bursts: list[Burst]


class Timeline(TypedDict, total=False):
    buckets: list[Bucket]


class LogEntry(TypedDict, total=False):
    sequence: int
    time: str
    op: str
    offset: int
    length: int


class Extent(TypedDict, total=False):
    offset: int
    length: int


class Snapshot(TypedDict, total=False):
    disk: str
    name: str
    id: str
    sequence: int
    size_bytes: int
    created_at: str
    deleted_at: str
    retained_until: str


class GroupMember(TypedDict, total=False):
    name: str
    id: str
    size_bytes: int | None
    state: str


class Group(TypedDict, total=False):
    name: str
    disks: list[GroupMember]


class GroupSnapshot(TypedDict, total=False):
    group: str
    name: str
    snapshots: list[Snapshot]


class GroupBucket(TypedDict, total=False):
    start_time: str
    end_time: str
    entry_count: int
    written_bytes: int
    compressed_bytes: int
    incompressible_burst: bool


class GroupBurst(TypedDict, total=False):
    disk: str
    start_time: str
    incompressible_bytes: int
    restore_time: str


class GroupTimeline(TypedDict, total=False):
    buckets: list[GroupBucket]
    bursts: list[GroupBurst]
