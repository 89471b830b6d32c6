#!/usr/bin/env python3
"""Times the launch, a checkpoint, a move and a restart of one wide job of tiny ranks, on hosts that share this machine's CPUs.

It needs root. docs/performance.md has the method and the results.
"""
import argparse
import contextlib
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

TIMEOUT_SECONDS = 400


def read_busy_seconds() -> float:
    """Returns the time for which the CPUs of this process have not been idle."""
    names = {f"cpu{cpu}" for cpu in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    return sum(int(row[column]) for row in rows if row[0] in names for column in (1, 2, 3, 6, 7)) / os.sysconf("SC_CLK_TCK")


class Benchmark:
    """One job on a running cluster. figures receives the results."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.figures: dict[str, float] = {}
        self.step_times: list[float] = []

    def run_gang(self, *arguments: object) -> str:
        return subprocess.run([self.options.gang, *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True, timeout=TIMEOUT_SECONDS).stdout

    def read_private_mib(self) -> float:
        """Returns the anonymous memory of the agents and of their descendants other than the model."""
        pids, total_kib = [host["agent_pid"] for host in json.loads(self.run_gang("hosts", "--json"))], 0
        while pids:
            directory = Path("/proc", str(pids.pop()))
            try:
                status = dict(line.split(":", 1) for line in (directory / "status").read_text().splitlines())
                pids += [pid for path in directory.glob("task/*/children") for pid in path.read_text().split()]
            except OSError:
                continue
            if status["Name"].strip() != "model":
                total_kib += int(status.get("RssAnon", "0").split()[0])
        return total_kib / 1024

    @contextlib.contextmanager
    def measure_cpu(self, phase: str) -> Iterator[None]:
        profiler = None
        if self.options.profiles:
            cpus = ",".join(map(str, os.sched_getaffinity(0)))
            profiler = subprocess.Popen(["perf", "record", "-q", "-g", "-F", "499", "-C", cpus, "-o", self.options.profiles / f"{phase}.data"])
            time.sleep(1)
        start_seconds = read_busy_seconds()
        try:
            yield
            self.figures[f"{phase}_cpu_ms_per_rank"] = (read_busy_seconds() - start_seconds) * 1000 / self.options.ranks
        finally:
            if profiler:
                profiler.send_signal(signal.SIGINT)
                profiler.wait()

    def wait_for_steps(self, job: subprocess.Popen[str], step_count: int) -> None:
        start_time = time.time()
        while sum(step_time > start_time for step_time in self.step_times) < step_count:
            if job.poll() is not None or time.time() > start_time + TIMEOUT_SECONDS:
                sys.exit(f"expected {step_count} further steps; the job's exit code is {job.poll()}")
            time.sleep(0.02)

    def measure_stall(self, job: subprocess.Popen[str], operation: Callable[[], object]) -> float:
        first_index = len(self.step_times) - 1
        operation()
        self.wait_for_steps(job, 8)
        times = self.step_times[first_index:]
        return max(later - earlier for earlier, later in zip(times, times[1:])) - self.figures["step_seconds"]

    def run_phase(self, phase: str, *arguments: object) -> None:
        with self.measure_cpu(phase):
            start_time = time.time()
            self.run_gang(*arguments)
            self.figures[f"{phase}_seconds"] = time.time() - start_time

    def measure_job(self) -> None:
        options, figures = self.options, self.figures
        idle_mib = self.read_private_mib()
        command = [options.gang, "run", "-n", options.ranks, "-ppn", options.ranks_per_vm, "--memory-per-rank", "256MiB", "--mitigation", "off", "./model"]
        with contextlib.ExitStack() as cleanup:
            with self.measure_cpu("launch"):
                start_time = time.time()
                job = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True)
                cleanup.callback(job.kill)
                threading.Thread(target=lambda: [self.step_times.append(float(line.split()[1])) for line in job.stdout or []], daemon=True).start()
                self.wait_for_steps(job, 1)
            figures["launch_seconds"] = self.step_times[0] - start_time
            self.run_phase("first_checkpoint", "checkpoint", "model")
            self.wait_for_steps(job, 12)
            figures["step_seconds"] = statistics.median(later - earlier for earlier, later in zip(self.step_times[-11:], self.step_times[-10:]))
            figures["pause_seconds"] = self.measure_stall(job, lambda: self.run_phase("checkpoint", "checkpoint", "model"))
            figures["overhead_mib_per_rank"] = (self.read_private_mib() - idle_mib) / options.ranks
            figures["move_seconds"] = self.measure_stall(job, lambda: self.run_gang("migrate", "model", options.ranks // 2))
            self.run_gang("checkpoint", "model")
            self.run_phase("restart", "restart", "model")
            self.wait_for_steps(job, 8)
            figures["incarnation"] = json.loads(self.run_gang("status", "model", "--json"))["incarnation"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gang", type=os.path.abspath, default="bin/gang")
    parser.add_argument("--mpicc", default="mpicc", help="the targets are for an MPI that connects on demand, such as MPICH 5 with OFI")
    parser.add_argument("--ranks", type=int, default=1024)
    parser.add_argument("--ranks-per-host", type=int, default=32)
    parser.add_argument("--ranks-per-vm", type=int, default=1)
    parser.add_argument("--profiles", type=lambda text: Path(text).resolve(), help="directory for a perf profile of each phase")
    options = parser.parse_args()
    source, benchmark = Path(__file__).resolve().with_name("model.c"), Benchmark(options)
    with tempfile.TemporaryDirectory() as directory:
        data_directory = Path(directory, "cluster")
        os.environ["GANG_CONFIG"] = str(data_directory / "client.yaml")
        os.mkdir(f"{directory}/run")
        os.chdir(f"{directory}/run")
        subprocess.run([options.mpicc, "-O2", "-o", "model", source], check=True)
        try:
            benchmark.run_gang("up", "--data-dir", data_directory, "--hosts", options.ranks * 11 // (10 * options.ranks_per_host) + 2,
                               "--host-cpus", options.ranks_per_host + 1, "--reserved-cpus", options.ranks_per_host)
            benchmark.measure_job()
        finally:
            print(f"{options.ranks} ranks:", ", ".join(f"{name} {value:.2f}" for name, value in benchmark.figures.items()), flush=True)
            benchmark.run_gang("down", "--data-dir", data_directory)


if __name__ == "__main__":
    main()
