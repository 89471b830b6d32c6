# Scenarios of the scripts about the job directory.

# start_hosts HOST_COUNT RANKS_PER_HOST
start_hosts() { start_cluster --hosts "$1" --host-cpus $(($2 + 2)) --reserved-cpus "$2"; }

# verify_reference EXPECTED RANK_COUNT COMMAND...: requires that COMMAND prints the result EXPECTED under mpirun.
verify_reference() {
	local result
	copy_job_directory
	result=$(cd "$reference_directory" && run_mpirun -n "${@:2}" | join_results)
	rm -rf "$reference_directory"
	[ "$result" = "$1" ] || report_failure "expected '$1' under mpirun, got '$result'"
}

# compare_with_reference EXPECTED RANK_COUNT: runs ./model under mpirun and under gang, and ends the script.
compare_with_reference() {
	verify_reference "$1" "$2" ./model
	start_attached_job -n "$2" ./model
	compare_result "$1"
}

# verify_restore: saves a checkpoint of the job, which waits for the file `continue`, and kills the agent of its
# last rank. The job must restart and succeed. Ends the script.
verify_restore() {
	wait_for_line '^ready'
	require_gang checkpoint job
	crash_rank_host -1
	put_file job continue
	wait_for_job
	compare_values "the job's state" "succeeded ()" "$(describe_job job)"
}

find_mapping_conflict() { cat "$stderr_file" "$nodes_directory"/host-*/node.log | grep -ao 'conflicting use of a shared file mapping.*'; }
has_conflict_or_exited() { find_mapping_conflict || has_exited "$client_pid"; }

# verify_no_mapping_conflict EXPECTED: requires that the job prints the result EXPECTED, and ends the script. A job
# may hang after a conflict (see mapping-conflict-hangs), so the agents' logs are searched too.
verify_no_mapping_conflict() {
	poll_interval=0.5 wait_or_fail has_conflict_or_exited
	! find_mapping_conflict || report_failure "expected '$1', got $(find_mapping_conflict | head -n 1)"
	compare_result "$1"
}
