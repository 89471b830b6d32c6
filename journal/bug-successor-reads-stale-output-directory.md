# A successor read the previous night's result

Found by an independent test of the clients (model-labelled). The chain's output directory was inside its input directory.

Cause: the overlay copied a predecessor's output to its true path in every root but the working directory.

Fix: the working directory counts as a root. A change at the same job path has precedence.

Test: `test/regression/clients/successor-reads-stale-output-directory` and `TestOverlayFillsAnOutputDirectoryInTheWorkingDirectory`.

Cost: such a successor's input has those files twice.
