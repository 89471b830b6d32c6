# Showing live output exactly once

## Problem

After a restart, ranks print again what they printed since the cut. Worse, when a host crashes, its peers print MPI errors before
anything has noticed the crash. Neither may reach the user, whose output must equal that of an undisturbed run.

## Options

| Option | Delay before a line shows | Result |
|---|---|---|
| Release output when its cut commits | Up to one interval, 10 minutes by default | Exact, and useless for watching a job |
| Show at once, skip replayed bytes by offset | None | Shows the crash's error messages. They also advance the offset, so real output is then skipped. A timing line of another length shifts everything after it |
| Show after every host has reported twice, skip by lines | 0.2 to 0.4 s, from the 100 ms report period | Chosen |

Only the last was built; the delays follow from the design and were not measured.

## Choice

Two reports from a host after a line was logged show that the host was alive after it, since at most one was in flight. A crash
therefore stops publication before its consequences are shown. This is a matter of timing, so it protects only the live view; the
stored log rolls back with the cut and is exact.

The client, not the coordinator, skips replayed lines, because the coordinator may be the host that was lost. It keeps a line
count and one running checksum for each stream. When a replay catches up with what was printed, the checksums show whether it
differed, with no memory per line.
