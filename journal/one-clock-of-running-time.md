# One clock of running time

Six reproducers showed timers that counted time in which the ranks were frozen or blocked by a fault. Each had its own clock: the leader's uptime, a host's or a guest's monotonic clock, or the dates of cuts.

## Options

| Option | Verdict |
|---|---|
| Stop the guest's monotonic clock in a freeze | The offset of a time namespace is fixed once it has a process |
| Each host's hold clock | It runs for the failure timeout, and for the whole outage on a host that is cut off from the coordinator and has dialed no stream |
| The leader subtracts outages | It hears nothing from a silent coordinator, and a new leader knows nothing of earlier ones |
| `progress_seconds` | It stops while all ranks wait in MPI, so a deadlocked job would never reach its limit |
| **The coordinator counts, and everyone reads that** | Chosen. It alone hears every host, and a host that does not hear it has a clock that stands still |

## The clock

A tick counts if the ranks are not held or paused, and once every host has reported after it. The ticks before a silence of 1.5 s are dropped, so an outage counts from its start and not from its detection.
The sum is `TimeAccount.unpaused_seconds`. Each checkpoint has it, so a rollback turns it back. A checkpoint of an earlier release continues from its `progress_seconds`.

The leader gets it with each report. The hosts get it every 300 ms in a stream, and write it to the timing page of each VM, where servers, launchers and the init read it.
They also subtract the VM's waits for the job directory, up to a minute for each timer: a wait can outlast an outage until TCP retransmits, and one below 1.5 s is no outage at all.

A link between two hosts that both reach the coordinator used to count until the failure timeout, which overload extends. A host now reports a peer that has answered no probe for 1.5 s, and
the clock stops then (`testdata/unpaused`). The start of that silence still counts: to drop it, every tick would have to wait for a later probe of every link, and each timer would fire seconds late.
A program's own timers, such as `timeout 1h`, see pauses as they would see `SIGSTOP`.

## The timers

| Where | Timer | Clock |
|---|---|---|
| Leader | The time limit, and the lead time of `--signal` | Running time |
| Leader | 30 s before a file that is being overwritten is published | Running time of two checkpoints |
| Leader | 30 s for a coordinator to begin a stop, and 1 minute for a batch job | Uptime, begun again by an outage. It judges the agent |
| Leader | 30 s to find hosts for a repeated stop; the eviction timeout; the upload timeout; deadlines, begin times and maintenance | Wall time. They bound a wait for a fault, or are dates |
| Coordinator | The grace period | Running time |
| Coordinator | The stall timeout | Its own sum, which stops under the same conditions |
| Coordinator | 1 s after a rank's failure | Wall time, begun again by an outage. No cut ends a hold of a failing job |
| Coordinator | The timeouts of steps and of saving the output | Wall time. They judge hosts, and those of steps begin again after an outage |
| Agent | The grace period; 1 s for a pending signal; the minute without a client for standard input; 10 s for a named pipe's other end | Running time |
| Agent | 0.5 s before a failure in a shared VM is reported | Wall time. It kills nothing |
| Agent, watchdog | The hold | The host's own clock, because it must stop ranks that have lost the coordinator |
| Init | 1 s after a failure; 30 s after `SIGTERM`; 10 s without a main process; the samples that tell daemons from work | Running time. A batch job has no timing page, so there it is wall time |
| Server | 1 s for what a task or the script leaves; 30 s after `SIGTERM`; 1 s for streams after `SIGKILL` | Running time |
| Launcher | A step's time limit; 0.5 s or 30 s after a task's failure | Running time |
| Guest library | None kills a process | |

## What went wrong, or would have

- Processes that outlive a VM's main process cannot be frozen, so a cut waits until the init has killed them. On a clock that the cut has stopped, both would wait for good. While a freeze waits for such an exit,
  each message of the stream advances that VM's clock.
- The first version added 50 ms for each tick. The simulation ticks every 200 ms, and its time limit came four times too late. A tick now counts the uptime since the previous one.
- The running time can now fall, which would have sent the warning of `--signal` twice. The record keeps the limit for which it was sent.

## Messages of a job that is stopping

A cut in the grace period has only files and logs, so a host failure after it ends the job. The clock does not change that. Two ways out were examined, and neither was built.
A restart from the cut before `SIGTERM` would send the message twice and undo files that it has announced. A full cut cannot be taken once a rank has died of the signal, and its restore would need a state
for a job that is partly dead. Even while all ranks live, the message would wait for a save of 3 to 4 minutes at full size, with the ranks frozen so that their grace period lasts.
Nothing that was published is lost, but the rest of the grace period is: `test/regression/leads/last-message-prevents-repeated-stop`.

## Cost

One stream for each host of a job, with 3.3 small messages a second beside 10 reports, and as many writes of 16 bytes for each VM. Their CPU time was not measured.
