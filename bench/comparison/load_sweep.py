"""Latency against load, from jobs that differ only in their load of 4 KiB writes."""

from itertools import zip_longest
from pathlib import Path
from statistics import median

from comparison.plot import save_plot
from comparison.report import Metrics, Results

MAX_P99_MS = 5


def find_highest_rate(runs: list[Metrics]) -> float:
    return max((run["requests_per_second"] for run in runs if run["p99_ms"] <= MAX_P99_MS),
               default=0)


def summarize_sweep(results: Results, job_names: list[str], plot_path: Path | None) -> None:
    """Adds each round's highest rate within MAX_P99_MS to results, and plots the medians."""
    sweeps: dict[str, list[list[Metrics]]] = {}  # By system name; the runs of each job.
    for job_name in job_names:
        for system_name, runs in results.runs.get(job_name, {}).items():
            sweeps.setdefault(system_name, []).append(runs)
    for system_name, sweep in sweeps.items():
        for round_runs in zip_longest(*sweep):
            rate = find_highest_rate([run for run in round_runs if run])
            results.add_run(f"highest at p99 <= {MAX_P99_MS} ms", system_name,
                            {"requests_per_second": rate})
    if plot_path:
        save_plot(plot_path, "4 KiB writes/s", {
            f"{percentile} latency, ms": {
                system_name: [(median(run["requests_per_second"] for run in runs),
                               median(run[f"{percentile}_ms"] for run in runs)) for runs in sweep]
                for system_name, sweep in sweeps.items()}
            for percentile in ("p50", "p99")})
