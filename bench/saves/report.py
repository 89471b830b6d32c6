"""Prints the step times of one run of bench/saves/run, whose work directory is the argument."""

import json
import os
import sys
from collections import defaultdict
from collections.abc import Iterable
from datetime import datetime
from pathlib import Path
from statistics import mean
from typing import NamedTuple


class Step(NamedTuple):
    """One step of one rank."""

    end_time: float
    seconds: float
    compute_seconds: float
    fault_count: int


def parse_steps(paths: Iterable[Path]) -> list[Step]:
    """Omits the first step of each rank, which has no start time."""
    rows: dict[str, list[tuple[float, float, int]]] = defaultdict(list)
    for path in paths:
        for kind, rank, *values in map(str.split, path.read_text().splitlines()):
            if kind == "step":
                rows[rank].append((float(values[0]), float(values[1]), int(values[2])))
    return [Step(row[0], row[0] - previous[0], row[1], row[2] - previous[2]) for rank in rows.values() for previous, row in zip(rank, rank[1:])]


def print_report(directory: Path) -> None:
    steps = parse_steps([directory / "output"])
    references = [mean(step.seconds for step in parse_steps(directory.glob(f"reference-{name}-*"))) for name in ("before", "after")]
    agent_times = [tuple(map(float, line.split())) for line in (directory / "agent-times").read_text().splitlines()]
    first_time, last_time = min(step.end_time - step.seconds for step in steps), max(step.end_time for step in steps)
    print(f"mpirun {references[0] * 1000:.1f}, {references[1] * 1000:.1f} ms; window: seconds, step, its computation, faults, agents' CPU s")

    def print_window(name: str, start_time: float, end_time: float, suffix: str = "") -> None:
        selected = [step for step in steps if start_time < step.end_time <= end_time]
        ticks = [tick for time, tick in agent_times if start_time - 0.25 < time <= end_time + 0.25]
        if selected and ticks:
            step_ratio, compute_ratio = (mean(getattr(step, field) for step in selected) / mean(references) for field in ("seconds", "compute_seconds"))
            fault_count, agent_seconds = sum(step.fault_count for step in selected), (ticks[-1] - ticks[0]) / os.sysconf("SC_CLK_TCK")
            print(f"{name:8} {end_time - start_time:5.1f} {step_ratio:.3f} {compute_ratio:.3f} {fault_count:6} {agent_seconds:5.1f} {suffix}")

    previous_time = first_time
    for event in map(json.loads, (directory / "events").read_text().splitlines()):
        if event["type"] == "checkpoint_committed":
            end_time = datetime.fromisoformat(event["time"]).timestamp()
            start_time = end_time - event["duration_seconds"]
            print_window("quiet", previous_time, start_time)
            print_window(f"save {event['checkpoint']}", start_time, end_time, f"pause {event['pause_seconds']:.2f} s, {event['stored_bytes'] / 2**30:.1f} GiB")
            previous_time = end_time
    print_window("quiet", previous_time, last_time)
    print_window("all", first_time, last_time)
    if os.environ.get("TIMELINE"):
        for second in range(int(last_time - first_time)):
            print_window(f"{second} s", first_time + second, first_time + second + 1)


print_report(Path(sys.argv[1]))
