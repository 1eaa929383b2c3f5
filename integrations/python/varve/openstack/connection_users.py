"""Which of Cinder's attachments use a host.

Cinder stores a connector only after initialize_connection, and deletes its row only after
terminate_connection, both outside the driver's lock. So each connector gets an id, and the driver
records under its lock that the id has begun or ended.
"""

import uuid
from collections.abc import Mapping, MutableMapping
from typing import Any

from cinder import context, objects

_ID_KEY = "varve_connection_id"
_ENDED = "ended"


class ConnectionUsers:
    """The caller holds the lock of the volume's attachments."""

    def __init__(self, store: Any, volume_id: str) -> None:
        """store is a VolumeDriverUtils. Its keys are ID for an id that has ended, and ID:ROW_ID,
        with the host, for a row that had no connector when the id began."""
        self._store = store
        self._volume_id = volume_id
        self._rows = objects.VolumeAttachmentList.get_all_by_volume_id(
            context.get_admin_context(), volume_id)

    def identify_stored_connectors(self) -> None:
        for row in self._rows:
            if row.connector and _ID_KEY not in row.connector:
                row.connector = {**row.connector, _ID_KEY: uuid.uuid4().hex}
                row.save()

    def add_user(self, connector: MutableMapping[str, Any]) -> None:
        """Cinder then stores connector, with its id, in one of the rows."""
        connection_id = connector[_ID_KEY] = uuid.uuid4().hex
        for row in self._rows:
            if not row.connector:
                self._store.insert_driver_initiator_data(
                    self._volume_id, f"{connection_id}:{row.id}", connector["host"])

    def remove_user(self, connector: Mapping[str, Any]) -> None:
        """Follows the fencing, since Cinder keeps an attachment whose detachment has failed."""
        if _ID_KEY in connector:
            self._store.insert_driver_initiator_data(self._volume_id, connector[_ID_KEY], _ENDED)

    def has_other_user(self, connector: Mapping[str, Any]) -> bool:
        """Whether the connector's host has another user."""
        connection_id = connector.get(_ID_KEY)
        records = {entry["key"]: entry["value"]
                   for entry in self._store.get_driver_initiator_data(self._volume_id)}
        hosts_by_id = {row.connector.get(_ID_KEY, row.id): row.connector.get("host")
                       for row in self._rows if row.connector}
        reserved_row_ids = {row.id for row in self._rows if not row.connector}
        for key, host in records.items():
            begun_id, _, row_id = key.partition(":")
            if row_id in reserved_row_ids:
                hosts_by_id[begun_id] = host
        user_count = sum(1 for user_id, host in hosts_by_id.items()
                         if host == connector["host"] and user_id not in records
                         and user_id != connection_id)
        # A connector without an id, as in a forced detachment, stands for any one of the users.
        return user_count > (0 if connection_id else 1)
