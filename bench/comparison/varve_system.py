"""A five-node Varve cluster with default settings."""

import argparse
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from itertools import cycle
from pathlib import Path

from comparison.system import DISK_COUNT, Deployment, System
from resilience.cluster import Cluster, run_gateway
from resilience.cluster_setup import create_cluster

DISK_NAMES = [f"disk{index}" for index in range(DISK_COUNT)]
GATEWAY_COUNT = 5


class VarveSystem(System):
    keeps_history = True

    def __init__(self, name: str, binary: Path, arguments: argparse.Namespace) -> None:
        self.name = name
        self._binary = binary
        self._arguments = arguments
        self._cluster: Cluster
        self._members = ExitStack()
        self._gateways = ExitStack()

    def _connect_disks(self) -> Deployment:
        status = self._cluster.get_status()
        deployment = Deployment(
            server_pids=[process["pid"] for process in status["etcd_members"] + status["nodes"]],
            fio_options_per_disk=[{"ioengine": "nbd", "uri": f"nbd://{node['nbd_address']}/{name}"}
                                  for name, node in zip(DISK_NAMES, cycle(status["nodes"]))])
        # fio's NBD engine cannot present a certificate.
        return self.enable_failover(deployment) if self._arguments.tls else deployment

    def start(self, directory: Path) -> Deployment:
        arguments = argparse.Namespace(**vars(self._arguments) | {"directory": directory})
        self._cluster = self._members.enter_context(create_cluster(arguments, binary=self._binary))
        with ThreadPoolExecutor(DISK_COUNT) as pool:
            list(pool.map(self._create_disk, DISK_NAMES))
        return self._connect_disks()

    def _create_disk(self, name: str) -> None:
        self._cluster.run_varve("disk", "create", name, "--size", f"{self.disk_size_mib}M")

    def stop(self) -> None:
        self._gateways.close()
        self._members.close()

    def _fold_disk(self, name: str) -> None:
        # Listing the end of a disk's log makes its owner fold now instead of within ten seconds.
        last_sequence = self._cluster.run_varve("disk", "info", name)["last_sequence"]
        self._cluster.run_varve("disk", "log", name, "--from-sequence", last_sequence)

    def wait_until_idle(self) -> None:
        with ThreadPoolExecutor(DISK_COUNT) as pool:
            list(pool.map(self._fold_disk, DISK_NAMES))

    def empty_caches(self, deployment: Deployment) -> Deployment:
        # Nodes use direct I/O, so their caches end with their processes.
        self._gateways.close()
        self._cluster.stop_members()
        self._cluster.start_members()
        return self._connect_disks()

    def enable_failover(self, deployment: Deployment) -> Deployment:
        if deployment.client_pids:
            return deployment
        directory = self._cluster.directory
        log_file = self._gateways.enter_context((directory / "logs/gateways.log").open("ab"))
        paths = [directory / f"{index}.sock" for index in range(GATEWAY_COUNT)]
        for path in paths:
            path.unlink(missing_ok=True)
        return replace(
            deployment,
            client_pids=[self._gateways.enter_context(run_gateway(self._cluster, log_file, path))
                         for path in paths],
            fio_options_per_disk=[{"ioengine": "nbd", "uri": f"nbd+unix:///{name}?socket={path}"}
                                  for name, path in zip(DISK_NAMES, cycle(paths))])
