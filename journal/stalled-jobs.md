# Finding stalled jobs

## Problem

A job whose ranks were all blocked in MPI showed a goodput of 99%, and a checkpoint of the deadlock replaced the last good one after 9 s. A job with 5% packet loss reported 0.94 at 22% of its speed.

## What counts as a stall

`--stall-timeout` ends jobs, so a false report is worse than a missed one.

| Signal | Why not, or why |
|---|---|
| No call completes for many step times | A serial phase, a wait for input and the script between two steps look the same |
| A high share of time in MPI | A search that probes for messages in its inner loop has that too |
| Every rank in the same call | Also true of a long transfer, MPI-IO, a user's reduction, and a main thread that waits while others compute |
| **That, and no bytes on the streams, no file traffic, no CPU in other threads, and polling rather than computing** | Chosen. It misses threads that spin. Loops of tests are below |

The stopwatch word of the timing page identifies a call, so the guest library did not change. A restored rank has a new page, and a deadlocked one never writes to it, so the image carries the phase.
Only a rank that has stayed in one call for 2 s costs a reading of /proc and of its sockets.

The first version took any change of the file counters for work. A cut changes them, so no job with cuts less than 20 s apart was found. They now have thresholds.

## Loops of tests

`while (!done) MPI_Test(...)` enters and leaves MPI millions of times a second, and so does a search that probes for messages in its inner loop.

| Signal | Why not, or why |
|---|---|
| Only tests, and a high share of time in MPI | A test costs more than a cheap iteration of a search, so both have over 80% |
| No page of memory changes | MPI counts its own polls |
| **The caller's callee-saved registers and 1 KiB of its stack recur** | Chosen. A computation changes at least its loop index. The library records one state in every 40 ms and compares later tests with it, so a loop over several requests is found too |
| The same, but one word may differ | Would find a loop that counts its iterations. That is also a search that has had no hit yet, and `--stall-timeout` would end it |

A loop that reads the clock may end by itself, and one that computes for half of its time may keep its state in the heap, as an interpreter does. Neither counts.
Whether any other loop will end is the halting problem, so a counting loop stays unreported.

## The checkpoint

Detection takes 20 s, and a cut can fall within them. So a commit is marked as soon as all ranks have waited for 300 ms since before its freeze, and the leader keeps its predecessor. A healthy job in a long collective is marked too,
which keeps one more checkpoint for an interval. With a single mark, consecutive false ones would have kept the same old checkpoint, and all pins since, for ever. `continues_stall` says that no call completed in between.
A commit within the first 300 ms goes unmarked; a test found that by asking for one at once. Closing that gap would delay every small commit.

The plan was to start a new job from the kept checkpoint. Stores are by job, so that would need a copy of every image. `gang resume --before-stall` reuses what resumes from before an OOM kill, only for a job that has ended.

## Losses without a cause

A drop of the call rate alone may be a new phase of the program. The ledger therefore compares windows with the same computation for each call, and counts a lower share of time outside MPI as lost.
A CPU that is slower for no visible reason still looks like a phase, and a phase with the same computation and larger messages like a loss.

| 45 s quiet, then 60 s of packet loss; 4 ranks, one run each | Measured goodput | Reported | Without the new account |
|---|---|---|---|
| 5% | 0.538 | 0.555 | 0.96 |
| 1% | 0.848 | 0.857 | 0.95 |

The last column is computed from the same runs. Neither quiet period had any unexplained time.

Noise that began seconds after a job's first step was missed: a run on 256 machines reported 3.2 s of it, beside the detector's 71 s. The likely cause is that the seconds before its detection had become the quiet rate.
Now the detector's estimate is a lower bound until there are 20 quiet seconds, and three faster windows in a row revise a slow start. Unit tests cover both; that run was not repeated.

## Stacks

Hosts need no debugger: `.eh_frame` is in the rank's memory, and interpreting it takes 300 lines. The first version read the symbols in the agent. An agent that opened a program on its own FUSE mount
stopped answering, probably because Go's poller asks the file system about each new file. A separate process now reads them, without privileges once the files are open.
