"""The interface of a storage system under test."""

import os
import subprocess
from abc import ABC, abstractmethod
from dataclasses import dataclass, field
from pathlib import Path

DISK_COUNT = 16


def read_cpu_tick_count(pid: int) -> int:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
    return int(fields[11]) + int(fields[12])


def read_cpu_seconds(pids: list[int]) -> float:
    """Returns the user and system time of the processes."""
    return sum(map(read_cpu_tick_count, pids)) / os.sysconf("SC_CLK_TCK")


@dataclass(frozen=True)
class Deployment:
    """How fio reaches the disks of a running system, and which processes serve them."""

    server_pids: list[int]  # The last one is a storage server, which fault jobs kill or pause.
    fio_options_per_disk: list[dict[str, str]]
    fio_environment: dict[str, str] = field(default_factory=dict)
    client_pids: list[int] = field(default_factory=list)  # Between fio and the servers.


class System(ABC):
    """Five servers on loopback, three durable copies, and DISK_COUNT disks."""

    name: str
    disk_size_mib = 256
    # A system that keeps every write would fill the device, so it gets new clusters between jobs.
    keeps_history = False

    @abstractmethod
    def start(self, directory: Path) -> Deployment:
        """Creates the cluster and its empty disks in directory, which is empty."""

    @abstractmethod
    def stop(self) -> None:
        """Ends every process that start began, even if start failed."""

    def wait_until_idle(self) -> None:
        """Returns when the work that acknowledged writes have deferred is done."""

    def empty_caches(self, deployment: Deployment) -> Deployment:
        """Makes the next reads go to the device, if the system can do so."""
        return deployment

    def enable_failover(self, deployment: Deployment) -> Deployment:
        """Makes fio's connections survive the failure of a server."""
        return deployment


def run_command(*arguments: object) -> str:
    """Returns the command's output, or raises an error that includes its stderr."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=900)
    if result.returncode != 0:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr[-2000:]}")
    return result.stdout
