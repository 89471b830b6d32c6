# An attribute that others can set suppressed a removal

Found by reading the code. Whoever may write the output directory could list a removal in a private directory as applied, or a file as installed.

Cause: the keys in that attribute were trusted, because 2566f39d stored them there.

Fix: they never skip a file. A removal or a mode that they skip at a path which those users cannot change has a warning. To repeat it instead could destroy a file that the user has put back.

Test: `TestRemovalThatASharedAttributeSuppressesIsReported`.

Cost: none.
