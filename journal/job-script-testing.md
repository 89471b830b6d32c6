# Testing job scripts, live bases and publication against a plain directory

Live bases, steps, outbound connections, Slurm's commands and publication were written at the same time, and each had tests by its author.
This check came from outside that code. It found that faults alone broke little, and that most bugs needed a resume, a second job or a second night.

## Promises

| | Promise |
|---|---|
| 1 | After any move, restart, suspension or resume, files and output equal those of an undisturbed run |
| 2 | A replay never sees the job's own later output, and a resume finds the files that this output displaced |
| 3 | An append reaches the host once. Concurrent changes keep both versions and are an error |
| 4 | A job sees the files that arrive in a live base. A published file that it has not changed again is read from the base |
| 5 | A published file is never rolled back, and one that the user removed does not come back |
| 6 | A message follows the files that were closed before it. `sbatch` in a job submits once |
| 7 | Scripts for Slurm run unchanged, and `COMPLETED` means that their files are written |

## Method

Every run used a user other than root, four agents on one machine, and ext4; two runs used ramfs, which has no extended attributes.

| Test | Load | Compared |
|---|---|---|
| Phases | A case has existing files and four phases of shell commands. 13 cases imitate a lab: restart rotation, logs, `sed -i`, `rsync`, `tar`, Git, SQLite, Python with `mmap`, and Fortran under `mpirun`. About 800 seeded cases apply random commands to a few names; about half of them also exchange files, directories and links. A job runs up to 200 cases | The job's view after each phase, the published tree, the final tree, the output and the state in `sacct`, with the same commands in a plain directory |
| Its roots | The directory of `sbatch`, `$HOME`, `--write`, `--publish` and a linked directory | |
| Its faults | After each phase: a publication, a move, a killed or paused agent, a suspension, a cancellation with a resume, or a failure with a resume from an earlier checkpoint. Also faults at random times, and each phase as a job of a chain | |
| Night | 42 steps under MPICH or Open MPI, two of each three at the same time, with restart files and an open log, through 9 to 11 random faults | Files and output, with real `mpirun` |
| Shared logs | Four array tasks append 150 lines each to an old log, a new log and their output, through 17 faults | Each task's lines, once and in order |
| Messages | 60 files, each announced to a server that reads it, and six nested submissions, through 24 to 29 faults | What the server read, and the jobs that ran |
| Habits | About 40 short scripts without faults: arrays, reruns, nested jobs, two jobs in one directory | By reading |

"Night", "Shared logs" and "Messages" found nothing. Not run: NFS, several machines, and a partition other than a paused agent.

## Finds

| Promise | Find | Now |
|---|---|---|
| 2 | After `rm -r old; mv restart old` and a failure, a resume **filled `old/state` with the bytes of `restart/state`**. The file's own link was still an input, and its ancestors were not examined | Fixed |
| 2 | A resume **lost a file** that the output had replaced by a directory, or was about to when the resume interrupted it | Fixed |
| 2 | A resume took an output of equal size and time for the input. A second resume restored the version from before the user's edit. Both were found by reading the code near the first | Fixed |
| 2 | A file that was appended to and, after a resume, replaced had no original, so the second resume failed | Fixed |
| 2 | A job fails and is resumed twice, each time within a second, while its output is probably still being written. It then **doubles an append, empties a file that it had only touched, or loses a renamed file**. Two of two runs with 112 cases ended with a conflict, which did not name all wrong files. The cause is not established; a resume examines only the newest output, and the host may still have the one before | Open, without a test |
| 2 | After `chmod 000` of an input, a resume makes 12 restarts and names no file | Open, without a test |
| 3 | Array tasks that raised a counter under `flock` all completed with the value 1 | An error |
| 3 | Array tasks that appended to a file that did not exist yet, or shared their log, failed and scattered their lines | Fixed |
| 4 | A directory that the job had created showed no arrivals: wrong results of arrays, and hangs | Fixed for `sbatch`; `directory/created-directory-misses-arrival` |
| 4 | A published file ignores the host's later changes | `directory/published-file-ignores-host-change` |
| 1 | A successor that renamed an inherited directory saw it under both names | Fixed |
| 1 | A hard link that the job has not looked up keeps the old contents. If a publication comes first, the job also reads those | `directory/unseen-hard-link-stays-old` |
| 1 | Renaming an ancestor of the uploaded directory leaves its files behind | `directory/renamed-ancestor-leaves-output` |
| 5 | A later publication reverted a published `chmod` or `touch` of a file that was then renamed and renamed back | Fixed |
| 7 | The second job with the same `--output` failed with a conflict | Fixed |
| 7 | A job failed because a transfer repeated a removal: after a new file had arrived under that name, or a link had replaced the directory | Fixed |
| 7 | The hidden originals of any failed job kept `rm -r` of their directory from reaching the host, and that job failed | They move to the parent |

The tests of the fixes are in `jobfs/live_resume_test.go`, `live_base_test.go` and `publication_test.go`.

## A base for created directories

`mkdir -p out` begins most job scripts, so a directory without a base made the result depend on which task came first.

| Option | |
|---|---|
| Keep the limit | Silent wrong answers in arrays |
| A base for every created directory | A directory with a base has no delegation, so every job would create files more slowly, also one that publishes nothing and so rarely shares them |
| A base after `rm -r out; mkdir out` too | The host still has the old entries, and the whiteouts went with the old directory |
| **A base if the job publishes everything, and the name has no whiteout** | Chosen |

Creating a file of one byte in such a directory takes 987, 766 and 956 µs, against 455, 433 and 576 µs without a base (2,000 files from Python, alternately, on four CPUs of a busy machine).
That is the path of any existing directory of an `sbatch` job.

## Wrong guesses

- Moves and crashes in the middle of steps and publications looked the most dangerous, and gave no find. A failure with a resume from an earlier checkpoint gave most.
- 200 random cases in which each name kept its type passed that fault. The corruption needed two renamed directories with the same entries, which the generator produced only once it swapped names.
- The lost file appeared only because 200 cases made the transfer slower than the test's pause before the resume.
