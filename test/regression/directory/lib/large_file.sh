# verify_large_open_file STEP...: a job opens a file of 33 MiB in a live base. The steps `checkpoint` and `replace` follow in the given order,
# and then a crash of its host. It must read the old file. CONTROL=1 uses 1 MiB. Ends the script.
verify_large_open_file() {
	local step
	mkdir ../shared
	echo old >../shared/grid
	truncate -s "$(is_control && echo 1M || echo 33M)" ../shared/grid
	create_cluster 3
	start_job job --write ../shared -- sh -c "exec 3<../shared/grid; echo opened; $(format_gate_wait finish)"'; read -r line <&3; echo result: $line'
	wait_for_log_line job opened
	for step; do
		case $step in
		checkpoint) require_gang checkpoint job ;;
		replace) echo new >../shared/next && mv ../shared/next ../shared/grid ;;
		esac
	done
	kill_nodes "$(get_status job '.ranks[0].host')"
	open_gate finish
	wait_or_fail has_ended job
	compare_values "the job's state and result" "succeeded () old" "$(describe_job job) $(run_gang logs job | join_results)"
}
