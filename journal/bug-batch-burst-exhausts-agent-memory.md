# A burst of batch jobs exhausts an agent's memory

Parallel submission of 80 jobs with 20,000 input files each got three of four agents killed, in a cgroup of 1.5 GiB. Parallel clients did the same.

Cause: an agent holds about 1 KiB for each entry of a directory, and the collector doubles that. Nothing bounded the number of such directories. The guess that the *starts* were the cause was only half right.
With 16 clients an agent reached 690 MiB, and in its heap profile 53% were the trees of running jobs and 35% the listings and trees of uploads. An ending job and each export load another tree and the manifest.

| Option | Result |
|---|---|
| Start only a few jobs at a time | The tree stays for the job's whole life, so 64 running jobs still need 2.6 GB |
| Let a start wait in the agent for memory | The job would wait as `starting` while other hosts are free, and fail after the step's timeout of an hour |
| **The scheduler counts it** | Chosen for running jobs. The agent that saves an input estimates its memory from the size of the encoded tree, and each agent announces a sixteenth of its memory |
| **A weighted semaphore in the agent** | Chosen for uploads and exports. A stream now announces its entry count, so the wait comes before the listing is read |

A reservation for a transfer expires after a minute. Otherwise a client that is stalled would block other users' large transfers.

Test: `test/regression/guards/batch-burst-exhausts-agent-memory`. Before, agents were killed. Now their peaks are 197 to 230 MiB.

Not counted: the directories of MPI jobs, which their slots bound, and what a job adds to its directory, up to 512 MiB of metadata each.
