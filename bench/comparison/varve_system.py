"""A `varve cluster up` cluster with default settings."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from comparison.system import DISK_COUNT, DISK_SIZE_MIB, Deployment, System
from resilience.cluster import Cluster, run_gateway

DISK_NAMES = [f"disk{index}" for index in range(DISK_COUNT)]


class VarveSystem(System):
    keeps_history = True

    def __init__(self, name: str, binary: Path, base_port: int) -> None:
        self.name = name
        self._binary = binary
        self._base_port = base_port
        self._cluster: Cluster
        self._gateways = ExitStack()

    def _start_processes(self) -> Deployment:
        self._cluster.start_members()
        status = self._cluster.get_status()
        addresses = [node["nbd_address"] for node in status["nodes"]]
        return Deployment(
            server_pids=[process["pid"] for process in status["etcd_members"] + status["nodes"]],
            fio_options_per_disk=[
                {"ioengine": "nbd", "uri": f"nbd://{addresses[index % len(addresses)]}/{name}"}
                for index, name in enumerate(DISK_NAMES)
            ],
        )

    def start(self, directory: Path) -> Deployment:
        self._cluster = Cluster(self._binary, directory, ["--base-port", self._base_port])
        deployment = self._start_processes()
        with ThreadPoolExecutor(DISK_COUNT) as pool:
            list(pool.map(self._create_disk, DISK_NAMES))
        return deployment

    def _create_disk(self, name: str) -> None:
        self._cluster.run_varve("disk", "create", name, "--size", f"{DISK_SIZE_MIB}M")

    def stop(self) -> None:
        self._gateways.close()
        self._cluster.run_varve("cluster", "down")

    def _fold_disk(self, name: str) -> None:
        # Listing the end of a disk's log makes its owner fold now instead of within ten seconds.
        last_sequence = self._cluster.run_varve("disk", "info", name)["last_sequence"]
        self._cluster.run_varve("disk", "log", name, "--from-sequence", last_sequence)

    def wait_until_idle(self) -> None:
        with ThreadPoolExecutor(DISK_COUNT) as pool:
            list(pool.map(self._fold_disk, DISK_NAMES))

    def empty_caches(self, deployment: Deployment) -> Deployment:
        # Nodes use direct I/O, so their caches end with their processes.
        self.stop()
        return self._start_processes()

    def enable_failover(self, deployment: Deployment) -> Deployment:
        self._gateways.enter_context(run_gateway(self._cluster))
        return Deployment(deployment.server_pids, [
            {"ioengine": "nbd", "uri": f"nbd+unix:///{name}?socket={self._cluster.gateway_path}"}
            for name in DISK_NAMES
        ])
