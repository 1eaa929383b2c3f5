"""A minimal NBD client that, unlike libnbd, can pipeline from a thread and send invalid input."""

import contextlib
import struct

from local_cluster import connect_socket

READ, WRITE, DISCONNECT, FLUSH, TRIM, CACHE, WRITE_ZEROES = range(7)
OPTION_STARTTLS, OPTION_GO, OPTION_ORIGIN = 5, 7, 0x5656000a
REPLY_UNSUPPORTED, REPLY_POLICY = 0x80000001, 0x80000002
OPTION_MAGIC = b"IHAVEOPT"
MAX_PAYLOAD_SIZE = 32 << 20
# Above the server's wait for the record of a disconnect.
CLOSE_TIMEOUT = 10


class NbdError(Exception):
    """An error reply. code is an errno value, or the type of an option reply."""

    def __init__(self, code, message=""):
        super().__init__(f"code={code:#x} {message}")
        self.code = code


def encode_request(command, offset, length, cookie=0):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, cookie, offset, length)


class NbdClient:
    """A closed connection raises ConnectionError. Without export_name it stays in the handshake.

    Leaving the context sends NBD_CMD_DISC, unless a request is pending. Otherwise, and after
    socket.close(), the connection is lost, and the next one of this origin may be its return.
    Without may_return, the client declares that it is new and never returns, as `varve bench` does.
    """

    def __init__(self, address, export_name=None, tls_context=None, may_return=True):
        self.socket = connect_socket(address)
        self.size_bytes = None
        self._last_cookie = 0
        self._pending_count = 0
        self._read_lengths = {}
        assert self.receive_bytes(18)[:16] == b"NBDMAGIC" + OPTION_MAGIC
        self.socket.sendall(struct.pack(">I", 3))
        if tls_context:
            self.exchange_option(OPTION_STARTTLS, b"")
            self.socket = tls_context.wrap_socket(self.socket, suppress_ragged_eofs=False)
        if export_name is not None:
            if not may_return:
                self._declare_no_return()
            name = export_name.encode()
            for reply in self.exchange_option(OPTION_GO,
                                              struct.pack(">I", len(name)) + name + bytes(2)):
                if reply[:2] == bytes(2):
                    self.size_bytes = int.from_bytes(reply[2:10], "big")

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close()

    def close(self):
        if self.size_bytes is not None and self._pending_count == 0:
            with contextlib.suppress(OSError):
                self.socket.settimeout(CLOSE_TIMEOUT)
                self.socket.sendall(encode_request(DISCONNECT, 0, 0))
                while self.socket.recv(1 << 16):
                    pass
        self.socket.close()

    def _declare_no_return(self):
        try:
            self.exchange_option(OPTION_ORIGIN, bytes(8))
        except NbdError as error:  # An older release takes every client for a new one.
            if error.code != REPLY_UNSUPPORTED:
                raise

    def receive_bytes(self, size):
        data = bytearray(size)
        remaining = memoryview(data)
        while remaining:
            received_size = self.socket.recv_into(remaining)
            if received_size == 0:
                raise ConnectionError("the server closed the connection")
            remaining = remaining[received_size:]
        return data

    def exchange_option(self, option, data):
        """Returns the data of the replies that precede the acknowledgement."""
        self.socket.sendall(OPTION_MAGIC + struct.pack(">II", option, len(data)) + data)
        replies = []
        while True:
            _, _, reply_type, length = struct.unpack(">QIII", self.receive_bytes(20))
            reply = self.receive_bytes(length)
            if reply_type >> 31:
                raise NbdError(reply_type, reply.decode())
            if reply_type == 1:
                return replies
            replies.append(reply)

    def send_request(self, command, offset, length, payload=b""):
        """Returns the cookie. Cookies count from 1."""
        self._last_cookie += 1
        self._pending_count += 1
        if command == READ:
            self._read_lengths[self._last_cookie] = length
        self.socket.sendall(encode_request(command, offset, length, self._last_cookie) + payload)
        return self._last_cookie

    def receive_reply(self):
        """Returns the cookie and the data of the next reply."""
        magic, error, cookie = struct.unpack(">IIQ", self.receive_bytes(16))
        assert magic == 0x67446698
        self._pending_count -= 1
        length = self._read_lengths.pop(cookie, 0)
        if error:
            raise NbdError(error)
        return cookie, self.receive_bytes(length)

    def call(self, command, offset, length, payload=b""):
        self.send_request(command, offset, length, payload)
        return self.receive_reply()[1]

    def write(self, offset, data):
        self.call(WRITE, offset, len(data), data)

    def read(self, offset, length):
        return self.call(READ, offset, length)

    def read_all(self):
        return b"".join(self.read(offset, min(MAX_PAYLOAD_SIZE, self.size_bytes - offset))
                        for offset in range(0, self.size_bytes, MAX_PAYLOAD_SIZE))


def read_export(address, export_name):
    with NbdClient(address, export_name, may_return=False) as client:
        return client.read_all()
