# A cluster of `gang up`, whose nodes are named from manager-0 and host-0 on.

# A command prefix for `gang up`, whose namespaces and cgroups the nodes inherit.
cluster_wrapper=()

is_local_cluster() { [ -e "$nodes_directory/cluster.json" ]; }

# start_cluster [FLAG...]: the flags are those of `gang up`. Without any, it also starts the stopped nodes of the existing cluster.
start_cluster() {
	GANG_CONFIG=$nodes_directory/client.yaml
	"${cluster_wrapper[@]}" timeout -k 2 "$default_timeout_seconds" "$GANG" up --data-dir "$nodes_directory" $(list_failure_timeout_flags up) "$@" 9>&- ||
		report_failure "gang up exited with $?: $(get_last_output)"
}

stop_cluster() {
	allow_host_failures
	run_gang down --data-dir "$nodes_directory"
}

# resume_local_node DIRECTORY: another process can have the ID in the file of a node that has exited.
resume_local_node() {
	local pid=$(get_node_pid "$(basename "$1")")
	! grep -aqsF "$1" "/proc/$pid/cmdline" || kill -CONT "$pid" $(list_descendants "$pid")
}
