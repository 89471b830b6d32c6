# command-gives-up-on-election

Listed among the known bugs, from the journal (model-labelled). Commands failed with "this manager is not the leader" when a stalled disk delayed an election by more than 10 s.

Cause: One timeout covered both managers that are gone and managers that are slow.

Fix: While most managers answer as followers, they can still elect a leader, and a call waits for 2 minutes. Without such a majority it fails after 10 s.

Not changed: a cluster of two hosts that returns from a power loss with one answers no command about jobs. The absent host may be the only witness of newer records, so an answer could be wrong. The error names the remedy, and one host can run no job.

Tests: `TestCallWaitsForAnElectionOnlyWhileMostManagersAnswer`. `TestOnlyAMajorityOfTheHostsThatWereUpEndsTheWait` shows the case of two hosts.

Cost: A command takes 2 minutes to fail if the managers answer but cannot reach each other.
