# A submitted job inherited its submitter's default number of threads

Found by an independent test of Slurm's commands and workflows (model-labelled). A driver with one CPU submitted a model with `-c 3`, which ran with one thread. The tasks of `srun -c` inherited the script's default too.

Cause: Slurm sets no `OMP_NUM_THREADS`, so there it is always the user's choice, and is inherited. Here a script has a default, which `sbatch` and the launchers could not tell from that.

Fix: a second variable records the default. `sbatch` and the launchers drop a value that equals it, unless the arguments or the script of one of their ancestors, or a file that those source, name the variable other than to expand it.

| Option | Verdict |
|---|---|
| Set no default, as Slurm | A slot on shared CPUs would start a thread for each CPU of the host, and scripts read the documented value |
| Spell the default differently, as `01` | Exact, but scripts print and compare the value |
| Drop every value that equals the default | Loses `export OMP_NUM_THREADS=1` in a driver with one CPU |
| **The same, and search the calling scripts** | Wrong only if a module, a library or a file with a computed path assigns exactly the default's value, and the new job or step has another `-c`. It then gets that many threads: see [library-thread-count-is-dropped](bug-library-thread-count-is-dropped.md) |

The first search looked only for known forms of an assignment, and resolved a script against the current directory. An independent test of the fix (model-labelled) lost the value after a `cd`, and with a Python dictionary: `test/regression/workflows/nested-job-drops-assigned-thread-count`.

`ASAN_OPTIONS` no longer grows with each generation of jobs.

Tests: `TestOnlyADefaultThreadCountIsRemoved`, `TestAssignmentsOfTheThreadCountAreRecognized`, `test/regression/workflows/nested-job-inherits-thread-count`, `test/regression/workflows/explicit-thread-count-is-inherited`.

Cost: a launcher or `sbatch` with another `-c` than its job's reads its ancestors' scripts.
