# A job whose result shows whether it was rolled back.

# start_job_with_unsaved_state RANK_COUNT: once the job has a checkpoint, each rank reads a value that is then changed,
# and keeps it in its memory, its /tmp and the job directory. A replay would read the new value.
start_job_with_unsaved_state() {
	echo original >"$GATE_DIRECTORY/value"
	start_job model -n "$1" -- bash -c "ballast=\$(seq 300000); echo saved >early.\$PMI_RANK; echo ready; $(format_gate_wait read)
		value=\$(cat $GATE_DIRECTORY/value); echo \$value | tee /tmp/value late.\$PMI_RANK; $(format_gate_wait end)
		[ \"\$ballast\" = \"\$(seq 300000)\" ] && echo result: \$value \$(cat /tmp/value late.\$PMI_RANK early.\$PMI_RANK)"
	wait_for_log_line model ready "$1"
	require_gang checkpoint model
	open_gate read
	wait_for_log_line model original "$1"
	echo replayed >"$GATE_DIRECTORY/value"
}

# get_peer_host: prints the host of a rank that is not the coordinator's.
get_peer_host() { get_status model '([.ranks[].host] - [.coordinator])[0]'; }

# require_unsaved_state RANK_COUNT: ends the job and the script.
require_unsaved_state() {
	open_gate end
	compare_values "the result" "exit code 0, $(yes 'original original original saved' | head -n "$1" | paste -sd ';')" "$(get_job_result model)"
}
