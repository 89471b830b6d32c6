"""Prints a line of JSON every 0.2 s, with each host's sent and received bytes and its agent's CPU seconds.

Usage: sample.py NODES_DIRECTORY, in the network namespace of the switch.
"""
import contextlib
import json
import os
import sys
import time
from pathlib import Path


def find_agents(nodes_directory: str) -> dict[str, Path]:
    """Returns the directory in /proc of each host's agent."""
    agents = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            arguments = (process / "cmdline").read_text(errors="replace").split("\0")
            if arguments[1:3] == ["agent", "--name"] and arguments[5].startswith(nodes_directory):
                agents[arguments[3]] = process
    return agents


def read_cpu_seconds(process: Path | None) -> float:
    with contextlib.suppress(OSError):
        if process:
            fields = (process / "stat").read_text().rpartition(")")[2].split()
            return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return 0


def main() -> None:
    while True:
        agents = find_agents(sys.argv[1])
        for _ in range(50):
            links = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines() if "host-" in line)
            hosts = {link[0]: [int(link[1]), int(link[9]), read_cpu_seconds(agents.get(link[0]))] for link in links}
            print(json.dumps({"time": time.time(), "hosts": hosts}), flush=True)
            time.sleep(0.2)


if __name__ == "__main__":
    main()
