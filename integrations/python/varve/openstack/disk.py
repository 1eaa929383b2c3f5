"""The changes of one disk that the Cinder driver composes. Each can be repeated after a failure."""

import contextlib
import dataclasses
from collections.abc import Iterator

from eventlet import tpool

from varve import NotFoundError, ProjectClient
from varve.models import Attachment
from varve.openstack.export_file import ExportFile

# The states of a disk before this sequence are parts of a copy.
COPY_SEQUENCE_LABEL = "cinder-copy-sequence"
UNKNOWN_SEQUENCE = "unknown"


@dataclasses.dataclass(frozen=True)
class DiskHandle:
    project: ProjectClient
    name: str

    def format_location(self) -> str:
        return f"{self.project.name}/{self.name}"

    def grow_to(self, size_bytes: int) -> None:
        if self.project.get_disk(self.name)["size_bytes"] < size_bytes:
            self.project.update_disk(self.name, size_bytes=size_bytes)

    def record_end_of_copy(self) -> int:
        """Returns the first sequence that is known to be complete. Any copy must have ended."""
        disk = self.project.get_disk(self.name)
        text = disk["labels"].get(COPY_SEQUENCE_LABEL, "0")
        if text.isdecimal():
            return int(text)
        self.project.update_disk(self.name,
                                 add_labels={COPY_SEQUENCE_LABEL: str(disk["last_sequence"])})
        return disk["last_sequence"]

    def attach_host(self, host: str) -> Attachment:
        attachments = [attachment for attachment in self.project.list_attachments(self.name)
                       if attachment["state"] == "valid"]
        # On a shared disk, each user gets its own, so that it can be fenced alone.
        is_shared = self.project.get_disk(self.name)["shared"]
        # The first write on a newer attachment would revoke an older one that was left over.
        if attachments and attachments[-1]["host"] == host and not is_shared:
            return attachments[-1]
        # Cinder attaches an unshared volume to a second host only to move its instance. The first
        # write there revokes the source's attachment, which stays valid if the move fails earlier.
        created = self.project.create_attachment(self.name, host,
                                                 migrate=bool(attachments) and not is_shared)
        return self.find_attachment(created["id"]) or created

    def find_attachment(self, attachment_id: str) -> Attachment | None:
        """Also finds the attachment with which restores have replaced it."""
        for attachment in self.project.list_attachments(self.name):
            if attachment_id in (attachment["id"], attachment.get("first_id")):
                return attachment
        return None

    def delete_attachment(self, attachment_id: str) -> None:
        while attachment := self.find_attachment(attachment_id):
            with contextlib.suppress(NotFoundError):  # A concurrent restore has replaced it.
                self.project.delete_attachment(self.name, attachment["id"], force=True)

    def detach_host(self, host: str | None) -> None:
        """Fences host, or every host if it is None."""
        while True:  # A concurrent restore replaces the listed attachments.
            try:
                attachments = [attachment for attachment in self.project.list_attachments(self.name)
                               if host in (None, attachment["host"])]
            except NotFoundError:
                return
            if not attachments:
                return
            for attachment in attachments:
                with contextlib.suppress(NotFoundError):
                    self.project.delete_attachment(self.name, attachment["id"], force=True)

    @contextlib.contextmanager
    def open_export(self, host: str, socket_path: str) -> Iterator[ExportFile]:
        export_name = self.attach_host(host)["export_name"]
        try:
            # In the thread pool, a stalled disk blocks no other request.
            export_file = tpool.execute(ExportFile, socket_path, export_name)
            try:
                yield export_file
            finally:
                tpool.execute(export_file.close)
        finally:
            self.detach_host(host)


def list_group_disks(project: ProjectClient, group_name: str) -> set[str]:
    try:
        return {member["name"] for member in project.get_group(group_name)["disks"]}
    except NotFoundError:
        return set()


def set_group_disks(project: ProjectClient, group_name: str, disk_names: set[str]) -> None:
    """Varve has no empty groups, so the group exists only while disk_names is not empty."""
    try:
        if disk_names:
            project.set_group_disks(group_name, sorted(disk_names))
        else:
            project.delete_group(group_name)
    except NotFoundError:
        if disk_names:
            project.create_group(group_name, sorted(disk_names))
