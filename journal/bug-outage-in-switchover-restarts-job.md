# outage-in-switchover-restarts-job

Listed among the known bugs, from the journal (model-labelled). A host that was silent for 8 s between a move's commit and its `Place` step restarted the job.

Cause: The source closed 5 s after the leader had withdrawn it, while the silent host still needed its sockets.

Fix: The source stays for as long as the coordinator watches it, and for a minute without that. Its slots are then busy although the ledger has freed them, and a job that started there would fail every 30 s. So the leader starts none in them until the coordinator's progress shows that the switchover has ended.

Still open: a source with no other rank of the job that is itself silent in that moment restarts the job after the failure timeout. Starting the ranks without its answer was rejected, because it could then get `Finish` without `Place`, which means that the move was aborted. A wait needs the leader to keep that host in the job's record, which it has just left.

Tests: `TestOutageInEachStepOfAnOperation`, which expected the restart, `TestOutageOfASwitchoversCoordinatorOrSource`, which also shows the open case, and `TestNoJobStartsOnASourceBeforeItsSwitchoverEnds`. All are simulated.

Cost: A queued job gets a vacated slot up to one heartbeat later. If both the coordinator and the leader die in a switchover, the source keeps its slots for a minute.
