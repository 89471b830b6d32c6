# overtaking-without-limit

Listed among the known bugs, from the journal (model-labelled). Small steps starved a wide step, and a group's members starved another member's wide job.

Cause: Every step that fitted started. Under a group's limit, the member with fewer CPUs in use always went first.

Fix: A user's first job under a group's limit goes first after 8 overtakes. Counting them for all of a user's jobs would have turned the fair order into one by age.

Steps cannot use that rule: a running step may wait for a later one, as a server does for its clients, which works under Slurm. So later steps wait only for an eighth of the oldest step's waiting time, at each doubling of that. A quarter left the slots idle for 39% of one such script.

Not attempted: a static `mpirun`, which was listed with these, is still not replaced.

Tests: `TestGroupMembersDoNotStarveAWideJob`, `TestSmallStepsDoNotStarveAWideOne` and `TestRunningStepMayWaitForStepsBehindAWideOne`.

Cost: Behind a step that cannot start, later ones lose up to 22% of the time. A wide step among steps of a minute waited 11.5 minutes.
