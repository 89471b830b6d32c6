# A chain saw an older result that its second job had removed

Found by reading the code. The first job published or fetched a draft, and the second removed the final version. The second and third jobs then found the draft, which also outlasted all outputs.

Cause: a successor knew only the final version of an inherited file, and the version that this had replaced.

Fix: it inherits the times of all saved versions as a whiteout, which also applies to an upload. A late output removes its earlier versions at the paths that a successor has removed.

Test: `TestRemovalOfAnInheritedFileUncoversNoEarlierVersion`.

Cost: a whiteout for each inherited file that had several versions or appends.
