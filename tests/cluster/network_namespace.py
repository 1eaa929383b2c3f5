"""Usage: FIRST_PORT LAST_PORT COMMAND... Runs it in a new network namespace, and relays ports."""

import contextlib
import ctypes
import fcntl
import os
import select
import signal
import socket
import struct
import sys
import threading

CLONE_NEWNET, PR_SET_PDEATHSIG = 0x40000000, 1
SIOCSIFFLAGS, IFF_UP = 0x8914, 1


def copy_stream(source, destination):
    destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def relay_connections(listeners):
    while True:
        for listener in select.select(listeners, [], [])[0]:
            client = listener.accept()[0]
            try:
                server = socket.create_connection(listener.getsockname())
            except OSError:
                client.close()
                continue
            for pair in ((client, server), (server, client)):
                threading.Thread(target=copy_stream, args=pair).start()


def main():
    libc = ctypes.CDLL(None)
    outer_namespace = os.open("/proc/self/ns/net", os.O_RDONLY)
    assert libc.unshare(CLONE_NEWNET) == 0
    with socket.socket() as control_socket:
        fcntl.ioctl(control_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
    listeners = [socket.create_server(("127.0.0.1", port))
                 for port in range(int(sys.argv[1]), int(sys.argv[2]) + 1)]
    if os.fork() != 0:
        os.execv(sys.argv[3], sys.argv[3:])
    libc.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    assert libc.setns(outer_namespace, CLONE_NEWNET) == 0
    relay_connections(listeners)


if __name__ == "__main__":
    main()
