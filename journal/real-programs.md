# What real programs broke

## Problem

The example programs were written with the product in mind. Users bring programs, wrappers and run directories that were written for
`mpirun`. `test/programs` runs such programs under both launchers and compares output and files.

A program must still be running when each disturbance lands, on a machine of any speed. Sleeping for a fixed time is either slow or
flaky. So each program takes one step per line of standard input, the test writes lines until its last operation is over, and
`mpirun` then gets the same lines.

## What failed

The checkpoint engine gave no wrong result. Most failures were in what surrounds the program.

| Symptom | Cause | Change |
|---|---|---|
| A Fortran model crashed with SIGSEGV at once | Ranks had the agent's 8 MiB stack limit, not the shell's | The job carries the submitter's limit |
| Found by reading: `GFORTRAN_CONVERT_UNIT` was dropped, so files would get the wrong byte order | The environment allowlist had only `OMP_*` | It has the settings of common runtimes |
| Results were in `results.job-output`, and the scratch directory was empty | Output followed no symbolic link | See below |
| `python ../model.py`, `env A=1 /path/model` and wrappers did not start | Only the first word was inspected for mounts | See below |
| `MPI_Win_create` failed in Open MPI 4 | Debian's configuration disables `pt2pt`; one machine uses shared memory instead | `OMPI_MCA_osc=^ucx`. The first attempt, `sm,pt2pt`, stopped Open MPI 5, which has no `pt2pt` |
| Open MPI 5 announced that it would start N jobs of one rank | It speaks only PMIx | See below |
| Open MPI 5 died of SIGPIPE as it ended | It writes a last message to closed peers. TCP accepts one such write, and AF_UNIX does not | The guest library drops that write |
| `gang migrate` failed with "cannot checkpoint a netlink socket" | It froze a rank inside `getaddrinfo`, and only cuts were retried | Six attempts |
| A restore failed with "too many references" while a large job of another cluster restarted | Agents park sockets in messages, Linux counts those for each user, and a sandbox of root has no privilege to exceed the limit | They are parked under an unused user ID |
| Found by reading: `exec > >(tee log)` would lose its last lines | The VM was killed when its main process exited | Other processes get 10 s |
| A program built with AddressSanitizer refused to start | It insists on being the first library | `ASAN_OPTIONS=verify_asan_link_order=0` |
| Found by reading: a write to `../result` would vanish if the run directory is below `/tmp` | Its parents were directories of the private `/tmp` | They are read-only, as everywhere else |

## Output below a linked directory

Run directories often link `results` or `RESTART` to a scratch file system. Diverting those files is safe, but the next script in the
user's chain then reads the previous night's results. Now a link is followed if it was in the job's input, is still the same directory
in the job, and has the same target in the output directory. Links are opened before anything is written, so a job cannot make a link
and write through it. Inputs below a link are never removed: the job sees a directory there, so its `rm -r forcing` removes the
contents, where under `mpirun` it removes only the link. The price is that the client trusts the cluster about which of the output
directory's links were inputs. A link to a file is still replaced, which gives the same contents in the run directory.

## Finding what a wrapper needs

| Option | Why not, or why |
|---|---|
| Mount the host's whole file system read-only | Exposes every readable file to every job, and hides that a path is missing on other hosts |
| Inspect every executable in the input directory | Misses programs elsewhere, and mounts the libraries of programs that never run |
| Run the wrapper once and trace it | Runs the user's code twice |
| Search the words of arguments and shell scripts, following assignments (chosen) | A heuristic, but it adds only paths that exist, and a miss is a clear error |

Directories are mounted only from search paths, since others may be meant for writing. A link in the input to a program that uses
`$ORIGIN` stays a link, because a copy has another origin.

## Open MPI 5

A PMIx server in the agent would need libpmix, and with it cgo, or its unstable wire protocol. Open MPI uses few calls that involve other
ranks, so the guest library replaces eight of them and leaves the rest to the program's own libpmix. The first version failed because
`PMIx_Init` and `PMIx_Finalize` nest: Open MPI calls the pair once more in the middle of `MPI_Init`. Open MPI 5 is the one case where a
correct start depends on the guest library.

A wrapper that replaced `LD_PRELOAD` therefore gave N jobs of one rank and no error. `/etc/ld.so.preload` would be the sturdiest fix, but a
new entry in the read-only `/etc` costs a mount for each of its other entries, in every sandbox. Instead the library adds itself again in
`execve` and `posix_spawn`. If it is still missing, an unknown component in `PMIX_MCA_psec` stops libpmix with a message; `PMIX_MCA_ptl` had
no effect. For other libraries that ignore `PMI_FD`, it checks the size of `MPI_COMM_WORLD` after `MPI_Init`.

## Applications

- MITgcm's baroclinic gyre tutorial (4 ranks, 400 steps, MPICH 4, a run directory of links) went through 29 checkpoints, 2 migrations, a
  restart and a host crash. Of the 1,540 files in its run directory, only the four `STDOUT.*` differed from `mpirun`'s. In the one
  that was inspected, only timings and the processor name did. It needed no fix. It is not part of the test suite.
- Debian's LAMMPS (4 ranks, 20,000 steps, Open MPI 4) gave identical files through cache noise, automatic migrations and a host crash.
- Sums of doubles by `MPI_Allreduce` and `MPI_Reduce` (7 ranks, 1 to 262,144 elements) were bit-identical to plain single-machine
  `mpirun` for MPICH 4, Open MPI 4 and Open MPI 5.
- Intel MPI 2021.17 ran `communication.c` through checkpoints, migrations and a restart with no change. It is not in the suite either.

## The known ways to break a checkpointer

| Kind | Test |
|---|---|
| Files that moved on after the cut | `TestStaticFortranModelInheritsShellSettings` (appended logs, overwritten files), `TestMPIIO` |
| Files that are missing or differ | `TestProcessState` (deleted files), `TestRestartAfterTheUserReplacedFiles`; `TestImageSurvivesUpgradeOfSystemFiles` in `internal/runtime/vm` |
| Standard streams | Every comparison; `TestSeveralProgramsWithLargeOutput`, `TestShellWrapper` |
| The second generation | Every comparison checkpoints, moves and restarts a restarted job |
| A cut inside a collective; message matching | `TestCommunication`; `TestTransfersSurviveFreezes` in `internal/runtime/vm` |
| Time, identity, memory shape, threads and signals | `TestProcessState` |
| Language bindings | `TestFortranBindings` |
| Silence | `TestFailuresNameTheirCause`, `TestOpenMPI5WithoutGuestLibraryFails`; `TestFailuresAreExplained` in `guest` |
| Sleeps and timeouts across a restore | `TestClocksStandStillWhileVMIsSaved` in `internal/runtime/vm` |
| Draining that never ends | `TestStreamToCrashedHostIsNotProgramFailure` in `internal/runtime/vnet`; `internal/control/coordinator/testdata/liveness` |
| Half-written checkpoints | `TestPowerLoss` in `internal/storage/store` |
| Dirty tracking | `TestImageEqualsMemoryAfterRandomMutations` and `TestChangesThatCauseNoWriteFault` in `internal/runtime/vm/memory` |
| Different machines | `TestLoadRejectsIncompatibleHost` and `TestClocksWorkUnderAnotherKernel` in `internal/runtime/vm` |
