# tolerated-memory-kill-is-the-cause

Known from reading (K33), and **open**. A job that tolerates a kill at its memory limit and later fails for another reason has the cause `memory_limit`. A resume needs a higher limit, and starts before the kill unless it has `--newest`.

Cause: nothing shows whether a script's exit code follows from the kill.

Tried: the cause `memory_limit` only for the exit code 137. `wrapper-outlives-oom-kill` then failed once its script reported the step's failure with 1, as `model || exit 1` does:
the resume continued after the kill, and failed again. That case is more common, and loses the job's result, so the change was dropped. [A time limit cannot tell them apart either](recorded-endings.md#oom-kill).

Test: `test/regression/leads/tolerated-memory-kill-is-the-cause`, an expected failure.
