"""The figures of a `varve bench --json` report."""

from statistics import linear_regression
from typing import Any

from comparison.report import Metrics
from resilience.cluster import MEBIBYTE


def summarize_latency(traffic: Any, prefix: str = "") -> Metrics:
    """traffic is a report's reads or writes."""
    if traffic["count"] == 0:
        return {}
    return {f"{prefix}requests_per_second": traffic["per_second"],
            **{prefix + field: traffic[field] for field in ("p50_ms", "p99_ms", "p999_ms")}}


def summarize_backlog(report: Any) -> Metrics:
    """backlog_growth_percent is the slope of the backlog as a share of the client's write rate.
    It is near zero if the fold keeps up."""
    samples = report["backlog"]["samples"]
    slope = linear_regression([sample["seconds"] for sample in samples],
                              [sample["bytes"] for sample in samples]).slope
    return {"backlog_growth_percent": 100 * slope / report["writes"]["bytes_per_second"],
            "max_backlog_mebibytes": report["backlog"]["max_bytes"] / MEBIBYTE}


def summarize_report(report: Any) -> Metrics:
    """Raises an error unless the cost includes the whole backlog."""
    if not report["backlog"]["is_drained"]:
        raise TimeoutError(f"the backlog was not drained: {report['backlog']}")
    reads, writes, cost = report["reads"], report["writes"], report["cost"]
    metrics = {
        **summarize_latency(writes, "write_"),
        **summarize_latency(reads, "read_"),
        "longest_stall_ms": report["longest_stall_ms"],
        "mebibytes_per_second": (reads["bytes_per_second"] + writes["bytes_per_second"]) / MEBIBYTE,
        "mebibytes_per_cpu_second": cost["bytes_per_cpu_second"] / MEBIBYTE,
    }
    if writes["count"] == 0:
        return metrics | {"reads_per_cpu_second": cost["reads_per_cpu_second"]}
    return metrics | summarize_backlog(report) | {
        field: cost[field] for field in ("writes_per_cpu_second", "device_bytes_per_client_byte")}
