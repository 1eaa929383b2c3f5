"""Open-loop 4 KiB writes at several rates, each on a new cluster."""

import argparse
from itertools import product
from pathlib import Path

from comparison.load_sweep import summarize_sweep
from comparison.report import Results
from latency.bench_metrics import summarize_backlog, summarize_latency
from resilience.cluster_setup import add_comparison_arguments, create_cluster, get_binaries


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_comparison_arguments(parser)
    parser.add_argument("--rates", type=int, nargs="+",
                        default=[5000, 20000, 40000, 60000, 80000, 100000, 120000])
    parser.add_argument("--seconds", type=int, default=10, help="of each run")
    parser.add_argument("--warmup-seconds", type=int, default=3)
    parser.add_argument("--plot", type=Path, help="receives an SVG")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    rates = {f"{rate} offered": rate for rate in arguments.rates}
    with Results(arguments.output) as results:
        try:
            for _, (job_name, rate), (system_name, binary) in product(
                    range(arguments.rounds), rates.items(), get_binaries(arguments).items()):
                with (results.tolerate_failure(job_name, system_name),
                      create_cluster(arguments, binary=binary) as cluster):
                    report = cluster.run_varve(
                        "bench", "--rate", rate, "--warmup", f"{arguments.warmup_seconds}s",
                        "--duration", f"{arguments.seconds}s", "--drain-timeout", "0s", "--keep")
                    results.add_run(job_name, system_name,
                                    summarize_latency(report["writes"]) | summarize_backlog(report))
        finally:
            summarize_sweep(results, list(rates), arguments.plot)
