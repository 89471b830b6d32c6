# full-second-host-loses-canceled-output

A known limit, which no test showed. A canceled job lost the restart file that it wrote on SIGTERM if no second host had room for it.

Cause: A commit needed two copies, and a cancellation must end.

Fix: Before it gives up the output of a job that has not succeeded, the coordinator saves it once without second copies of its volumes, which hold the contents of its files. The reason says so, and a repair follows when there is room.

Test: test/regression/clients/full-second-host-loses-canceled-output.

Cost: Until that repair, the loss of one disk takes those contents, where an older output used to have two copies. The names and the log [need two](bug-one-copy-output-blocks-resume.md), so a second disk without room even for those still costs the output. A job that finds no hosts for a repeated stop within 30 s still has the older output.
