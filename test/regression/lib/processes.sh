# Commands, waits and processes.

# It only bounds waits that end with an event, so it is far above their duration on a loaded machine.
default_timeout_seconds=120
# Process IDs that the clean-up kills, besides the script's background jobs.
background_pids=

run_gang() { timeout -k 2 "${command_timeout:-$default_timeout_seconds}" "$GANG" "$@" 9>&-; }
require_gang() { run_gang "$@" || report_failure "gang $* exited with $?: $(get_last_output)"; }

# wait_until [TIMEOUT_SECONDS] COMMAND...: returns 1 if COMMAND has not succeeded by then.
wait_until() {
	local deadline=$((SECONDS + default_timeout_seconds))
	if [[ $1 =~ ^[0-9]+$ ]]; then deadline=$((SECONDS + $1)); shift; fi
	until "$@"; do
		[ $SECONDS -lt $deadline ] || return 1
		sleep "${poll_interval:-0.1}"
	done
}

# wait_or_fail [TIMEOUT_SECONDS] COMMAND...
wait_or_fail() { wait_until "$@" || report_failure "timeout in the wait for: $*"; }

has_exited() { ! grep -qs '^State:.[^ZX]' /proc/"$1"/task/*/status; }
is_stopped() { ! grep -qs '^State:.[^TZ]' /proc/"$1"/task/*/status; }

list_descendants() {
	local pid
	for pid in $(cat /proc/"$1"/task/*/children 2>/dev/null); do echo "$pid"; list_descendants "$pid"; done
}

kill_background_processes() {
	local pid
	for pid in $(jobs -p) $background_pids; do kill -KILL -- "$pid" $(list_descendants "$pid"); done 2>/dev/null
}
