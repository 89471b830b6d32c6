# Bob's job, which the other users must not disturb, and hosts with small disks.

cd "$work_directory" || exit 1

# start_cluster_on_small_disks HOST_COUNT DISK_SIZE: each host's data directory is a tmpfs of its own.
start_cluster_on_small_disks() {
	local index
	for index in $(seq 0 $(($1 - 1))); do mount_tmpfs "$nodes_directory/host-$index" "$2"; done
	start_cluster --hosts "$1" --staging-memory 64M
}

# start_bystander [FLAG...]: starts bob's job `forecast`, whose ranks write 80 KB a second. It saves a checkpoint at least every 10 s.
start_bystander() {
	(cd "$work_directory/bob" && run_gang_as bob run -d -J forecast --mitigation off --checkpoint-interval 10s "$@" \
		sh -c 'while :; do head -c 8192 /dev/urandom >>history-$PMI_RANK; echo step; sleep 0.1; done') || report_failure "cannot submit bob's job"
	wait_for_log_line forecast step
	require_gang checkpoint forecast
}

describe_bystander() { echo "$(get_status forecast '"\(.state) in incarnation \(.incarnation)"')" $(list_events job_restarted '"(\(.cause) on \(.cause_host))"' forecast); }
is_bystander_undisturbed() { has_status forecast '.state == "running" and .incarnation == 1'; }
