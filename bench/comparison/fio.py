"""The fio jobs, and their measurement."""

import json
import os
import re
import signal
import subprocess
import threading
import time
from dataclasses import dataclass
from operator import sub
from pathlib import Path

from comparison.report import Metrics
from comparison.system import DISK_COUNT, Deployment, System, read_cpu_seconds

JOB_SYNTAX = "PATTERN-SIZE-DISKSxDEPTH[@RATE][-kill|-pause][:SECONDS]"
FAULT_SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}


@dataclass(frozen=True)
class Job:
    name: str
    pattern: str
    block_size: str
    disk_count: int
    queue_depth: int  # Per disk.
    rate: int | None  # Poisson arrivals per second, over all disks; None is a closed loop.
    # Goes to one storage server halfway through the job. fio waits for its outstanding requests,
    # so the highest latency includes the whole stall, however short the job is.
    fault_signal: signal.Signals | None
    seconds: int | None

    @property
    def is_read(self) -> bool:
        return self.pattern.endswith("read")

    @staticmethod
    def parse(text: str) -> "Job":
        match = re.fullmatch(
            r"((\w+)-(\w+)-(\d+)x(\d+)(?:@(\d+))?(?:-(kill|pause))?)(?::(\d+))?", text)
        if not match:
            raise ValueError(f"job={text} does not match {JOB_SYNTAX}")
        name, pattern, block_size, disk_count, queue_depth, rate, fault, seconds = match.groups()
        return Job(name, pattern, block_size, int(disk_count), int(queue_depth),
                   int(rate) if rate else None, FAULT_SIGNALS.get(fault),
                   int(seconds) if seconds else None)


PREFILL_JOB = Job.parse(f"write-4m-{DISK_COUNT}x2")


def create_fio_command(deployment: Deployment, job: Job, seconds: int) -> list[str]:
    command = [
        "fio", "--output-format=json", "--thread", "--group_reporting", "--direct=1",
        f"--rw={job.pattern}", f"--bs={job.block_size}", f"--iodepth={job.queue_depth}",
        "--refill_buffers", "--randrepeat=0", "--lat_percentiles=1", "--percentile_list=50:99",
        # With the random map, a pass reads each block once, so that no read finds it cached.
        f"--norandommap={int(not job.is_read)}",
    ]
    if job.rate:
        command += [f"--rate_iops={job.rate // job.disk_count}", "--rate_process=poisson"]
    if seconds > 0:
        command += [f"--runtime={seconds}", f"--time_based={int(not job.is_read)}"]
    for index, options in enumerate(deployment.fio_options_per_disk[:job.disk_count]):
        command += [f"--name=disk{index}", *(f"--{key}={value}" for key, value in options.items())]
    return command


def run_fio(deployment: Deployment, job: Job, seconds: int) -> Metrics:
    output = subprocess.run(create_fio_command(deployment, job, seconds), check=True, text=True,
                            env=os.environ | deployment.fio_environment, stdout=subprocess.PIPE,
                            timeout=seconds + 600).stdout
    report = json.JSONDecoder().raw_decode(output[output.index("{"):])[0]
    totals = report["jobs"][0]["read" if job.is_read else "write"]
    latency = totals["lat_ns"]
    return {
        "requests_per_second": totals["iops"],
        "megabytes_per_second": totals["bw_bytes"] / 1e6,
        "p50_ms": latency["percentile"]["50.000000"] / 1e6,
        "p99_ms": latency["percentile"]["99.000000"] / 1e6,
        "max_ms": latency["max"] / 1e6,
        "request_count": totals["total_ios"],
    }


def read_cpu_times(deployment: Deployment) -> tuple[float, float, float]:
    """Returns the CPU seconds of the servers, of the clients, and of the machine, with steal."""
    user, nice, system, _, _, irq, soft_irq, steal = map(
        int, Path("/proc/stat").read_text().split()[1:9])
    own_times = os.times()
    return (read_cpu_seconds(deployment.server_pids),
            read_cpu_seconds(deployment.client_pids) + own_times.children_user
            + own_times.children_system,
            (user + nice + system + irq + soft_irq + steal) / os.sysconf("SC_CLK_TCK"))


def measure_job(system: System, deployment: Deployment, job: Job, seconds: int) -> Metrics:
    """Runs job for seconds, or for one pass if that is zero. CPU counts until system is idle."""
    if job.fault_signal:
        deployment = system.enable_failover(deployment)
        timer = threading.Timer(seconds / 2, os.kill,
                                (deployment.server_pids[-1], job.fault_signal))
        timer.start()
        try:
            return {"max_ms": run_fio(deployment, job, seconds)["max_ms"]}
        finally:
            timer.cancel()
    start_time, initial_times = time.monotonic(), read_cpu_times(deployment)
    metrics = run_fio(deployment, job, seconds)
    server_seconds, client_seconds, machine_seconds = map(
        sub, read_cpu_times(deployment), initial_times)
    other_seconds = max(machine_seconds - server_seconds - client_seconds, 0)
    other_core_count = other_seconds / (time.monotonic() - start_time)
    if not job.is_read:
        system.wait_until_idle()
        server_seconds = read_cpu_seconds(deployment.server_pids) - initial_times[0]
    request_count = metrics.pop("request_count")
    return metrics | {"requests_per_cpu_second": request_count / server_seconds,
                      "client_us_per_request": 1e6 * client_seconds / request_count,
                      "other_core_count": other_core_count}
