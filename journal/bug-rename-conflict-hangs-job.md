# rename-conflict-hangs-job

Found by an independent test of the users' files (model-labelled). A job that had changed files under both names of a renamed directory stayed `running` for 10 minutes, and then failed without its files.

Cause: The error stopped the directory server, and the coordinator repeated the final save from it.

Fix: The server holds the call until its rank is killed and keeps serving, as for a conflict of mappings. So the job fails at once, and its output has all changes. The one other error of a program that stops the server, too many changed ranges, is no longer retried for 10 minutes.

Test: `TestChangesUnderBothNamesOfADirectoryFailTheJob`, the scenario `ending` of the coordinator, and test/regression/files/rename-conflict-hangs-job.

Cost: none.
