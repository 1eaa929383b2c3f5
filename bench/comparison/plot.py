"""SVG plots of latency."""

from pathlib import Path

from matplotlib import pyplot  # type: ignore[import]

Point = tuple[float, float]
MAX_MARKED_POINT_COUNT = 20


def save_plot(path: Path, x_label: str, panels: dict[str, dict[str, list[Point]]]) -> None:
    """panels holds the curves by the label of their logarithmic y axis, then by their name."""
    pyplot.rcParams["svg.fonttype"] = "none"
    figure, axes_grid = pyplot.subplots(ncols=len(panels), figsize=(9, 3.5), squeeze=False,
                                        layout="constrained")
    for axes, (y_label, curves) in zip(axes_grid[0], panels.items()):
        for name, points in curves.items():
            marker = "." if len(points) <= MAX_MARKED_POINT_COUNT else ""
            axes.plot(*zip(*points), marker=marker, linewidth=1, label=name)
        axes.set(xlabel=x_label, ylabel=y_label, yscale="log")
        axes.yaxis.set_major_formatter("{x:g}")
        axes.grid()
    figure.legend(*axes_grid[0][0].get_legend_handles_labels(), loc="center left",
                  bbox_to_anchor=(1, 0.5))
    figure.savefig(path, bbox_inches="tight", metadata={"Date": None})
