# A commit failed the move of a host's last rank

Found in two rounds of the fault campaign with large files, on busy CPUs. A migration failed with "fetch changes of image ...: no intact copy exists", although no copy was damaged. The rank stayed on its source, and nothing was lost.

Cause: the destination compares the moving files with their image in the job's checkpoint, to fetch only the changes. The next checkpoint can commit meanwhile, and its hosts then release that image.
The order of the events in one log shows this. The error does not say which of the two images lacked the block.

Fix: if the comparison finds a block lost, the destination fetches the whole moving image, which the source keeps open.

Test: `TestVolumeMovesAfterItsCommittedImageIsReleased`.

Cost: such a move copies all files of the host, and does so during the blackout if the release falls into it. Not timed.
