# A lock discarded the writes to an open file

Found by reading the code. A job reopened a published file, appended to it, and locked it after the next publication. The appended bytes were gone.

Cause: a publication leaves out what was written to an open file since its last close, but the server counted all of it as published. The shorter file in the base then passed for someone else's newer version.

Fix: such a file is not published.

Test: `TestFirstLockKeepsUnpublishedWritesToAPublishedFile`.

Cost: none.
