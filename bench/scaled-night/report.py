"""Prints where the time of each presave, save and restore of scaled-night went.

Usage: report.py LOG_DIRECTORY. The columns:

  half, 90%, all   seconds from the phase's start until that share of its hosts had finished
  idle             seconds until 1% of its traffic had left. A presave first observes the ranks
  limit            seconds of a host's mean stored bytes on a normal link
  sent             bytes on all links over the stored bytes. Packet headers add 1%
  waiting, link    until the 90%: the share of the time before a host's start and after its end, and of its link's rate in use
  cpu              until the 90%: cores of an agent
  step             the mean step during the phase, over the median step outside all phases
  own limit        seconds of the mean stored bytes on the link of the last host
"""
import bisect
import collections
import dataclasses
import datetime
import itertools
import json
import math
import re
import statistics
import sys
from pathlib import Path
from typing import Any

STEP_PATTERN = re.compile(r'time=(\S+) level=DEBUG msg=("step starts"|step) node=(\S+) job=(\S+) incarnation=(\d+) operation=(\d+) '
                          r'step=\*workerpb.Command_(Presave|Save|Prepare|Freeze)\b(?:.* error=(.*))?')
SENT_BYTES, RECEIVED_BYTES, CPU_SECONDS = range(3)
MIN_PHASE_SECONDS = 0.5
Event = dict[str, Any]


@dataclasses.dataclass(order=True)
class Span:
    """One host's part of a phase."""
    start: float
    end: float
    host: str
    has_failed: bool


@dataclasses.dataclass
class Phase:
    job: str
    name: str
    spans: list[Span]

    @property
    def start(self) -> float:
        return self.spans[0].start

    def get_end(self, host_share: float = 1) -> float:
        return sorted(span.end for span in self.spans)[math.ceil(host_share * len(self.spans)) - 1]


def parse_time(text: str) -> float:
    return datetime.datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


def read_phases(directory: Path) -> list[Phase]:
    spans_by_step: dict[tuple[str, ...], list[Span]] = collections.defaultdict(list)
    for path in directory.glob("host-*"):
        starts = {}
        for match in filter(None, map(STEP_PATTERN.match, path.read_text(errors="replace").splitlines())):
            time, kind, host, job, incarnation, operation, name, error = match.groups()
            key = job, name, incarnation, operation
            if kind != "step":
                starts[key] = parse_time(time)
            elif key in starts:
                spans_by_step[key].append(Span(starts.pop(key), parse_time(time), host, error != "<nil>"))
    phases: list[Phase] = []
    for (job, name, *_), spans in spans_by_step.items():
        for index, span in enumerate(sorted(spans)):
            # An operation can repeat a step.
            if index == 0 or span.start > max(phases[-1].get_end(), phases[-1].start + MIN_PHASE_SECONDS):
                phases.append(Phase(job, name, []))
            phases[-1].spans.append(span)
    return sorted(phases, key=lambda phase: phase.start)


class Report:
    def __init__(self, directory: Path) -> None:
        self.phases = read_phases(directory)
        self.events: list[Event] = [json.loads(line) for line in (directory / "events.json").read_text().splitlines()]
        self.samples = [json.loads(line) for line in (directory / "samples.json").read_text().splitlines()[:-1]]
        self.link_rates = {host: int(mbit) * 1e6 / 8 for host, mbit in map(str.split, (directory / "link-mbit").read_text().splitlines())}
        step_path = directory / "step-times"
        self.steps = list(itertools.pairwise(map(float, step_path.read_text().split()))) if step_path.exists() else []

    def compute_increase(self, host: str, counter: int, start: float, end: float) -> float:
        first, last = (bisect.bisect(self.samples, time, hi=len(self.samples) - 1, key=lambda sample: sample["time"]) for time in (start, end))
        return max(0, self.samples[last]["hosts"][host][counter] - self.samples[max(first - 1, 0)]["hosts"][host][counter])

    def count_sent_bytes(self, start: float, end: float) -> float:
        return sum(self.compute_increase(host, SENT_BYTES, start, end) for host in self.link_rates)

    def find_next_event(self, phase: Phase, time: float, *types: str) -> Event:
        return next((event for event in self.events if event["job"] == phase.job and event["type"] in types and parse_time(event["time"]) >= time), {})

    def get_stored_bytes(self, phase: Phase) -> float:
        """Returns 0 for a phase that stores nothing, or whose cut was aborted before it had reported its bytes."""
        if phase.name == "Presave":
            is_first = not any(other.job == phase.job and other.name == "Presave" and 0 <= phase.start - other.get_end() < MIN_PHASE_SECONDS
                               for other in self.phases)
            return is_first * self.find_next_event(phase, phase.start, "checkpoint_started", "checkpoint_aborted").get("presaved_bytes", 0)
        commit = self.find_next_event(phase, phase.start, "checkpoint_committed", "checkpoint_aborted")
        if phase.name != "Save" or "stored_bytes" not in commit:
            return 0
        starts = [event for event in self.events if event["job"] == phase.job and event["type"] == "checkpoint_started"
                  and parse_time(event["time"]) <= phase.start]
        return commit["stored_bytes"] - starts[-1].get("presaved_bytes", 0)

    def compute_quiet_step(self) -> float:
        return statistics.median([end - start for start, end in self.steps
                                  if not any(phase.start < end and start < phase.get_end() for phase in self.phases)] or [math.nan])

    def format_phase(self, phase: Phase) -> str:
        start, most_end, end = phase.start, phase.get_end(0.9), phase.get_end()
        duration = max(most_end - start, 1e-3)
        stored_bytes = self.get_stored_bytes(phase) or math.nan
        host_bytes = stored_bytes / len(phase.spans)
        sent_bytes = self.count_sent_bytes(start, end)
        times = (sample["time"] for sample in self.samples if start <= sample["time"] <= end)
        idle = next((time for time in times if 100 * self.count_sent_bytes(start, time) >= sent_bytes), end) - start
        waiting = statistics.mean(1 - max(0, min(span.end, most_end) - span.start) / duration for span in phase.spans)
        link = statistics.mean(self.compute_increase(span.host, SENT_BYTES, start, most_end) / self.link_rates[span.host] for span in phase.spans)
        cpu = statistics.mean(self.compute_increase(span.host, CPU_SECONDS, start, most_end) for span in phase.spans)
        step = statistics.mean([b - a for a, b in self.steps if start < a < end and b - a < end - start] or [math.nan]) / self.compute_quiet_step()
        last_host = max(phase.spans, key=lambda span: span.end).host
        return (f"{start - self.phases[0].start:5.0f} {phase.job[-4:]:4} {phase.name:7} {len(phase.spans):5} {sum(s.has_failed for s in phase.spans):6} "
                f"{phase.get_end(0.5) - start:5.1f} {duration:5.1f} {end - start:5.1f} {idle:4.1f} {host_bytes / max(self.link_rates.values()):5.1f} "
                f"{sent_bytes / stored_bytes:4.2f} {waiting:7.0%} {link / duration:4.0%} {cpu / duration:4.2f} {step:4.2f} "
                f"{last_host:9} {host_bytes / self.link_rates[last_host]:9.1f}").replace("nan", "  -")

    def print_tables(self) -> None:
        print("start job  phase   hosts errors  half   90%   all idle limit sent waiting link  cpu step last host own limit")
        for phase in self.phases:
            if phase.get_end() - phase.start >= MIN_PHASE_SECONDS:
                print(self.format_phase(phase))
        if durations := sorted(end - start for start, end in self.steps):
            print(f"{len(durations)} steps: quiet {self.compute_quiet_step():.3f} s, median {statistics.median(durations):.3f}, "
                  f"mean {statistics.mean(durations):.3f}, slowest 1% {durations[int(0.99 * len(durations))]:.3f}")
        counts = collections.Counter(event["type"] for event in self.events)
        print("events:", ", ".join(f"{name} {count}" for name, count in sorted(counts.items())))


if __name__ == "__main__":
    Report(Path(sys.argv[1])).print_tables()
