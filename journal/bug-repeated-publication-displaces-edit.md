# repeated-publication-displaces-edit

Found by an independent test of users' files (model-labelled). A writer crashed after two products had got their names. The repetition brought back one that a
consumer had moved, and displaced one that it had edited.

Cause: Only the sequence of a whole publication said what was published.

Fix: The record has a key for each file of the newest publication that has got its name. After a crash, the next writer derives those from the temporary names
that are gone. See journal/interrupted-publications.md.

Test: test/regression/files/repeated-publication-displaces-edit, `TestInterruptedPublicationDeliversEachProductOnce`.

Cost: See that file.
