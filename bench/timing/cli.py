"""Prints a Markdown table of each command's time on a small and on a large temporary cluster."""

import argparse
import json
import random
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from comparison.system import run_command
from resilience.cluster import MEBIBYTE, Cluster
from resilience.cluster_setup import add_cluster_arguments, create_cluster
from timing.history import History, create_history

DISK_SIZE = 100 << 30


@dataclass(frozen=True)
class Inputs:
    image_mebibytes: int
    entry_count: int
    disk_count: int


class CommandTimer:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.seconds: dict[str, float] = {}

    def time_command(self, label: str, *arguments: object) -> None:
        """Discards the output, so that the time excludes its consumer."""
        start_time = time.monotonic()
        subprocess.run(self.cluster.get_command(*arguments), stdout=subprocess.DEVNULL, check=True)
        self.seconds[label] = time.monotonic() - start_time
        print(f"{label}: {self.seconds[label]:.3f} s", file=sys.stderr)


def time_image_commands(timer: CommandTimer, directory: Path, mebibytes: int) -> None:
    """Each import has new incompressible contents. The empty disk has 8 GiB per mebibyte."""
    raw_path, export_path = directory / "raw", directory / "export"
    qcow2_path = directory / "disk.qcow2"
    for image_format, path in (("raw", raw_path), ("qcow2", qcow2_path)):
        with raw_path.open("wb") as file:
            for _ in range(mebibytes):
                file.write(random.randbytes(MEBIBYTE))
        if path != raw_path:
            run_command("qemu-img", "convert", "-O", image_format, raw_path, path)
        run_command("sync", path)
        timer.time_command(f"image import, {image_format}", "image", "import", path, image_format)
        path.unlink()
    timer.time_command("disk create --from image", "disk", "create", "clone", "--from", "qcow2")
    timer.time_command("disk export, dense", "disk", "export", "clone", export_path)
    run_command("cmp", raw_path, export_path)
    raw_path.unlink()
    export_path.unlink()
    timer.cluster.run_varve("disk", "create", "sparse", "--size", mebibytes * 8 << 30)
    timer.time_command("disk export, empty", "disk", "export", "sparse", export_path)
    export_path.unlink()
    timer.time_command("image delete", "image", "delete", "raw")


def time_history_commands(timer: CommandTimer, directory: Path, entry_count: int) -> None:
    create_history(timer.cluster, History("aged", DISK_SIZE, entry_count, entry_count))
    timer.cluster.run_varve("disk", "create", "target", "--size", DISK_SIZE)
    middle = entry_count // 2
    commands = {
        "disk info": "disk info aged",
        "disk log": "disk log aged",
        "disk log, 100 entries":
            f"disk log aged --from-sequence {middle} --to-sequence {middle + 99}",
        "disk diff": f"disk diff aged --from-sequence 0 --to-sequence {entry_count}",
        "disk diff, 100 entries":
            f"disk diff aged --from-sequence {middle} --to-sequence {middle + 100}",
        "disk timeline": "disk timeline aged",
        "disk replay":
            f"disk replay aged --onto target --from-sequence 1 --to-sequence {entry_count}",
        "disk restore --as": f"disk restore aged --sequence {middle} --as restored",
        "disk restore --in-place": f"disk restore target --sequence {middle} --in-place",
        "image create": "image create snapshot --from aged",
    }
    for label, command in commands.items():
        timer.time_command(label, *command.split())
    export_path = directory / "export"
    timer.time_command("disk export, a tenth of the entries",
                       "disk", "export", f"aged@{entry_count // 10}", export_path)
    export_path.unlink()


def time_catalog_commands(timer: CommandTimer, disk_count: int) -> None:
    # One process can hold only a limited number of connections, so each run creates some disks.
    for created_count in range(0, disk_count, 5000):
        timer.cluster.run_varve(
            "bench", "--disks", min(5000, disk_count - created_count), "--rate", 1000,
            "--duration", "1s", "--drain-timeout", "0s", "--keep")
    commands = {
        "disk list": "disk list",
        "disk list --deleted": "disk list --deleted",
        "image list": "image list",
        "cluster status": "cluster status",
        "cluster audit": "cluster audit",
        "disk create --size": "disk create new --size 1T",
        "disk set": "disk set aged --max-iops 1000",
        "disk resize": "disk resize aged --size 1T",
        "disk move": "disk move aged --to 2",
        "disk delete": "disk delete aged",
        "disk undelete": "disk undelete aged",
        "disk delete, again": "disk delete aged",
        "disk purge": "disk purge aged --yes",
        "cluster gc": "cluster gc",
        "cluster scrub": "cluster scrub",
        "cluster down": "cluster down",
        "cluster up": "cluster up",
        "node drain --wait": "node drain 5 --wait",
    }
    for label, command in commands.items():
        timer.time_command(label, *command.split())


def time_all_commands(arguments: argparse.Namespace, inputs: Inputs) -> dict[str, float]:
    with create_cluster(arguments) as cluster:
        timer = CommandTimer(cluster)
        time_image_commands(timer, cluster.directory, inputs.image_mebibytes)
        time_history_commands(timer, cluster.directory, inputs.entry_count)
        time_catalog_commands(timer, inputs.disk_count)
    return timer.seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--image-mib", type=int, default=1024, help="of the large input")
    parser.add_argument("--entries", type=int, default=2_000_000, help="of the large input")
    parser.add_argument("--disks", type=int, default=40_000, help="of the large input")
    parser.add_argument("--ratio", type=int, default=20, help="of the large input to the small")
    arguments = parser.parse_args()
    sizes = (arguments.image_mib, arguments.entries, arguments.disks)
    small = time_all_commands(arguments, Inputs(*(size // arguments.ratio for size in sizes)))
    large = time_all_commands(arguments, Inputs(*sizes))
    print("| command | small, s | large, s | ratio |\n|---|---|---|---|")
    for label, seconds in large.items():
        print(f"| {label} | {small[label]:.3f} | {seconds:.3f} | {seconds / small[label]:.1f} |")
    if arguments.output:
        arguments.output.write_text(json.dumps({"small": small, "large": large}))
