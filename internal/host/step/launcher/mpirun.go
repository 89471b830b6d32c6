package launcher

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kballard/go-shellquote"
)

// variableSettings is what options say about the environment.
type variableSettings struct {
	entries []string
	// inheritedNames, if not nil, lists the only variables that come from the caller.
	inheritedNames []string
}

type mpirunProgram struct {
	Program
	variables variableSettings
}

// mpirunParser reads the options of Hydra and of Open MPI, whose names do not conflict.
type mpirunParser struct {
	step      *Step
	caller    Caller
	programs  []*mpirunProgram
	variables variableSettings
	// programFile has one program on each line.
	programFile  string
	mergesErrors bool
	// hostNodes are the nodes of all host options, and hostSlotCount the tasks that those ask for.
	hostNodes     []int
	hostSlotCount int
}

func parseMpirun(step *Step, arguments []string, caller Caller) error {
	p := &mpirunParser{step: step, caller: caller}
	step.EndsAtSignal, step.EndsAtFailure = true, step.Dialect != Hydra
	if timeout := GetVariable(caller.Environment, "MPIEXEC_TIMEOUT"); timeout != "" {
		if err := p.setTimeout(timeout); err != nil {
			return fmt.Errorf("MPIEXEC_TIMEOUT: %w", err)
		}
	}
	if err := p.parsePrograms(arguments); err != nil {
		return err
	}
	if p.programFile != "" {
		if err := p.parseProgramFile(); err != nil {
			return fmt.Errorf("%s: %w", p.programFile, err)
		}
	}
	if p.mergesErrors {
		step.Streams[1] = step.Streams[0]
	}
	return p.buildPrograms()
}

func (p *mpirunParser) parsePrograms(arguments []string) error {
	for _, part := range splitPrograms(arguments) {
		program := &mpirunProgram{}
		options := p.listOptions(program)
		for len(part) > 0 && strings.HasPrefix(part[0], "-") && part[0] != "--" {
			name, attached := splitAttachedValue(part[0])
			o, found := findOption(options, strings.TrimLeft(name, "-"))
			if !found {
				return fmt.Errorf("option %s: %w", name, errUnsupported)
			}
			if o.valueCount == 2 && len(attached) == 0 && len(part) > 1 && strings.Contains(part[1], "=") {
				part = slices.Concat(part[:1], strings.SplitN(part[1], "=", 2), part[2:]) // as in -genv NAME=VALUE
			}
			var err error
			if part, err = o.consume(attached, part[1:]); err != nil {
				return fmt.Errorf("option %s: %w", name, err)
			}
		}
		if len(part) > 0 && part[0] == "--" {
			part = part[1:]
		}
		if program.Arguments = part; len(part) > 0 {
			p.programs = append(p.programs, program)
		}
	}
	return nil
}

func (p *mpirunParser) parseProgramFile() error {
	lines, err := p.caller.readLines(p.programFile)
	if err != nil {
		return err
	}
	for _, line := range lines {
		words, err := shellquote.Split(line)
		if err == nil {
			err = p.parsePrograms(words)
		}
		if err != nil {
			return fmt.Errorf("line %q: %w", line, err)
		}
	}
	return nil
}

func (p *mpirunParser) listOptions(program *mpirunProgram) []option {
	step, request := p.step, &p.step.Request
	exported := &program.variables
	if step.Dialect != OpenMPI4 && len(p.programs) == 0 {
		exported = &p.variables
	}
	return slices.Concat(listVariableOptions("env", &program.variables), listVariableOptions("genv", &p.variables), []option{
		newCountOption("n np c", &program.TaskCount),
		newTextOption("wdir wd", &program.Directory),
		newTextOption("path", &program.SearchPath),
		newTextOption("configfile app", &p.programFile),
		newValueOption("x", func(value string) error {
			exported.entries = append(exported.entries, p.caller.resolveEntries(value)...)
			return nil
		}),
		{"mca gmca omca", 2, func(values []string) error {
			p.variables.entries = append(p.variables.entries, "OMPI_MCA_"+values[0]+"="+values[1])
			return nil
		}},

		newCountOption("ppn perhost npernode N", &request.MaxTasksPerNode),
		newCountOption("cpus-per-proc cpus-per-rank depth", &request.CPUsPerTask),
		newSwitch("pernode", func() { request.MaxTasksPerNode = 1 }),
		newSwitch("bynode", func() { request.Spreads = true }),
		newSwitch("oversubscribe", func() { request.Oversubscribes = true }),
		newValueOption("map-by", p.setMapping),
		newValueOption("host hosts H", func(value string) error { return p.addHosts(strings.Split(value, ",")) }),
		newValueOption("f hostfile machinefile machine default-hostfile", func(path string) error {
			lines, err := p.caller.readLines(path)
			return cmp.Or(err, p.addHosts(lines))
		}),

		newValueOption("stdin", func(value string) error {
			var ok bool
			if step.InputTask, ok = parseInputTask(value); !ok {
				return fmt.Errorf("%q is not all, none or a rank", value)
			}
			return nil
		}),
		newSwitch("l prepend-rank", func() { step.Streams[0].Label, step.Streams[1].Label = "[%t] ", "[%t] " }),
		newSwitch("tag-output", func() { step.Streams[0].Label, step.Streams[1].Label = "[1,%t]<stdout>:", "[1,%t]<stderr>:" }),
		newHydraPatternOption("prepend-pattern", &step.Streams[0].Label, &step.Streams[1].Label),
		newHydraPatternOption("outfile-pattern outfile", &step.Streams[0].Path),
		newHydraPatternOption("errfile-pattern errfile", &step.Streams[1].Path),
		newSwitch("merge-stderr-to-stdout", func() { p.mergesErrors = true }),
		newValueOption("timeout", p.setTimeout),

		// The agent selects the CPUs and the network, and no daemon is launched.
		{names: "allow-run-as-root nooversubscribe use-hwthread-cpus report-bindings bind-to-core bind-to-socket bycore byslot display-map " +
			"display-allocation noprefix q quiet v verbose enable-x disable-x disable-hostname-propagation print-rank-map"},
		{names: "bind-to cpu-bind binding membind rank-by launcher launcher-exec bootstrap bootstrap-exec rmk demux iface prefix topolib localhost", valueCount: 1},
		{names: "prtemca pmixmca", valueCount: 2},
	})
}

func listVariableOptions(name string, settings *variableSettings) []option {
	return []option{
		{name, 2, func(values []string) error {
			settings.entries = append(settings.entries, values[0]+"="+values[1])
			return nil
		}},
		newSwitch(name+"all", func() { settings.inheritedNames = nil }),
		newSwitch(name+"none", func() { settings.inheritedNames = []string{} }),
		newValueOption(name+"list", func(value string) error {
			settings.inheritedNames = strings.Split(value, ",")
			return nil
		}),
	}
}

// newHydraPatternOption stores its value in srun's syntax.
func newHydraPatternOption(names string, patterns ...*string) option {
	return newValueOption(names, func(value string) error {
		if strings.Contains(strings.NewReplacer("%r", "", "%h", "", "%%", "").Replace(value), "%") {
			return fmt.Errorf("%q has a specifier other than %%r, %%h and %%%%", value)
		}
		for _, pattern := range patterns {
			*pattern = strings.NewReplacer("%r", "%t", "%h", "%N", "%%", "%%").Replace(value)
		}
		return nil
	})
}

func (p *mpirunParser) setTimeout(text string) error {
	seconds, err := strconv.ParseInt(text, 10, 32)
	if err != nil {
		return fmt.Errorf("%q is not a number of seconds", text)
	}
	p.step.Timeout = time.Duration(seconds) * time.Second
	return nil
}

// setMapping takes a value such as "node", "ppr:4:node" or "slot:PE=2:OVERSUBSCRIBE".
func (p *mpirunParser) setMapping(value string) (err error) {
	request, fields := &p.step.Request, strings.Split(strings.ReplaceAll(strings.ToLower(value), ",", ":"), ":")
	switch fields[0] {
	case "node":
		request.Spreads = true
	case "ppr":
		if len(fields) < 3 || fields[2] != "node" {
			return fmt.Errorf("%q is not supported, because a node has no sockets or caches of its own; use ppr:COUNT:node", value)
		}
		request.MaxTasksPerNode, err = parseCount(fields[1])
	case "seq", "rankfile":
		return fmt.Errorf("%q is not supported", value)
	}
	for _, modifier := range fields[1:] {
		if count, found := strings.CutPrefix(modifier, "pe="); found && err == nil {
			request.CPUsPerTask, err = parseCount(count)
		}
		request.Oversubscribes = request.Oversubscribes || modifier == "oversubscribe"
	}
	return err
}

// addHosts takes entries of the forms "HOST", "HOST:COUNT" and "HOST slots=COUNT".
func (p *mpirunParser) addHosts(entries []string) error {
	for _, entry := range entries {
		entry, _, _ = strings.Cut(entry, "#")
		fields := strings.Fields(strings.Replace(entry, ":", " slots=", 1))
		if len(fields) == 0 {
			continue
		}
		node, err := p.caller.findNode(fields[0])
		slotCount := 1
		for _, field := range fields[1:] {
			if count, found := strings.CutPrefix(field, "slots="); found && err == nil {
				slotCount, err = parseCount(count)
			}
		}
		if err != nil {
			return err
		}
		p.hostNodes, p.hostSlotCount = append(p.hostNodes, node), min(p.hostSlotCount+slotCount, maxCount)
	}
	return nil
}

func (p *mpirunParser) buildPrograms() error {
	if len(p.programs) == 0 {
		return errNoProgram
	}
	request := &p.step.Request
	if p.hostNodes != nil {
		request.Nodes, request.Spreads = sortNodes(p.hostNodes), true
	}
	for index, program := range p.programs {
		switch {
		case program.TaskCount > 0:
		case len(p.programs) > 1 && p.step.Dialect != Hydra:
			return errors.New("a step with several programs needs -n for each")
		case len(p.programs) > 1:
			program.TaskCount = 1
		case p.hostNodes != nil && request.MaxTasksPerNode == 0:
			program.TaskCount = p.hostSlotCount
		case request.MaxTasksPerNode > 0:
			program.TaskCount = request.MaxTasksPerNode * cmp.Or(len(request.Nodes), p.caller.Layout.CountNodes())
		default:
			program.TaskCount = max(1, p.caller.Layout.CountFittingTasks(*request))
		}
		program.Index, program.Directory, program.Environment = index, resolvePath(p.caller.Directory, program.Directory), p.buildEnvironment(program)
		program.SearchPath = strings.TrimPrefix(program.SearchPath+":", ":") + cmp.Or(GetVariable(program.Environment, "PATH"), p.caller.getSearchPath())
		p.step.Programs, request.TaskCount = append(p.step.Programs, program.Program), request.TaskCount+program.TaskCount
	}
	// A script that was written for one machine names only that, which here may be a VM with a single slot.
	if p.hostNodes != nil && p.caller.Layout.Validate(request.WithoutOversubscription()) != nil {
		request.Nodes = nil
	}
	return nil
}

func (p *mpirunParser) buildEnvironment(program *mpirunProgram) []string {
	environment := p.caller.Environment
	for _, settings := range []variableSettings{p.variables, program.variables} {
		if settings.inheritedNames != nil {
			environment = p.caller.resolveEntries(settings.inheritedNames...)
		}
	}
	return SetVariables(environment, slices.Concat(p.variables.entries, program.variables.entries)...)
}
