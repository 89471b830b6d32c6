#!/bin/bash
# A job script that requeues itself twice, and submits one held job in each run: requeue.sh NAME_OF_HELD_JOBS
set -euo pipefail
run=${SLURM_RESTART_COUNT:-0}
echo "run $run" >>runs.log
sleep 0.7
sbatch --parsable --hold --job-name "$1" --wrap true >/dev/null
sleep 0.7
cat runs.log
if ((run < 2)); then
  scontrol requeue "$SLURM_JOB_ID"
  sleep infinity
fi
