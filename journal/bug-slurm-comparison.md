# Mismatches with a real Slurm

Found by a comparison (model-labelled) with Debian's Slurm 22.05.8: four nodes, `cons_tres` and accounting, in a network namespace. The same scripts ran about 350 commands under both.
Slurm's `srun` hung on a piped standard input there, so that was not compared. `salloc` does not exist here.

| Mismatch | Effect | Fix |
|---|---|---|
| An empty filter was no filter | **`scancel --me -n "$unset"` canceled all of the user's jobs**, and `squeue -j ""` listed all | It selects none |
| The filters of `scancel` were lists, and a repeated one added up, also in `squeue` | `scancel -n a,b` canceled other jobs than the one with that name | One value, the last |
| `scontrol update TimeLimit=-1` | Removed the limit, where Slurm subtracts a minute | Refused |
| `scontrol resume` of a held job | Started it | Refused, like `suspend` of a pending one |
| `srun -D DIR` with `-i` or `-o` | **Read and wrote files of the same name in DIR** | Only names for each task or node are relative to DIR |
| Quotes in `--export` | `sbatch` turned `it's` into `its`, and `srun` cut `"x,y"` at the comma | One parser, which keeps them |
| `sbatch --export=NONE` or a list | Steps still got all variables | `SLURM_EXPORT_ENV` is set |
| `--sockets-per-node`, `--cores-per-socket`, `--threads-per-core` and `-B` without a count of tasks | One task for each node | Their product |
| `--multi-prog` had a shell's quoting | `'%t'` was replaced, double quotes vanished, and continued lines were refused | Slurm's syntax |
| `srun -l` | Joined the unterminated lines of two tasks | A newline is added |
| `srun -E`, `-J`, `-O` with `-N`, `-o ALL`, `-i NONE`, backslashes in patterns, and 14 variables such as `SLURM_STDOUTMODE` and `SLURM_TASK_PROLOG` | No effect, or another | Applied, or refused by name |
| `#BSUB` and `#SLURM` lines, and `#PBS` beside `#SBATCH` | Ignored silently | Refused, or a warning |
| A script with only CR as line ends | Its directives were ignored | Refused |
| `sacct --units`, `--noconvert`, `-b` with `-o`, `-j JOB.STEP`; `squeue -l`, `-S`; `sinfo -l`, `-N`, `-t`; the case of names and accounts; `scontrol show hostlist FILE`; the exit code of a signal to an ended job | Other values, columns or lines | As in Slurm. A step is refused |
| `SLURM_JOB_GID`, `JOB_QOS`, `JOB_DEPENDENCY`, `GTIDS`, `ARRAY_TASK_STEP`, `ENVIRONMENT` | Missing or wrong | Set |

Kept, and listed in the manual's differences:

- `--deadline` removes no job. The last release documents that, so following Slurm would cancel the forecasts of users who only wanted its warning.
- `srun -w NODE` without `-n` runs only there, where Slurm 22.05 runs the whole job on all nodes. `-t` in seconds and `%o` after `*` also have tests that assert the present behavior.
- `--distribution`, and the fields for which a job's summary has no value, would be features.

Tests: `comparison_test.go` in package `slurm`, `slurm_test.go` in package `launcher`, and `TestLabeledLinesOfTwoTasksStayApart`.
Changed: `TestExportSelectsVariables` expected that quotes inside a value are removed, and one line of `TestPrograms` lacked `SLURM_NTASKS_PER_NODE`.

Cost: a script that relied on the old meaning of `--export`, `srun -D` or double quotes in `--multi-prog` changes as it would under Slurm.
