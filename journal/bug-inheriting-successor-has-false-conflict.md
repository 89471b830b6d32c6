# A successor that had inherited a file conflicted with its predecessor

Found by an independent test of chains (model-labelled). A full disk had kept hosts from writing the predecessor's output. Another program's line moved to `log.replaced`.

Cause: the successor's output came first, and found neither the inherited version nor its own. Its appends to an inherited log replaced the file.

Fix: a host writes no change of an inherited file of a live base before the ancestors' outputs, unless the path is free or has that version. `gang wait` writes them in order. An append to an inherited log is an append.

Test: `test/regression/files/inheriting-successor-has-false-conflict` and `TestChangeOfAnInheritedFileFollowsTheAncestorsOutput`.

Cost: such an output or publication waits for `gang wait`.
