"""A file object for an export of a gateway's socket."""

import contextlib
import io
import os
from collections.abc import Iterator
from typing import Any

import nbd  # type: ignore[import]

_MAX_REQUEST_BYTES = 4 << 20


class ExportFile(io.RawIOBase):
    """Reads and writes are complete, and a write is durable when it returns. Calls block."""

    def __init__(self, socket_path: str, export_name: str, is_read_only: bool = False) -> None:
        super().__init__()
        self.name = export_name
        self._socket_path = socket_path
        self._is_read_only = is_read_only
        self._offset = 0
        self._handle = nbd.NBD()
        with self._convert_errors():
            self._handle.set_export_name(export_name)
            # Varve serves any offset and length, although it advertises 512 bytes.
            self._handle.set_strict_mode(self._handle.get_strict_mode() & ~nbd.STRICT_ALIGN)
            self._handle.connect_unix(socket_path)
            self.size_bytes: int = self._handle.get_size()

    @contextlib.contextmanager
    def _convert_errors(self) -> Iterator[None]:
        if self.closed:
            raise ValueError(f"export={self.name} is closed")
        try:
            yield
        except nbd.Error as error:
            raise OSError(error.errnum, f"export={self.name} of the gateway at "
                          f"socket_path={self._socket_path}: {error.string}") from error

    def readable(self) -> bool:
        return True

    def writable(self) -> bool:
        return not self._is_read_only

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        offset += {os.SEEK_SET: 0, os.SEEK_CUR: self._offset, os.SEEK_END: self.size_bytes}[whence]
        if offset < 0:
            raise ValueError(f"offset={offset} is negative")
        self._offset = offset
        return offset

    def readinto(self, buffer: Any) -> int:
        view = memoryview(buffer).cast("B")[:max(0, self.size_bytes - self._offset)]
        with self._convert_errors():
            for start in range(0, len(view), _MAX_REQUEST_BYTES):
                length = min(_MAX_REQUEST_BYTES, len(view) - start)
                view[start:start + length] = self._handle.pread(length, self._offset + start)
        self._offset += len(view)
        return len(view)

    def write(self, data: Any) -> int:
        if self._is_read_only:
            raise io.UnsupportedOperation(f"export={self.name} is attached read-only")
        view = memoryview(data).cast("B")
        with self._convert_errors():
            for start in range(0, len(view), _MAX_REQUEST_BYTES):
                chunk = bytes(view[start:start + _MAX_REQUEST_BYTES])
                if chunk == bytes(len(chunk)):
                    self._handle.zero(len(chunk), self._offset + start)
                else:
                    self._handle.pwrite(chunk, self._offset + start)
        self._offset += len(view)
        return len(view)

    def save_sparse_copy(self, path: str) -> None:
        self.seek(0)
        with open(path, "wb") as output_file:
            while chunk := self.read(_MAX_REQUEST_BYTES):
                if chunk == bytes(len(chunk)):
                    output_file.seek(len(chunk), os.SEEK_CUR)
                else:
                    output_file.write(chunk)
            output_file.truncate()

    def close(self) -> None:
        if not self.closed:
            with contextlib.suppress(nbd.Error):  # No write is pending, so nothing is lost.
                self._handle.shutdown()
            del self._handle
        super().close()
