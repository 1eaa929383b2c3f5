"""Images as people download them import exactly, or get a message that names the cause."""

import bz2
import contextlib
import gzip
import hashlib
import itertools
import mmap
import os
import random
import select
import shutil
import socket
import struct
import subprocess
import tarfile
import zipfile
import zlib
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import pytest

from local_cluster import MEBIBYTE, LocalCluster, is_listening, run_program, wait_until
from nbd_client import NbdClient, read_export
from test_device_faults import needs_mounts

pytestmark = pytest.mark.xdist_group("image_import")


def generate_text(seed):
    return bytes(random.Random(seed).choices(b"abcdefgh \n", k=MEBIBYTE))


CONTENTS = generate_text(1) + bytes(6 * MEBIBYTE) + generate_text(2)
SECRET = b"secret! " * (len(CONTENTS) // 8)
# The options of `qemu-img convert`, by file name.
CONVERSIONS = {
    "plain.qcow2": "-O qcow2",
    "version-2.qcow2": "-O qcow2 -o compat=0.10,cluster_size=4096",
    "compressed.qcow2": "-O qcow2 -c",
    "subclusters.qcow2": "-O qcow2 -c -o extended_l2=on,compression_type=zstd",
    "cloud.img": "-O qcow2 -c",
    "plain.qcow": "-O qcow",
    "plain.qed": "-O qed",
    "dynamic.vdi": "-O vdi",
    "STATIC.VDI": "-O vdi -o static=on",
    "dynamic.vhd": "-O vpc -o force_size=on",
    "fixed.vhd": "-O vpc -o force_size=on,subformat=fixed",
    "plain.vhdx": "-O vhdx -o block_size=1M",
    "large-blocks.vhdx": "-O vhdx -o block_size=8M",
    "sparse.vmdk": "-O vmdk",
    "stream.vmdk": "-O vmdk -o subformat=streamOptimized",
    "plain.hds": "-O parallels",
}


class ImportCluster(LocalCluster):
    def import_contents(self, path, *options):
        self.run("image", "import", path, "imported", *options)
        contents = read_export(self.nodes[1].address, "imported")
        self.run("image", "delete", "imported")
        return contents

    def check_import(self, path, *options, expected=CONTENTS):
        is_equal = self.import_contents(path, *options) == expected
        assert is_equal, path  # A failed comparison of the bytes would print mebibytes.

    def get_refusal(self, path, *options):
        result = self.run("image", "import", path, "refused", *options, check=False)
        is_created = self.run("image", "delete", "refused", check=False).returncode == 0
        assert result.returncode == 1 and not is_created, (path, os.path.getsize(path))
        return result.stderr.replace(str(path.parent), "")


@pytest.fixture(scope="module")
def cluster():
    with ImportCluster("--threads", 1) as shared_cluster:
        shared_cluster.start()
        yield shared_cluster


def convert_image(directory, name, options=None):
    (directory / "disk.raw").write_bytes(CONTENTS)
    run_program("qemu-img", "convert", "-f", "raw", *(options or CONVERSIONS[name]).split(),
                directory / "disk.raw", directory / name)
    return directory / name


def rewrite_vhd_footers(path, offset, value):
    image = bytearray(path.read_bytes())
    footer = image[-512:]
    footer[offset:offset + len(value)] = value
    footer[64:68] = struct.pack(">I", ~sum(footer[:64] + footer[68:]) & 0xffffffff)
    image[:512] = image[-512:] = footer
    path.write_bytes(image)


@pytest.mark.parametrize("name", CONVERSIONS)
def test_complete_image_is_exact_and_truncated_one_is_refused(cluster, tmp_path, name):
    path = convert_image(tmp_path, name)
    options = ("--format", "qcow2") if name == "cloud.img" else ()
    cluster.check_import(path, *options)
    # A stream-optimized VMDK ends with padding.
    size_bytes = len(path.read_bytes().rstrip(b"\0"))
    for remaining_bytes in (size_bytes - 1, size_bytes - 4096, size_bytes - MEBIBYTE, 4096, 100):
        os.truncate(path, remaining_bytes)
        assert "is truncated" in cluster.get_refusal(path, *options)


@pytest.mark.parametrize("compression_type", ["zlib", "zstd"])
def test_qcow2_need_not_fill_the_last_sector_of_a_compressed_cluster(cluster, tmp_path,
                                                                     compression_type):
    """Unlike `qemu-img convert`, qemu-io and QEMU's backup job do not pad the file."""
    path, expected = tmp_path / "backup.qcow2", CONTENTS[:65536]
    (tmp_path / "cluster").write_bytes(expected)
    run_program("qemu-img", "create", "-f", "qcow2", "-o", f"compression_type={compression_type}",
                path, len(expected))
    run_program("qemu-io", "-c", "write -c -s cluster 0 64k", path, cwd=tmp_path)
    size_bytes = path.stat().st_size
    assert size_bytes % 512 != 0
    cluster.check_import(path, expected=expected)
    for missing_bytes in (1, 2, 3, 100):
        os.truncate(path, size_bytes - missing_bytes)
        assert "is truncated" in cluster.get_refusal(path)


def test_qcow2_with_lazy_refcounts_of_a_killed_qemu_is_imported(cluster, tmp_path):
    path = tmp_path / "dirty.qcow2"
    run_program("qemu-img", "create", "-f", "qcow2", "-o", "lazy_refcounts=on", path, MEBIBYTE)
    run_program("qemu-io", "-c", "write -P 5 0 1M", "-c", "sigraise 9", path, check=False)
    assert '"dirty-flag": true' in run_program("qemu-img", "info", "--output=json", path).stdout
    cluster.check_import(path, expected=b"\5" * MEBIBYTE)
    os.truncate(path, path.stat().st_size - 4096)
    assert "is truncated" in cluster.get_refusal(path)


def test_vmdk_descriptor_may_have_a_byte_order_mark(cluster, tmp_path):
    path = convert_image(tmp_path, "flat.vmdk", "-O vmdk -o subformat=monolithicFlat")
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes())
    assert "--follow-references" in cluster.get_refusal(path)
    cluster.check_import(path, "--follow-references")


def test_vhd_keeps_the_sectors_beyond_its_last_cylinder(cluster, tmp_path):
    path = convert_image(tmp_path, "dynamic.vhd")
    rewrite_vhd_footers(path, 28, b"vbox")
    rewrite_vhd_footers(path, 56, struct.pack(">HBB", 240, 4, 17))
    cluster.check_import(path)


def test_differencing_vhd_is_refused(cluster, tmp_path):
    path = convert_image(tmp_path, "dynamic.vhd")
    rewrite_vhd_footers(path, 60, struct.pack(">I", 4))
    assert "differencing" in cluster.get_refusal(path)


@pytest.mark.parametrize("layout", ["mbr", "gpt", "gpt-4096", "ext4"])
def test_raw_disk_must_be_as_long_as_its_metadata_says(cluster, tmp_path, layout):
    sector_count = len(CONTENTS) // 512
    partition = struct.pack("<B3xB3xII", 0x80, 0x83 if layout == "mbr" else 0xee, 1,
                            sector_count - 1)
    header = bytes(446) + partition + bytes(48) + b"\x55\xaa"
    if layout == "gpt":
        header += b"EFI PART" + struct.pack("<16xQQ", 1, sector_count - 1)
    if layout == "gpt-4096":
        header = header.ljust(4096, b"\0") + b"EFI PART" + struct.pack(
            "<16xQQ", 1, len(CONTENTS) // 4096 - 1)
    path = tmp_path / "disk.img"
    path.write_bytes(header + CONTENTS[len(header):])
    if layout == "ext4":
        run_program("/sbin/mke2fs", "-qF", "-t", "ext4", path)
    cluster.check_import(path, expected=path.read_bytes())
    os.truncate(path, len(CONTENTS) - 512)
    assert "is truncated" in cluster.get_refusal(path)
    cluster.check_import(path, "--format", "raw", expected=path.read_bytes())


@pytest.mark.parametrize("name, command", [
    ("disk.raw.gz", "gzip -1 disk.raw"),
    ("disk.raw.xz", "xz -0 disk.raw"),
    ("disk.raw.zst", "zstd -q disk.raw"),
    ("long.raw.zst", "zstd -q --long=31 <disk.raw >long.raw.zst"),
    ("labelled.tar", "tar --label backup -cf labelled.tar disk.raw"),
    ("v7.tar", "tar --format=v7 -cf v7.tar disk.raw"),
    ("cloud.img.bz2", "bzip2 cloud.img"),
    ("debian.tar.xz", "fallocate -d disk.raw && tar -I 'xz -0' -Scf debian.tar.xz disk.raw"),
    ("cloud.tgz", "tar -czf cloud.tgz vm.ovf ./cloud.img"),
    ("vm.ova", "tar --format=ustar -cf vm.ova vm.ovf stream.vmdk"),
    ("cloud.zip", "python3 -m zipfile -c cloud.zip vm.ovf cloud.img"),
])
def test_container_is_unpacked_unless_it_is_truncated(cluster, tmp_path, name, command):
    convert_image(tmp_path, "cloud.img")
    convert_image(tmp_path, "stream.vmdk")
    (tmp_path / "vm.ovf").write_text('<?xml version="1.0"?>')
    run_program("sh", "-c", command, cwd=tmp_path)
    path = tmp_path / name
    options = ()
    if "cloud.img" in command:
        assert "is ambiguous" in cluster.get_refusal(path)
        options = ("--format", "qcow2")
    cluster.check_import(path, *options)
    os.truncate(path, path.stat().st_size // 2)
    assert "is truncated" in cluster.get_refusal(path, *options)


def test_compressed_file_with_a_wrong_checksum_is_refused(cluster, tmp_path):
    (tmp_path / "disk.raw").write_bytes(random.randbytes(MEBIBYTE))
    run_program("gzip", tmp_path / "disk.raw")
    with open(tmp_path / "disk.raw.gz", "r+b") as file:
        os.pwrite(file.fileno(), b"damage", 1000)
    assert "crc error" in cluster.get_refusal(tmp_path / "disk.raw.gz", "--format", "raw")


@pytest.mark.parametrize("member", ["../--odd [1]*\\n é.raw", "-x.img"])
def test_name_of_an_archive_member_is_only_text(cluster, tmp_path, member):
    (tmp_path / "disk.raw").write_bytes(CONTENTS)
    with tarfile.open(tmp_path / "a.tar", "w") as tar, zipfile.ZipFile(tmp_path / "[a].zip",
                                                                       "w") as zip_file:
        tar.add(tmp_path / "disk.raw", member)
        zip_file.writestr(member, CONTENTS)
        zip_file.writestr("__MACOSX/._disk.raw", "attributes")
    cluster.check_import(tmp_path / "a.tar")
    cluster.check_import(tmp_path / "[a].zip")


def test_zip_whose_disk_is_a_symbolic_link_is_refused(cluster, tmp_path):
    member = zipfile.ZipInfo("disk.raw")
    member.external_attr = 0o120777 << 16
    with zipfile.ZipFile(tmp_path / "a.zip", "w") as zip_file:
        zip_file.writestr(member, "/images/base.raw")
    assert "symbolic link" in cluster.get_refusal(tmp_path / "a.zip")


def test_archive_of_several_disks_names_them(cluster, tmp_path):
    names = ["stream.vmdk", "sparse.vmdk"]
    for name in names:
        convert_image(tmp_path, name)
    run_program("tar", "-cf", "vm.ova", *names, cwd=tmp_path)
    assert ", ".join(names) in cluster.get_refusal(tmp_path / "vm.ova")


@pytest.mark.parametrize("name, start, expected_message", [
    ("debian.qcow2", b"<!DOCTYPE html><title>404", "named as qcow2, but its contents are HTML"),
    ("debian.img", b"<html><title>404", "are HTML"),
    ("debian.vdi", b"", "named as vdi, but its contents are raw"),
    ("debian.raw.gz", b"", "named as gzip, but its contents are raw"),
    ("download", b"\x1f\x8b\x08", "name it *.gz"),
    ("kali.7z", b"7z\xbc\xaf\x27\x1c", "no disk image from 7z"),
])
def test_file_that_is_not_what_its_name_says_is_refused(cluster, tmp_path, name, start,
                                                        expected_message):
    (tmp_path / name).write_bytes(start + CONTENTS[:MEBIBYTE])
    assert expected_message in cluster.get_refusal(tmp_path / name)


def test_luks_disk_is_raw_and_encrypted_qcow2_is_refused(cluster, tmp_path):
    contents = b"LUKS\xba\xbe\x00\x01" + CONTENTS
    (tmp_path / "luks.img").write_bytes(contents)
    cluster.check_import(tmp_path / "luks.img", expected=contents)
    run_program("qemu-img", "create", "-f", "qcow2", "--object", "secret,id=key,data=password",
                "-o", "encrypt.format=aes,encrypt.key-secret=key", tmp_path / "a.qcow2", "1M")
    assert "is encrypted" in cluster.get_refusal(tmp_path / "a.qcow2")


def create_referring_image(directory, kind, target):
    """Returns the path and the format of an image whose data is that of target."""
    image_format = "qcow2" if kind in ("backing file", "data file") else "vmdk"
    path = directory / f"referring.{image_format}"
    descriptor = ('# Disk DescriptorFile\nversion=1\nCID=1\nparentCID=ffffffff\n'
                  f'createType="monolithicFlat"\nRW {len(SECRET) // 512} FLAT "{target}" 0\n')
    if kind == "backing file":
        run_program("qemu-img", "create", "-f", "qcow2", "-u", "-F", "raw", "-b", target, path,
                    len(SECRET))
    elif kind == "data file":
        placeholder = "x" * len(str(target))
        run_program("qemu-img", "create", "-f", "qcow2", "-o",
                    f"data_file={placeholder},data_file_raw=on", path, len(SECRET), cwd=directory)
        path.write_bytes(path.read_bytes().replace(placeholder.encode(), os.fsencode(target)))
    elif kind == "extents":
        path.write_text(descriptor)
    else:
        header = struct.pack("<4sIIQQQQ", b"KDMV", 1, 3, 0, 128, 1, 20)
        path.write_bytes(header.ljust(512, b"\0") + descriptor.encode().ljust(20 * 512, b"\0"))
    return path, image_format


REFERENCE_KINDS = ["backing file", "data file", "extents", "extents in other files"]


@pytest.mark.parametrize("kind", REFERENCE_KINDS)
def test_reference_to_a_file_is_followed_only_on_request(cluster, tmp_path, kind):
    (tmp_path / "secret").write_bytes(SECRET)
    path, image_format = create_referring_image(tmp_path, kind, tmp_path / "secret")
    for options in ((), ("--format", image_format)):
        assert kind in cluster.get_refusal(path, *options)
    cluster.check_import(path, "--follow-references", expected=SECRET)
    if kind != "backing file":  # A backing file may be shorter than its overlay.
        os.truncate(tmp_path / "secret", MEBIBYTE)
        assert "is truncated" in cluster.get_refusal(path, "--follow-references")


@pytest.mark.parametrize("kind", REFERENCE_KINDS)
def test_server_that_an_image_names_gets_no_connection(cluster, tmp_path, kind):
    with socket.create_server(("127.0.0.1", 0)) as server:
        url = f"nbd://127.0.0.1:{server.getsockname()[1]}/other"
        path, image_format = create_referring_image(tmp_path, kind, url)
        assert kind in cluster.get_refusal(path, "--format", image_format)
        assert select.select([server], [], [], 0)[0] == []


def test_requested_references_may_be_relative_or_split(cluster, tmp_path):
    for subformat in ("monolithicFlat", "twoGbMaxExtentSparse"):
        path = convert_image(tmp_path, f"{subformat}.vmdk", f"-O vmdk -o subformat={subformat}")
        cluster.check_import(path, "--follow-references")

    base = convert_image(tmp_path, "dynamic.vdi")
    overlay = tmp_path / "overlay.qcow2"
    run_program("qemu-img", "create", "-f", "qcow2", "-F", "vdi", "-b", base.name, overlay)
    cluster.check_import(overlay, "--follow-references")
    os.truncate(base, MEBIBYTE)
    assert "dynamic.vdi' is truncated" in cluster.get_refusal(overlay, "--follow-references")


@pytest.mark.parametrize("has_backing_file", [False, True])
def test_export_with_a_header_that_the_guest_wrote_is_never_converted(cluster, tmp_path,
                                                                      has_backing_file):
    (tmp_path / "secret").write_bytes(SECRET)
    options = ("-F", "raw", "-b", tmp_path / "secret") if has_backing_file else ()
    run_program("qemu-img", "create", "-f", "qcow2", *options, tmp_path / "header", len(SECRET))
    name = f"guest-{has_backing_file}"
    cluster.create_disk(name, MEBIBYTE)
    with NbdClient(cluster.nodes[1].address, name) as client:
        client.write(0, (tmp_path / "header").read_bytes())
        expected = client.read_all()
    for path in (tmp_path / "export.raw", tmp_path / "export.img", tmp_path / "export"):
        cluster.run("disk", "export", name, path)
        assert "--format raw" in cluster.get_refusal(path)
        cluster.check_import(path, "--format", "raw", expected=expected)


@pytest.mark.parametrize("line", ['ddb.uuid.parent="{}5f0c1d-0000-0000-0000-000000000000"',
                                  "parentCID={}5f0c1d"], ids=["uuid", "content-id"])
def test_differencing_vmdk_without_a_parent_file_is_refused(cluster, tmp_path, line):
    path = convert_image(tmp_path, "sparse.vmdk")
    descriptor_end = path.read_bytes().index(b"\0", 512)
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), line.format("00").replace("5f0c1d", "000000").encode() + b"\n",
                  descriptor_end)
        cluster.check_import(path)
        os.pwrite(file.fileno(), line.format("12").encode() + b"\n", descriptor_end)
    assert "differencing" in cluster.get_refusal(path)


@pytest.mark.parametrize("extent", ["RW 2048 ZERO", 'RDONLY 2048 FLAT "part" 0'])
def test_vmdk_with_an_extent_that_qemu_skips_is_refused(cluster, tmp_path, extent):
    (tmp_path / "secret").write_bytes(SECRET)
    (tmp_path / "part").write_bytes(bytes(MEBIBYTE))
    path, _ = create_referring_image(tmp_path, "extents", tmp_path / "secret")
    path.write_text(path.read_text().replace("RW ", f"{extent}\nRW "))
    assert "skips extents" in cluster.get_refusal(path, "--follow-references")


def test_truncated_raw_backing_file_is_refused(cluster, tmp_path):
    base = tmp_path / "base.raw"
    base.write_bytes(CONTENTS)
    run_program("/sbin/mke2fs", "-qF", "-t", "ext4", base)
    path, _ = create_referring_image(tmp_path, "backing file", base)
    cluster.check_import(path, "--follow-references", expected=base.read_bytes())
    os.truncate(base, MEBIBYTE)
    assert "base.raw' is truncated" in cluster.get_refusal(path, "--follow-references")


def test_bzip2_with_a_damaged_stream_header_is_refused(cluster, tmp_path):
    first, second = bz2.compress(CONTENTS[:MEBIBYTE]), bz2.compress(CONTENTS[MEBIBYTE:])
    path = tmp_path / "disk.raw.bz2"
    path.write_bytes(first + second)
    cluster.check_import(path)
    path.write_bytes(first + b"C" + second[1:])
    assert "trailing garbage" in cluster.get_refusal(path, "--format", "raw")


@pytest.mark.parametrize("name, command", [("vm.tar", "tar -cf"),
                                           ("vm.zip", "python3 -m zipfile -c")])
def test_archive_whose_largest_member_is_not_named_as_a_disk_is_refused(cluster, tmp_path, name,
                                                                        command):
    (tmp_path / "disk0").write_bytes(CONTENTS)
    (tmp_path / "seed.iso").write_bytes(CONTENTS[:65536])
    run_program(*command.split(), name, "disk0", "seed.iso", cwd=tmp_path)
    assert f"'disk0' has {len(CONTENTS)}" in cluster.get_refusal(tmp_path / name)


@pytest.mark.parametrize("changed_name", ["overlay.qcow2", "plain.qcow2"])
def test_file_that_changes_after_its_validation_is_refused(cluster, tmp_path, changed_name):
    base = convert_image(tmp_path, "plain.qcow2")
    overlay = tmp_path / "overlay.qcow2"
    run_program("qemu-img", "create", "-f", "qcow2", "-F", "qcow2", "-b", base, overlay)
    run_program("qemu-io", "-c", "write -P 7 0 4M", overlay)
    # The import starts qemu-nbd after the validation, and before the first read.
    wrapper = tmp_path / "qemu-nbd"
    wrapper.write_text(f'#!/bin/sh\ntruncate --size 1M "{tmp_path / changed_name}"\n'
                       f'exec {shutil.which("qemu-nbd")} "$@"\n')
    wrapper.chmod(0o755)
    with mock.patch.dict(cluster.environment, PATH=f"{tmp_path}:{os.environ['PATH']}"):
        refusal = cluster.get_refusal(overlay, "--follow-references")
    assert f"{changed_name}' was modified during the import" in refusal


@pytest.mark.parametrize("is_in_memory", [False, True])
def test_file_that_is_written_through_a_shared_mapping_is_refused(cluster, tmp_path, is_in_memory):
    descriptor = (os.memfd_create("base") if is_in_memory
                  else os.open(tmp_path / "base", os.O_RDWR | os.O_CREAT))
    os.ftruncate(descriptor, len(CONTENTS))
    path, _ = create_referring_image(tmp_path, "backing file",
                                     f"/proc/{os.getpid()}/fd/{descriptor}")
    wrapper = tmp_path / "qemu-nbd"
    wrapper.write_text(f'#!/bin/sh\ntouch "{tmp_path}/validated"\n'
                       f'until [ -e "{tmp_path}/written" ]; do sleep 0.05; done\n'
                       f'exec {shutil.which("qemu-nbd")} "$@"\n')
    wrapper.chmod(0o755)
    with open(descriptor, "rb"), mmap.mmap(descriptor, 0) as mapping:
        mapping[-1] = 1
        cluster.check_import(path, "--follow-references", expected=bytes(len(CONTENTS) - 1) + b"\1")
        mapping[-1] = 2  # The page is dirty when the next import starts.
        os.utime(descriptor, (0, 0))
        with (mock.patch.dict(cluster.environment, PATH=f"{tmp_path}:{os.environ['PATH']}"),
              ThreadPoolExecutor() as executor):
            refusal = executor.submit(cluster.get_refusal, path, "--follow-references")
            wait_until((tmp_path / "validated").exists, "the import had validated its files")
            mapping[-1] = 3
            (tmp_path / "written").touch()
            assert "was modified during the import" in refusal.result()


@pytest.mark.parametrize("name, command, has_data_file", [
    ("a.qcow2", "qemu-img convert -O qcow2 -o data_file=data disk.raw a.qcow2", True),
    ("b.qcow2", "qemu-img convert -O qcow2 -o data_file=data disk.raw a.qcow2 && "
                "qemu-img create -f qcow2 -F qcow2 -b a.qcow2 b.qcow2", True),
    ("a.qcow2", "qemu-img create -f qcow2 -F raw -b disk.raw a.qcow2", False),
    ("a.qed", "qemu-img create -f qed -F raw -b disk.raw a.qed", False),
    ("b.vmdk", "qemu-img convert -O vmdk -o subformat=monolithicFlat disk.raw a.vmdk && "
               "qemu-img create -f vmdk -o subformat=twoGbMaxExtentSparse -F vmdk -b a.vmdk b.vmdk",
     False),
], ids=["data-file", "data-file-of-backing-file", "qcow2", "qed", "vmdk"])
def test_relative_reference_is_not_taken_from_the_working_directory(cluster, tmp_path, name,
                                                                    command, has_data_file):
    for directory, contents in ((tmp_path / "own", CONTENTS), (tmp_path / "other", SECRET)):
        directory.mkdir()
        (directory / "disk.raw").write_bytes(contents)
        run_program("sh", "-c", command, cwd=directory)
    path = tmp_path / "own" / name
    with contextlib.chdir(tmp_path / "other"):
        if has_data_file:
            assert "relative data file" in cluster.get_refusal(path, "--follow-references")
        else:
            cluster.check_import(path, "--follow-references")
    with contextlib.chdir(tmp_path / "own"):
        cluster.check_import(path, "--follow-references")


def test_data_file_in_another_directory_needs_an_absolute_path(cluster, tmp_path):
    (tmp_path / "disk.raw").write_bytes(CONTENTS)
    (tmp_path / "images").mkdir()
    path = tmp_path / "images/a.qcow2"
    with contextlib.chdir(tmp_path):
        run_program("qemu-img", "convert", "-O", "qcow2", "-o", "data_file=images/data", "disk.raw",
                    path)
        cluster.check_import(path, "--follow-references")
        run_program("qemu-img", "convert", "-O", "qcow2", "-o", "data_file=other", "disk.raw", path)
        assert "qemu-img amend" in cluster.get_refusal(path, "--follow-references")
        run_program("qemu-img", "amend", "-o", f"data_file={tmp_path}/other", path)
    cluster.check_import(path, "--follow-references")


@pytest.mark.parametrize("name, template", [
    ("base.raw", "file:%s"),
    ("base.raw", 'json:{"driver": "raw", "file": {"driver": "file", "filename": "%s"}}'),
    (os.fsdecode(b"base\xff.raw"), "%s"),
], ids=["file", "json", "not-utf-8"])
def test_reference_that_cannot_be_validated_is_refused(cluster, tmp_path, name, template):
    base, path = tmp_path / name, tmp_path / "overlay.qcow2"
    base.write_bytes(CONTENTS)
    run_program("/sbin/mke2fs", "-qF", "-t", "ext4", base)
    os.truncate(base, MEBIBYTE)
    run_program("qemu-img", "create", "-q", "-f", "qcow2", "-u", "-F", "raw", "-b", template % base,
                path, len(CONTENTS))
    assert "cannot be validated" in cluster.get_refusal(path, "--follow-references")


@pytest.fixture
def image_device(tmp_path):
    """The path of a loop device that holds a qcow2 image."""
    path = convert_image(tmp_path, "plain.qcow2")
    result = run_program("/sbin/losetup", "--find", "--show", path, check=False)
    if result.returncode != 0:
        pytest.skip(f"no loop device is available: {result.stderr}")
    device = Path(result.stdout.strip())
    with open(device, "rb"):
        run_program("/sbin/losetup", "--detach", device)  # Takes effect at the last close.
        yield device


def test_block_device_that_is_written_during_its_import_is_refused(cluster, tmp_path,
                                                                   image_device):
    assert "is ambiguous" in cluster.get_refusal(image_device)
    cluster.check_import(image_device, "--format", "qcow2")
    # Like a write of a mounted file system, this ioctl leaves the modification time unchanged.
    wrapper = tmp_path / "qemu-nbd"
    wrapper.write_text(
        f'#!/bin/sh\nblkdiscard --zeroout --force -o 1M -l 4K {image_device} 2>/dev/null\n'
        f'exec {shutil.which("qemu-nbd")} "$@"\n')
    wrapper.chmod(0o755)
    with mock.patch.dict(cluster.environment, PATH=f"{tmp_path}:/sbin:{os.environ['PATH']}"):
        refusal = cluster.get_refusal(image_device, "--format", "qcow2")
    assert "was modified during the import" in refusal


def test_fixed_vhd_whose_disk_starts_with_a_vhd_is_refused(cluster, tmp_path):
    inner_image = convert_image(tmp_path, "dynamic.vhd").read_bytes()
    path = convert_image(tmp_path, "fixed.vhd")
    with open(path, "r+b") as file:
        file.write(inner_image)
    assert "starts with another VHD" in cluster.get_refusal(path)


def encode_cloop(chunks):
    header = b"#!/bin/sh\n#V2.0 Format\n"
    offsets = itertools.accumulate(map(len, chunks), initial=136 + 8 * (len(chunks) + 1))
    return (header.ljust(128, b"\0") + struct.pack(">II", MEBIBYTE, len(chunks))
            + b"".join(struct.pack(">Q", offset) for offset in offsets) + b"".join(chunks))


def encode_dmg(chunks):
    zlib_type, sectors_per_chunk = 0x80000005, MEBIBYTE // 512
    data = b"".join(chunks)
    table = b"mish".ljust(204, b"\0")
    for index, offset in zip(range(len(chunks)), itertools.accumulate(map(len, chunks), initial=0)):
        table += struct.pack(">I4xQQQQ", zlib_type, index * sectors_per_chunk, sectors_per_chunk,
                             offset, len(chunks[index]))
    plist = b"<plist><data>" + b64encode(table) + b"</data></plist>"
    trailer = struct.pack(">4sII204xQQ260xQ12x", b"koly", 4, 512, len(data), len(plist),
                          len(chunks) * sectors_per_chunk)
    return data + plist + trailer


@pytest.mark.parametrize("name, encode", [("disk.cloop", encode_cloop), ("disk.dmg", encode_dmg)])
def test_read_only_format_is_exact_and_refused_if_truncated(cluster, tmp_path, name, encode):
    image = encode([zlib.compress(CONTENTS[offset:offset + MEBIBYTE])
                    for offset in range(0, len(CONTENTS), MEBIBYTE)])
    path = tmp_path / name
    path.write_bytes(image)
    cluster.check_import(path)
    for missing_bytes in (1, 4096, len(image) // 2, len(image) - 150):
        path.write_bytes(image[:-missing_bytes])
        assert "is truncated" in cluster.get_refusal(path)


@pytest.mark.parametrize("name", ["disk.raw", "disk.raw.gz"])
def test_truncated_raw_disk_without_metadata_is_refused(cluster, tmp_path, name):
    encode = gzip.compress if name.endswith(".gz") else bytes
    path = tmp_path / name
    path.write_bytes(encode(CONTENTS))
    digest = hashlib.sha256(path.read_bytes()).hexdigest()
    cluster.check_import(path, "--size", "8M", "--sha256", digest.upper())
    path.write_bytes(encode(CONTENTS[:MEBIBYTE]))
    assert "has 1048576 bytes, and --size is 8388608" in cluster.get_refusal(path, "--size", "8M")
    actual_digest = hashlib.sha256(path.read_bytes()).hexdigest()
    assert f"SHA-256 is {actual_digest}" in cluster.get_refusal(path, "--sha256", digest)


def test_size_is_that_of_the_disk_and_sha256_that_of_the_file(cluster, tmp_path):
    path = convert_image(tmp_path, "plain.qcow2")
    digest = hashlib.sha256(path.read_bytes()).hexdigest()
    cluster.check_import(path, "--size", len(CONTENTS), "--sha256", digest)
    assert "--size" in cluster.get_refusal(path, "--size", path.stat().st_size)
    assert "--sha256" in cluster.get_refusal(path, "--sha256", "0" * 64)
    for invalid_digest in ("", digest[1:], "g" + digest[1:]):
        result = cluster.run("image", "import", path, "x", "--sha256", invalid_digest, check=False)
        assert result.returncode == 2 and "64 hexadecimal digits" in result.stderr


@pytest.mark.parametrize("name", ["disk.img", "sda", "disk.bin", "disk.qcow2.dd"])
def test_raw_disk_named_img_that_is_filled_with_an_image_is_not_converted(cluster, tmp_path, name):
    path = convert_image(tmp_path, name, "-O qcow2")
    refusal = cluster.get_refusal(path)
    assert "--format qcow2" in refusal and "--format raw" in refusal
    cluster.check_import(path, "--format", "raw", expected=path.read_bytes())
    cluster.check_import(path, "--format", "qcow2")


def test_refusal_of_a_file_with_two_signatures_names_both_formats(cluster, tmp_path):
    inner_path = convert_image(tmp_path, "plain.qcow2")
    path = tmp_path / "disk.img"
    run_program("qemu-img", "convert", "-f", "raw", *CONVERSIONS["fixed.vhd"].split(), inner_path,
                path)
    assert "--format qcow2 or --format vpc" in cluster.get_refusal(path)
    cluster.check_import(path, "--format", "vpc", expected=inner_path.read_bytes())


def test_backing_file_of_unstated_format_is_not_converted(cluster, tmp_path):
    base = convert_image(tmp_path, "base.img", "-O qcow2")
    path, _ = create_referring_image(tmp_path, "backing file", base)
    # Readers skip a header extension of an unknown type.
    backing_format_type = struct.pack(">I", 0xe2792aca)
    path.write_bytes(path.read_bytes().replace(backing_format_type, b"none", 1))
    assert "qemu-img rebase" in cluster.get_refusal(path, "--follow-references")
    run_program("qemu-img", "rebase", "-u", "-F", "qcow2", "-b", base, path)
    cluster.check_import(path, "--follow-references")


@pytest.mark.parametrize("overlay_format", ["qed", "qcow"])
def test_advice_for_an_overlay_that_cannot_state_its_backing_format_works(cluster, tmp_path,
                                                                          overlay_format):
    base = convert_image(tmp_path, "base.img", "-O qcow2")
    path = tmp_path / f"overlay.{overlay_format}"
    run_program("qemu-img", "create", "-f", overlay_format, "-F", "qcow2", "-b", base, path)
    refusal = cluster.get_refusal(path, "--follow-references")
    assert "qemu-img convert" in refusal and "qemu-img rebase" not in refusal
    run_program("qemu-img", "convert", path, tmp_path / "merged.raw")
    cluster.check_import(tmp_path / "merged.raw")


@needs_mounts
@pytest.mark.parametrize("setup, options", [("mount -t tmpfs tmpfs layers", ""),
                                            ("true", ",volatile")], ids=["tmpfs", "volatile"])
def test_mapped_write_on_an_overlay_is_refused(cluster, tmp_path, setup, options):
    script = (f"mkdir layers merged; {setup}; cd layers; mkdir lower upper work; mount -t overlay "
              f"-o lowerdir=lower,upperdir=upper,workdir=work{options} overlay ../merged; "
              "echo mounted; read line")
    with subprocess.Popen(["unshare", "--mount", "sh", "-ec", script], cwd=tmp_path,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as namespace:
        if not namespace.stdout.readline():
            pytest.skip("an overlay cannot be mounted")
        base = Path(f"/proc/{namespace.pid}/root{tmp_path}/merged/base")
        base.write_bytes(CONTENTS)
        path, _ = create_referring_image(tmp_path, "backing file", base)
        wrapper = tmp_path / "qemu-nbd"
        wrapper.write_text(f'#!/bin/sh\ntouch "{tmp_path}/validated"\n'
                           f'until [ -e "{tmp_path}/written" ]; do sleep 0.05; done\n'
                           f'exec {shutil.which("qemu-nbd")} "$@"\n')
        wrapper.chmod(0o755)
        with (open(base, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping,
              mock.patch.dict(cluster.environment, PATH=f"{tmp_path}:{os.environ['PATH']}"),
              ThreadPoolExecutor() as executor):
            mapping[-1] = 1
            refusal = executor.submit(cluster.get_refusal, path, "--follow-references")
            wait_until((tmp_path / "validated").exists, "the import had validated its files")
            mapping[-1] = 2
            (tmp_path / "written").touch()
            assert "was modified during the import" in refusal.result()


def test_image_and_data_file_that_are_both_links_are_imported(cluster, tmp_path):
    (tmp_path / "objects").mkdir()
    (tmp_path / "disk.raw").write_bytes(CONTENTS)
    with contextlib.chdir(tmp_path):
        run_program(*"qemu-img convert -O qcow2 -o data_file=data disk.raw a.qcow2".split())
        for index, name in enumerate(("a.qcow2", "data")):
            Path(name).symlink_to(Path(name).rename(f"objects/{index}"))
        cluster.check_import(tmp_path / "a.qcow2", "--follow-references")


def test_linked_image_does_not_take_the_data_file_beside_its_link(cluster, tmp_path):
    for directory, contents in ((tmp_path / "own", CONTENTS), (tmp_path / "other", SECRET)):
        directory.mkdir()
        (directory / "disk.raw").write_bytes(contents)
        run_program(*"qemu-img convert -O qcow2 -o data_file=data disk.raw a.qcow2".split(),
                    cwd=directory)
    link = tmp_path / "other/link.qcow2"
    link.symlink_to("../own/a.qcow2")
    with contextlib.chdir(link.parent):
        assert "relative data file" in cluster.get_refusal(link, "--follow-references")
    with contextlib.chdir(tmp_path / "own"):
        cluster.check_import(link, "--follow-references")


def test_linked_image_does_not_take_the_backing_file_beside_its_link(cluster, tmp_path):
    for directory, contents in ((tmp_path / "own", CONTENTS), (tmp_path / "other", SECRET)):
        directory.mkdir()
        (directory / "base.raw").write_bytes(contents)
    run_program(*"qemu-img create -f qcow2 -F raw -b base.raw a.qcow2".split(),
                cwd=tmp_path / "own")
    link = tmp_path / "other/link.qcow2"
    link.symlink_to("../own/a.qcow2")
    assert "is a symbolic link" in cluster.get_refusal(link, "--follow-references")

    overlay = tmp_path / "overlay.qcow2"
    run_program("qemu-img", "create", "-f", "qcow2", "-F", "qcow2", "-b", link, overlay)
    assert "is a symbolic link" in cluster.get_refusal(overlay, "--follow-references")

    (tmp_path / "own/latest.qcow2").symlink_to("a.qcow2")
    cluster.check_import(tmp_path / "own/latest.qcow2", "--follow-references")


def test_linked_descriptor_does_not_take_the_extent_beside_its_link(cluster, tmp_path):
    for directory in (tmp_path / "own", tmp_path / "other"):
        directory.mkdir()
        convert_image(directory, "a b.vmdk", "-O vmdk -o subformat=monolithicFlat")
    link = tmp_path / "other/link.vmdk"
    link.symlink_to("../own/a b.vmdk")
    assert "reference 'a b-flat.vmdk'" in cluster.get_refusal(link, "--follow-references")


def test_first_segment_of_a_dmg_is_refused(cluster, tmp_path):
    raw_type, sector_count = 1, len(CONTENTS) // 512
    table = b"mish".ljust(204, b"\0") + struct.pack(">I4xQQQQ", raw_type, 0, sector_count, 0,
                                                    len(CONTENTS))
    plist = b"<plist><data>" + b64encode(table) + b"</data></plist>"

    def write_segment(data, segment_count):
        trailer = struct.pack(">4sII20xQ16xII152xQQ260xQ12x", b"koly", 4, 512, len(data), 1,
                              segment_count, len(data), len(plist), sector_count)
        (tmp_path / "disk.dmg").write_bytes(data + plist + trailer)
        return tmp_path / "disk.dmg"

    cluster.check_import(write_segment(CONTENTS, 1))
    assert "segment_count=2" in cluster.get_refusal(write_segment(CONTENTS[:MEBIBYTE], 2))


def write_descriptor(extent, create_type, extent_type, size):
    path = extent.with_name("disk.vmdk")
    path.write_text('# Disk DescriptorFile\nversion=1\nCID=1\nparentCID=ffffffff\n'
                    f'createType="{create_type}"\nRW {size // 512} {extent_type} "{extent.name}"\n')
    return path


def test_cowd_extent_that_ends_before_a_grain_table_is_refused(cluster, tmp_path):
    data, table_sector = CONTENTS[:MEBIBYTE], 5
    sector_count, first_grain = len(data) // 512, table_sector + 32
    header = struct.pack("<4s7I", b"COWD", 1, 3, sector_count, 1, 4, 1, first_grain + sector_count)
    table = struct.pack(f"<{sector_count}I", *range(first_grain, first_grain + sector_count))
    extent = tmp_path / "disk-delta.vmdk"
    extent.write_bytes(header.ljust(2048, b"\0") + struct.pack("<I508x", table_sector)
                       + table.ljust(32 * 512, b"\0") + data)
    path = write_descriptor(extent, "vmfsSparse", "VMFSSPARSE", len(data))
    cluster.check_import(path, "--follow-references", expected=data)
    for size in (table_sector * 512, 2048):
        os.truncate(extent, size)
        assert "is truncated" in cluster.get_refusal(path, "--follow-references")

    # The same bytes in a flat extent are a guest's data.
    data = extent.read_bytes()[:1024].replace(struct.pack("<2I", 4, 1), struct.pack("<2I", 99, 1))
    extent.write_bytes(data.ljust(4096, b"\0"))
    cluster.check_import(write_descriptor(extent, "vmfs", "VMFS", 4096), "--follow-references",
                         expected=extent.read_bytes())


def test_sesparse_extent_that_ends_before_its_grain_tables_is_refused(cluster, tmp_path):
    data, table_sector, table_sector_count = CONTENTS[:MEBIBYTE], 3, 64
    header = struct.pack("<5Q40x2Q32x4Q32xQ312x", 0xcafebabe, 0x200000001, len(data) // 512, 8,
                         table_sector_count, 1, 1, 2, 1, table_sector, table_sector_count,
                         table_sector + table_sector_count)
    table = b"".join(struct.pack("<Q", 3 << 60 | index << 48) for index in range(len(data) // 4096))
    extent = tmp_path / "disk-sesparse.vmdk"
    extent.write_bytes(header + struct.pack("<Q504xQ504x", 0xcafecafe, 1 << 60)
                       + table.ljust(table_sector_count * 512, b"\0") + data)
    path = write_descriptor(extent, "seSparse", "SESPARSE", len(data))
    cluster.check_import(path, "--follow-references", expected=data)
    os.truncate(extent, table_sector * 512)
    assert "is truncated" in cluster.get_refusal(path, "--follow-references")


@contextlib.contextmanager
def serve_backing_file(cluster, base, format_name):
    """Yields an overlay that names base by the URL of a qemu-nbd."""
    path = base.with_name("overlay.qcow2")
    address = f"{cluster.scratch_directory}/{format_name}.sock"
    with subprocess.Popen(["qemu-nbd", "-rt", "-f", "raw", "-k", address, base],
                          stderr=subprocess.DEVNULL) as server, contextlib.ExitStack() as stack:
        stack.callback(server.kill)
        wait_until(lambda: is_listening(address), "qemu-nbd listened")
        run_program("qemu-img", "create", "-f", "qcow2", "-F", format_name, "-b",
                    f"nbd+unix://?socket={address}", path, len(CONTENTS))
        yield path


def test_truncated_backing_file_on_a_server_is_refused(cluster, tmp_path):
    base = convert_image(tmp_path, "plain.qcow2")
    os.truncate(base, MEBIBYTE)
    with serve_backing_file(cluster, base, "qcow2") as path:
        assert "is not a plain path" in cluster.get_refusal(path, "--follow-references")


def test_truncated_raw_backing_file_on_a_server_is_refused(cluster, tmp_path):
    partition = struct.pack("<4xB3xII", 0x83, 1, len(CONTENTS) // 512 - 1)
    base = tmp_path / "base.raw"
    base.write_bytes((bytes(446) + partition + bytes(48) + b"\x55\xaa").ljust(MEBIBYTE, b"\0"))
    with serve_backing_file(cluster, base, "raw") as path:
        assert "is not a plain path" in cluster.get_refusal(path, "--follow-references")
