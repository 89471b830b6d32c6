# A machine with little memory, and alice's input of many files.

# start_cluster_on_small_machine: starts 4 hosts in a memory cgroup of 1.5 GiB.
start_cluster_on_small_machine() {
	local limit_file=memory.max
	cgroup=/sys/fs/cgroup/guards-$$ events_file=memory.events
	if [ -d /sys/fs/cgroup/memory ]; then
		cgroup=/sys/fs/cgroup/memory$(sed -n 's/^[0-9]*:memory://p' /proc/self/cgroup)/guards-$$ limit_file=memory.limit_in_bytes events_file=memory.oom_control
	fi
	last_clean_up='find "$cgroup" -depth -type d -exec rmdir {} +'
	mkdir "$cgroup" && echo 1536M >"$cgroup/$limit_file" || report_missing_prerequisite "cannot create a memory cgroup"
	cluster_wrapper=(sh -c 'echo $$ >"$0/cgroup.procs" && exec "$@"' "$cgroup")
	start_cluster --hosts 4 --reserved-memory 64M --staging-memory 16M
}

# create_large_input: enters alice's directory, and creates 20,000 empty files in `input`.
create_large_input() {
	add_user alice 2001
	cd "$work_directory/alice" && run_as alice sh -c 'mkdir input && cd input && seq -f station-%g.csv 20000 | xargs touch'
}

count_down_hosts() { run_gang hosts --json | jq 'map(select(.state == "down")) | length'; }

describe_agent_memory() {
	local pid peak_mebibytes=()
	for pid in $(run_gang hosts --json | jq '.[].agent_pid'); do peak_mebibytes+=("$(awk '$1 == "VmHWM:" {print int($2 / 1024)}' "/proc/$pid/status" 2>/dev/null)"); done
	echo "$(find "$cgroup" -name $events_file -exec cat {} + | awk '$1 == "oom_kill" {count += $2} END {print count}') OOM kills, agents' peaks of ${peak_mebibytes[*]} MiB"
}
