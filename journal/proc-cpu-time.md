# The CPU time in /proc

After a restore, `utime` and `stime` in `/proc/PID/stat` start at zero. This stays as a limit. None of the options was built.

| Option | Obstacle |
|---|---|
| Set the counters | Linux has no call for it. `PR_SET_MM` sets only addresses, and a time namespace shifts only the monotonic and boot clocks |
| Let the restorer use up the time | A rank of ten hours would take ten hours to restore |
| Mount a file over `/proc/PID/stat` | Processes and threads come and go, and each has such files. A FUSE file system in place of `/proc` cannot provide its magic links |
| Correct or detect the reads | seccomp sees neither a path nor the file of a descriptor, so every `open` or `read` of a restored rank would go to the agent |
| Correct them in the guest library | It would replace glibc's `read` for all files, and still miss static programs |

`getrusage`, `times` and the CPU-time clocks continue, because each is a call of its own. `test/regression/leads/proc-cpu-time-goes-back` shows the limit.
