# The expiry of an array saved each dependent once for each task

Found by an independent test of the fixes of workflows (model-labelled). With 200 tasks and 500 dependents, one step of the leader took 24 s and 4 GB. This was a regression of [other-users-dependency-blocks-removal](bug-other-users-dependency-blocks-removal.md).

Cause: each removal rewrote every job that depended on it.

Fix: the owner's own waiting jobs keep the record again, as in 2566f39d. Only other users' jobs lose the dependency, once for all jobs that expire together.

Test: `TestExpiryOfAnArraySavesEachDependentOnce`.

Cost: `gang remove` of a whole array still saves another user's dependents once for each task.
