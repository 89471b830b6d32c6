# An absolute timer fired late

Found by an independent test of known limits (model-labelled). It was late by the length of a suspension.

Cause: all timers were restored with the time that remained.

Fix: an absolute timer on a real-time clock keeps its deadline. `fdinfo` shows that of a timerfd. For a POSIX timer only `/proc/timer_list` does,
so one that the kernel has not queued (`SIGEV_NONE`, or periodic with its signal pending), or on a host that hides this file, is still restored as relative.

Test: `test/regression/leads/absolute-timer-fires-late`.

Cost: one optional field, and a read of `/proc/timer_list` in the pause for each process with an armed real-time POSIX timer.
