"""A system that an adapter program manages."""

import json
from pathlib import Path

from comparison.system import DISK_COUNT, Deployment, System, run_command


class ExternalSystem(System):
    """`ADAPTER start DIRECTORY DISK_COUNT DISK_SIZE_MIB` prints the fields of a Deployment as a
    JSON object, and `ADAPTER stop DIRECTORY` ends the processes."""

    def __init__(self, name: str, adapter: Path) -> None:
        self.name = name
        self._adapter = adapter
        self._directory = Path()

    def start(self, directory: Path) -> Deployment:
        self._directory = directory
        output = run_command(self._adapter, "start", directory, DISK_COUNT, self.disk_size_mib)
        return Deployment(**json.loads(output))

    def stop(self) -> None:
        run_command(self._adapter, "stop", self._directory)
