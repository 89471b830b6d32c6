# run_through_agent_crash ARGUMENT...: runs ./model with one rank until it prints "ready", saves a checkpoint and kills the
# rank's agent. It then opens the gate "finish".
run_through_agent_crash() {
	start_cluster --hosts 3 --host-cpus 2 --reserved-cpus 1
	start_attached_job -n 1 -- ./model "$@"
	wait_for_line ready
	require_gang checkpoint job
	crash_rank_host 0
	open_gate finish
}
