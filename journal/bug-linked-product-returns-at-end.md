# linked-product-returns-at-end

Found by an independent test of users' files (model-labelled). A hard-linked product that a consumer had moved or edited was written again at the job's end.

Cause: The final output wrote every name of a file with several, to join the copies that different publications had made.

Fix: A published name is written again only if its path still has the job's version.

Test: test/regression/files/linked-product-returns-at-end, `TestFinalOutputJoinsOnlyUnchangedHardLinks`.

Cost: none.
