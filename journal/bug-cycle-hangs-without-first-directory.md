# cycle-hangs-without-first-directory

Found by an independent test of Slurm's commands and workflows (model-labelled). Each job of a chain created the next day's directory and submitted its successor there. Once the user deleted the first day's, the running job published nothing and hung in `sbatch`. A job that tried to delete it got `EBUSY`.

Cause: a submitted job was a copy of its submitter's spec and input, so every descendant had the first directory as a root and as its output directory.

| The new job's root | Verdict |
|---|---|
| Its own start directory | It could no longer rename or remove that, which works today. The agent would also have to read the directory's attributes as the user |
| The live root that contains both | Often a directory in which the user cannot keep a lease, and it orders all outputs below it |
| **The nearest common ancestor of both directories** | Its entry is in the submitter's input already, and all days become ordinary directories |

Fix: the agent derives the input with that ancestor as the working directory, and the leader checks that a live root contains it. The output directory then has no token, like any live base. If it is the home directory, its dot files stay private.

Remains: the submitter's directory is kept if no root contains both, if the user cannot write the ancestor, if that is sticky or contains `$HOME`, or if the first directory is below a dot file of `$HOME`.

Tests: `test/regression/workflows/cycle-hangs-without-first-directory`, `test/regression/workflows/cycle-removes-earlier-directories`, `TestChildJobDoesNotDependOnItsParentsDirectory`.

Cost: the new job's output is ordered with those of all its owner's jobs below the ancestor.
