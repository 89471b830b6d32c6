# A diamond inherits an outdated file

Found by an independent test of earlier leads (model-labelled). After `mv` in one branch, the joining job saw the replaced version.

Cause: inherited versions were ordered by modification time, and direct ones by the order of `after`, never by descent.

Fix: a manifest lists the job's ancestors and, for each path, the authors of its contents, mode and time. A change is outdated if the other side's
ancestors include its author. Only true conflicts use the documented order.

Test: `test/regression/leads/diamond-inherits-outdated-file`, `TestOverlayOrdersChangesByDescent`, `TestRandomChainsMatchALocalDirectory`.

A depth counter would be smaller, but would let a deep branch win over a later entry of `after`.

Cost: new optional manifest fields: about 60 bytes for each inherited path, and 8 for each ancestor. Older manifests count as one unknown ancestor.
