# sparse-huge-page-advice-unrestorable

Found by an independent test of memory (model-labelled). A rank used 32 MiB of an arena of 1 GiB with `MADV_HUGEPAGE`. Each restore of its checkpoint exceeded the memory limit, and the job failed after 12 restarts.

Cause: the load's first store to each chunk allocated 2 MiB. On a host whose huge page mode is `always`, that needed no advice.

Fix: a restorer runs with `PR_SET_THP_DISABLE`, which overrides the advice and the host's mode for all page sizes. A load lifts it only while it writes the chunks that the image fills entirely, and the last step of a restore sets the
guest's own mode. Applying the advice after the load was rejected: it does not help under `always`, and a move has several loads.

Tests: `TestLoadTakesNoMoreMemoryThanTheSavedVM`, which `make test-qemu-restore` also runs under `always`; `test/regression/memory/sparse-huge-page-advice-unrestorable`.

Cost: a load writes the full chunks and then the rest, no longer both at once. A huge page that held a page of zeros comes back as small pages, also in a mapping with the advice, until khugepaged or the agent collapses it.
