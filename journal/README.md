# Journal

Each file records one decision: the problem, the options with their figures, and what failed. A file describes the product at the time of that decision;
[docs/](../README.md#documentation) describes today's. P1 to P4 are [the four promises](../docs/guarantees.md). The releases are 31b3b2c, 2bbe24b, b55ae3e and 2566f39d.
"Model-labelled" marks a finding or verdict of a language model.

## Checkpoints and restarts

- [cut-protocol](cut-protocol.md): One consistent moment for all ranks, messages and files
- [images](images.md): One abstraction for everything that is saved
- [memory-capture](memory-capture.md): Write protection or a plain copy
- [checkpoint-cost](checkpoint-cost.md): What a checkpoint costs a running job
- [short-pauses](short-pauses.md): A pause that hardly grows with memory
- [sweep-windows](sweep-windows.md): How long a cut or move waits for a rank's sweep
- [steps-around-saves](steps-around-saves.md): Why steps were slow during and after a save
- [page-hash](page-hash.md): The hash that decides whether two pages are equal
- [huge-pages](huge-pages.md): Keeping huge pages through cuts
- [admission-and-cut-times](admission-and-cut-times.md): Admission, the choice of replicas, and when a cut starts
- [staggering](staggering.md): Cuts of jobs that share disks
- [cut-slack](cut-slack.md): How early a costly cut starts
- [rollback](rollback.md): Where a restart's time goes
- [fast-loads](fast-loads.md): Restoring memory at the rate of the link or disk
- [recovery-time](recovery-time.md): The worst case of a recovery
- [unseen-writes](unseen-writes.md): How a page can change without the tracker seeing it

## Storage and transfers

- [store-layout](store-layout.md): Layout and garbage collection of the checkpoint store
- [store-replication](store-replication.md): Replication of images
- [background-transfers](background-transfers.md): Saving without slowing the job's messages
- [save-rate](save-rate.md): Why saves left the link idle
- [slow-replicas](slow-replicas.md): A slow path to a replica host
- [save-tail](save-tail.md): The last hosts of a save
- [save-cost](save-cost.md): The CPU time of a save
- [disk-account](disk-account.md): One account of disk bytes
- [replica-replacement](replica-replacement.md): A replica's fault concerns one image
- [faulty-disks](faulty-disks.md): Leaving a hung disk without a rollback

## Stragglers and moves

- [guest-library](guest-library.md): Timing the MPI calls of unmodified programs
- [straggler-detector](straggler-detector.md): Telling a slowed rank from one with more work
- [critical-ranks](critical-ranks.md): Stragglers in serial phases, groups and polling ranks
- [remedies](remedies.md): When to re-pin, throttle or move
- [cheaper-moves](cheaper-moves.md): Where a move's time goes, and when one starts
- [noise-that-hides](noise-that-hides.md): Noise that the policy missed, and one cost model
- [destinations](destinations.md): Where a rank moves to
- [migration-blackout](migration-blackout.md): The time for which a move stops the job
- [precopy-rounds](precopy-rounds.md): Predicting a blackout, and when to stop pre-copying
- [ordered-precopy](ordered-precopy.md): Pre-copy from memory to memory, in the order of writes
- [direct-moves](direct-moves.md): Moves under strong noise
- [overlapping-operations](overlapping-operations.md): Saves beside migrations
- [moves-over-real-links](moves-over-real-links.md): Remedies beside saves, on separate machines
- [zones](zones.md): Isolating ranks from batch jobs with cgroups
- [goodput-under-noise](goodput-under-noise.md): Where the time goes under noise
- [reported-goodput](reported-goodput.md): Counting load that is never named
- [stalled-jobs](stalled-jobs.md): Finding deadlocks, and keeping the checkpoint from before one

## The sandbox and process state

- [sandbox](sandbox.md): The sandbox's init
- [vm-state](vm-state.md): What a VM's image holds, and what is refused
- [vm-injection](vm-injection.md): Running system calls in a frozen guest
- [shared-tracer](shared-tracer.md): One tracer for freezes, corrections and signals
- [interrupted-system-calls](interrupted-system-calls.md): Continuing the calls that a freeze interrupts
- [process-state](process-state.md): State that changed at a move
- [shared-pages](shared-pages.md): Copy-on-write pages of forked processes
- [freed-pages](freed-pages.md): Pages that `MADV_FREE` has released
- [mergeable-mappings](mergeable-mappings.md): Keeping `mremap` working after a cut
- [unsavable-state](unsavable-state.md): State that cannot be saved for a moment
- [blocked-vfork](blocked-vfork.md): A child of `vfork` that blocks before `execve`
- [netlink-sockets](netlink-sockets.md): Netlink sockets at a cut
- [proc-cpu-time](proc-cpu-time.md): Why the CPU time in `/proc` starts again
- [kernel-upgrades](kernel-upgrades.md): Moving a VM to another kernel
- [replaced-host-files](replaced-host-files.md): Libraries that are upgraded under a running job
- [shared-vms](shared-vms.md): Several ranks in a VM
- [real-programs](real-programs.md): What real programs broke
- [staying-rank-crash](staying-rank-crash.md): A crash after a peer's migration

## The network

- [virtual-network](virtual-network.md): Set-up, capture and rewiring of direct sockets
- [local-streams](local-streams.md): TCP instead of Unix sockets within a host
- [socket-isolation](socket-isolation.md): Hiding the host's network from calls on a socket
- [mpi-environment](mpi-environment.md): MPI settings for a quick start and identical results
- [quiet-step-time](quiet-step-time.md): Step time against `mpirun` on quiet hosts
- [stream-failure-detection](stream-failure-detection.md): Telling a reset stream from a program failure
- [resumable-connections](resumable-connections.md): Sessions that survive outages and resets
- [stalled-streams](stalled-streams.md): Streams that stay idle after an outage
- [outbound-connections](outbound-connections.md): Connections that a checkpoint cannot save

## Files

- [job-directory-leases](job-directory-leases.md): A coherent directory without a round trip for each call
- [job-directory-storage](job-directory-storage.md): Snapshots and output
- [job-directory-volumes](job-directory-volumes.md): Keeping data on the writer's host
- [job-directory-speed](job-directory-speed.md): The speed of reads and writes
- [small-file-calls](small-file-calls.md): The cost of a FUSE request
- [mapped-files](mapped-files.md): Mappings of job files
- [file-identities](file-identities.md): Device and inode numbers, directory offsets and lock owners
- [host-view](host-view.md): What a job sees of the host's files
- [roots](roots.md): Links stay links, and writes go to roots
- [mounts-and-roots](mounts-and-roots.md): A mount takes precedence over a linked directory
- [live-base](live-base.md): Roots that show the host's directory instead of an upload
- [repeated-resumes](repeated-resumes.md): Undoing a job's own output in a live base
- [output-only-directories](output-only-directories.md): Directories that are written but not uploaded
- [output-that-becomes-input](output-that-becomes-input.md): A job's output that the next submission uploads by chance
- [publication](publication.md): Delivering files while a job runs
- [client-write-back-and-streams](client-write-back-and-streams.md): What the client may overwrite, print and cancel
- [live-output](live-output.md): Printing each line once
- [redirected-output](redirected-output.md): Replayed lines in a file or a pipe
- [explicit-changes](explicit-changes.md): A transfer applies only explicit changes
- [interrupted-publications](interrupted-publications.md): A publication through a crash of its writer
- [handover](handover.md): A published path belongs to the host again
- [claims](claims.md): One winner among jobs for a name or a lock
- [open-bugs-of-shared-directories](open-bugs-of-shared-directories.md): Fixes that were built and not kept
- [former-outputs](former-outputs.md): What a successor gets of files that were published and undone
- [lost-files](lost-files.md): Open files that lose their name
- [locked-updates](locked-updates.md): Updates under a lock

## Jobs and the queue

- [unattended-night](unattended-night.md): Chains, preemption and output without a client
- [rights-of-a-recovery](rights-of-a-recovery.md): Which slots a job that has lost hosts may take
- [who-may-preempt](who-may-preempt.md): Whose jobs a priority may suspend
- [limits-and-usage](limits-and-usage.md): Limits, the fair order and accounting
- [batch-as-one-rank](batch-as-one-rank.md): Batch jobs as jobs of one rank
- [batch-checkpoints](batch-checkpoints.md): Why a batch job has no periodic checkpoints
- [batch-start-rate](batch-start-rate.md): What limits the starts of batch jobs
- [job-scripts-and-steps](job-scripts-and-steps.md): A script that runs once and calls `mpirun`
- [slurm-commands](slurm-commands.md): Slurm's commands
- [signals](signals.md): Signals that survive a rollback
- [background-processes](background-processes.md): Processes that outlive a rank's script
- [job-endings](job-endings.md): What a job leaves behind
- [recorded-endings](recorded-endings.md): Recording what a job's end includes
- [last-checkpoints-and-messages](last-checkpoints-and-messages.md): The checkpoint before a failed task, and a job's last messages
- [resuming-ended-jobs](resuming-ended-jobs.md): Resuming after a failure, a cancellation or a time limit
- [causes](causes.md): Typed causes, and full disks
- [ended-jobs](ended-jobs.md): One definition of an ended job
- [one-clock-of-running-time](one-clock-of-running-time.md): Which timers count running time
- [signals-in-job-scripts](signals-in-job-scripts.md): Signals reach each process once

## Managers and failures

- [manager-core](manager-core.md): The leader as a state machine
- [leader-transition-tables](leader-transition-tables.md): Splitting the leader into tables and components
- [manager-membership](manager-membership.md): Electing a manager, and bringing one back
- [leader-failover](leader-failover.md): How agents and clients leave a silent manager
- [isolated-leader](isolated-leader.md): A leader that reaches its followers but not the hosts
- [host-failure-detection](host-failure-detection.md): Declaring a host down
- [suspicion-and-eviction-plan](suspicion-and-eviction-plan.md): The plan for separating suspicion from eviction
- [suspicion-and-eviction](suspicion-and-eviction.md): Waiting for a silent host for as long as a rollback would cost
- [quarantine](quarantine.md): Hosts that are alive but faulty
- [duplicate-agents-and-stale-evidence](duplicate-agents-and-stale-evidence.md): Four assumptions of the control plane that did not hold
- [record-copies](record-copies.md): Hosts keep the commit records

## Operation

- [local-cluster](local-cluster.md): What `gang up` and `gang down` must guarantee
- [first-installation](first-installation.md): A first installation from the package
- [maintenance](maintenance.md): Constraints, scheduled drains, and changing the managers
- [agent-stop](agent-stop.md): Stopping an agent without losing work
- [restore-and-upgrade](restore-and-upgrade.md): Restoring the managers, and upgrading hosts
- [revocation](revocation.md): Revoking credentials
- [dashboard](dashboard.md): The dashboard and the time account
- [command-latency](command-latency.md): The start-up time of a command

## Scale and measurement

- [goodput](goodput.md): How goodput is measured
- [noise-benchmark](noise-benchmark.md): Noise that is defined by what it does to plain MPI
- [full-size-job](full-size-job.md): 256 ranks of 8 GB
- [scaled-night](scaled-night.md): That job's proportions on one machine
- [measurements-after-the-fault-fixes](measurements-after-the-fault-fixes.md): Their cost, and the noise scripts on an idle machine
- [cost-of-the-fixes](cost-of-the-fixes.md): Three suspected regressions of speed
- [first-separate-machines](first-separate-machines.md): The first run on separate machines
- [many-ranks-on-one-machine](many-ranks-on-one-machine.md): 256 ranks on one machine
- [thousand-machines](thousand-machines.md): Three jobs of 256 ranks on 1,000 machines
- [scale](scale.md): What broke with size
- [manager-scale](manager-scale.md): The leader with 1,200 hosts
- [wide-jobs](wide-jobs.md): Jobs of 16,384 ranks
- [rank-cost](rank-cost.md): The cost of launching, cutting and restoring a tiny rank
- [agent-cost](agent-cost.md): An agent's CPU time between checkpoints
- [baseline](baseline.md): The first version, against later ones
- [cost-of-the-file-view-and-fixes](cost-of-the-file-view-and-fixes.md): What the view of the host's files and the bug fixes cost together
- [earlier-figures](earlier-figures.md): Figures of replaced designs

## Testing

- [simulation](simulation.md): The deterministic simulation of the control plane
- [fault-testing](fault-testing.md): Testing the promises on real processes
- [promise-audit](promise-audit.md): The independent check of each promise
- [outage-testing](outage-testing.md): Outages and quarantine with the default settings
- [job-script-testing](job-script-testing.md): Job scripts against a plain directory
- [reproducer-harness](reproducer-harness.md): One harness for the reproducers
- [continuous-integration](continuous-integration.md): Making CI deterministic
- [changed-tests](changed-tests.md): Whether each changed test is as strict as before

## Bugs

[open-bugs](open-bugs.md) has the bugs that remain, and what was tried. [known-bug-verdicts](known-bug-verdicts.md) has the state of those of 2566f39d. [closing-check](closing-check.md) has the last check of the promises under faults. Each `bug-*.md` records a bug with its cause, its fix or the attempts, its test and the cost.
Most have the name of their [reproducer](../test/regression/README.md).
