"""Gateway processes that each have a client credential and disks, and what all processes cost."""

import contextlib
import os
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from comparison.system import run_command
from resilience.secured_cluster import SecuredCluster

TEMPLATE_NAME = "template"
DISKS_PER_CREATION = 2000
CONCURRENT_COMMAND_COUNT = 8
# A gateway has three threads, up to three more while it attaches disks, and its keeper has one.
THREADS_PER_GATEWAY = 7
# Real gateways take no CPU time from the nodes, whose few threads would otherwise compete with
# thousands of equal ones.
GATEWAY_NICE_VALUE = 19
MIN_AVAILABLE_KIB = 8 << 20


def read_numbers(path: str) -> dict[str, int]:
    """Parses a file of /proc that has lines of the form "Name: 12"."""
    with contextlib.suppress(OSError):
        lines = re.findall(r"^(\w+):\s+(\d+)", Path(path).read_text(), re.M)
        return {name: int(value) for name, value in lines}
    return {}


def read_cpu_seconds(pid: int) -> float:
    with contextlib.suppress(OSError):
        return time.clock_gettime((~pid << 3) | 2)  # The result of clock_getcpuclockid(pid).
    return 0


def read_tcp_counters() -> dict[str, int]:
    """They cover the whole network namespace."""
    names, values = (line.split()[1:] for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith("Tcp:"))
    return dict(zip(names, map(int, values)))


def check_host_limits(added_thread_count: int = 0) -> None:
    thread_count = int(Path("/proc/loadavg").read_text().split()[3].split("/")[1])
    max_thread_count = int(Path("/proc/sys/kernel/pid_max").read_text()) * 3 // 4
    available_kib = read_numbers("/proc/meminfo")["MemAvailable"]
    if thread_count + added_thread_count > max_thread_count or available_kib < MIN_AVAILABLE_KIB:
        raise RuntimeError(f"the host is nearly exhausted: available_kib={available_kib}, "
                           f"thread_count={thread_count} + {added_thread_count} "
                           f"of max_thread_count={max_thread_count}")


class Fleet:
    def __init__(self, cluster: SecuredCluster, gateway_count: int, disks_per_gateway: int) -> None:
        check_host_limits(THREADS_PER_GATEWAY * gateway_count)
        self._cluster = cluster
        self.disk_names = {f"hv{index}": [f"hv{index}-{slot}" for slot in range(disks_per_gateway)]
                           for index in range(gateway_count)}
        self.gateways: dict[str, subprocess.Popen[bytes]] = {}

    def get_socket_path(self, client_name: str) -> Path:
        return self._cluster.directory / f"{client_name}.sock"

    def list_addresses(self) -> list[tuple[str, str]]:
        return [(str(self.get_socket_path(client_name)), name)
                for client_name, names in self.disk_names.items() for name in names]

    def restore_disks(self, lines: list[str], *options: str) -> None:
        path = self._cluster.directory / "restores.txt"
        path.write_text("\n".join(lines) + "\n")
        run_command(*self._cluster.get_command("disk", "restore-many", path, *options))

    def create_disks(self) -> None:
        self._cluster.run_varve("disk", "create", TEMPLATE_NAME, "--size", "100G")
        lines = [f"{name}={TEMPLATE_NAME}@0" for _, name in self.list_addresses()]
        for offset in range(0, len(lines), DISKS_PER_CREATION):
            self.restore_disks(lines[offset:offset + DISKS_PER_CREATION])

    def grant_disks(self) -> None:
        def add_client(client_name: str) -> None:
            self._cluster.run_varve("client", "issue", client_name)
            run_command(*self._cluster.get_command("client", "grant", client_name,
                                                   *self.disk_names[client_name]))

        with ThreadPoolExecutor(CONCURRENT_COMMAND_COUNT) as pool:
            list(pool.map(add_client, self.disk_names))

    def start_gateways(self) -> None:
        """Does not wait until they listen."""
        with (self._cluster.directory / "logs/gateways.log").open("ab") as log_file:
            for name in self.disk_names:
                self.gateways[name] = subprocess.Popen(
                    [self._cluster.binary.resolve(), "gateway", "--cluster", ".", "--listen",
                     self.get_socket_path(name)], cwd=self._cluster.directory / "clients" / name,
                    stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=log_file)
                os.setpriority(os.PRIO_PROCESS, self.gateways[name].pid, GATEWAY_NICE_VALUE)
                check_host_limits()

    def kill_gateways(self) -> None:
        for gateway in self.gateways.values():
            gateway.kill()
        for gateway in self.gateways.values():
            gateway.wait()

    def list_keeper_pids(self) -> list[int]:
        """A keeper inherits the working directory of the gateway that has started it."""
        pids = []
        for path in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if ((path / "comm").read_text() == "varve-keeper\n"
                        and (path / "cwd").readlink().is_relative_to(self._cluster.directory)):
                    pids.append(int(path.name))
        return pids

    def stop_processes(self) -> None:
        self.kill_gateways()
        for pid in self.list_keeper_pids():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
