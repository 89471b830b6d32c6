"""Stops a process at one of its own file operations, however late this program is scheduled.

Usage: pause_at_event.py PATH CONDITION READY_PATH TARGET...

The kernel sends SIGSTOP to each TARGET whenever the file PATH is read, or an entry of the directory PATH changes. A negative TARGET is
a process group. This program continues the targets until the shell command CONDITION succeeds, and then exits and leaves them stopped.
It creates READY_PATH once it watches PATH.
"""
import contextlib
import ctypes
import fcntl
import os
import signal
import subprocess
import sys
import time

IN_ACCESS, IN_MOVED_TO, IN_CREATE, IN_DELETE = 0x1, 0x80, 0x100, 0x200
libc = ctypes.CDLL(None, use_errno=True)


def watch_path(path: str, target: int) -> int:
    descriptor = libc.inotify_init()
    mask = IN_MOVED_TO | IN_CREATE | IN_DELETE if os.path.isdir(path) else IN_ACCESS
    if libc.inotify_add_watch(descriptor, os.fsencode(path), mask) < 0:
        raise OSError(ctypes.get_errno(), "inotify_add_watch failed", path)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_ASYNC | os.O_NONBLOCK)
    fcntl.fcntl(descriptor, fcntl.F_SETOWN, target)
    fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGSTOP)
    return descriptor


def discard_events(descriptor: int) -> None:
    """An event that equals the last unread one sends no signal."""
    with contextlib.suppress(BlockingIOError):
        while os.read(descriptor, 65536):
            pass


def is_stopped(pid: int) -> bool:
    with open(f"/proc/{pid}/status") as file:
        return "\nState:\tT" in file.read()


def send_signal(targets: list[int], number: int) -> None:
    for target in targets:
        os.kill(target, number)


def main(path: str, condition: str, ready_path: str, targets: list[int]) -> None:
    descriptors = [watch_path(path, target) for target in targets]
    open(ready_path, "w").close()
    while True:
        stopped_count = sum(is_stopped(abs(target)) for target in targets)
        if stopped_count == len(targets):
            if subprocess.call(condition, shell=True) == 0:
                return
            for descriptor in descriptors:
                discard_events(descriptor)
            send_signal(targets, signal.SIGCONT)
        elif stopped_count > 0:
            # The first target to continue can cause the next event before the last one has got its SIGCONT.
            send_signal(targets, signal.SIGSTOP)
        time.sleep(0.001)


main(*sys.argv[1:4], [int(argument) for argument in sys.argv[4:]])
