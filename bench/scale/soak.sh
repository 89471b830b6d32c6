#!/bin/bash
# Usage, from the repository's root: bench/scale/soak.sh DIRECTORY SHALLOW_WATER SECONDS
#
# Runs one long job of real VMs with a 1 s interval, and short jobs with a migration or restart in
# each. DIRECTORY receives a digest of each short job's output, and the samples taken after its end.
set -u
export SOAK_DIRECTORY=$1 GANG_CONFIG=$1/cluster/client.yaml
model=$2 duration=$3 gang=$1/gang
mkdir -p "$1/job"
echo "{\"Replace\": {\"$PWD/cmd/gang/probe.go\": \"$PWD/bench/scale/testdata/probe.go\"}}" >"$1/overlay.json"
CGO_ENABLED=0 go build -overlay "$1/overlay.json" -o "$gang" ./cmd/gang || exit
cd "$1" && $gang up --hosts 4 --managers 3 --reserved-cpus 2 --reserved-memory 512MiB --data-dir cluster || exit
trap '$gang down --data-dir cluster' EXIT

# measure_disk DIRECTORY... omits the nodes' logs, which the system's journal bounds in production.
measure_disk() { du -skc --exclude node.log "$@" | tail -1 | cut -f1; }

options=(--detach --memory-per-rank 128MiB --checkpoint-interval 1s --input job --output job)
$gang run "${options[@]}" --name long -n 2 -- \
	"$model" --sleep --steps 1000000 --solver-iterations 4 --memory-mib 4 --report-interval 0 --history-interval 0
for ((index = 0, end = SECONDS + duration; SECONDS < end; index++)); do
	job=$($gang run "${options[@]}" -n 4 -- "$model" --sleep --steps 60 --solver-iterations 4 --memory-mib 4)
	sleep 2
	if ((index % 2)); then $gang restart "$job"; else $gang migrate "$job" $((index / 2 % 4)); fi
	$gang wait "$job"
	code=$? digest=$({ $gang logs "$job" && cat job/*; } | sha256sum)
	$gang remove "$job"
	rm -f job/*
	for file in cluster/*/node.pid; do kill -WINCH "$(cut -d' ' -f1 "$file")"; done
	echo "$(date +%s) $code ${digest:0:16} $(measure_disk cluster/host-*) $(measure_disk cluster/manager-*)" \
		"$(find cluster -path '*/snap/db' -printf '%k\n' | sort -n | tail -1)" >>jobs.txt
done >operations.log 2>&1
$gang status long >>operations.log
