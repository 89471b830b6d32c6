# Pauses of a process in the middle of a transfer. A CONDITION is a command for sh.

# schedule_pause PATH CONDITION TARGET...: see pause_at_event.py. wait_for_pause returns once the targets have stopped.
schedule_pause() {
	rm -f "$log_directory/is-watching"
	python3 "$library_directory/pause_at_event.py" "$1" "$2" "$log_directory/is-watching" "${@:3}" 9>&- &
	watcher_pid=$!
	wait_or_fail test -e "$log_directory/is-watching"
}
wait_for_pause() { poll_interval=0.01 wait_until has_exited "$watcher_pid" && wait "$watcher_pid" || report_failure "the transfer did not reach the condition of its pause"; }

# start_paused_reader PATH BYTE_COUNT ARGUMENT...: starts gang, and stops it in a read of PATH once it has read BYTE_COUNT bytes. Sets client_pid.
start_paused_reader() {
	(kill -STOP $BASHPID; exec "$GANG" "${@:3}") 9>&- &
	client_pid=$!
	wait_or_fail is_stopped $client_pid
	schedule_pause "$1" "ls -l /proc/$client_pid/fd | grep -qF '$(realpath "$1")' &&
		awk '/^rchar/ { exit \$2 < $2 }' /proc/$client_pid/io" $client_pid
	wait_for_pause
}

# schedule_writer_pause DIRECTORY CONDITION: stops the host that writes an output to DIRECTORY. Each agent must lead a process group.
schedule_writer_pause() {
	allow_host_failures
	agent_groups=$(run_gang hosts --json | jq -r '-.[].agent_pid')
	schedule_pause "$1" "$2" $agent_groups
}

# wait_for_writer_pause: sets writer_pid, and writer_group to the argument of kill for that process and its agent. The other agents continue.
wait_for_writer_pause() {
	local group pid
	wait_for_pause
	writer_group=
	for group in $agent_groups; do
		if [ -z "$writer_group" ] && pid=$(pgrep -o -g "${group#-}" -f ^gang-output-writer); then writer_group=$group writer_pid=$pid; else kill -CONT -- "$group"; fi
	done
	[ -n "$writer_group" ] || report_failure "no agent has an output writer"
}
