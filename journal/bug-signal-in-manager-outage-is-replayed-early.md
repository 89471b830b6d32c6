# signal-in-manager-outage-is-replayed-early

**Open.** Found by an independent test of the fixes (model-labelled). A signal was confirmed 15 s into an outage of the manager's link, and delivered after it. Its replay came 15 s early, before the handler.

Cause: the leader dates a signal by the last answer of the job's host, and nothing corrects that at the delivery. The coordinator could report the real time; not tried.

Test: `test/regression/workflows/signal-in-manager-outage-is-replayed-early`, an expected failure. It has had only four runs, and CI does not run it.
