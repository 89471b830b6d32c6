# An outage failed a job that waited for input

Found by an independent test of the core (model-labelled). 78 s into an outage, the job failed because "`gang run` is gone", although it was waiting.

Cause: the minute without a client was wall time.

Fix: it uses [the clock of running time](one-clock-of-running-time.md). The clock of a job on one host runs on while that host is cut off, so a host that lacks the leader reports no client as missing.

Test: `test/regression/core/outage-fails-job-that-reads-stdin`, and `TestStdinWaitStartsAgainAfterWorkOrAClient`.

Cost: while no manager runs, a job whose client is really gone keeps waiting.
