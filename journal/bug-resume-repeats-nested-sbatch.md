# `gang resume` repeated a script's submission

Found by an independent test of Slurm's commands and workflows (model-labelled). The script had tolerated a failed step, submitted its successor and failed later.

Cause: the resume went back to before the step's failure, and so to before `sbatch` had chosen its request ID.

Fix: the leader records the checkpoint at which a job last changed the queue. By default no resume goes back further; `--before-failure` still does.

Test: `test/regression/workflows/resume-repeats-nested-sbatch`.

Cost: a script that submits or cancels a job because of a step's failure needs `--before-failure` to repeat that step.
