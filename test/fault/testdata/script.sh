#!/bin/bash
# The job script of the fault tests: script.sh TASK JOB_NUMBER SEED STEP_COUNT STEP_MILLISECONDS RANK_COUNT [SERVER_HOST/PORT]
#
# Each phase is a run of TASK, which is stepper.c, and ends with a product and its marker. A product has a random
# line, so one that is published and then replayed differs. The reference run has no server.
set -euo pipefail
task=$1 job_number=$2 seed=$3 step_count=$4 step_milliseconds=$5 rank_count=$6 server=${7:-}
phase_step_count=40

# A restart resets the connection.
announce_product() {
  until (exec 3<>"/dev/tcp/$server" && echo "$job_number $1 $(<"products/done-$1")" >&3 && read -r _ <&3) 2>/dev/null; do sleep 0.1; done
}

run_tasks() {
  local arguments=(-n "$rank_count" "$task" "$job_number" $((seed + $1)) $phase_step_count "$step_milliseconds" first=$(($1 * phase_step_count)))
  if ((rank_count == 1)); then
    "${arguments[@]:2}" serial
  elif [[ -z $server ]] || (($1 % 3 != 1)); then
    mpirun.mpich -outfile-pattern stdout.%r "${arguments[@]}" && cat stdout.* && rm stdout.*
  else
    srun "${arguments[@]}" | sort -s -n -k1,1
  fi
}

mkdir -p products
exec 4>>phases.log
for ((phase = 0; phase < step_count / phase_step_count; phase++)); do
  mkdir "phase-$phase"
  ${SLURM_JOB_ID:+srun --overlap -n 1} sh -c "sleep 0.$((step_milliseconds * 2)); echo $phase >>side.log" &
  (cd "phase-$phase" && run_tasks $phase) >"result.new"
  wait $!
  [[ ! -e result ]] || mv result result.old
  mv result.new result
  cat result
  { od -An -N16 -tx8 /dev/urandom && cat result; } >"products/data-$phase"
  sha256sum <"products/data-$phase" | cut -c1-64 >"products/done-$phase"
  sha256sum result >&4
  ((phase < 2)) || rm -r "phase-$((phase - 2))"
  [[ -z $server ]] || ((phase % 2 == 0)) || announce_product $phase
done
