# move-keeps-freed-blocks

Found by an independent test of memory (model-labelled). A rank returned blocks of 512 KiB with `MADV_DONTNEED` during a move. It arrived with twice its resident memory, and was later killed below its limit.

Cause: to spare a listing of the image, a later load wrote zeros to each changed range below 1 MiB, also if that had become a hole.

Fix: a load discards every hole. A search for other ways in which a destination can hold more than its source found three:

| Way | Fix |
|---|---|
| One process grew before another was relieved of its freed pages | With several processes, a load first discards the freed pages of all |
| A pre-copy added the pages that were populated after its scan, and kept those freed meanwhile | It takes the pages of one scan |
| Memory that was only read maps the kernel's zero page. Before Linux 6.7, and for the huge zero page before 6.16, a scan shows that as populated, and the overlay made the destination allocate it | On such kernels, pages that are not exclusive go through the image, in which zeros are holes |

Tests: `TestLoadTakesNoMoreMemoryThanTheSavedVM`, `TestLoadFreesThePagesOfOneProcessBeforeAnotherGrows`, `TestOverlayOmitsNoZeroPage`, `test/regression/memory/move-keeps-freed-blocks`. The second way has no test.
The search for the huge zero page runs in a test, but no kernel that needs it was available.

Cost: a later load lists the image for small changes too, and with several processes it runs one more batch of calls in each.
