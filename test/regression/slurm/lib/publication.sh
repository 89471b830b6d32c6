# is_published JOB COMMAND...: runs COMMAND, and takes a checkpoint if that fails. On a slow machine, a job waits for minutes between its own.
is_published() { "${@:2}" || { run_gang checkpoint "$1" >/dev/null 2>&1; false; }; }
