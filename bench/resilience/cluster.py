"""A temporary five-node `varve cluster up` cluster with one gateway."""

import json
import re
import signal
import ssl
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime, timezone
from pathlib import Path
from typing import IO, Any

from comparison.system import run_command

DEFAULT_BINARY = Path(__file__).resolve().parents[2] / "build/release/bin/varve"
MEBIBYTE = 1 << 20
METRICS_PORT_OFFSET = 5


class Cluster:
    def __init__(self, binary: Path, directory: Path, up_arguments: list[object]) -> None:
        self.binary = binary
        self._up_arguments = up_arguments
        self.directory = directory
        self.gateway_path = directory / "gateway.sock"
        self.credentials_directory: Path | None = None

    def get_command(self, *arguments: object) -> list[str]:
        return [str(self.binary), "--cluster", str(self.directory), "--json", *map(str, arguments)]

    def run_varve(self, *arguments: object) -> Any:
        return json.loads(run_command(*self.get_command(*arguments)))

    def try_varve(self, *arguments: object,
                  timeout_seconds: float | None = None) -> "subprocess.CompletedProcess[str]":
        return subprocess.run(self.get_command(*arguments), capture_output=True, text=True,
                              timeout=timeout_seconds)

    def retry_varve(self, *arguments: object, timeout_seconds: float = 120) -> Any:
        """Like run_varve, for a command that a fault may interrupt."""
        deadline = time.monotonic() + timeout_seconds
        while (result := self.try_varve(*arguments)).returncode != 0:
            if time.monotonic() > deadline:
                raise RuntimeError(
                    f"arguments={arguments} failed for {timeout_seconds} s: {result.stderr}")
            time.sleep(0.5)
        return json.loads(result.stdout)

    def spawn_varve(self, *arguments: object,
                    stderr: IO[bytes] | None = None) -> "subprocess.Popen[bytes]":
        return subprocess.Popen(self.get_command(*arguments), stdout=subprocess.PIPE, stderr=stderr)

    def get_node_command(self, node_id: int) -> list[str]:
        return self.get_command("node", "run", "--id", node_id)

    def start_members(self) -> None:
        """Starts every member that is down."""
        self.run_varve("cluster", "up", *self._up_arguments)

    def stop_members(self) -> None:
        self.run_varve("cluster", "down")

    def restart_with_setting(self, key: str, value: str | bool) -> None:
        self.stop_members()
        for path in self.directory.rglob("cluster.toml"):
            other_settings = re.sub(f"(?m)^{key} = .*\n", "", path.read_text())
            path.write_text(f"{key} = {json.dumps(value)}\n{other_settings}")
        self.start_members()

    def get_status(self) -> Any:
        return self.run_varve("cluster", "status")

    def list_nbd_addresses(self) -> list[str]:
        return [node["nbd_address"] for node in self.get_status()["nodes"]]

    def read_counter(self, series: str, status: Any = None) -> list[float]:
        """Returns the value of one Prometheus series on each node that is up."""
        return [metrics.get(series, 0) for metrics in self.read_metrics(status)]

    def read_metrics(self, status: Any = None) -> list[dict[str, float]]:
        """Returns all Prometheus series of each node that is up."""
        values = []
        context = None
        if directory := self.credentials_directory:
            context = ssl.create_default_context(cafile=directory / "ca-cert.pem")
            context.load_cert_chain(directory / "client-cert.pem", directory / "client-key.pem")
        scheme = "https" if context else "http"
        for node in (status or self.get_status())["nodes"]:
            if node["state"] in ("down", "lost"):
                continue
            host, _, port = node["nbd_address"].rpartition(":")
            url = f"{scheme}://{host}:{int(port) + METRICS_PORT_OFFSET}/metrics"
            with urllib.request.urlopen(url, timeout=10, context=context) as response:
                samples = [line.rpartition(" ") for line in response.read().decode().splitlines()]
            values.append({name: float(value) for name, _, value in samples
                           if name and not name.startswith("#")})
        return values

    def run_bench_at(self, start_time: float, *arguments: object) -> Any:
        """Returns the report of a `varve bench` whose load begins at the Unix time start_time."""
        start_text = datetime.fromtimestamp(start_time, timezone.utc).isoformat()
        return self.run_varve("bench", "--start-time", start_text, *arguments)


def describe_exit(return_code: int) -> str:
    """return_code is that of a Popen."""
    if return_code < 0:
        return f"was terminated by {signal.Signals(-return_code).name}"
    return f"exited with status={return_code}"


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


@contextmanager
def run_gateway(cluster: Cluster, log_file: IO[bytes] | None = None,
                socket_path: Path | None = None, *options: object) -> Iterator[int]:
    """Yields the pid. socket_path defaults to cluster.gateway_path, and must not exist yet."""
    socket_path = socket_path or cluster.gateway_path
    with cluster.spawn_varve("gateway", "--listen", socket_path, *options,
                             stderr=log_file) as gateway:
        try:
            while not socket_path.exists():
                if gateway.poll() is not None:
                    raise RuntimeError(f"the gateway {describe_exit(gateway.returncode)}")
                time.sleep(0.05)
            yield gateway.pid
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
