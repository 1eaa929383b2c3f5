"""A temporary five-node `varve cluster up` cluster with one gateway."""

import argparse
import json
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from datetime import datetime, timezone
from pathlib import Path
from typing import IO, Any

from comparison.system import run_command

DEFAULT_BINARY = Path(__file__).resolve().parents[2] / "build/release/bin/varve"
MEBIBYTE = 1 << 20
METRICS_PORT_OFFSET = 5


class Cluster:
    def __init__(self, binary: Path, directory: Path, up_arguments: list[object]) -> None:
        self._command = [str(binary), "--cluster", str(directory), "--json"]
        self._up_arguments = up_arguments
        self.directory = directory
        self.gateway_path = directory / "gateway.sock"

    def get_command(self, *arguments: object) -> list[str]:
        return [*self._command, *map(str, arguments)]

    def run_varve(self, *arguments: object) -> Any:
        return json.loads(run_command(*self._command, *arguments))

    def try_varve(self, *arguments: object) -> "subprocess.CompletedProcess[str]":
        return subprocess.run(self.get_command(*arguments), capture_output=True, text=True)

    def spawn_varve(self, *arguments: object,
                    stderr: IO[bytes] | None = None) -> "subprocess.Popen[bytes]":
        return subprocess.Popen(self.get_command(*arguments), stdout=subprocess.PIPE, stderr=stderr)

    def start_members(self) -> None:
        """Starts every member that is down."""
        self.run_varve("cluster", "up", *self._up_arguments)

    def get_status(self) -> Any:
        return self.run_varve("cluster", "status")

    def list_nbd_addresses(self) -> list[str]:
        return [node["nbd_address"] for node in self.get_status()["nodes"]]

    def read_counter(self, series: str) -> list[float]:
        """Returns the value of one Prometheus series on each node."""
        values = []
        for address in self.list_nbd_addresses():
            host, _, port = address.rpartition(":")
            url = f"http://{host}:{int(port) + METRICS_PORT_OFFSET}/metrics"
            with urllib.request.urlopen(url, timeout=10) as response:
                samples = [line.rpartition(" ") for line in response.read().decode().splitlines()]
            values.append(sum(float(value) for name, _, value in samples if name == series))
        return values

    def run_bench_at(self, start_time: float, *arguments: object) -> Any:
        """Returns the report of a `varve bench` whose load begins at the Unix time start_time."""
        start_text = datetime.fromtimestamp(start_time, timezone.utc).isoformat()
        return self.run_varve("bench", "--start-time", start_text, *arguments)


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


@contextmanager
def run_gateway(cluster: Cluster, log_file: IO[bytes] | None = None) -> Iterator[None]:
    """The gateway listens on cluster.gateway_path, which must not exist yet."""
    with cluster.spawn_varve("gateway", "--listen", cluster.gateway_path,
                             stderr=log_file) as gateway:
        try:
            while not cluster.gateway_path.exists():
                if gateway.poll() is not None:
                    raise RuntimeError(f"the gateway exited with {gateway.returncode}")
                time.sleep(0.05)
            yield
        finally:
            gateway.kill()


@contextmanager
def open_cluster(binary: Path, directory: Path) -> Iterator[Cluster]:
    """Starts a private gateway for a cluster that is already running."""
    cluster = Cluster(binary, directory, [])
    with tempfile.TemporaryDirectory() as socket_directory:
        cluster.gateway_path = Path(socket_directory) / "gateway.sock"
        with run_gateway(cluster):
            yield cluster


def add_cluster_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("directory", type=Path, help="on the device to test, with 50 GB free")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--base-port", type=int, default=30000)
    parser.add_argument("--output", type=Path, help="receives the measurements as JSON")


def add_comparison_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    parser.add_argument("--baseline", type=Path, help="another varve binary to alternate with")
    parser.add_argument("--rounds", type=int, default=3)


def get_binaries(arguments: argparse.Namespace) -> dict[str, Path]:
    """Returns the binaries to compare, by system name."""
    binaries = {"varve": arguments.binary, "baseline": arguments.baseline}
    return {name: binary for name, binary in binaries.items() if binary}


@contextmanager
def create_cluster(arguments: argparse.Namespace, *up_arguments: object,
                   binary: Path | None = None) -> Iterator[Cluster]:
    """Leaving the context ends the processes and deletes the data."""
    arguments.directory.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        directory = stack.enter_context(
            tempfile.TemporaryDirectory(dir=arguments.directory.resolve()))
        cluster = Cluster(binary or arguments.binary, Path(directory),
                          ["--base-port", arguments.base_port, *up_arguments])
        stack.callback(cluster.run_varve, "cluster", "down")
        cluster.start_members()
        log_file = stack.enter_context((cluster.directory / "logs/gateway.log").open("wb"))
        stack.enter_context(run_gateway(cluster, log_file))
        yield cluster
