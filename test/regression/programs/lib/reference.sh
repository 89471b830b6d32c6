# Comparisons of a job with a run under mpirun. The job directory starts with the files of the script's directory.

rank_count=2
find "$case_directory" -mindepth 1 -maxdepth 1 ! -name check -exec cp -a {} "$job_directory" \;

# run_reference COMMAND...: runs COMMAND under mpirun in a copy of the job directory that has the file CONTINUE.
run_reference() {
	copy_job_directory
	touch "$reference_directory/CONTINUE"
	(cd "$reference_directory" && run_mpirun -n "$rank_count" "$@" >"$work_directory/expected.stdout") || report_failure "expected exit code 0 from mpirun, got $?"
}

start_ranks() { start_attached_job -n "$rank_count" "$@"; }
wait_until_ready() { wait_for_line '^ready$' "$rank_count"; }
continue_job() { put_file job CONTINUE; }

# compare_results: compares the exit code, the sorted standard output and the files with those of mpirun.
compare_results() {
	wait_for_success
	local expected=$(grep -av '^ready$' "$work_directory/expected.stdout" | sort) actual=$(grep -av '^ready$' "$stdout_file" | sort)
	local file_difference=$(diff -rq --no-dereference -x CONTINUE "$reference_directory" "$job_directory")
	compare_values "the output of mpirun, and the differences from its files" "$expected; " "$actual; $file_difference"
}
