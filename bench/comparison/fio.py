"""The fio jobs, and their measurement."""

import json
import os
import re
import signal
import subprocess
import threading
from dataclasses import dataclass

from comparison.report import Metrics
from comparison.system import DISK_COUNT, Deployment, System

JOB_SYNTAX = "PATTERN-SIZE-DISKSxDEPTH[-kill|-pause][:SECONDS]"
FAULT_SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}


@dataclass(frozen=True)
class Job:
    name: str
    pattern: str
    block_size: str
    disk_count: int
    queue_depth: int  # Per disk.
    # Goes to one storage server halfway through the job. fio waits for its outstanding requests,
    # so the highest latency includes the whole stall, however short the job is.
    fault_signal: signal.Signals | None
    seconds: int | None

    @property
    def is_read(self) -> bool:
        return self.pattern.endswith("read")

    @staticmethod
    def parse(text: str) -> "Job":
        match = re.fullmatch(r"((\w+)-(\w+)-(\d+)x(\d+)(?:-(kill|pause))?)(?::(\d+))?", text)
        if not match:
            raise ValueError(f"job={text} does not match {JOB_SYNTAX}")
        name, pattern, block_size, disk_count, queue_depth, fault, seconds = match.groups()
        return Job(name, pattern, block_size, int(disk_count), int(queue_depth),
                   FAULT_SIGNALS.get(fault), int(seconds) if seconds else None)


PREFILL_JOB = Job.parse(f"write-4m-{DISK_COUNT}x2")


def create_fio_command(deployment: Deployment, job: Job, seconds: int) -> list[str]:
    command = [
        "fio", "--output-format=json", "--thread", "--group_reporting", "--direct=1",
        f"--rw={job.pattern}", f"--bs={job.block_size}", f"--iodepth={job.queue_depth}",
        "--refill_buffers", "--randrepeat=0", "--lat_percentiles=1", "--percentile_list=50:99",
        # With the random map, a pass reads each block once, so that no read finds it cached.
        f"--norandommap={int(not job.is_read)}",
    ]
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
    initial_cpu_seconds = deployment.read_cpu_seconds()
    metrics = run_fio(deployment, job, seconds)
    if not job.is_read:
        system.wait_until_idle()
    cpu_seconds = deployment.read_cpu_seconds() - initial_cpu_seconds
    metrics["requests_per_cpu_second"] = metrics.pop("request_count") / cpu_seconds
    return metrics
