package slurm

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/host/mpienv"
	"github.com/gang-cluster/gang/internal/host/step/launcher"
)

// scriptLauncher is the program of a job of sbatch. Its standard input is the script. Its arguments are an open mode for
// each log, the paths of the three streams, and the script's arguments. The logs are ordinary files of the job, so they roll back with it.
// A `w` after the modes makes it wait up to 30 s for createLogDirectories.
//
// It runs in `bash -p`, which reads no start-up file and, unlike dash, passes exported functions such as `module` on.
// Its variables have a prefix, because an assignment would change an exported variable of the same name.
const scriptLauncher = `set -e
gang_directory=$(command -p mktemp -d /tmp/slurm-job.XXXXXX)
command -p cat >"$gang_directory/slurm_script"
command -p chmod 700 "$gang_directory/slurm_script"
gang_poll_count=0
for gang_log in "$3" "$4"; do
	while [ "${1:2}" = w ] && [ ! -d "${gang_log%/*}/" ] && ((gang_poll_count++ < 300)); do command -p sleep 0.1; done
	[ -d "${gang_log%/*}/" ] || command -p mkdir -p "${gang_log%/*}"
done
[ "${1:0:1}" = a ] || : >"$3"
[ "${1:1:1}" = a ] || : >"$4"
exec >>"$3"
if [ "$4" = "$3" ]; then exec 2>&1; else exec 2>>"$4"; fi
exec <"$2" "$gang_directory/slurm_script" "${@:5}"`

// allocationVariables matches the entries that describe the job or the step in which sbatch runs, if any.
var allocationVariables = regexp.MustCompile(`^SLURM_((JOB|ARRAY_|STEP|SUBMIT_|NODE|TASK|NTASKS|CPUS_|MEM_PER_|SRUN_COMM_|TOPOLOGY_|HET_|PMI|CPU_BIND_)\w*|` +
	`NPROCS|NNODES|PROCID|LOCALID|GTIDS|RESTART_COUNT|CLUSTER_NAME|OPEN_MODE|LAUNCH_NODE_IPADDR|PRIO_PROCESS|UMASK)=`)

// loginTimeout bounds the user's login scripts.
const loginTimeout = 30 * time.Second

// batchScript is a script as it was when sbatch read it.
type batchScript struct {
	text string
	// path is "" for standard input and --wrap.
	path, defaultName string
	arguments         []string
}

// buildSpec returns what all tasks of the request share. completeSpec adds the rest.
func (s *Session) buildSpec(ctx context.Context, r *batchRequest, script batchScript) (*gangpb.JobSpec, error) {
	submitter, job := s.Submitter, *r.job
	var err error
	if submitter.Environment, job.Environment, err = s.selectEnvironment(ctx, r.getExport()); err != nil {
		return nil, fmt.Errorf("--export: %w", err)
	}
	submitter.Environment = mpienv.RemoveDefaultThreadCount(submitter.Environment, int(job.CPUsPerRank))
	job.Name = cmp.Or(r.getValue("job-name"), script.defaultName)
	job.InputDirectory = cmp.Or(r.getValue("chdir"), ".")
	job.OutputDirectory, job.Programs = job.InputDirectory, []config.Program{{Command: []string{"/bin/bash"}}}
	slurm := &gangpb.SlurmJob{
		Partition: r.getValue("partition"), Account: r.getValue("account"), Comment: r.getValue("comment"),
		Command: script.path, IsSingleton: r.isSingleton, IsHeld: r.has("hold"),
	}
	lastRequeueOption, _ := r.findLast("requeue", "no-requeue")
	slurm.NoRequeue = lastRequeueOption == "no-requeue"
	for _, name := range slices.Sorted(maps.Keys(r.variables)) {
		job.Environment = append(job.Environment, name+"="+r.variables[name])
	}
	job.Environment = append(job.Environment, s.listJobVariables(r, job.Name, slurm)...)
	spec, err := submitter.BuildMPISpec(&job)
	if err != nil {
		return nil, err
	}
	spec.Slurm, spec.ForwardStdin, spec.PublishedPaths = slurm, true, []string{"/"}
	spec.OutputDirectory, spec.HasLiveWorkingDirectory = spec.GetWorkingDirectory(), true
	for _, root := range spec.GetRoots() {
		root.HasLiveBase = true
	}
	if warning := spec.GetWarningSignal(); warning != nil && warning.GetTarget() == gangpb.SignalTarget_SIGNAL_TARGET_ALL {
		warning.Target = gangpb.SignalTarget_SIGNAL_TARGET_STEPS
	}
	return spec, nil
}

func (s *Session) listJobVariables(r *batchRequest, jobName string, slurm *gangpb.SlurmJob) []string {
	hostName, _ := os.Hostname() // The variable is only informative.
	variables := []string{
		"SLURM_JOB_NAME=" + jobName, "SLURM_SUBMIT_DIR=" + s.Submitter.WorkingDirectory, "SLURM_SUBMIT_HOST=" + hostName,
		"SLURM_JOB_PARTITION=" + cmp.Or(slurm.GetPartition(), defaultPartition), "SLURM_CLUSTER_NAME=" + clusterName,
		"SLURM_JOB_USER=" + s.getOwnUserName(), fmt.Sprint("SLURM_JOB_UID=", os.Getuid()), fmt.Sprint("SLURM_JOB_GID=", os.Getgid()),
		"SLURM_JOB_QOS=" + cmp.Or(r.getValue("qos"), "normal"),
	}
	if r.getValue("dependency") != "" {
		variables = append(variables, "SLURM_JOB_DEPENDENCY="+r.getValue("dependency"))
	}
	if account := slurm.GetAccount(); account != "" {
		variables = append(variables, "SLURM_JOB_ACCOUNT="+account)
	}
	if indexes := r.array.indexes; len(indexes) > 0 {
		variables = append(variables, fmt.Sprint("SLURM_ARRAY_TASK_COUNT=", len(indexes)), fmt.Sprint("SLURM_ARRAY_TASK_STEP=", r.array.step),
			fmt.Sprint("SLURM_ARRAY_TASK_MIN=", indexes[0]), fmt.Sprint("SLURM_ARRAY_TASK_MAX=", indexes[len(indexes)-1]))
	}
	return variables
}

// completeSpec returns the spec of one task, or of the only job if array is nil.
func (s *Session) completeSpec(common *gangpb.JobSpec, r *batchRequest, script batchScript, array *gangpb.ArrayTask) *gangpb.JobSpec {
	spec := proto.CloneOf(common)
	values, defaultOutput := patternValues{jobName: spec.GetName(), userName: s.getOwnUserName(), arrayIndex: noArrayIndex}, "slurm-%j.out"
	if array != nil {
		spec.Slurm.Array, values.arrayIndex, defaultOutput = array, array.GetIndex(), "slurm-%A_%a.out"
		spec.Environment = append(spec.Environment, fmt.Sprint("SLURM_ARRAY_TASK_ID=", array.GetIndex()))
	}
	resolve := func(pattern string) string {
		if strings.EqualFold(pattern, "none") {
			return os.DevNull
		}
		if pattern = expandFilename(pattern, values); !filepath.IsAbs(pattern) {
			pattern = escapePercent(spec.GetWorkingDirectory()) + "/" + pattern
		}
		return pattern
	}
	output := cmp.Or(r.getValue("output"), defaultOutput)
	logs := []string{resolve(output), resolve(cmp.Or(r.getValue("error"), output))}
	modes := ""
	for index, log := range logs {
		if log != os.DevNull {
			logs[index] = addLog(spec, log)
		}
		if slices.Contains(r.sharedLogs, logs[index]) {
			modes += "a"
		} else {
			modes += cmp.Or(r.variables[openModeVariable], "t")
		}
	}
	if r.createsLogDirectories {
		modes += "w"
	}
	program := spec.GetPrograms()[0]
	program.Arguments = []string{"bash", "-p", "-c", escapePercent(scriptLauncher), "sbatch", modes, resolve(cmp.Or(r.getValue("input"), os.DevNull))}
	program.Arguments = append(program.Arguments, logs...)
	for _, argument := range script.arguments {
		program.Arguments = append(program.Arguments, escapePercent(argument))
	}
	return spec
}

// addLog makes the log with this absolute pattern a published file of some root, and returns its pattern without symbolic links.
func addLog(spec *gangpb.JobSpec, pattern string) string {
	directory, rest := "/", pattern
	// A directory whose name has a job's number does not exist yet.
	for end := strings.LastIndex(pattern, "/"); end > 0; end = strings.LastIndex(pattern[:end], "/") {
		name := gangpb.ExpandJobNumbers(pattern[:end], 0, 0)
		if resolved, err := filepath.EvalSymlinks(name); err == nil && escapePercent(name) == pattern[:end] {
			directory, rest = resolved, pattern[end:]
			break
		}
	}
	pattern = filepath.Join(escapePercent(directory), rest)
	if !slices.Contains(spec.GetPublishedLogs(), pattern) {
		spec.PublishedLogs = append(spec.PublishedLogs, pattern)
	}
	isInRoot := slices.ContainsFunc(spec.GetRoots(), func(root *gangpb.Root) bool { return pathname.IsWithin(directory, root.GetPath()) })
	if !isInRoot && !pathname.IsWithin(directory, spec.GetWorkingDirectory()) {
		spec.Roots = append(spec.Roots, &gangpb.Root{Path: directory, HasLiveBase: true})
	}
	return pattern
}

// getExport returns the value of --export. An empty one exports nothing.
func (r *batchRequest) getExport() string {
	if !r.has("export") {
		return "ALL"
	}
	return r.getValue("export")
}

// selectEnvironment returns, for a value of --export, the environment that the job inherits, and the variables that it is given besides.
func (s *Session) selectEnvironment(ctx context.Context, export string) (inherited, requested []string, err error) {
	own := slices.DeleteFunc(slices.Clone(s.Submitter.Environment), allocationVariables.MatchString)
	// As in Slurm, its settings pass whatever export says.
	requested = slices.DeleteFunc(slices.Clone(own), func(entry string) bool { return !strings.HasPrefix(entry, "SLURM_") })
	items, variables := launcher.SplitExport(export), parseVariables(own)
	mode := ""
	if index := slices.IndexFunc(items, func(item string) bool { return slices.Contains([]string{"ALL", "NONE", "NIL"}, strings.ToUpper(item)) }); index >= 0 {
		mode = strings.ToUpper(items[index])
		if items = slices.Delete(items, index, index+1); mode != "ALL" && len(items) > 0 {
			return nil, nil, fmt.Errorf("%s takes no variables", mode)
		}
	}
	for _, item := range items {
		name, _, hasValue := strings.Cut(item, "=")
		if value, isSet := variables[name]; hasValue {
			requested = append(requested, item)
		} else if isSet {
			requested = append(requested, name+"="+value)
		}
	}
	// The steps of the job select their variables in the same way. With ALL, the job has the given ones already.
	if export != "ALL" {
		requested = append(requested, "SLURM_EXPORT_ENV="+cmp.Or(mode, export, "NONE"))
	}
	switch mode {
	case "ALL":
		return own, requested, nil
	case "NIL":
	default:
		inherited, err = readLoginEnvironment(ctx, variables)
	}
	if path, isSet := variables[config.ClientPathVariable]; isSet {
		// The job does not get the variable, but the file is hidden from it.
		inherited = append(inherited, config.ClientPathVariable+"="+path)
	}
	return inherited, requested, err
}

// readLoginEnvironment returns the variables of a new login shell of the caller, whose own are given.
func readLoginEnvironment(ctx context.Context, variables map[string]string) ([]string, error) {
	const marker = "\x00environment\x00"
	ctx, cancel := context.WithTimeout(ctx, loginTimeout)
	defer cancel()
	shell := exec.CommandContext(ctx, cmp.Or(variables["SHELL"], "/bin/sh"), "-c", `/usr/bin/printf '\0environment\0'; /usr/bin/env -0`)
	// A leading dash selects a login shell, also in shells that do not combine -l and -c.
	shell.Args[0], shell.Env, shell.WaitDelay = "-"+filepath.Base(shell.Path), []string{"PATH=/usr/local/bin:/usr/bin:/bin"}, time.Second
	for _, name := range []string{"HOME", "USER", "LOGNAME", "SHELL"} {
		if value, isSet := variables[name]; isSet {
			shell.Env = append(shell.Env, name+"="+value)
		}
	}
	output, _ := shell.Output() // A login script may fail, or leave a process that holds the pipe.
	_, entries, hasMarker := bytes.Cut(output, []byte(marker))
	if !hasMarker {
		return nil, fmt.Errorf("the login shell %s printed no environment (%v)", shell.Path, shell.ProcessState)
	}
	return strings.FieldsFunc(string(entries), func(character rune) bool { return character == 0 }), nil
}
