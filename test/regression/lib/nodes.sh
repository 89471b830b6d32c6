# Nodes and their faults. create_cluster starts each node as a process of its own, from manager-1 and host-1 on, so that a script can
# give each one its own flags. The functions that take a node's name also work on a cluster of start_cluster.

export GANG_CONFIG=$nodes_directory/manager-1/client.yaml
# No load makes a host silent for this long. A script that waits for the detection of a silent host sets it before it starts a cluster.
failure_timeout=60s
# If it is empty, jobs do not wait for a suspected host: they restart at the failure timeout.
eviction_timeout=
manager_count=1 manager_flags=() agent_wrapper=()
declare -A node_pids=()

# list_failure_timeout_flags COMMAND: omits the flags that COMMAND lacks in a released binary.
list_failure_timeout_flags() {
	local usage
	usage=$("$GANG" "$1" --help)
	[[ $usage != *--failure-timeout* ]] || echo "--failure-timeout=$failure_timeout"
	[[ $usage != *--eviction-timeout* ]] || echo "--eviction-timeout=${eviction_timeout:-2s}"
}

list_manager_addresses() { seq -s, -f '127.0.1.%g:7400' "$manager_count"; }

# start_manager INDEX [FLAG...]
start_manager() {
	local name=manager-$1 peer_flags=() index
	if [ "$manager_count" -gt 1 ]; then
		for index in $(seq "$manager_count"); do peer_flags+=(--peers "manager-$index=127.0.1.$index:7401"); done
	fi
	"$GANG" manager --name "$name" --data-dir "$nodes_directory/$name" --listen "127.0.1.$1:7400" --peer-listen "127.0.1.$1:7401" \
		--metrics-listen "127.0.1.$1:7402" $(list_failure_timeout_flags manager) "${peer_flags[@]}" "${manager_flags[@]}" "${@:2}" >>"$log_directory/$name" 2>&1 9>&- &
	node_pids[$name]=$!
}

# start_agent INDEX [FLAG...]
start_agent() {
	local name=host-$1
	[ -e "$nodes_directory/token-$1" ] || require_gang token >"$nodes_directory/token-$1"
	(cd / && exec "${agent_wrapper[@]}" "$GANG" agent --name "$name" --data-dir "$nodes_directory/$name" --managers "$(list_manager_addresses)" \
		--join-token-file "$nodes_directory/token-$1" --listen "127.0.2.$1:7410" --stream-listen "127.0.2.$1:7411" \
		--shared-cpus --reserved-cpus "${reserved_cpu_count:-1}" --reserved-memory 2GiB --staging-memory 128MiB "${@:2}") >>"$log_directory/$name" 2>&1 9>&- &
	node_pids[$name]=$!
}

# create_managers [FLAG...]: follows "Setting up a cluster" in docs/operator-guide.md. The flags are those of manager-1.
create_managers() {
	local index
	start_manager 1 --init "$@"
	wait_or_fail test -s "$GANG_CONFIG"
	for index in $(seq 2 "$manager_count"); do
		install -d -m 700 "$nodes_directory/manager-$index"
		cp -a "$nodes_directory/manager-1/authority" "$nodes_directory/manager-$index/"
		start_manager "$index"
	done
	wait_or_fail run_gang hosts
}

# create_cluster HOST_COUNT
create_cluster() {
	local index
	create_managers
	for index in $(seq "$1"); do start_agent "$index"; done
	wait_for_hosts "$1"
}

# get_host HOST JQ_FILTER
get_host() { run_gang hosts --json | jq -r ".[] | select(.name == \"$1\") | $2"; }
get_host_state() { get_host "$1" .state; }
has_host_state() { [ "$(get_host_state "$1")" = "$2" ]; }
# list_hosts STATE
list_hosts() { run_gang hosts --json | jq -r "map(select(.state == \"$1\").name) | join(\" \")"; }
has_ready_hosts() { [ "$(run_gang hosts --json | jq 'map(select(.state == "ready")) | length')" = "$1" ]; }
wait_for_hosts() { wait_until has_ready_hosts "$1" || report_failure "expected $1 ready hosts, got: $(run_gang hosts --no-header 2>&1)"; }
wait_for_host_state() { wait_until has_host_state "$1" "$2" || report_failure "expected $1 in state $2, got $(get_host_state "$1")"; }
get_leader_name() { list_events leader_elected .message | tail -n 1 | grep -o 'manager-[0-9]'; }

# get_node_pid NAME: prints nothing if the node has exited, because another process can then have its ID.
get_node_pid() {
	local pid=${node_pids[$1]:-$(grep -so -m 1 '^[0-9]*' "$nodes_directory/$1/node.pid")}
	if grep -qsx "PPid:.$$" "/proc/$pid/status" || grep -aqsF "$nodes_directory/$1" "/proc/$pid/cmdline"; then echo "$pid"; fi
}

# allow_host_failures: the harness's faults call it. A script calls it for a fault of its own.
allow_host_failures() { touch "$log_directory/has-fault"; }

require_no_host_failure() {
	local messages
	[ ! -e "$log_directory/has-fault" ] && [ -s "$GANG_CONFIG" ] || return 0
	messages=$(list_events host_failed .message)
	[ -z "$messages" ] || report_failure "expected no host failure without an injected fault, got: $messages"
}

# signal_nodes SIGNAL NAME...
signal_nodes() {
	local name pids=
	allow_host_failures
	for name in "${@:2}"; do pids+=" $(get_node_pid "$name")"; done
	kill "-$1" $pids
}

pause_nodes() {
	local name
	signal_nodes STOP "$@" || report_failure "cannot pause $*"
	for name; do poll_interval=0.005 wait_or_fail is_stopped "$(get_node_pid "$name")"; done
}
resume_nodes() { signal_nodes CONT "$@"; }

# wait_for_kill PID: a killed agent's last threads can remain until its next start.
wait_for_kill() { poll_interval=0.01 wait_until 10 has_exited "$1"; }

# stop_node NAME [SIGNAL]: returns once the process has exited.
stop_node() {
	local pid=$(get_node_pid "$1") signal=${2:-TERM}
	signal_nodes "$signal" "$1"
	[ "$signal" = KILL ] || wait_until 30 has_exited "$pid" || kill -KILL "$pid"
	wait_for_kill "$pid"
	unset "node_pids[$1]"
}

# kill_nodes NAME...: kills running nodes at the same time.
kill_nodes() {
	local name pid pids=$(for name; do get_node_pid "$name"; done)
	signal_nodes KILL "$@" || report_failure "cannot kill $*"
	for pid in $pids; do wait_for_kill "$pid"; done
	for name; do unset "node_pids[$name]"; done
}

stop_all_nodes() {
	local name pid directory
	if is_local_cluster; then
		for name in $(ls "$nodes_directory"); do
			pid=$(get_node_pid "$name")
			[ -z "$pid" ] || kill -CONT "$pid" $(list_descendants "$pid")
		done
		stop_cluster
	fi
	for name in "${!node_pids[@]}"; do
		case $name in manager-*) signal_nodes KILL "$name" ;; *) signal_nodes TERM "$name"; resume_nodes "$name" ;; esac
	done
	for name in "${!node_pids[@]}"; do stop_node "$name"; done
	is_local_cluster || for directory in "$nodes_directory"/host-*; do [ ! -d "$directory/zones" ] || run_gang agent --data-dir "$directory" --clean-up; done
}

# mount_tmpfs DIRECTORY SIZE [MODE]
mount_tmpfs() { mkdir -p "$1" && mount -t tmpfs -o "size=$2,mode=${3:-700}" tmpfs "$1" || report_missing_prerequisite "cannot mount a tmpfs on $1"; }

# create_client_directory PATH: creates a directory that agents started earlier do not see, as on a login node's own disk.
create_client_directory() { mount_tmpfs "$1" 256m 1777; }

# get_store_entry_count JOB_ID: prints the number of hosts whose store has data of the job.
get_store_entry_count() { find "$nodes_directory"/host-*/store/jobs -mindepth 1 -maxdepth 1 -name "*$1*" | wc -l; }
get_store_mebibytes() { du -sm "$nodes_directory/$1/store/jobs" 2>/dev/null | cut -f1; }
