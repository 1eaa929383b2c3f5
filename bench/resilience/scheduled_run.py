"""The commands of bench/scheduled_fault_run. docs/testing.md describes their use."""

import argparse
import json
import random
import shutil
import signal
import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from resilience.cluster import DEFAULT_BINARY, Cluster
from resilience.fault_schedule import (ETCD_MEMBER_COUNT, Fault, Run, create_schedule,
                                       emulate_machine_faults)
from resilience.host_network import create_host_namespaces
from resilience.host_supervisor import HostSupervisor
from resilience.scheduled_load import RETENTION_SECONDS, ScheduledLoad
from resilience.secured_cluster import ETCD_PORT_OFFSET, PORTS_PER_MEMBER

# Of the cluster: what the log and etcd leave to the store on seven devices of 8 GiB.
STORE_CAPACITY_MEBIBYTES = 7 * 7 * 1024


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description="Runs eight recorded loads for 720 s on small nodes, under a seeded schedule "
        "of overlapping faults. No write may fail, every history must be right, and no disk behind "
        "a gateway may stall for over 5 s while the cluster has its quorums.")
    commands = parser.add_subparsers(required=True)
    parsers = {}
    for name, function, description in [
            ("local", run_locally, "do everything on this host, in network namespaces; needs root"),
            ("prepare", prepare_run, "write the cluster's configuration and the schedule"),
            ("serve", serve_node, "run one server's processes and faults, until SIGTERM"),
            ("load", run_client, "run the loads, and check the results")]:
        command = parsers[name] = commands.add_parser(
            name, help=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        command.set_defaults(function=function)
        command.add_argument("directory", type=Path)
        command.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    for name in ("local", "prepare"):
        parsers[name].add_argument("--seed", type=int, default=random.randrange(1 << 32))
        parsers[name].add_argument("--scale", type=float, default=0.125 if name == "local" else 1,
                                   help="multiplies the rates, the disks and the local capacity")
        parsers[name].add_argument("--base-port", type=int, default=11000)
        parsers[name].add_argument("--erasure-coding", action=argparse.BooleanOptionalAction,
                                   default=True, help="store blocks in stripes")
    parsers["local"].add_argument("--nodes", type=int, default=7, metavar="COUNT",
                                  choices=range(ETCD_MEMBER_COUNT, 33), help="from 5 to 32")
    parsers["prepare"].add_argument("--hosts", nargs="+", required=True, help="five or more")
    parsers["serve"].add_argument("--node-id", type=int, required=True)
    parsers["serve"].add_argument("--data-directory", type=Path, required=True,
                                  help="on a device of 8 GiB")
    for name in ("serve", "load"):
        parsers[name].add_argument("--work-directory", type=Path, required=True,
                                   help="for histories and snapshots, on another device")
        parsers[name].add_argument("--log-directory", type=Path, required=True)
    for name in ("local", "serve", "load"):
        parsers[name].add_argument("--delay-seconds", type=float, default=40,
                                   help="until the loads and the schedule start")
    return parser.parse_args()


def write_run(arguments: argparse.Namespace, directory: Path, hosts: list[str], node_options: str,
              faults: list[Fault]) -> None:
    ports = [arguments.base_port + PORTS_PER_MEMBER * index for index in range(len(hosts))]
    Cluster(arguments.binary, directory, []).run_varve(
        "cluster", "init", "--retention", f"{RETENTION_SECONDS}s",
        "--erasure-coding" if arguments.erasure_coding else "--no-erasure-coding",
        "--node", *(f"{host}:{port},domain=host-{port},data=/replaced/{port}{node_options}"
                    for host, port in zip(hosts, ports)),
        "--etcd", *(f"{host}:{port + ETCD_PORT_OFFSET}"
                    for host, port in zip(hosts[:ETCD_MEMBER_COUNT], ports)))
    for path in directory.rglob("cluster.toml"):
        path.write_text(path.read_text().replace('lost_after = "5m"', 'lost_after = "30s"'))
    (directory / "run.json").write_text(json.dumps({
        "seed": arguments.seed, "scale": arguments.scale, "hosts": hosts,
        "base_port": arguments.base_port,
        "faults": [fault._asdict() for fault in faults]}, indent=1))
    print(f"seed={arguments.seed}", flush=True)


def read_run(directory: Path) -> Run:
    run = json.loads((directory / "run.json").read_text())
    run["faults"] = [Fault(**fields) for fields in run["faults"]]
    return Run(**run)


def prepare_run(arguments: argparse.Namespace) -> bool:
    if len(arguments.hosts) < ETCD_MEMBER_COUNT:
        sys.exit(f"--hosts has {len(arguments.hosts)} hosts; expected {ETCD_MEMBER_COUNT} or more")
    write_run(arguments, arguments.directory, arguments.hosts, "",
              create_schedule(arguments.seed, len(arguments.hosts)))
    return True


def serve_node(arguments: argparse.Namespace) -> bool:
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    return HostSupervisor(
        arguments.binary, arguments.directory, arguments.node_id,
        arguments.data_directory.resolve(), arguments.work_directory, arguments.log_directory,
        read_run(arguments.directory), arguments.delay_seconds, []).run_until(stop_event)


def run_client(arguments: argparse.Namespace) -> bool:
    shutil.copytree(arguments.directory, arguments.work_directory)
    arguments.log_directory.mkdir(parents=True, exist_ok=True)
    (arguments.work_directory / "logs").symlink_to(arguments.log_directory.resolve())
    cluster = Cluster(arguments.binary, arguments.work_directory, [])
    cluster.credentials_directory = arguments.work_directory / "credentials"
    return ScheduledLoad(cluster, read_run(arguments.directory), arguments.log_directory,
                         arguments.delay_seconds).run_and_check()


def run_locally(arguments: argparse.Namespace) -> bool:
    arguments.log_directory = arguments.directory / f"logs-{arguments.seed}"
    arguments.log_directory.mkdir(parents=True)
    stop_event = threading.Event()
    with (tempfile.TemporaryDirectory(dir=arguments.directory.resolve()) as directory_name,
          create_host_namespaces(arguments.nodes) as hosts,
          ThreadPoolExecutor(arguments.nodes) as pool):
        directory = Path(directory_name)
        arguments.directory, arguments.work_directory = directory / "run", directory / "client"
        faults = emulate_machine_faults(create_schedule(arguments.seed, arguments.nodes))
        capacity_mebibytes = round(STORE_CAPACITY_MEBIBYTES * arguments.scale / arguments.nodes)
        write_run(arguments, arguments.directory, [host.address for host in hosts],
                  f",threads=2,capacity={capacity_mebibytes}M", faults)
        try:
            supervisors = [pool.submit(HostSupervisor(
                arguments.binary, arguments.directory, node_id, directory / f"data-{node_id}",
                directory / f"work-{node_id}", arguments.log_directory,
                read_run(arguments.directory), arguments.delay_seconds,
                host.command_prefix).run_until, stop_event)
                for node_id, host in enumerate(hosts, 1)]
            has_passed = run_client(arguments)
        finally:
            stop_event.set()
        return all([has_passed, *(supervisor.result() for supervisor in supervisors)])


def main() -> None:
    arguments = parse_arguments()
    has_passed = arguments.function(arguments)
    print("pass" if has_passed else "FAIL")
    sys.exit(not has_passed)
