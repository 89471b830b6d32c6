package launcher

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gang-cluster/gang/internal/base/hostlist"
	"github.com/gang-cluster/gang/internal/host/step/slots"
)

// srunVariables maps the variables that srun reads to their options.
var srunVariables = [][2]string{
	{"SLURM_CPUS_PER_TASK", "cpus-per-task"}, {"SRUN_CPUS_PER_TASK", "cpus-per-task"}, {"SLURM_EXPORT_ENV", "export"}, {"SRUN_EXPORT_ENV", "export"},
	{"SLURM_OPEN_MODE", "open-mode"}, {"SLURM_KILL_BAD_EXIT", "kill-on-bad-exit"}, {"SLURM_LABELIO", "label"},
	{"SLURM_UNBUFFEREDIO", "unbuffered"}, {"SLURM_OVERLAP", "overlap"}, {"SLURM_OVERCOMMIT", "overcommit"}, {"SLURM_TIMELIMIT", "time"},
	{"SLURM_STDINMODE", "input"}, {"SRUN_INPUT", "input"}, {"SLURM_STDOUTMODE", "output"}, {"SRUN_OUTPUT", "output"},
	{"SLURM_STDERRMODE", "error"}, {"SRUN_ERROR", "error"}, {"SLURM_WORKING_DIR", "chdir"}, {"SLURM_REMOTE_CWD", "chdir"},
	// These options are not supported.
	{"SLURM_PROLOG", "prolog"}, {"SLURM_EPILOG", "epilog"}, {"SLURM_TASK_PROLOG", "task-prolog"}, {"SLURM_TASK_EPILOG", "task-epilog"},
}

// srunComponent holds the options of one part of a command line between colons.
type srunComponent struct {
	taskCount, minNodeCount, maxNodeCount, tasksPerNode, cpusPerTask int
	requiredNodes, excludedNodes                                     []int
	firstNode                                                        int
	directory, export, jobName                                       string
	isMultiProgram                                                   bool
	arguments                                                        []string
}

type srunParser struct {
	step                  *Step
	caller                Caller
	outputPath, errorPath string
	hasLabels             bool
}

func parseSrun(step *Step, arguments []string, caller Caller) error {
	p := &srunParser{step: step, caller: caller}
	step.InputTask, step.IsLineBuffered = AllTasks, true
	var defaults srunComponent
	if err := p.applyVariables(&defaults); err != nil {
		return err
	}
	var components []*srunComponent
	for _, part := range splitPrograms(arguments) {
		component := new(defaults)
		if err := p.parseComponent(component, part); err != nil || step.Reply != "" {
			return err
		}
		components, defaults.export = append(components, component), component.export
	}
	// A component without a program runs that of the next.
	for index := len(components) - 2; index >= 0; index-- {
		if components[index].arguments == nil {
			components[index].arguments = components[index+1].arguments
		}
	}
	for _, component := range components {
		if err := p.addComponent(component, len(components) == 1); err != nil {
			return err
		}
	}
	p.configureStreams(resolvePath(caller.Directory, components[0].directory))
	return nil
}

func (p *srunParser) applyVariables(component *srunComponent) error {
	options := p.listOptions(component)
	for _, variable := range srunVariables {
		o, isSupported := findOption(options, variable[1])
		value, isSet := findVariable(p.caller.Environment, variable[0])
		if o.valueCount != 0 || !isSupported {
			isSet = value != ""
		} else {
			isSet = isSet && IsEnabled(value)
		}
		if isSet && !isSupported {
			return fmt.Errorf("%s, for the option --%s: %w", variable[0], variable[1], errUnsupported)
		} else if isSet {
			if err := o.apply([]string{value}); err != nil {
				return fmt.Errorf("%s: %w", variable[0], err)
			}
		}
	}
	return nil
}

// parseComponent follows getopt_long, and stops at the program.
func (p *srunParser) parseComponent(component *srunComponent, arguments []string) (err error) {
	options := p.listOptions(component)
	for len(arguments) > 0 && len(arguments[0]) > 1 && arguments[0][0] == '-' {
		argument, following := arguments[0], arguments[1:]
		if argument == "--" {
			arguments = following
			break
		}
		if strings.HasPrefix(argument, "--") {
			arguments, err = consumeLongOption(options, argument, following)
		} else {
			arguments, err = consumeShortOptions(options, argument[1:], following)
		}
		if err != nil {
			return err
		}
	}
	if len(arguments) > 0 {
		component.arguments = arguments
	}
	return nil
}

// consumeLongOption also accepts a prefix that only one option has.
func consumeLongOption(options []option, argument string, following []string) (rest []string, err error) {
	name, attached := splitAttachedValue(argument[len("--"):])
	o, found := findOption(options, name)
	if !found || len(name) == 1 {
		matches := slices.DeleteFunc(slices.Clone(options), func(o option) bool { return !strings.Contains(" "+o.names, " "+name) })
		if len(matches) != 1 {
			return nil, fmt.Errorf("option --%s: %w", name, errUnsupported)
		}
		o = matches[0]
	}
	if rest, err = o.consume(attached, following); err != nil {
		return nil, fmt.Errorf("option --%s: %w", name, err)
	}
	return rest, nil
}

func consumeShortOptions(options []option, letters string, following []string) (rest []string, err error) {
	for rest = following; letters != ""; {
		name := letters[:1]
		o, found := findOption(options, name)
		if letters = letters[1:]; !found {
			return nil, fmt.Errorf("option -%s: %w", name, errUnsupported)
		}
		var attached []string
		if o.valueCount != 0 && letters != "" {
			attached, letters = []string{letters}, ""
		}
		if rest, err = o.consume(attached, rest); err != nil {
			return nil, fmt.Errorf("option -%s: %w", name, err)
		}
	}
	return rest, nil
}

func (p *srunParser) listOptions(c *srunComponent) []option {
	step := p.step
	return []option{
		newCountOption("n ntasks", &c.taskCount),
		newCountOption("c cpus-per-task", &c.cpusPerTask),
		newCountOption("ntasks-per-node tasks-per-node", &c.tasksPerNode),
		newValueOption("N nodes", c.setNodeCounts),
		newValueOption("w nodelist", func(value string) error { return p.parseNodes(value, &c.requiredNodes) }),
		newValueOption("x exclude", func(value string) error { return p.parseNodes(value, &c.excludedNodes) }),
		newValueOption("r relative", func(value string) (err error) {
			if c.firstNode, err = strconv.Atoi(value); err != nil || c.firstNode < 0 {
				return fmt.Errorf("%q is not the index of a node", value)
			}
			return nil
		}),
		newSwitch("overlap", func() { step.Request.Overlaps = true }),
		newSwitch("O overcommit", func() { step.Request.Oversubscribes = true }),
		newTextOption("D chdir", &c.directory),
		newTextOption("export", &c.export),
		newTextOption("J job-name", &c.jobName),
		newSwitch("E preserve-env", func() { step.KeepsJobCounts = true }),
		newSwitch("multi-prog", func() { c.isMultiProgram = true }),

		newOutputOption("o output", &p.outputPath),
		newOutputOption("e error", &p.errorPath),
		newValueOption("i input", p.setInput),
		newValueOption("open-mode", func(value string) error {
			if value = strings.ToLower(value); value == "" || !strings.HasPrefix("append", value) && !strings.HasPrefix("truncate", value) {
				return fmt.Errorf("%q is neither append nor truncate", value)
			}
			step.AppendsOutput = value[0] == 'a'
			return nil
		}),
		newSwitch("l label", func() { p.hasLabels = true }),
		newSwitch("u unbuffered", func() { step.IsLineBuffered = false }),
		{"K kill-on-bad-exit", optionalValue, func(values []string) error {
			step.EndsAtFailure = len(values) == 0 || values[0] != "0"
			step.EndsAtSignal = step.EndsAtFailure
			return nil
		}},
		newValueOption("t time", p.setTimeout),
		newSwitch("V version", func() { step.Reply = "slurm 24.05.0 (gang)" }),
		newSwitch("h help usage", func() {
			step.Reply = "Usage: srun [OPTION...] PROGRAM [ARGUMENT...] [: ...]\nThe page steps.md of gang's manual lists the options."
		}),
		newValueOption("mpi", func(value string) error {
			if value == "list" {
				step.Reply = "MPI plugin types are...\n\tnone\n\tpmi2\n\tpmix"
			}
			return nil
		}),

		// The agent selects the CPUs, and the job has its memory, account and queue already.
		{names: "v verbose Q quiet exact whole s oversubscribe X disable-status"},
		{names: "exclusive propagate", valueCount: optionalValue},
		{names: "cpu-bind cpu_bind mem-bind mem_bind hint m distribution mem mem-per-cpu het-group A account p partition q qos C constraint " +
			"comment wckey reservation threads-per-core ntasks-per-core ntasks-per-socket cpu-freq network", valueCount: 1},
	}
}

func newOutputOption(names string, path *string) option {
	return newValueOption(names, func(value string) error {
		if _, err := strconv.ParseUint(value, 10, 32); err == nil {
			return fmt.Errorf("the output of task %s alone cannot be selected; write ./%[1]s for a file", value)
		}
		*path = value
		return nil
	})
}

func (c *srunComponent) setNodeCounts(value string) (err error) {
	minText, maxText, isRange := strings.Cut(value, "-")
	if !isRange {
		maxText = minText
	}
	if c.minNodeCount, err = parseCount(minText); err == nil {
		c.maxNodeCount, err = parseCount(maxText)
	}
	if err == nil && c.maxNodeCount < c.minNodeCount {
		return fmt.Errorf("the range %q is empty", value)
	}
	return err
}

// parseNodes takes a host list, or the path of a file with one.
func (p *srunParser) parseNodes(list string, nodes *[]int) error {
	if strings.Contains(list, "/") {
		lines, err := p.caller.readLines(list)
		if err != nil {
			return err
		}
		list = strings.Join(lines, ",")
	}
	names, err := hostlist.Expand(list)
	if err != nil {
		return err
	}
	for _, name := range names {
		node, err := p.caller.findNode(name)
		if err != nil {
			return err
		}
		*nodes = append(*nodes, node)
	}
	*nodes = sortNodes(*nodes)
	return nil
}

func (p *srunParser) setInput(value string) error {
	if task, ok := parseInputTask(strings.ToLower(value)); ok {
		p.step.InputTask, p.step.InputPath = task, ""
		return nil
	}
	if strings.Contains(value, "%") {
		return fmt.Errorf("the pattern %q is not supported", value)
	}
	p.step.InputTask, p.step.InputPath = AllTasks, value
	return nil
}

// setTimeout takes M, M:S, H:M:S, D-H, D-H:M or D-H:M:S.
func (p *srunParser) setTimeout(value string) error {
	const day = 24 * time.Hour
	fields := strings.Split(strings.Replace(value, "-", ":", 1), ":")
	units := []time.Duration{day, time.Hour, time.Minute, time.Second}
	if !strings.Contains(value, "-") {
		units = units[1:]
		if len(fields) < len(units) {
			units = units[1:]
		}
	}
	if p.step.Timeout = 0; slices.Contains([]string{"-1", "infinite", "unlimited"}, strings.ToLower(value)) {
		return nil
	}
	for index, field := range fields {
		count, err := strconv.ParseUint(field, 10, 16)
		if err != nil || index >= len(units) {
			return fmt.Errorf("%q is not a time such as 30, 30:00, 1:30:00 or 2-12", value)
		}
		p.step.Timeout += time.Duration(count) * units[index]
	}
	return nil
}

// addComponent applies a component's conditions on nodes only if it is the step's only one.
func (p *srunParser) addComponent(c *srunComponent, isAlone bool) error {
	if c.arguments == nil {
		return errNoProgram
	}
	total := &p.step.Request
	request := *total
	request.CPUsPerTask, request.MaxTasksPerNode, request.Spreads = c.cpusPerTask, c.tasksPerNode, true
	if c.requiredNodes != nil || c.excludedNodes != nil || c.firstNode > 0 {
		if !isAlone {
			return errors.New("--nodelist, --exclude and --relative are not supported in a step with several components")
		}
		request.Nodes = slices.DeleteFunc(p.caller.Layout.ListNodes(), func(node int) bool {
			return node < c.firstNode || slices.Contains(c.excludedNodes, node) || c.requiredNodes != nil && !slices.Contains(c.requiredNodes, node)
		})
	}
	nodeCount := p.caller.Layout.CountNodes()
	if request.Nodes != nil {
		nodeCount = len(request.Nodes)
	}
	request.NodeCount = max(c.minNodeCount, min(c.maxNodeCount, nodeCount))
	switch {
	case c.taskCount > 0:
		request.TaskCount = c.taskCount
	case c.tasksPerNode > 0:
		request.TaskCount = c.tasksPerNode * cmp.Or(request.NodeCount, nodeCount)
	case !isAlone && request.NodeCount == 0:
		return errors.New("a step with several components needs -n or -N for each")
	default:
		request.TaskCount = p.countDefaultTasks(request)
	}
	request.NodeCount = min(request.NodeCount, request.TaskCount)
	if isAlone {
		*total = request
	} else {
		total.TaskCount += request.TaskCount
	}
	program := Program{
		Arguments: c.arguments, TaskCount: request.TaskCount, Directory: resolvePath(p.caller.Directory, c.directory),
		Environment: p.buildEnvironment(c.export), SearchPath: p.caller.getSearchPath(), Index: len(p.step.Programs),
	}
	if c.jobName != "" {
		program.Environment = SetVariables(program.Environment, "SLURM_JOB_NAME="+c.jobName)
	}
	if c.tasksPerNode > 0 {
		program.Environment = SetVariables(program.Environment, fmt.Sprint("SLURM_NTASKS_PER_NODE=", c.tasksPerNode))
	}
	if !c.isMultiProgram {
		p.step.Programs = append(p.step.Programs, program)
		return nil
	}
	programs, err := p.caller.readMultiProgramFile(program)
	if err != nil {
		return fmt.Errorf("--multi-prog %s: %w", c.arguments[0], err)
	}
	p.step.Programs = append(p.step.Programs, programs...)
	return nil
}

// countDefaultTasks returns the job's number of tasks, as far as the options of request leave CPUs for them.
func (p *srunParser) countDefaultTasks(request slots.Request) int {
	layout, environment := p.caller.Layout, p.caller.Environment
	count, _ := parseCount(cmp.Or(GetVariable(environment, "SLURM_NTASKS"), GetVariable(environment, "SLURM_NPROCS")))
	// A count above the job's is the script's choice, and is refused unless it fits.
	if count = cmp.Or(count, layout.SlotCount); request.Oversubscribes || count > layout.SlotCount {
		return count
	}
	return max(1, min(layout.CountFittingTasks(request), count))
}

// buildEnvironment takes the value of --export.
func (p *srunParser) buildEnvironment(export string) []string {
	items := SplitExport(cmp.Or(export, "ALL"))
	environment := p.caller.Environment
	if !slices.ContainsFunc(items, func(item string) bool { return strings.EqualFold(item, "ALL") }) {
		environment = slices.DeleteFunc(slices.Clone(environment), func(entry string) bool { return !strings.HasPrefix(entry, "SLURM_") })
	}
	return SetVariables(environment, p.caller.resolveEntries(items...)...)
}

// configureStreams resolves a file for each task or node against taskDirectory, and any other against the launcher's directory, as Slurm does.
func (p *srunParser) configureStreams(taskDirectory string) {
	if p.step.InputPath != "" {
		p.step.InputPath = resolvePath(p.caller.Directory, p.step.InputPath)
	}
	for index, path := range []string{p.outputPath, cmp.Or(p.errorPath, p.outputPath)} {
		stream := &p.step.Streams[index]
		switch pattern := convertFilename(path); {
		case path == "" || strings.EqualFold(path, "all"):
		case strings.EqualFold(path, "none"):
			stream.Path = "/dev/null"
		case namesSeveralFiles(pattern):
			stream.Path = resolvePath(escapePercent(taskDirectory), pattern)
		default:
			stream.Path = resolvePath(escapePercent(p.caller.Directory), pattern)
		}
		if p.hasLabels {
			stream.Label = fmt.Sprintf("%%-%dt: ", len(strconv.Itoa(p.step.Request.TaskCount-1)))
		}
	}
}
