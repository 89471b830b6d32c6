# Scenarios of the scripts about the state of processes.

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

has_aborted_or_exited() { has_events 1 checkpoint_aborted || has_exited "$1"; }

# checkpoint_across_gate NAME: requests a checkpoint, and opens the gate once the first attempt has ended.
checkpoint_across_gate() {
	run_gang checkpoint job &
	wait_or_fail has_aborted_or_exited $!
	open_gate "$1"
	wait $!
}
