# A save took the reserve of its own job

Found by an independent test of the system's limits (model-labelled). A job that overwrote a file of 1 MiB restarted near the end of almost every save.

Cause: a writer had to leave a tenth of the disk once it had written 1/80 of it in all, overwritten bytes included, while a save may fill all but 1/80.

Fix: only the growth since the disk last had that space counts against the 1/80. A job that adds more than that, 512 MiB on a large disk, while a save has the reserve still restarts.

Tests: `test/regression/limits/save-takes-reserve-of-own-job`, `TestWriterContinuesWhileSavesTakeTheReserve`.

Cost: a job that fills a disk is stopped an eighth of the reserve later.
