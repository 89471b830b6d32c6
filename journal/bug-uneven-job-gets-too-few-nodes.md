# A job whose nodes do not divide its tasks got too few

Found by an independent test of Slurm's commands and workflows (model-labelled). `-N 3 -n 4` gave 2 nodes, and so less memory, with no message. A review found that `-N 1-32 -n 256` gave one node.

Cause: the size of a node was rounded up, from the range's minimum.

Fix: `sbatch` selects a size that gives a count within the range, from its maximum unless `--ntasks-per-node` is given. If there is none, it refuses the job and names two counts that work.

Test: `test/regression/workflows/uneven-job-gets-too-few-nodes`, and `TestOptionsSelectResources`.

Cost: such scripts must change `--nodes`, although Slurm accepts them.
