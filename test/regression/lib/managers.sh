# Backups and disks of the managers of create_cluster.

list_manager_names() { seq -f manager-%g "$manager_count"; }
kill_managers() { local name; for name in $(list_manager_names); do [ -z "${node_pids[$name]:-}" ] || stop_node "$name" KILL; done; }
start_managers() { local index; for index in $(seq "$manager_count"); do start_manager "$index"; done; }
take_backup() { require_gang backup "$nodes_directory/backup"; }

# restore_managers: steps 1 and 2 of "Backup and restore" in docs/operator-guide.md.
restore_managers() {
	local name
	kill_managers
	for name in $(list_manager_names); do
		mv "$nodes_directory/$name" "$nodes_directory/$name.original"
		require_gang restore "$nodes_directory/backup" --data-dir "$nodes_directory/$name"
	done
	start_managers
	poll_interval=0.01 wait_or_fail test -s "$GANG_CONFIG"
}

# copy_manager_disks SUFFIX: copies every manager's data directory as of one moment, like a snapshot of their volumes.
copy_manager_disks() {
	local name
	pause_nodes $(list_manager_names)
	for name in $(list_manager_names); do cp -a --sparse=always "$nodes_directory/$name" "$nodes_directory/$name.$1"; done
	resume_nodes $(list_manager_names)
}

# swap_manager_disks KEPT_SUFFIX USED_SUFFIX: replaces the data directories of the stopped managers.
swap_manager_disks() {
	local name directory
	for name in $(list_manager_names); do
		directory=$nodes_directory/$name
		mv "$directory" "$directory.$1" && mv "$directory.$2" "$directory" || report_failure "cannot swap $directory"
	done
}
