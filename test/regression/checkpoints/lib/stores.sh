# Functions of the scripts about checkpoints.

# mount_store HOST SIZE: gives the store of HOST its own file system. It precedes start_cluster.
mount_store() {
	mkdir -m 700 "$nodes_directory/$1"
	mount_tmpfs "$nodes_directory/$1/store" "$2"
}

# compile_mpi_model [SOURCE_PATH]
compile_mpi_model() { compile_program mpicc.mpich -O2 -o model "${1:-$area_library_directory/model.c}"; }

# start_saved_job [FLAG...] -- COMMAND...: returns once the job "job" has its first checkpoint.
start_saved_job() {
	start_job job "$@"
	wait_for_checkpoint job
}

list_store_sizes() { local host; for host in $hosts; do printf '%s=%s ' "$host" "$(get_store_mebibytes "$host")"; done; }
