"""The options that the benchmarks share, and the temporary cluster that they describe."""

import argparse
import sys
import tempfile
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path

from resilience.cluster import DEFAULT_BINARY, Cluster, run_gateway
from resilience.secured_cluster import SecuredCluster

MAX_PRINTED_STALL_COUNT = 30


def add_cluster_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("directory", type=Path, help="on the device to test, with 50 GB free")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--base-port", type=int, default=30000)
    parser.add_argument("--tls", action=argparse.BooleanOptionalAction, default=False,
                        help="use a `cluster init` cluster instead of `cluster up`")
    parser.add_argument("--erasure-coding", action=argparse.BooleanOptionalAction,
                        help="override that setting of the clusters")
    parser.add_argument("--output", type=Path, help="receives the measurements as JSON")


def add_comparison_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    parser.add_argument("--baseline", type=Path, help="another varve binary to alternate with")
    parser.add_argument("--rounds", type=int, default=3)


def get_binaries(arguments: argparse.Namespace) -> dict[str, Path]:
    """Returns the binaries to compare, by system name."""
    binaries = {"varve": arguments.binary, "baseline": arguments.baseline}
    return {name: binary for name, binary in binaries.items() if binary}


def print_stall_events(cluster: Cluster) -> None:
    """The logs are deleted with the cluster, and these lines explain an outlier."""
    lines = sorted(f"{line} log={path.name}" for path in cluster.directory.glob("logs/*.log")
                   for line in path.read_text(errors="replace").splitlines()
                   if "_stalled " in line)
    for line in lines[:MAX_PRINTED_STALL_COUNT]:
        print(line, file=sys.stderr)


@contextmanager
def create_cluster(
        arguments: argparse.Namespace, *up_arguments: object, binary: Path | None = None,
        prepare_cluster: Callable[[Cluster], AbstractContextManager[None]] | None = None,
) -> Iterator[Cluster]:
    """Leaving the context ends the processes and deletes the data. The context of prepare_cluster
    encloses the lifetime of the processes."""
    arguments.directory.mkdir(parents=True, exist_ok=True)
    if arguments.erasure_coding is not None:
        up_arguments += ("--erasure-coding" if arguments.erasure_coding else "--no-erasure-coding",)
    with ExitStack() as stack:
        directory = stack.enter_context(
            tempfile.TemporaryDirectory(dir=arguments.directory.resolve()))
        cluster_type = SecuredCluster if arguments.tls else Cluster
        cluster = cluster_type(binary or arguments.binary, Path(directory),
                               ["--base-port", arguments.base_port, *up_arguments])
        if prepare_cluster:
            stack.enter_context(prepare_cluster(cluster))
        stack.callback(print_stall_events, cluster)
        stack.callback(cluster.stop_members)
        cluster.start_members()
        log_file = stack.enter_context((cluster.directory / "logs/gateway.log").open("wb"))
        stack.enter_context(run_gateway(cluster, log_file))
        yield cluster
