"""Runs the commands of docs/recovery.md, as the page has them, against a secured cluster."""

import os
import re
import struct
import time

from local_cluster import BINARY, MEBIBYTE, REPOSITORY, TIMEOUT, run_program
from secured_cluster import SecuredCluster

DISK_SIZE = 17 * MEBIBYTE
WRITE_BACK_SECONDS = 35
BOOT_MESSAGE = "the boot sector is intact"
FORMER_BOOT_MESSAGE = "this state is too old"
LEDGER = "".join(f"invoice {number}: paid in full\n" for number in range(5000))


def create_boot_sector(message):
    """Prints message and powers off. Partition 1 starts at 1 MiB."""
    code = bytes.fromhex(
        "fa"  # cli: a timer interrupt would insert the BIOS's buffered output into the message
        "31c0 8ed8 fc"  # xor ax, ax; mov ds, ax; cld
        f"be407c baf803 b9{len(message):02x}00 f36e"  # rep outsb from 0x7c40 to the UART
        "ba0406 b80020 ef ebfe")  # Requests the ACPI sleep state that QEMU exits on; jmp $
    partition = struct.pack("<B3xB3xII", 0x80, 0x83, 2048, DISK_SIZE // 512 - 2048)
    return struct.pack("64s382s64sH", code, message.encode(), partition, 0xaa55)


def create_disk_contents(directory):
    """The first block of LEDGER is only in the journal, as a running guest can leave it."""
    (directory / "root/srv").mkdir(parents=True)
    (directory / "root/srv/ledger.txt").write_text("?" * 4096 + LEDGER[4096:])
    (directory / "block").write_text(LEDGER[:4096])
    partition = directory / "partition"
    run_program("/sbin/mke2fs", "-q", "-t", "ext4", "-b", 4096, "-d", directory / "root", partition,
                "16M")
    block_map = run_program("/sbin/debugfs", "-R", "bmap /srv/ledger.txt 0", partition).stdout
    run_program("/sbin/debugfs", "-w", "-f", "-", partition, cwd=directory,
                input=f"journal_open\njournal_write -b {int(block_map)} block\njournal_close\n")
    return create_boot_sector(BOOT_MESSAGE).ljust(MEBIBYTE, b"\0") + partition.read_bytes()


def test_commands_of_the_recovery_page_recover_an_encrypted_disk(tmp_path):
    contents = create_disk_contents(tmp_path)
    page = (REPOSITORY / "docs/recovery.md").read_text()
    blocks = re.findall(r"^```sh\n(.*?)^```", page, re.MULTILINE | re.DOTALL)
    # The reader has tried another state first, which the page's commands must not reuse.
    [choice_block] = [block for block in blocks if "good=$(" in block]
    [boot_block] = [block for block in blocks if "qemu-system" in block]
    script = ("good=2\n" + choice_block[choice_block.index("last=$("):] + boot_block
              + "".join(blocks))
    with SecuredCluster() as cluster:
        def write_disk(name, data):
            with cluster.open_nbd(cluster.directory, name) as disk:
                for offset in range(0, DISK_SIZE, MEBIBYTE):
                    disk.pwrite(data[offset:offset + MEBIBYTE], offset)

        cluster.start()
        # The system disk is idle while the data disk is written.
        for name in ("web-1", "web-1-data"):
            cluster.create_disk(name, DISK_SIZE)
            # A harmless burst, before which the disk is empty.
            with cluster.open_nbd(cluster.directory, name) as disk:
                disk.pwrite(os.urandom(112 * 1024), 0)
                disk.pwrite(create_boot_sector(FORMER_BOOT_MESSAGE), 0)
            write_disk(name, contents)
        time.sleep(WRITE_BACK_SECONDS + 1)
        encrypted = os.urandom(DISK_SIZE)
        for name in ("web-1", "web-1-data"):
            write_disk(name, encrypted)

        # Neither a failure nor a timeout leaves the gateway or QEMU running.
        output = run_program(
            "timeout", TIMEOUT - 10, "bash", "-eux", "-o", "pipefail", "-c",
            "trap 'kill $(jobs -p) || true' EXIT\n" + script, cwd=tmp_path, input="",
            env={**cluster.environment, "PATH": f"{BINARY.parent}:{os.environ['PATH']}"}).stdout

        assert (output.count(FORMER_BOOT_MESSAGE), output.count(BOOT_MESSAGE)) == (1, 1)
        assert (tmp_path / "ledger.txt").read_text() == LEDGER
        expected_states = dict.fromkeys(["web-1", "web-1-good-19", "web-1-old-data"], contents)
        expected_states["web-1-step"] = encrypted[:3 * MEBIBYTE] + contents[3 * MEBIBYTE:]
        for name, expected in expected_states.items():
            cluster.run("disk", "export", name, tmp_path / "state.raw")
            is_equal = (tmp_path / "state.raw").read_bytes() == expected
            assert is_equal, name  # A failed comparison of the bytes would print mebibytes.
