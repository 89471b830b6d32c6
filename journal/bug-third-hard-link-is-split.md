# A new hard link separated a published file from its other name

Found by an independent test of shared directories (model-labelled). A job rewrote a file with two names, linked a third after the publication, and later appended through that. One name kept the old contents. 2566f39d passed.

Cause: the link imported the first name again. An unchanged input at a path that a transfer has displaced counts as restored by a resume, so the publication replaced it by a copy.

Fix: if that path was superseded and no rolled-back run has changed it, the transfer links the existing file. After a resume that has undone a change of that path, the names can still separate.

Test: `test/regression/reports/third-hard-link-is-split` and `TestWriteExaminesAllNamesOfAPublishedFile`.

Cost: none.
