"""The command line, and the order of runs."""

import argparse
import tempfile
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import product
from pathlib import Path

from comparison.ceph_system import CephSystem
from comparison.external_system import ExternalSystem
from comparison.fio import JOB_SYNTAX, PREFILL_JOB, Job, measure_job
from comparison.load_sweep import summarize_sweep
from comparison.report import Results
from comparison.system import Deployment, System
from comparison.varve_system import VarveSystem
from resilience.cluster_setup import add_comparison_arguments, get_binaries

DEFAULT_JOB_NAMES = [
    "randread-4k-16x32", "randwrite-4k-1x1", "randwrite-4k-16x1", "randwrite-4k-16x2",
    "randwrite-4k-16x4", "randwrite-4k-16x8", "randwrite-4k-16x32", "write-1m-16x4",
]
# A cluster that keeps history is replaced once its jobs have written this much.
MAX_WRITTEN_MEGABYTES = 4000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description="Runs Varve and its peers alternately under the same fio jobs. It needs fio "
        "and, for Ceph, ceph-mon, ceph-mgr, ceph-osd, ceph-common and libtcmalloc-minimal4.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_comparison_arguments(parser)
    parser.add_argument("--no-ceph", action="store_true")
    parser.add_argument("--peer", nargs=2, action="append", default=[], metavar=("NAME", "ADAPTER"),
                        help="a further system; see comparison/external_system.py")
    parser.add_argument("--jobs", nargs="+", type=Job.parse, metavar=JOB_SYNTAX,
                        default=[Job.parse(name) for name in DEFAULT_JOB_NAMES])
    parser.add_argument("--seconds", type=int, default=10, help="of a job that names none")
    parser.add_argument("--disk-size-mib", type=int, default=System.disk_size_mib)
    parser.add_argument("--plot", type=Path, help="receives an SVG of the randwrite-4k jobs")
    return parser.parse_args()


def create_systems(arguments: argparse.Namespace) -> list[System]:
    systems: list[System] = [VarveSystem(name, binary, arguments)
                             for name, binary in get_binaries(arguments).items()]
    if not arguments.no_ceph:
        systems.append(CephSystem(arguments.base_port))
    systems += [ExternalSystem(name, Path(adapter)) for name, adapter in arguments.peer]
    for system in systems:
        system.disk_size_mib = arguments.disk_size_mib
    return systems


@contextmanager
def deploy_system(system: System, parent_directory: Path) -> Iterator[Deployment]:
    """Yields a new cluster whose disks are completely written."""
    with tempfile.TemporaryDirectory(dir=parent_directory.resolve()) as directory:
        try:
            deployment = system.start(Path(directory))
            measure_job(system, deployment, PREFILL_JOB, 0)
            yield deployment
        finally:
            system.stop()


def run_on_new_cluster(system: System, jobs: deque[Job], arguments: argparse.Namespace,
                       results: Results) -> None:
    """Removes and runs jobs, at least one, until the cluster has to be replaced."""
    job = jobs.popleft()
    written_megabytes = 0.0
    with deploy_system(system, arguments.directory) as deployment:
        while True:
            if job.is_read:
                deployment = system.empty_caches(deployment)
            seconds = job.seconds or arguments.seconds
            metrics = measure_job(system, deployment, job, seconds)
            results.add_run(job.name, system.name, metrics)
            if system.keeps_history and not job.is_read:
                written_megabytes += metrics.get("megabytes_per_second", 0) * seconds
            if not jobs or job.fault_signal or written_megabytes > MAX_WRITTEN_MEGABYTES:
                return
            job = jobs.popleft()


def main() -> None:
    arguments = parse_arguments()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    sweep_names = [job.name for job in arguments.jobs
                   if job.name.startswith("randwrite-4k-") and not (job.fault_signal or job.rate)]
    with Results(arguments.output) as results:
        try:
            for _, system in product(range(arguments.rounds), create_systems(arguments)):
                jobs = deque(arguments.jobs)
                while jobs:
                    with results.tolerate_failure(f"the jobs from {jobs[0].name}", system.name):
                        run_on_new_cluster(system, jobs, arguments, results)
        finally:
            summarize_sweep(results, sweep_names, arguments.plot)
