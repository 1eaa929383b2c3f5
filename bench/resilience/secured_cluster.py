"""A `varve cluster init` cluster with TLS, whose members all run on loopback."""

import json
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from resilience.cluster import Cluster, describe_exit

ETCD_MEMBER_COUNT = 5
# The timer slack is that of packaging/systemd/varve-etcd.service.
ETCD_COMMAND = ["sh", "-c",
                "echo 5000000 > /proc/self/timerslack_ns && exec etcd --config-file etcd.yaml"]
ETCD_PORT_OFFSET = 800
PORTS_PER_MEMBER = 10
START_TIMEOUT_SECONDS = 240


class SecuredCluster(Cluster):
    """Takes the options --base-port, --nodes, --threads and --retention of `cluster up`, and
    --cache-size. This process supervises the members, as systemd would."""

    def __init__(self, binary: Path, directory: Path, up_arguments: list[object]) -> None:
        super().__init__(binary, directory, up_arguments)
        self.credentials_directory = directory / "credentials"
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        options = dict(zip(up_arguments[::2], map(str, up_arguments[1::2])))
        node_ids = range(1, int(options.get("--nodes", 5)) + 1)
        # The binary that each node runs from its next start.
        self.node_binaries = dict.fromkeys(node_ids, binary)

        def format_address(number: int, port_offset: int = 0) -> str:
            port = int(options["--base-port"]) + port_offset + PORTS_PER_MEMBER * number
            return f"127.0.0.1:{port}"

        threads = f",threads={options['--threads']}" if "--threads" in options else ""
        self.run_varve(
            "cluster", "init", "--retention", options.get("--retention", "72h"), "--allow-purge",
            *(flag for flag in up_arguments if str(flag).endswith("-erasure-coding")),
            "--node", *(f"{format_address(node_id)},data={directory}/data-{node_id},"
                        f"domain=host-{node_id}{threads}" for node_id in node_ids),
            "--etcd", *(format_address(index + 1, ETCD_PORT_OFFSET)
                        for index in range(ETCD_MEMBER_COUNT)))
        (directory / "logs").mkdir()
        if "--cache-size" in options:
            for path in directory.glob("nodes/*/cluster.toml"):
                lines = [line for line in path.read_text().splitlines(keepends=True)
                         if not line.startswith("cache_size")]
                path.write_text(f'cache_size = "{options["--cache-size"]}"\n' + "".join(lines))

    def _start_process(self, name: str, command: list[str], bundle: Path) -> None:
        if name in self._processes and self._processes[name].poll() is None:
            return
        with (self.directory / f"logs/{name}.log").open("ab") as log_file:
            self._processes[name] = subprocess.Popen(
                command, cwd=bundle, stdout=log_file, stderr=log_file)

    def get_node_command(self, node_id: int) -> list[str]:
        return [str(self.node_binaries[node_id].resolve()), "node", "run",
                "--cluster", str(self.directory / f"nodes/{node_id}")]

    def _check_exits(self, allowed_return_codes: tuple[int, ...]) -> None:
        for name, process in self._processes.items():
            if process.poll() not in (None, *allowed_return_codes):
                log_text = (self.directory / f"logs/{name}.log").read_text()[-2000:]
                raise RuntimeError(f"{name} with pid={process.pid} unexpectedly "
                                   f"{describe_exit(process.returncode)}; it logged: {log_text}")

    def start_members(self) -> None:
        self._check_exits((-signal.SIGKILL,))
        for number in range(1, ETCD_MEMBER_COUNT + 1):
            self._start_process(f"etcd-{number}", ETCD_COMMAND, self.directory / f"etcd/{number}")
        for node_id in self.node_binaries:
            (self.directory / f"data-{node_id}").mkdir(exist_ok=True)
            self._start_process(f"node-{node_id}", self.get_node_command(node_id),
                                self.directory / f"nodes/{node_id}")
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not self._is_serving():
            self._check_exits(())
            if time.monotonic() > deadline:
                raise RuntimeError(f"the cluster did not start within {START_TIMEOUT_SECONDS} s")
            time.sleep(0.1)

    def _is_serving(self) -> bool:
        status = json.loads(self.try_varve("cluster", "status").stdout)
        return status["health"] != "unavailable" and all(
            node["state"] in ("up", "draining") or node["removed"] for node in status["nodes"])

    def list_pids(self, kind: str) -> list[int]:
        """kind is "node" or "etcd"."""
        return [process.pid for name, process in self._processes.items() if name.startswith(kind)]

    def stop_node(self, node_id: int) -> None:
        self._processes[f"node-{node_id}"].kill()
        self._processes[f"node-{node_id}"].wait()

    def stop_members(self) -> None:
        for process in self._processes.values():
            process.kill()
        for process in self._processes.values():
            process.wait()

    def get_status(self) -> Any:
        self._check_exits((-signal.SIGKILL,))
        status = super().get_status()
        for member in status["etcd_members"]:
            ports = sorted(other["endpoint"] for other in status["etcd_members"])
            member["pid"] = self._processes[f"etcd-{ports.index(member['endpoint']) + 1}"].pid
        return status
