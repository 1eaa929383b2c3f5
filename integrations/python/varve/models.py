"""The resources of the API, with the names and fields of docs/openapi.json."""

from typing import TypedDict


class Cluster(TypedDict, total=False):
    id: str
    health: str
    capacity_bytes: int
    stored_bytes: int
    available_bytes: int
    logical_bytes: int
    disk_count: int
    default_retention_seconds: float


class _UsageFigures(TypedDict, total=False):
    read_requests: int
    read_bytes: int
    write_requests: int
    written_bytes: int
    provisioned_byte_hours: float
    history_byte_hours: float
    provisioned_bytes: int
    history_bytes: int
    snapshot_bytes: int


class DiskUsage(_UsageFigures, total=False):
    name: str
    id: str
    kind: str
    deleted: bool


class Usage(_UsageFigures, total=False):
    project: str
    time: str
    history_quota_state: str
    history_share_bytes: int | None
    disks: list[DiskUsage]
    next_page_token: str | None


class Project(TypedDict, total=False):
    name: str
    created_at: str | None
    max_disks: int
    max_size_bytes: int
    max_retention_seconds: float
    max_iops: int
    max_bytes_per_second: int
    max_history_bytes: int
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
    read_p50_seconds: float | None
    read_p99_seconds: float | None
    write_p50_seconds: float | None
    write_p99_seconds: float | None
    queue_depth: float | None
    throttled_fraction: float | None
    history_quota_state: str | None
    named_attachments: list[NamedAttachment]
    origins: list[Origin]
    last_refusal: Refusal | None
    live_bytes: int
    live_bytes_is_estimate: bool
    backup: bool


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
    first_id: str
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
    restore_sequence: int | None
    no_restore_reason: str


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
    may_be_unordered: bool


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
    restore_time: str | None
    no_restore_reason: str


class GroupTimeline(TypedDict, total=False):
    buckets: list[GroupBucket]
    bursts: list[GroupBurst]
