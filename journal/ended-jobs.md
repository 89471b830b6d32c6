# One definition of an ended job

## The problem

Independent tests (model-labelled) showed eleven ways in which a job started before its input was written, each with every job `COMPLETED`. Dependencies, array limits, `singleton`
and `squeue` each had their own test of "has ended". They disagreed about pending deliveries, outputs that a client writes, restored records and replaced runs.

## The decision

`leader/completion.go` has the only test: the newest run is final, no run's output is pending at a host, and none awaits a client.

| Case | Options | Choice |
|---|---|---|
| An order-only dependent, and the predecessor's client is gone | Fail after a timeout, or wait | Wait, with the command in the reason. The leader cannot tell a dead client from a slow one, and after a timeout an `afterany` job would start in the middle of a large output |
| A successor that can inherit, with a live base, and a host writes | Inherit at once, as before, or wait | Wait, unless the delivery is stalled. An inherited copy hides other jobs' appends and each later correction |
| The same, and a client writes | Wait without limit, or inherit after a timeout | Inherit after 30 s. `gang wait SUCCESSOR` writes the predecessor's output only after the successor has ended, so an unlimited wait would hang |
| A successor without a live base | | Inherits at once, as before |

A successor that does inherit, after a stalled or failed delivery or 30 s without a client, gets [the appends of all its predecessors](bug-successor-inherits-one-tail.md).
