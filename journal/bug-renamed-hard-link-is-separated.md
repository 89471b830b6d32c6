# A rename separated a file from its other hard links

Found by the [model test](handover.md#the-model-test). A later write through another name missed the renamed file.

Cause: the output wrote the new name as a copy.

Fix: it links the new name to the old one, through a temporary name that precedes all removals. A search for the other names at the rename was rejected: it would read up to a million entries for each file with a link outside the live bases.

Test: `test/regression/reports/renamed-hard-link-is-separated`, and the model test with its operation `hard-link`.

Cost: one more link and unlink for each such file. Its contents are still transferred.
