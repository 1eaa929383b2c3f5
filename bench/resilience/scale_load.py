"""Load processes that hold one NBD connection per disk, send 4 KiB requests at queue depth 1, and
verify every read. `varve bench` cannot replace them, since it creates its disks itself and does not
keep a disk on one gateway."""

import hashlib
import multiprocessing
import random
import select
import socket
import struct
import time
from collections.abc import Generator
from dataclasses import dataclass, field
from multiprocessing.connection import Connection

BLOCK_SIZE = 4096
BLOCK_COUNT = 8
READ_SHARE = 0.3
MAX_CONCURRENT_ATTACH_COUNT = 64
# Each connection takes a descriptor, of which a process commonly may have 20,000.
MAX_DISKS_PER_PROCESS = 17000
NBD_OPT_GO = 7
NBD_REP_ACK = 1
NBD_REQUEST_MAGIC = 0x25609513

# Yields the number of bytes that it needs next, and is sent those.
Exchange = Generator[int, bytes, None]


@dataclass
class LoadReport:
    """latencies and errors are those since the previous report."""
    attached_count: int = 0
    pending_count: int = 0
    oldest_pending_seconds: float = 0
    # Disks that have yet to complete a request that began after the last sweep.
    unswept_count: int = 0
    latencies: list[float] = field(default_factory=list)
    errors: list[str] = field(default_factory=list)


class Disk:
    def __init__(self, socket_path: str, name: str) -> None:
        self.socket_path, self.name = socket_path, name
        self.socket = socket.socket(socket.AF_UNIX)
        self.versions = [0] * BLOCK_COUNT
        self.exchange: Exchange | None = None
        self.start_time = 0.0
        self.input = b""
        self.awaited_size = 0

    def make_block(self, block_index: int) -> bytes:
        """Seven eighths of a block are zero, which limits the stored bytes."""
        version = self.versions[block_index]
        seed = f"{self.name} {block_index} {version}".encode()
        prefix = hashlib.shake_128(seed).digest(BLOCK_SIZE // 8) if version else b""
        return prefix.ljust(BLOCK_SIZE, b"\0")

    def attach(self) -> Exchange:
        self.socket.connect(self.socket_path)
        yield 18
        name = self.name.encode()
        self.socket.sendall(struct.pack(">I8sIII", 3, b"IHAVEOPT", NBD_OPT_GO, len(name) + 6,
                                        len(name)) + name + bytes(2))
        while True:
            reply_type, size = struct.unpack(">12xII", (yield 20))
            data = yield size
            if reply_type >> 31:
                raise OSError(f"NBD_OPT_GO failed: {data!r}")
            if reply_type == NBD_REP_ACK:
                return

    def run_request(self, is_read: bool) -> Exchange:
        block_index = random.randrange(BLOCK_COUNT)
        self.versions[block_index] += not is_read
        block = self.make_block(block_index)
        self.socket.sendall(struct.pack(">IIQQI", NBD_REQUEST_MAGIC, not is_read, 0,
                                        block_index * BLOCK_SIZE, BLOCK_SIZE)
                            + (b"" if is_read else block))
        if error_number := struct.unpack(">4xI8x", (yield 16))[0]:
            raise OSError(f"a request failed with error_number={error_number}")
        if is_read and (yield BLOCK_SIZE) != block:
            raise OSError(f"a read of block_index={block_index} returned wrong data")


class LoadProcess:
    """Obeys ("rate", requests per disk and second), ("sweep", None), which reads every disk, and
    ("report", None)."""

    def __init__(self, pipe: Connection, addresses: list[tuple[str, str]]) -> None:
        self._pipe = pipe
        self._unattached = [Disk(*address) for address in reversed(addresses)]
        self._disks = {disk.socket.fileno(): disk for disk in self._unattached}
        self._attached: list[Disk] = []
        self._attaching: set[Disk] = set()
        self._pending: set[Disk] = set()
        self._failed: set[Disk] = set()
        self._unswept: set[Disk] = set()
        self._sweep_time = 0.0
        self._report = LoadReport()
        self._epoll = select.epoll()
        self._epoll.register(pipe, select.EPOLLIN)

    def _start_exchange(self, disk: Disk, exchange: Exchange) -> None:
        if disk in self._pending or disk in self._failed:
            return
        disk.exchange, disk.start_time = exchange, time.monotonic()
        self._pending.add(disk)
        try:
            disk.awaited_size = next(exchange)
        except OSError as error:
            self._fail_disk(disk, error)

    def _fail_disk(self, disk: Disk, error: OSError) -> None:
        self._report.errors.append(f"disk={disk.name}: {error}")
        self._failed.add(disk)
        for disks in (self._pending, self._attaching, self._unswept):
            disks.discard(disk)
        disk.socket.close()

    def _finish_exchange(self, disk: Disk) -> None:
        self._report.latencies.append(time.monotonic() - disk.start_time)
        self._pending.remove(disk)
        disk.exchange = None
        if disk in self._attaching:
            self._attaching.remove(disk)
            self._attached.append(disk)
        elif disk.start_time >= self._sweep_time:
            self._unswept.discard(disk)
        else:
            self._start_exchange(disk, disk.run_request(is_read=True))

    def _receive_input(self, disk: Disk) -> None:
        try:
            data = disk.socket.recv(2 * BLOCK_SIZE)
            if not data or disk.exchange is None:
                raise OSError("the gateway closed the connection, or sent unrequested data")
            disk.input += data
            while len(disk.input) >= (size := disk.awaited_size):
                message, disk.input = disk.input[:size], disk.input[size:]
                disk.awaited_size = disk.exchange.send(message)
        except StopIteration:
            self._finish_exchange(disk)
        except OSError as error:
            self._fail_disk(disk, error)

    def _start_sweep(self) -> None:
        self._sweep_time = time.monotonic()
        self._unswept = set(self._attached) - self._failed
        for disk in self._attached:
            self._start_exchange(disk, disk.run_request(is_read=True))

    def _take_report(self) -> LoadReport:
        report, self._report, now = self._report, LoadReport(), time.monotonic()
        report.attached_count = len(self._attached)
        report.pending_count = len(self._pending) + len(self._unattached)
        report.unswept_count = len(self._unswept)
        report.oldest_pending_seconds = max((now - disk.start_time for disk in self._pending),
                                            default=0)
        return report

    def run_until_closed(self) -> None:
        rate = due_time = 0.0
        while True:
            while self._unattached and len(self._attaching) < MAX_CONCURRENT_ATTACH_COUNT:
                disk = self._unattached.pop()
                self._attaching.add(disk)
                self._start_exchange(disk, disk.attach())
                if disk not in self._failed:
                    self._epoll.register(disk.socket, select.EPOLLIN)
            now = time.monotonic()
            while rate and due_time <= now:
                disk = random.choice(self._attached)
                self._start_exchange(disk, disk.run_request(random.random() < READ_SHARE))
                due_time += random.expovariate(rate)
            for descriptor, _ in self._epoll.poll(due_time - now if rate else -1):
                if descriptor in self._disks:
                    self._receive_input(self._disks[descriptor])
                    continue
                command, argument = self._pipe.recv()
                if command == "rate":
                    rate, due_time = argument * len(self._attached), time.monotonic()
                elif command == "sweep":
                    self._start_sweep()
                else:
                    self._pipe.send(self._take_report())


def run_load_process(pipe: Connection, addresses: list[tuple[str, str]]) -> None:
    LoadProcess(pipe, addresses).run_until_closed()


class Load:
    """Attaches the disks of addresses, which are pairs of a gateway's socket and a disk's name."""

    def __init__(self, addresses: list[tuple[str, str]], min_process_count: int) -> None:
        context = multiprocessing.get_context("spawn")
        count = max(min_process_count, -(-len(addresses) // MAX_DISKS_PER_PROCESS))
        self._pipes = []
        self.processes = []
        for index in range(count):
            pipe, child_pipe = context.Pipe()
            part = addresses[index * len(addresses) // count:(index + 1) * len(addresses) // count]
            self.processes.append(context.Process(target=run_load_process, args=(child_pipe, part)))
            self.processes[-1].start()
            child_pipe.close()
            self._pipes.append(pipe)

    def send_command(self, command: str, argument: float | None = None) -> None:
        for pipe in self._pipes:
            pipe.send((command, argument))

    def take_report(self) -> LoadReport:
        self.send_command("report")
        total = LoadReport()
        for report in (pipe.recv() for pipe in self._pipes):
            total.attached_count += report.attached_count
            total.pending_count += report.pending_count
            total.unswept_count += report.unswept_count
            total.oldest_pending_seconds = max(total.oldest_pending_seconds,
                                               report.oldest_pending_seconds)
            total.latencies += report.latencies
            total.errors += report.errors
        return total

    def stop_processes(self) -> None:
        for process in self.processes:
            process.kill()
            process.join()
