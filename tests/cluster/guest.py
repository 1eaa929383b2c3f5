"""Builds a minimal Debian guest and runs it under QEMU's software emulation."""

import re
import shutil
import socket
import subprocess

import pytest

from local_cluster import TIMEOUT, run_program

KERNEL_PACKAGE = "linux-image-cloud-amd64"
# In the order in which they must be loaded.
MODULE_NAMES = ["virtio_ring", "virtio", "virtio_pci_legacy_dev", "virtio_pci_modern_dev",
                "virtio_pci", "virtio_blk"]

INITRAMFS_INIT = f"""#!/bin/busybox sh
/bin/busybox mount -t devtmpfs devtmpfs /dev
for name in {" ".join(MODULE_NAMES)}; do /bin/busybox insmod /$name.ko; done
/bin/busybox mount -t ext4 -o errors=panic /dev/vda /root
/bin/busybox mount --move /dev /root/dev
exec /bin/busybox switch_root /root /init
"""

# Runs each line from the serial console as a command.
ROOT_INIT = """#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t proc proc /proc
stty -echo
echo "exit_status=0"
while read -r command; do (set -e; eval "$command"); echo "exit_status=$?"; done
"""


def unpack_kernel(directory):
    """Downloads Debian's kernel without installing it, which would involve the boot loader."""
    directory.mkdir()
    dependencies = run_program("apt-cache", "depends", KERNEL_PACKAGE, check=False).stdout
    package_names = re.findall(r"linux-image-\d\S+", dependencies)
    result = run_program("apt-get", "download", *package_names[:1], cwd=directory, check=False)
    if result.returncode != 0:
        pytest.skip(f"cannot download {KERNEL_PACKAGE}: {result.stderr}")
    run_program("dpkg-deb", "--extract", next(directory.glob("*.deb")), directory)


def create_busybox_tree(directory, init_script):
    for name in ["bin", "dev", "proc", "root"]:
        (directory / name).mkdir(parents=True)
    shutil.copy("/bin/busybox", directory / "bin")
    (directory / "init").write_text(init_script)
    (directory / "init").chmod(0o755)


class GuestFiles:
    """A kernel, its initramfs, and an ext4 root image."""

    def __init__(self, directory, kernel_directory=None):
        if kernel_directory is None:
            kernel_directory = directory / "kernel"
            unpack_kernel(kernel_directory)
        self.kernel_path = next((kernel_directory / "boot").glob("vmlinuz-*"))

        tree = directory / "initramfs"
        create_busybox_tree(tree, INITRAMFS_INIT)
        for name in MODULE_NAMES:
            shutil.copy(next(kernel_directory.glob(f"**/{name}.ko")), tree)
        self.initramfs_path = directory / "initramfs.cpio"
        run_program("sh", "-c", 'find . | busybox cpio -o -H newc > "$0"', self.initramfs_path,
                    cwd=tree)

        create_busybox_tree(directory / "root", ROOT_INIT)
        self.root_image_path = directory / "root.img"
        run_program("/sbin/mke2fs", "-q", "-t", "ext4", "-d", directory / "root",
                    self.root_image_path, "128M")


def list_nbd_arguments(gateway_path, export_name):
    return ["-blockdev", "driver=nbd,node-name=root,server.type=unix,"
            f"server.path={gateway_path},export={export_name},discard=unmap",
            "-device", "virtio-blk-pci,drive=root,werror=report,rerror=report"]


def list_vhost_arguments(socket_path):
    return ["-smp", "2", "-object", "memory-backend-memfd,id=memory,size=256M,share=on",
            "-machine", "memory-backend=memory",
            "-qmp", f"unix:{socket_path}.qmp,server=on,wait=off",
            "-chardev", f"socket,id=root,path={socket_path},reconnect=1",
            "-device", "vhost-user-blk-pci,chardev=root"]


class Guest:
    """A running guest. I/O errors reach it.

    Its root disk is an export of a gateway, or without export_name a vhost-user socket.
    """

    def __init__(self, files, socket_path, export_name=None):
        disk_arguments = (list_nbd_arguments(socket_path, export_name) if export_name
                          else list_vhost_arguments(socket_path))
        console, qemu_console = socket.socketpair()
        console.settimeout(TIMEOUT)
        with console, qemu_console:
            self._console = console.makefile("rw", errors="replace")
            self._process = subprocess.Popen(
                ["qemu-system-x86_64", "-accel", "tcg", "-m", "256", "-nodefaults", "-no-reboot",
                 "-display", "none", "-serial", "stdio", "-kernel", files.kernel_path,
                 "-initrd", files.initramfs_path,
                 "-append", "console=ttyS0 quiet panic=-1 no_timer_check", *disk_arguments],
                stdin=qemu_console, stdout=qemu_console)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self._process.kill()
        self._process.wait()

    def read_until(self, prefix):
        """Returns the console's lines up to the first that starts with prefix, inclusive."""
        lines = []
        while not (lines and lines[-1].startswith(prefix)):
            line = self._console.readline()
            assert line, f"the guest stopped after printing {lines}"
            lines.append(line.strip())
        return lines

    def start_command(self, command):
        print(command, file=self._console, flush=True)

    def finish_command(self):
        """Returns the output of the running command, or of the boot."""
        *output_lines, status_line = self.read_until("exit_status=")
        assert status_line == "exit_status=0", output_lines
        return output_lines

    def run_command(self, command):
        self.start_command(command)
        return self.finish_command()

    def shut_down(self):
        assert not [line for line in self.run_command("dmesg")
                    if re.search(r"I/O error|EXT4-fs error", line)]
        self.run_command("mount -o remount,ro /")
        self.start_command("poweroff -f")
        assert self._process.wait(TIMEOUT) == 0
