"""Commands read exactly the input that they are given, and keep the attributes of their output."""

import os
import select
import socket
import subprocess

from local_cluster import BINARY, MEBIBYTE, TIMEOUT, wait_until


def test_restore_list_is_read_from_the_descriptor_of_standard_input(cluster, tmp_path):
    def restore_from(descriptor):
        subprocess.run([BINARY, "disk", "restore-many", "-", "--in-place"], stdin=descriptor,
                       env=cluster.environment, check=True, timeout=TIMEOUT)

    for name in ("skipped", "listed"):
        cluster.create_disk(name, MEBIBYTE)
    (tmp_path / "list").write_text("skipped@0\nlisted@0\n")
    with open(tmp_path / "list", "rb", buffering=0) as file:
        file.readline()
        restore_from(file)
    sender, receiver = socket.socketpair()
    with sender, receiver:
        sender.sendall(b"listed@0\n")
        sender.shutdown(socket.SHUT_WR)
        restore_from(receiver)
    assert cluster.get_disk_info("skipped")["last_sequence"] == 0
    assert cluster.get_disk_info("listed")["last_sequence"] == 2


def test_restore_list_is_awaited_on_a_nonblocking_pipe(cluster):
    cluster.create_disk("web", MEBIBYTE)
    receiver, sender = os.pipe2(os.O_NONBLOCK)
    with subprocess.Popen([BINARY, "disk", "restore-many", "-", "--in-place"], stdin=receiver,
                          env=cluster.environment) as command:
        with open(receiver, "rb"), open(sender, "wb", buffering=0) as pipe:
            for byte in b"web@0\n":
                pipe.write(bytes([byte]))
                wait_until(lambda: not select.select([receiver], [], [], 0)[0], "the byte was read")
        assert command.wait(TIMEOUT) == 0
    assert cluster.get_disk_info("web")["last_sequence"] == 1


def test_export_keeps_the_mode_of_the_file_that_it_replaces(cluster, tmp_path):
    cluster.create_disk("web", MEBIBYTE)
    path = tmp_path / "web.raw"
    cluster.run("disk", "export", "web", path)
    assert path.stat().st_mode & 0o777 == 0o600
    path.chmod(0o640)
    cluster.run("disk", "export", "web", path)
    assert path.stat().st_mode & 0o777 == 0o640


def test_label_value_with_a_comma_is_refused(cluster):
    result = cluster.run("disk", "create", "web", "--size", "1M", "--labels", "a=x,y", check=False)
    assert result.returncode != 0 and "invalid label 'y'" in result.stderr
