"""The measurements of a benchmark, as JSON and as a Markdown table."""

import json
import sys
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from statistics import median

Metrics = dict[str, float]


def format_number(value: float) -> str:
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


class Results:
    """Leaving the context prints the table, so an interrupted benchmark keeps its finished runs."""

    def __init__(self, output_path: Path | None) -> None:
        # By job name, then by system name; one element per round.
        self.runs: dict[str, dict[str, list[Metrics]]] = {}
        self._output_path = output_path
        self._failures: list[str] = []

    def __enter__(self) -> "Results":
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        print(self.format_table())
        for failure in self._failures:
            print(f"\nFailed: {failure}")
        if self._failures and exception_type is None:
            sys.exit(1)

    def add_run(self, job_name: str, system_name: str, metrics: Metrics) -> None:
        self.runs.setdefault(job_name, {}).setdefault(system_name, []).append(metrics)
        print(job_name, system_name,
              *(f"{name}={format_number(value)}" for name, value in metrics.items()),
              file=sys.stderr, flush=True)
        if self._output_path:
            self._output_path.write_text(json.dumps(self.runs, indent=1))

    @contextmanager
    def tolerate_failure(self, job_name: str, system_name: str) -> Iterator[None]:
        """A failed run is reported below the table and in the exit code, and the others go on."""
        try:
            yield
        except Exception as error:
            traceback.print_exc()
            self._failures.append(f"{job_name} on {system_name}: {error}")

    def format_table(self) -> str:
        """A row per job and metric: every run, and the first system's median over each other's."""
        system_names = list({name: None for systems in self.runs.values() for name in systems})
        rows = [["job", "metric", *system_names], ["---"] * (2 + len(system_names))]
        for job_name, systems in self.runs.items():
            for metric in {key: None for runs in systems.values() for run in runs for key in run}:
                columns = [[run[metric] for run in systems.get(name, []) if metric in run]
                           for name in system_names]
                cells = [" / ".join(map(format_number, values)) for values in columns]
                for index, values in enumerate(columns[1:], start=1):
                    if columns[0] and values and median(values) > 0:
                        cells[index] += f" (ratio {median(columns[0]) / median(values):.3g})"
                rows.append([job_name, metric, *cells])
        return "\n".join(f"| {' | '.join(row)} |" for row in rows)
