"""The endpoints of one project. Parameters are the fields of docs/openapi.json."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any, BinaryIO, cast

from varve.errors import UnavailableError
from varve.models import (Attachment, ChangedDisk, Disk, Extent, Group, GroupSnapshot,
                          GroupTimeline, LogEntry, Project, Restore, RestoredDisk, RestoredDisks,
                          Snapshot, Timeline, Token, UnblockedDisk, Usage)
from varve.transport import Transport, format_path

_TOKEN_ATTEMPT_COUNT = 3
_MAX_PAGE_SIZE = 1000


class ProjectClient:
    """Get one from Client.select_project. The field `as` of a restore is named new_name."""

    def __init__(self, transport: Transport, name: str) -> None:
        self._transport = transport
        self.name = name

    def _format_path(self, template: str, *names: str) -> str:
        return format_path("/v1/projects/{}" + template, self.name, *names)

    def _send_request(self, method: str, template: str, /, *names: str, **fields: object) -> Any:
        return self._transport.send_request(method, self._format_path(template, *names), fields)

    def _iterate_pages(self, key: str, template: str, /, *names: str,
                       **fields: object) -> Iterator[Any]:
        return self._transport.iterate_pages(self._format_path(template, *names), key, fields)

    def get_project(self) -> Project:
        return cast(Project, self._send_request("GET", ""))

    def get_usage(self) -> Usage:
        """Joins the disks of all pages."""
        usage: Usage = self._send_request("GET", "/usage", page_size=_MAX_PAGE_SIZE)
        while usage["next_page_token"] is not None:
            page = self._send_request("GET", "/usage", page_size=_MAX_PAGE_SIZE,
                                      page_token=usage["next_page_token"])
            usage["disks"] += page["disks"]
            usage["next_page_token"] = page["next_page_token"]
        return usage

    def list_tokens(self) -> Iterator[Token]:
        return self._iterate_pages("tokens", "/tokens")

    def issue_token(self, name: str, role: str, *, allow_attach: bool | None = None,
                    expires_at: str | None = None) -> Token:
        """Only the first response has the secret. If that is lost, this replaces the token."""
        for _ in range(_TOKEN_ATTEMPT_COUNT):
            token: Token = self._send_request("POST", "/tokens", name=name, role=role,
                                              allow_attach=allow_attach, expires_at=expires_at)
            if token.get("token"):
                return token
            self.revoke_token(name)
        raise UnavailableError(f"the response with the secret of token name={name} was lost "
                               f"{_TOKEN_ATTEMPT_COUNT} times")

    def revoke_token(self, name: str) -> None:
        self._send_request("DELETE", "/tokens/{}", name)

    def list_disks(self, *, label: str | None = None, deleted: bool | None = None,
                   activity: bool | None = None, page_size: int | None = None) -> Iterator[Disk]:
        return self._iterate_pages("disks", "/disks", label=label, deleted=deleted,
                                   activity=activity, page_size=page_size)

    def create_disk(self, name: str, *, size_bytes: int | None = None, source: str | None = None,
                    retention_seconds: float | None = None, shared: bool | None = None,
                    max_iops: int | None = None, max_bytes_per_second: int | None = None,
                    labels: Mapping[str, str] | None = None) -> Disk:
        return cast(Disk, self._send_request(
            "POST", "/disks", name=name, size_bytes=size_bytes, source=source,
            retention_seconds=retention_seconds, shared=shared, max_iops=max_iops,
            max_bytes_per_second=max_bytes_per_second, labels=labels and dict(labels)))

    def get_disk(self, name: str) -> Disk:
        return cast(Disk, self._send_request("GET", "/disks/{}", name))

    def update_disk(self, name: str, *, size_bytes: int | None = None,
                    retention_seconds: float | None = None, max_iops: int | None = None,
                    max_bytes_per_second: int | None = None,
                    labels: Mapping[str, str] | None = None,
                    add_labels: Mapping[str, str] | None = None,
                    remove_labels: Sequence[str] | None = None) -> Disk:
        return cast(Disk, self._send_request(
            "PATCH", "/disks/{}", name, size_bytes=size_bytes, retention_seconds=retention_seconds,
            max_iops=max_iops, max_bytes_per_second=max_bytes_per_second,
            labels=labels and dict(labels), add_labels=add_labels and dict(add_labels),
            remove_labels=remove_labels))

    def delete_disk(self, name: str, *, force: bool | None = None) -> ChangedDisk:
        return cast(ChangedDisk, self._send_request("DELETE", "/disks/{}", name, force=force))

    def undelete_disk(self, name: str) -> None:
        self._send_request("POST", "/disks/{}:undelete", name)

    def purge_disk(self, name: str) -> None:
        self._send_request("POST", "/disks/{}:purge", name)

    def unblock_disk(self, name: str, *, origin: str | None = None) -> UnblockedDisk:
        return cast(UnblockedDisk,
                    self._send_request("POST", "/disks/{}:unblock", name, origin=origin))

    def list_attachments(self, disk: str) -> list[Attachment]:
        return list(self._send_request("GET", "/disks/{}/attachments", disk)["attachments"])

    def create_attachment(self, disk: str, host: str, *, migrate: bool | None = None,
                          force: bool | None = None) -> Attachment:
        return cast(Attachment, self._send_request("POST", "/disks/{}/attachments", disk,
                                                   host=host, migrate=migrate, force=force))

    def delete_attachment(self, disk: str, attachment_id: str, *,
                          force: bool | None = None) -> None:
        self._send_request("DELETE", "/disks/{}/attachments/{}", disk, attachment_id, force=force)

    def restore_disk(self, name: str, *, sequence: int | None = None, time: str | None = None,
                     snapshot: str | None = None, new_name: str | None = None,
                     in_place: bool | None = None, force: bool | None = None) -> RestoredDisk:
        return cast(RestoredDisk, self._send_request(
            "POST", "/disks/{}:restore", name, sequence=sequence, time=time, snapshot=snapshot,
            in_place=in_place, force=force, **{"as": new_name}))

    def restore_disks(self, restores: Sequence[Restore], *,
                      force: bool | None = None) -> RestoredDisks:
        return cast(RestoredDisks, self._send_request("POST", "/disks:restore",
                                                      restores=list(restores), force=force))

    def replay_disk(self, name: str, onto: str, *, from_sequence: int | None = None,
                    from_time: str | None = None, to_sequence: int | None = None,
                    to_time: str | None = None, force: bool | None = None) -> ChangedDisk:
        return cast(ChangedDisk, self._send_request(
            "POST", "/disks/{}:replay", name, onto=onto, from_sequence=from_sequence,
            from_time=from_time, to_sequence=to_sequence, to_time=to_time, force=force))

    def get_disk_timeline(self, name: str, *, from_sequence: int | None = None,
                          from_time: str | None = None, to_sequence: int | None = None,
                          to_time: str | None = None, rows: int | None = None) -> Timeline:
        return cast(Timeline, self._send_request(
            "GET", "/disks/{}/timeline", name, from_sequence=from_sequence, from_time=from_time,
            to_sequence=to_sequence, to_time=to_time, rows=rows))

    def list_log_entries(self, disk: str, *, from_sequence: int | None = None,
                         from_time: str | None = None, to_sequence: int | None = None,
                         to_time: str | None = None,
                         page_size: int | None = None) -> Iterator[LogEntry]:
        return self._iterate_pages(
            "entries", "/disks/{}/log", disk, from_sequence=from_sequence, from_time=from_time,
            to_sequence=to_sequence, to_time=to_time, page_size=page_size)

    def list_changed_extents(self, disk: str, *, from_sequence: int | None = None,
                             from_time: str | None = None, to_sequence: int | None = None,
                             to_time: str | None = None, from_snapshot: str | None = None,
                             to_snapshot: str | None = None,
                             page_size: int | None = None) -> Iterator[Extent]:
        return self._iterate_pages(
            "extents", "/disks/{}/diff", disk, from_sequence=from_sequence, from_time=from_time,
            to_sequence=to_sequence, to_time=to_time, from_snapshot=from_snapshot,
            to_snapshot=to_snapshot, page_size=page_size)

    def list_snapshots(self, disk: str, *, deleted: bool | None = None) -> Iterator[Snapshot]:
        return self._iterate_pages("snapshots", "/disks/{}/snapshots", disk, deleted=deleted)

    def create_snapshot(self, disk: str, name: str, *, sequence: int | None = None,
                        time: str | None = None) -> Snapshot:
        return cast(Snapshot, self._send_request("POST", "/disks/{}/snapshots", disk, name=name,
                                                 sequence=sequence, time=time))

    def get_snapshot(self, disk: str, name: str) -> Snapshot:
        return cast(Snapshot, self._send_request("GET", "/disks/{}/snapshots/{}", disk, name))

    def delete_snapshot(self, disk: str, name: str) -> None:
        self._send_request("DELETE", "/disks/{}/snapshots/{}", disk, name)

    def list_images(self, *, label: str | None = None,
                    deleted: bool | None = None) -> Iterator[Disk]:
        return self._iterate_pages("images", "/images", label=label, deleted=deleted)

    def create_image(self, name: str, source: str, *,
                     labels: Mapping[str, str] | None = None) -> Disk:
        return cast(Disk, self._send_request("POST", "/images", name=name, source=source,
                                             labels=labels and dict(labels)))

    def upload_image(self, name: str, file: BinaryIO, *, sha256: str | None = None,
                     raw: bool | None = None) -> Disk:
        """Sends the whole of file, which must be seekable."""
        return cast(Disk, self._transport.send_request(
            "PUT", self._format_path("/images/{}", name), {"sha256": sha256, "raw": raw}, file))

    def get_image(self, name: str) -> Disk:
        return cast(Disk, self._send_request("GET", "/images/{}", name))

    def update_image(self, name: str, *, published: bool | None = None,
                     labels: Mapping[str, str] | None = None,
                     add_labels: Mapping[str, str] | None = None,
                     remove_labels: Sequence[str] | None = None) -> Disk:
        return cast(Disk, self._send_request(
            "PATCH", "/images/{}", name, published=published, labels=labels and dict(labels),
            add_labels=add_labels and dict(add_labels), remove_labels=remove_labels))

    def delete_image(self, name: str) -> None:
        self._send_request("DELETE", "/images/{}", name)

    def undelete_image(self, name: str) -> None:
        self._send_request("POST", "/images/{}:undelete", name)

    def purge_image(self, name: str) -> None:
        self._send_request("POST", "/images/{}:purge", name)

    def list_groups(self) -> Iterator[Group]:
        return self._iterate_pages("groups", "/groups")

    def create_group(self, name: str, disks: Sequence[str]) -> Group:
        return cast(Group, self._send_request("POST", "/groups", name=name, disks=list(disks)))

    def get_group(self, name: str) -> Group:
        return cast(Group, self._send_request("GET", "/groups/{}", name))

    def delete_group(self, name: str) -> None:
        self._send_request("DELETE", "/groups/{}", name)

    def add_group_disks(self, name: str, disks: Sequence[str]) -> Group:
        return cast(Group, self._send_request("POST", "/groups/{}:add", name, disks=list(disks)))

    def remove_group_disks(self, name: str, disks: Sequence[str]) -> Group:
        return cast(Group, self._send_request("POST", "/groups/{}:remove", name, disks=list(disks)))

    def set_group_disks(self, name: str, disks: Sequence[str]) -> Group:
        return cast(Group, self._send_request("PATCH", "/groups/{}", name, disks=list(disks)))

    def create_group_snapshot(self, group: str, name: str, *,
                              time: str | None = None) -> GroupSnapshot:
        return cast(GroupSnapshot,
                    self._send_request("POST", "/groups/{}/snapshots", group, name=name, time=time))

    def delete_group_snapshot(self, group: str, name: str) -> None:
        self._send_request("DELETE", "/groups/{}/snapshots/{}", group, name)

    def restore_group(self, name: str, *, time: str | None = None, snapshot: str | None = None,
                      new_name: str | None = None, in_place: bool | None = None,
                      force: bool | None = None) -> RestoredDisks:
        return cast(RestoredDisks, self._send_request(
            "POST", "/groups/{}:restore", name, time=time, snapshot=snapshot, in_place=in_place,
            force=force, **{"as": new_name}))

    def get_group_timeline(self, name: str, *, from_time: str | None = None,
                           to_time: str | None = None, rows: int | None = None) -> GroupTimeline:
        return cast(GroupTimeline, self._send_request(
            "GET", "/groups/{}/timeline", name, from_time=from_time, to_time=to_time, rows=rows))
