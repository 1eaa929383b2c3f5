"""Ends and restarts a gateway at random times, also while nodes are failing."""

import os
import random
import signal
import threading
from contextlib import ExitStack

from resilience.cluster import Cluster, run_gateway

MAX_UPTIME_SECONDS = 8


class RestartedGateway(ExitStack):
    """Leaving the context ends the gateway."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__()
        self._cluster = cluster
        self.socket_path = cluster.directory / "restarted.sock"
        self._start_process()

    def _start_process(self) -> None:
        log_path = self._cluster.directory / "logs/restarted-gateway.log"
        self._pid = self.enter_context(
            run_gateway(self._cluster, self.enter_context(log_path.open("ab")), self.socket_path))

    def restart_process(self, signal_number: int) -> None:
        if result := os.waitid(os.P_PID, self._pid, os.WEXITED | os.WNOWAIT | os.WNOHANG):
            raise RuntimeError(f"the gateway exited by itself: {result}")
        os.kill(self._pid, signal_number)
        os.waitid(os.P_PID, self._pid, os.WEXITED | os.WNOWAIT)
        self.close()
        self._start_process()

    def restart_until(self, stop_event: threading.Event, seed: int) -> int:
        """Returns the number of restarts."""
        generator = random.Random(seed)
        restart_count = 0
        # Squaring makes some processes end while they resume their connections.
        while not stop_event.wait(MAX_UPTIME_SECONDS * generator.random() ** 2):
            self.restart_process(generator.choice([signal.SIGKILL, signal.SIGTERM]))
            restart_count += 1
        return restart_count
