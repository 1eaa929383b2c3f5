"""Runs `varve cluster up` clusters and injects faults into their processes."""

import contextlib
import json
import os
import random
import re
import select
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("VARVE_BINARY", REPOSITORY / "build/release/bin/varve")).resolve()
# Tests assert no speed, so one timeout in seconds, long enough for a slow machine, serves them all.
TIMEOUT = 240
MEBIBYTE = 1 << 20
# A child inherits the signals that the tests were started with ignored. signal.signal cannot reset
# them, since pytest-xdist runs a worker outside the main thread now and then.
DEFAULT_SIGNALS_PREFIX = ("env", "--default-signal")

PORT_COUNT = 1000
# Below the ephemeral range, and apart from the default port 10809 and the demo's port 20000.
BASE_PORTS = [*range(2000, 10000, PORT_COUNT), *range(12000, 19000, PORT_COUNT),
              *range(21000, 32000, PORT_COUNT)]
# The etcd members of the format fixture have stored their ports.
FIXTURE_BASE_PORT = 19000
RESERVATION_PORT_OFFSET = 500
METRICS_PORT_OFFSET = 5


def wait_until(predicate, description, timeout=TIMEOUT):
    """Returns the first true result of predicate."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timeout={timeout} s expired before {description}"
        time.sleep(0.1)
    return result


def wait_until_stopped(pid):
    tasks = Path(f"/proc/{pid}/task")
    wait_until(lambda: all("\tT (stopped)" in (task / "status").read_text()
                           for task in tasks.iterdir()), f"pid={pid} stopped")


def run_program(*arguments, check=True, **options):
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True,
                            text=True, timeout=TIMEOUT, **options)
    assert result.returncode == 0 or not check, (
        f"{arguments} exited with {result.returncode}:\n{result.stdout[-3000:]}{result.stderr}")
    return result


def try_reserve_ports(base_ports=BASE_PORTS):
    """Returns a base port and a socket that keeps other tests from using its range, or None."""
    for base_port in random.SystemRandom().sample(base_ports, len(base_ports)):
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
            address = ("127.0.0.1", base_port + RESERVATION_PORT_OFFSET)
            reservation = stack.enter_context(socket.create_server(address))
            for offset in range(PORT_COUNT):
                if offset != RESERVATION_PORT_OFFSET:
                    socket.create_server(("127.0.0.1", base_port + offset)).close()
            stack.pop_all()
            return base_port, reservation
    return None


def is_listening(address):
    with contextlib.suppress(OSError), connect_socket(address):
        return True
    return False


def connect_socket(address):
    """address is HOST:PORT or the path of a Unix socket."""
    if "/" not in address:
        host, port = address.rsplit(":", 1)
        connection = socket.create_connection((host, int(port)), TIMEOUT)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return connection
    with contextlib.ExitStack() as stack:
        connection = stack.enter_context(socket.socket(socket.AF_UNIX))
        connection.settimeout(TIMEOUT)
        connection.connect(address)
        stack.pop_all()
        return connection


def has_keeper_accepted(log_path):
    """Whether the gateway of log_path has started a keeper, and that has accepted the gateway."""
    match = re.search(r"started a keeper pid=(\d+)\n", log_path.read_text())
    with contextlib.suppress(OSError):  # The first descriptor after the three standard ones.
        return bool(match) and os.readlink(f"/proc/{match[1]}/fd/3").startswith("socket:")
    return False


def format_uri(address, export_name):
    if "/" in address:
        return f"nbd+unix:///{export_name}?socket={address}"
    return f"nbd://{address}/{export_name}"


class Node:
    """The current process of one node. A pidfd keeps signals from reaching a reused pid."""

    def __init__(self, status):
        self.id = status["id"]
        self.pid = status["pid"]
        self.address = status["nbd_address"]
        self.directory = Path(status["data_directory"])
        self.is_killed = False
        self._pidfd = open(os.pidfd_open(self.pid), "rb")

    def has_exited(self, timeout=0):
        poller = select.poll()
        poller.register(self._pidfd, select.POLLIN)
        return bool(poller.poll(1000 * timeout))

    def fetch_page(self, path):
        """Returns the HTTP status and the body."""
        host, port = self.address.split(":")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            response = opener.open(f"http://{host}:{int(port) + METRICS_PORT_OFFSET}{path}",
                                   timeout=TIMEOUT)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return response.status, response.read().decode()

    def send_signal(self, signal_number):
        self.is_killed |= signal_number == signal.SIGKILL
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self._pidfd.fileno(), signal_number)

    def kill(self):
        self.send_signal(signal.SIGKILL)
        assert self.has_exited(TIMEOUT), f"node_id={self.id} survived SIGKILL"

    def destroy(self):
        self.kill()
        shutil.rmtree(self.directory)

    def pause(self):
        self.send_signal(signal.SIGSTOP)
        wait_until_stopped(self.pid)

    def resume(self):
        self.send_signal(signal.SIGCONT)

    def copy_directory(self, destination):
        """Saves the node's disk as it is at one instant."""
        self.pause()
        run_program("cp", "-a", "--sparse=always", self.directory, destination)
        self.resume()

    def roll_back(self, source):
        self.destroy()
        shutil.move(source, self.directory)


class LocalCluster:
    """A cluster in a temporary directory. Leaving the context ends its processes and its data."""

    def __init__(self, *up_arguments, base_ports=BASE_PORTS):
        self._up_arguments = up_arguments
        self._children = []
        self.nodes = {}
        self.gateways = {}  # The latest process of each address.
        self.base_port, self._reservation = wait_until(lambda: try_reserve_ports(base_ports),
                                                       "a port range was free")
        self.scratch_directory = Path(tempfile.mkdtemp(prefix="varve-test-"))
        self.directory = self.scratch_directory / "cluster"
        self.environment = {**os.environ, "VARVE_CLUSTER": str(self.directory)}

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        crashed_ids = self._list_crashed_ids()
        for child in self._children:
            child.kill()
            child.wait()
        self.run("cluster", "down", check=False)
        # pytest shows this output for a failed test only.
        for path in sorted(self.scratch_directory.glob("**/*.log")):
            if not path.name.startswith("etcd"):
                lines = path.read_text(errors="replace").splitlines()
                print(f"==> {path.name}", *lines[-40:], sep="\n")
        shutil.rmtree(self.scratch_directory)
        self._reservation.close()
        assert not crashed_ids, f"node_ids={crashed_ids} exited by themselves"

    def _list_crashed_ids(self):
        return [node.id for node in self.nodes.values() if node.has_exited() and not node.is_killed]

    def start(self):
        """Starts the cluster, or those of its members that are down."""
        assert not self._list_crashed_ids(), f"node_ids={self._list_crashed_ids()} have crashed"
        status = self.run_json("cluster", "up", "--dir", self.directory, "--base-port",
                               self.base_port, *self._up_arguments)
        self.nodes = {node["id"]: Node(node) for node in status["nodes"] if node["pid"]}

    def run(self, *arguments, check=True):
        return run_program(BINARY, *arguments, check=check, env=self.environment)

    def run_json(self, *arguments):
        return json.loads(self.run(*arguments, "--json").stdout)

    def spawn(self, name, *arguments, command_prefix=()):
        """Starts a varve command whose output goes to NAME.log. It ends with the cluster."""
        with open(self.scratch_directory / f"{name}.log", "ab") as log_file:
            self._children.append(subprocess.Popen(
                [*command_prefix, BINARY, *map(str, arguments)], env=self.environment,
                stdout=log_file, stderr=log_file))
        return self._children[-1]

    def start_gateway(self, *arguments, uses_tcp=False, address=None):
        """Returns the address of a new gateway."""
        index = len(self._children)
        port = self.base_port + RESERVATION_PORT_OFFSET + 1 + index
        starts_keeper = address is None
        if address is None:
            address = f"127.0.0.1:{port}" if uses_tcp else f"{self.scratch_directory}/{index}.sock"
        process = self.spawn(f"gateway-{index}", "gateway", "--listen", address, *arguments)
        wait_until(lambda: is_listening(address) or process.poll() is not None, "the gateway ran")
        assert process.poll() is None, f"the gateway exited with {process.returncode}"
        if starts_keeper:  # Until then, a kill of the gateway closes its connections.
            wait_until(lambda: has_keeper_accepted(self.scratch_directory / f"gateway-{index}.log"),
                       "the keeper had accepted the gateway")
        self.gateways[address] = process
        return address

    def get_status(self):
        return json.loads(self.run("cluster", "status", "--json", check=False).stdout)

    def sum_metric(self, name):
        return sum(float(line.split()[1]) for node in self.nodes.values()
                   for line in node.fetch_page("/metrics")[1].splitlines()
                   if line.startswith(f"{name} "))

    def wait_until_healthy(self):
        wait_until(lambda: self.get_status()["health"] == "ok", "health was ok")

    def wait_until_folded(self):
        wait_until(lambda: self.get_status()["unfolded_bytes"] == 0, "unfolded_bytes was 0")

    def create_disk(self, name, size_bytes, *arguments):
        self.run("disk", "create", name, "--size", size_bytes, *arguments)

    def get_disk_info(self, name):
        return self.run_json("disk", "info", name)

    def read_log(self, name):
        lines = self.run("disk", "log", name, "--json").stdout.splitlines()
        return [json.loads(line) for line in lines]

    def get_owner(self, name):
        return self.nodes[self.get_disk_info(name)["owner"]]

    def list_other_nodes(self, *excluded_nodes):
        excluded_ids = {node.id for node in excluded_nodes}
        return [node for node in self.nodes.values() if node.id not in excluded_ids]
