"""Runs the commands of docs/moving-a-vm.md on a QEMU that writes throughout."""

import concurrent.futures
import itertools
import os
import re
import textwrap

import nbd
import pytest

from local_cluster import BINARY, MEBIBYTE, REPOSITORY, format_uri, run_program
from qemu_process import Qemu

BLOCK_BYTES = 4096
DATA_BYTES = 16 * MEBIBYTE
SIZE_BYTES = 256 * MEBIBYTE + 512


class Move:
    """A QEMU whose device `guest` has a qcow2 file, and the expected content of that device."""

    def __init__(self, cluster, directory):
        page = (REPOSITORY / "docs/moving-a-vm.md").read_text()
        self.blocks = [textwrap.dedent(block) for block in
                       re.findall(r"^ *```sh\n(.*?)^ *```", page, re.MULTILINE | re.DOTALL)]
        self.gateway = cluster.start_gateway()
        self.expected = bytearray(os.urandom(DATA_BYTES))
        self.old_path = directory / "old.qcow2"
        self._raw_path = directory / "expected.raw"
        self._write_indexes = itertools.count()
        self._environment = {**cluster.environment, "PATH": f"{BINARY.parent}:{os.environ['PATH']}",
                             "monitor": str(directory / "qmp.sock"), "gateway": self.gateway}
        run_program("qemu-img", "convert", "-O", "qcow2", self._save_expected(), self.old_path)
        self.qemu = Qemu(None, None, "-machine", "pc", "-qmp",
                         f"unix:{directory}/qmp.sock,server=on,wait=off", "-S", "-blockdev",
                         "driver=qcow2,node-name=old,file.driver=file,"
                         f"file.filename={self.old_path}",
                         "-device", "virtio-blk-pci,id=guest,drive=old")

    def _save_expected(self):
        self._raw_path.write_bytes(self.expected)
        os.truncate(self._raw_path, SIZE_BYTES)
        return self._raw_path

    def write_block(self):
        index = next(self._write_indexes)
        offset, pattern = index * 977 * BLOCK_BYTES % DATA_BYTES, index % 255 + 1
        error = self.qemu.execute("human-monitor-command", command_line=(
            f'qemu-io -d guest/virtio-backend "write -q -P {pattern} {offset} {BLOCK_BYTES}"'))
        assert error == ""
        self.expected[offset:offset + BLOCK_BYTES] = bytes([pattern]) * BLOCK_BYTES

    def run_while_writing(self, blocks):
        with concurrent.futures.ThreadPoolExecutor() as executor:
            future = executor.submit(run_program, "bash", "-eu", "-o", "pipefail", "-c",
                                     "".join(blocks), env=self._environment)
            while not concurrent.futures.wait([future], 0.005).done:
                self.write_block()
            future.result()
        self.write_block()

    def has_expected_content(self, path, image_format):
        return run_program("qemu-img", "compare", "-f", "raw", "-F", image_format,
                           self._save_expected(), path, check=False).returncode == 0


@pytest.fixture
def move(cluster, tmp_path):
    move = Move(cluster, tmp_path)
    with move.qemu:
        yield move


def test_vm_continues_on_varve_with_every_write(cluster, move):
    move.run_while_writing(move.blocks[:5])
    assert not move.has_expected_content(move.old_path, "qcow2")
    assert move.has_expected_content(format_uri(move.gateway, "web-1@now"), "raw")

    snapshot = nbd.NBD()
    snapshot.connect_uri(format_uri(move.gateway, "web-1@snapshot:moved"))
    assert snapshot.get_size() == SIZE_BYTES
    snapshot.shutdown()
    written_bytes = sum(entry["length"] for entry in cluster.read_log("web-1")
                        if entry["op"] == "write" and entry["offset"] >= DATA_BYTES)
    assert written_bytes == 0, "the mirror has written the holes as data"


def test_vm_keeps_its_former_disk_after_giving_up(cluster, move):
    move.run_while_writing([*move.blocks[:4], move.blocks[5]])
    move.qemu.quit()
    assert move.has_expected_content(move.old_path, "qcow2")
    assert cluster.run_json("disk", "list") == []
