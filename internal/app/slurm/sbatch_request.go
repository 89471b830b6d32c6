package slurm

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/gang-cluster/gang/internal/base/config"
)

var sbatchOptions = newOptionTable(optionApplied, `A|account= a|array= b|begin= D|chdir|workdir= comment= C|constraint= c|cpus-per-task= deadline= d|dependency=
	e|error= export= h|help H|hold ignore-pbs i|input= J|job-name= mem= mem-per-cpu= N|nodes= n|ntasks= ntasks-per-node|tasks-per-node= open-mode=
	o|output= parsable p|partition= Q|quiet requeue? no-requeue signal= test-only t|time= W|wait wrap= checkpoint-interval= write=
	sockets-per-node= cores-per-socket= threads-per-core= B|extra-node-info=`).join(
	newOptionTable(optionIgnored, `acctg-freq= batch= cluster-constraint= M|clusters|cluster= contiguous S|core-spec=
		cpu-freq= delay-boot= m|distribution= x|exclude= exclusive? extra= get-user-env? gres= gres-flags= hint= kill-on-invalid-dep=
		L|licenses= mail-type= mail-user= mcs-label= mem-bind= network= nice? k|no-kill? ntasks-per-core= ntasks-per-socket= oom-kill-step?
		O|overcommit s|oversubscribe prefer= priority= profile= propagate? q|qos= reservation= spread-job switches=
		thread-spec= time-min= tmp= use-min-nodes v|verbose wait-all-nodes= wckey=`),
	refusedResourceOptions,
)

var refusedResourceOptions = newRefusedOptions("jobs have no GPUs", "G|gpus= gpus-per-node= gpus-per-socket= gpus-per-task= gpu-bind= gpu-freq= cpus-per-gpu= mem-per-gpu= ntasks-per-gpu=").join(
	newRefusedOptions("request CPUs with --cpus-per-task", "mincpus= tres-per-task= tres-bind="),
	newRefusedOptions("gang chooses the hosts, and moves tasks between them", "w|nodelist= F|nodefile= reboot"),
	newRefusedOptions("jobs run on the host's files", "container= container-id= bb= bbf="),
	newRefusedOptions("a job runs as the user of its credentials", "uid= gid="),
	newRefusedOptions("use --export", "export-file="),
)

// sbatchVariables maps the variables that override a script's directives to their options.
var sbatchVariables = map[string]string{
	"SBATCH_ACCOUNT": "account", "SBATCH_ARRAY_INX": "array", "SBATCH_CONSTRAINT": "constraint", "SBATCH_ERROR": "error", "SBATCH_EXPORT": "export", "SBATCH_IGNORE_PBS": "ignore-pbs",
	"SBATCH_INPUT": "input", "SBATCH_JOB_NAME": "job-name", "SBATCH_MEM_PER_CPU": "mem-per-cpu", "SBATCH_MEM_PER_NODE": "mem",
	"SBATCH_OPEN_MODE": "open-mode", "SBATCH_OUTPUT": "output", "SBATCH_PARTITION": "partition", "SBATCH_SIGNAL": "signal",
	"SBATCH_TIMELIMIT": "time", "SBATCH_WAIT": "wait", "SBATCH_GRES": "gres", "SBATCH_GPUS": "gpus", "SBATCH_GPUS_PER_NODE": "gpus-per-node",
	"SBATCH_GPUS_PER_TASK": "gpus-per-task", "SBATCH_CONTAINER": "container", "SBATCH_CHECKPOINT_INTERVAL": "checkpoint-interval",
	"SBATCH_REQUEUE": "requeue", "SBATCH_NO_REQUEUE": "no-requeue",
}

// openModeVariable is "a" or "t", if the option is given.
const openModeVariable = "SLURM_OPEN_MODE"

// signalCheckPeriod is how often Slurm tests whether a warning signal is due. A longer lead time than the time limit has that delay there.
const signalCheckPeriod = 30 * time.Second

// batchRequest is the checked options of sbatch.
type batchRequest struct {
	commandLine
	// job has the resources and limits.
	job *config.Job
	// array has no indexes unless the job is an array.
	array        taskArray
	dependencies []dependency
	isSingleton  bool
	// sharedLogs has the patterns of the logs that sbatch has created, and that no job truncates.
	sharedLogs []string
	// createsLogDirectories is set if sbatch creates the directories of the logs, instead of the job.
	createsLogDirectories bool
	// variables has the variables that follow from the options.
	variables map[string]string
}

// parseOption passes the last value of the option to parse, if it is set.
func (l commandLine) parseOption(name string, parse func(text string) error) error {
	if !l.has(name) {
		return nil
	}
	if err := parse(l.getValue(name)); err != nil {
		return fmt.Errorf("--%s: %w", name, err)
	}
	return nil
}

func newBatchRequest(line commandLine, now time.Time) (*batchRequest, error) {
	r := &batchRequest{commandLine: line, job: config.NewJob(), variables: map[string]string{}}
	r.job.RunsOnce, r.job.WrittenPaths = true, line.listValues("write")
	r.job.Constraint = line.getValue("constraint")
	parseTime := func(target *config.Time) func(string) error {
		return func(text string) error {
			parsed, err := config.ParseTime(text, now, true)
			*target = config.Time(parsed)
			return err
		}
	}
	err := cmp.Or(
		r.parseTasks(), r.parseMemory(),
		r.parseOption("time", func(text string) error {
			limit, err := parseTimeLimit(text)
			r.job.TimeLimit = config.Duration(limit)
			return err
		}),
		r.parseOption("signal", r.parseSignal),
		r.parseOption("begin", parseTime(&r.job.BeginTime)), r.parseOption("deadline", parseTime(&r.job.Deadline)),
		r.parseOption("checkpoint-interval", r.job.CheckpointInterval.Set),
		r.parseOption("open-mode", func(text string) error {
			if text == "" || !strings.HasPrefix("append", strings.ToLower(text)) && !strings.HasPrefix("truncate", strings.ToLower(text)) {
				return fmt.Errorf("%q is not append or truncate", text)
			}
			r.variables[openModeVariable] = strings.ToLower(text[:1])
			return nil
		}),
		r.parseOption("gres", func(text string) error {
			if text != "" && !strings.EqualFold(text, "none") {
				return fmt.Errorf("%q is not supported: jobs have no GPUs or other generic resources", text)
			}
			return nil
		}),
		r.parseOption("array", func(text string) (err error) {
			r.array, err = parseArray(text)
			return err
		}),
		r.parseOption("dependency", func(text string) (err error) {
			r.dependencies, r.isSingleton, err = parseDependencies(text)
			return err
		}),
	)
	return r, err
}

// parseTasks makes each task a slot, and each node a VM.
func (r *batchRequest) parseTasks() error {
	var taskCount, minNodeCount, maxNodeCount, tasksPerNode config.Count
	err := cmp.Or(
		r.parseOption("ntasks", taskCount.Set), r.parseOption("ntasks-per-node", tasksPerNode.Set), r.parseOption("cpus-per-task", r.job.CPUsPerRank.Set),
		r.parseOption("nodes", func(text string) error {
			minText, maxText, isRange := strings.Cut(text, "-")
			if !isRange {
				maxText = minText
			}
			if cmp.Or(minNodeCount.Set(minText), maxNodeCount.Set(maxText)) != nil || minNodeCount > maxNodeCount {
				return fmt.Errorf("%q is not a count or a range such as 2-4", text)
			}
			return nil
		}),
	)
	if err != nil {
		return err
	}
	if r.has("ntasks-per-node") {
		r.variables["SLURM_NTASKS_PER_NODE"] = tasksPerNode.String()
	}
	if r.has("cpus-per-task") {
		r.variables["SLURM_CPUS_PER_TASK"] = r.job.CPUsPerRank.String()
	}
	if taskCount == 0 && tasksPerNode == 0 && !r.has("cpus-per-task") {
		if tasksPerNode, err = r.countNodeThreads(); err != nil {
			return err
		}
	}
	taskCount = cmp.Or(taskCount, max(minNodeCount, 1)*max(tasksPerNode, 1))
	if tasksPerNode > 0 && maxNodeCount > 0 && taskCount > tasksPerNode*maxNodeCount {
		return fmt.Errorf("--ntasks %d exceeds --nodes %d with --ntasks-per-node %d", taskCount, maxNodeCount, tasksPerNode)
	}
	if taskCount > 1<<30 {
		return fmt.Errorf("the job has %d tasks, above the limit", taskCount)
	}
	// With --ntasks, --ntasks-per-node is only a maximum.
	vmSize := min(max(tasksPerNode, 1), taskCount)
	if minNodeCount > 0 {
		if vmSize, err = selectNodeSize(taskCount, minNodeCount, maxNodeCount, tasksPerNode); err != nil {
			return err
		}
	}
	r.job.RankCount, r.job.RanksPerVM = taskCount, vmSize
	return nil
}

// countNodeThreads returns the product of the requested sockets, cores and threads, or 0 if that is 1. Without another count, each is a task.
func (r *batchRequest) countNodeThreads() (config.Count, error) {
	product, parts := config.Count(1), strings.Split(r.getValue("extra-node-info")+"::", ":")
	for index, name := range []string{"sockets-per-node", "cores-per-socket", "threads-per-core"} {
		// A range counts with its minimum.
		text, _, _ := strings.Cut(cmp.Or(r.getValue(name), parts[index]), "-")
		count := config.Count(1)
		if text != "" && text != "*" && (count.Set(text) != nil || count > 1<<10) {
			return 0, fmt.Errorf("--%s or --extra-node-info: %q is not a count of at most %d", name, text, 1<<10)
		}
		product *= count
	}
	if product == 1 {
		return 0, nil
	}
	return product, nil
}

// selectNodeSize returns the tasks of each node but the last, such that the number of nodes is in the range. tasksPerNode may be 0.
func selectNodeSize(taskCount, minNodeCount, maxNodeCount, tasksPerNode config.Count) (config.Count, error) {
	divideTasks := func(divisor config.Count) config.Count { return (taskCount + divisor - 1) / divisor }
	size := divideTasks(maxNodeCount)
	if tasksPerNode > 0 {
		size = min(divideTasks(minNodeCount), tasksPerNode)
	}
	fewerCount := divideTasks(size)
	for size > 1 && divideTasks(size) < minNodeCount {
		size--
	}
	if moreCount := divideTasks(size); moreCount > maxNodeCount {
		return 0, fmt.Errorf("--ntasks %d does not fit --nodes %d, because all nodes but the last have the same number of tasks; use --nodes %d or %d", taskCount, minNodeCount, fewerCount, moreCount)
	}
	return size, nil
}

// parseMemory takes the last of --mem and --mem-per-cpu. The default is that of `gang run`, for each CPU.
func (r *batchRequest) parseMemory() error {
	name, text := r.findLast("mem", "mem-per-cpu")
	size := r.job.MemoryPerRank
	if name != "" {
		var err error
		if size, err = parseMemory(text); err != nil {
			return fmt.Errorf("--%s: %w", name, err)
		}
		r.variables[map[string]string{"mem": "SLURM_MEM_PER_NODE", "mem-per-cpu": "SLURM_MEM_PER_CPU"}[name]] = fmt.Sprint(uint64((size + 1<<20 - 1) >> 20))
	}
	if cpuCount := config.Size(r.job.CPUsPerRank); name == "mem" {
		r.job.MemoryPerRank = max(size/config.Size(r.job.RanksPerVM), 1)
	} else if r.job.MemoryPerRank = size * cpuCount; r.job.MemoryPerRank/cpuCount != size {
		return errors.New("--mem-per-cpu times --cpus-per-task is too large")
	}
	return nil
}

func (r *batchRequest) parseSignal(text string) error {
	warning := &r.job.WarningSignal
	if err := warning.Set(text); err != nil {
		return err
	}
	if limit := r.job.TimeLimit; limit > 0 && warning.LeadTime >= limit {
		warning.LeadTime = limit - config.Duration(signalCheckPeriod)
	}
	return nil
}
