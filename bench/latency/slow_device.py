"""An ext4 file system on a loop device whose cache flushes take a fixed time. Needs root, and
Linux 6.9 for FUSE passthrough: the kernel transfers the data directly to the image, and this module
only delays fsync. Debian 12's libfuse lacks passthrough, so the messages of linux/fuse.h are packed
here."""

import ctypes
import errno
import fcntl
import os
import struct
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from enum import IntEnum
from multiprocessing import Process
from pathlib import Path

from comparison.system import run_command

LIBC = ctypes.CDLL(None, use_errno=True)
PROTOCOL_VERSION = (7, 40)
INIT_EXT_FLAG = 1 << 30
PASSTHROUGH_FLAG2 = 1 << 5
OPEN_PASSTHROUGH_FLAG = 1 << 7
BACKING_OPEN_IOCTL = 0x4010E501
REQUEST_HEADER_SIZE = 40
BLOCK_SIZE = 4096


class Opcode(IntEnum):
    GETATTR = 3
    OPEN = 14
    STATFS = 17
    RELEASE = 18
    FSYNC = 20
    INIT = 26
    FALLOCATE = 43


def serve_image(fuse_fd: int, image_path: Path, flush_seconds: float) -> None:
    image_fd = os.open(image_path, os.O_RDWR)
    size = os.fstat(image_fd).st_size
    backing_id = 0
    while True:
        request = os.read(fuse_fd, 1 << 16)
        opcode, request_id = struct.unpack_from("<4xIQ", request)
        body, error = b"", 0
        if opcode == Opcode.INIT:
            body = struct.pack("<4I4xI8x2I24x", *PROTOCOL_VERSION, 0, INIT_EXT_FLAG, BLOCK_SIZE,
                               PASSTHROUGH_FLAG2, 1)
        elif opcode == Opcode.GETATTR:
            body = struct.pack("<Q8x2Q44x2I20x", 1 << 30, 1, size, 0o100600, 1)
        elif opcode == Opcode.STATFS:
            body = struct.pack("<40x3I28x", BLOCK_SIZE, 255, BLOCK_SIZE)
        elif opcode == Opcode.OPEN:
            backing_id = backing_id or fcntl.ioctl(fuse_fd, BACKING_OPEN_IOCTL,
                                                   bytearray(struct.pack("<i12x", image_fd)))
            body = struct.pack("<8xIi", OPEN_PASSTHROUGH_FLAG, backing_id)
        elif opcode == Opcode.FSYNC:
            time.sleep(flush_seconds)
        elif opcode == Opcode.FALLOCATE:
            offset, length, mode = struct.unpack_from("<8x2QI", request, REQUEST_HEADER_SIZE)
            if LIBC.fallocate(image_fd, mode, ctypes.c_int64(offset), ctypes.c_int64(length)):
                error = ctypes.get_errno()
        elif opcode != Opcode.RELEASE:
            error = errno.ENOSYS
        os.write(fuse_fd, struct.pack("<IiQ", 16 + len(body), -error, request_id) + body)


@contextmanager
def mount_slow_device(mount_point: Path, size_bytes: int, flush_seconds: float) -> Iterator[None]:
    """The sparse image lies beside mount_point."""
    image_path, fuse_path = mount_point.with_suffix(".image"), mount_point.with_suffix(".fuse")
    mount_point.mkdir()
    fuse_path.touch()
    run_command("truncate", "-s", size_bytes, image_path)
    run_command("mkfs.ext4", "-q", "-m0", "-E", "lazy_itable_init=1,lazy_journal_init=1",
                "-J", "size=16", image_path)
    with ExitStack() as stack:
        with open("/dev/fuse", "r+b", buffering=0) as fuse_file:
            options = f"fd={fuse_file.fileno()},rootmode=100000,user_id=0,group_id=0"
            if LIBC.mount(b"slow-device", bytes(fuse_path), b"fuse", 0, options.encode()):
                raise OSError(ctypes.get_errno(), f"cannot mount FUSE at path={fuse_path}")
            server = Process(target=serve_image, daemon=True,
                             args=(fuse_file.fileno(), image_path, flush_seconds))
            server.start()
        stack.callback(run_command, "umount", "--lazy", "--no-canonicalize", fuse_path)
        stack.callback(server.kill)
        run_command("mount", "-t", "ext4", "-o", "loop,noinit_itable,discard", fuse_path,
                    mount_point)
        # The io_uring of a killed process keeps its files open for a moment.
        stack.callback(run_command, "umount", "--lazy", mount_point)
        (mount_point / "lost+found").rmdir()
        yield
