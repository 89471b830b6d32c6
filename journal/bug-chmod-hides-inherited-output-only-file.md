# A `chmod` hid a file in an output-only directory

Found by an independent test of chains (model-labelled). A successor changed the mode of its predecessor's file, and no longer listed it after the publication. 2566f39d passes.

Cause: such a file was [handed over](handover.md) at its next lookup, and that directory lists no file of the host.

Fix: there, a file stays the job's until the base has another size or time.

Test: `test/regression/clients/chmod-hides-inherited-output-only-file`.

Cost: an equal copy that someone else puts there passes for the job's file.
