# A rollback after a move reads the image's index one node at a time

- **Found by** the fifth [full-size run](full-size-job.md#the-fifth-run).
- **Symptom.** One of 256 hosts needed 27 s before it began to load its rank, with 0.25 cores and 1 MiB/s. 90% of the hosts had finished the whole restore after 13 s.
- **Cause.** That rank had moved since the checkpoint, so its image was on other hosts. To find the unchanged chunks, the agent compares sample pages with the image's hashes. It used one worker for each of its CPUs, which was one,
  and each node of the index cost a round trip of 3 ms. This is inferred from the rates and the code; there is no profile.
- **Fix.** The comparisons overlap as a load's reads do, 16 at a time. It has not run on separate machines.
- **Test.** `TestMatchesOfKeptPagesOverlap`.
