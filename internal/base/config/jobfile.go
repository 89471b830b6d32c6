package config

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

const (
	maxJobCount     = 1000
	maxProgramCount = 64
)

// keyAliases maps other usual spellings of a job's keys to their flag names.
var keyAliases = map[string]string{
	"n": "ranks", "np": "ranks", "ppn": "ranks-per-vm", "ntasks-per-node": "ranks-per-vm", "environment": "env", "mounts": "mount",
}

// ReadJobFile reads one job, a list of jobs, or a mapping with the keys "defaults" and "jobs".
func ReadJobFile(path string) (jobs []*Job, err error) {
	err = parseFile(path, func(contents []byte) (err error) {
		jobs, err = parseJobs(contents)
		return err
	})
	return jobs, err
}

func parseJobs(contents []byte) ([]*Job, error) {
	root, err := parseDocument(contents)
	if err != nil {
		return nil, err
	}
	defaults, nodes, err := splitJobFile(root)
	if err != nil {
		return nil, err
	}
	if len(nodes) == 0 || len(nodes) > maxJobCount {
		return nil, fmt.Errorf("the file has %d jobs, expected 1 to %d", len(nodes), maxJobCount)
	}
	var jobs []*Job
	linesByName := map[string]int{}
	for _, node := range nodes {
		added, err := parseEntry(defaults, node)
		if err != nil {
			return nil, err
		}
		if jobs = append(jobs, added...); len(jobs) > maxJobCount {
			return nil, fmt.Errorf("line %d: with the members of its ensembles, the file has more than %d jobs", node.Line, maxJobCount)
		}
		names := []string{added[0].EnsembleName}
		for _, job := range added {
			names = append(names, job.Name)
		}
		for _, name := range names {
			if line, exists := linesByName[name]; exists && name != "" {
				return nil, fmt.Errorf("line %d: the job on line %d already has the name %q", node.Line, line, name)
			}
			linesByName[name] = node.Line
		}
	}
	return jobs, nil
}

func splitJobFile(root *yaml.Node) (defaults []entry, jobs []*yaml.Node, err error) {
	if root.Kind == yaml.SequenceNode {
		return nil, root.Content, nil
	}
	entries, err := listEntries(root)
	if err != nil {
		return nil, nil, err
	}
	if !slices.ContainsFunc(entries, func(e entry) bool { return e.key == "jobs" || e.key == "defaults" }) {
		return nil, []*yaml.Node{root}, nil
	}
	for _, entry := range entries {
		switch {
		case entry.key != "defaults" && entry.key != "jobs":
			err = fmt.Errorf("line %d: unknown key %q, expected defaults or jobs", entry.line, entry.key)
		case isNull(entry.value):
		case entry.key == "defaults":
			defaults, err = listEntries(entry.value)
		case entry.value.Kind != yaml.SequenceNode:
			err = entry.wrapError(errors.New("expected a list"))
		default:
			jobs = entry.value.Content
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return defaults, jobs, nil
}

// parseJob applies defaults and then the job's own entries, which replace single values and
// extend lists. environment has the variables that the job starts with, as NAME=VALUE.
func parseJob(defaults, entries []entry, line int, environment []string) (*Job, error) {
	job := NewJob()
	job.Line = line
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	job.AddFlags(flags)
	if slices.ContainsFunc(slices.Concat(defaults, entries), func(e entry) bool { return e.getFlagName() == "batch" }) {
		job.AddBatchFlags(flags)
	}
	flags.BoolVar(&job.IsBatch, "batch", false, "")
	flags.SetNormalizeFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
		return pflag.NormalizedName(resolveKeyAlias(name))
	})
	variables, err := job.applyEnvironment(slices.Concat(defaults, entries), environment)
	if err != nil {
		return nil, err
	}
	for _, layer := range [][]entry{defaults, entries} {
		if err := job.applyEntries(layer, flags, variables); err != nil {
			return nil, err
		}
	}
	if len(job.Programs) == 0 {
		return nil, fmt.Errorf("line %d: the job has no command", line)
	}
	if job.IsBatch {
		return job, job.dropMPISettings(entries)
	}
	return job, checkNoBatchSettings(entries)
}

// checkNoBatchSettings takes the entries of a job with `batch: false`, which ignores such settings among the defaults.
func checkNoBatchSettings(entries []entry) error {
	batch := pflag.NewFlagSet("", pflag.ContinueOnError)
	NewJob().AddBatchFlags(batch)
	for _, entry := range entries {
		if batch.Lookup(entry.getFlagName()) != nil {
			return entry.wrapError(errors.New("only a job with `batch: true` takes this key; an MPI job has cpus_per_rank and memory_per_rank"))
		}
	}
	return nil
}

// applyEnvironment returns the job's variables, to which the other keys can refer, wherever they are set.
func (j *Job) applyEnvironment(entries []entry, environment []string) (*expander, error) {
	variables := newExpander(os.LookupEnv)
	j.Environment = environment
	for _, variable := range environment {
		name, value, _ := strings.Cut(variable, "=")
		variables.variables[name] = value
	}
	for _, entry := range entries {
		if resolveKeyAlias(entry.getFlagName()) == "env" {
			texts, err := variables.expandVariables(entry)
			if err != nil {
				return nil, err
			}
			j.Environment = append(j.Environment, texts...)
		}
	}
	return variables, nil
}

// dropMPISettings lets a batch job ignore the defaults that are for MPI jobs, and refuses those among its own entries.
func (j *Job) dropMPISettings(entries []entry) error {
	common := pflag.NewFlagSet("", pflag.ContinueOnError)
	NewJob().AddCommonFlags(common)
	NewJob().AddBatchFlags(common)
	for _, entry := range entries {
		if name := resolveKeyAlias(entry.getFlagName()); common.Lookup(name) == nil && !slices.Contains([]string{"batch", "command", "ensemble"}, name) {
			return entry.wrapError(errors.New("a batch job does not take this key"))
		}
	}
	j.RankCount, j.WarningSignal = 1, WarningSignal{}
	return nil
}

func resolveKeyAlias(name string) string {
	if flagName, ok := keyAliases[name]; ok {
		return flagName
	}
	return name
}

func (j *Job) applyEntries(entries []entry, flags *pflag.FlagSet, variables *expander) (err error) {
	earlier := map[string]entry{}
	for _, entry := range entries {
		setting := resolveKeyAlias(entry.getFlagName())
		switch setting {
		case "env", "ensemble":
		case "command":
			setting, j.Programs = "programs", make([]Program, 1)
			j.Programs[0].Command, err = variables.parseCommand(entry)
		case "programs":
			j.Programs, err = parsePrograms(entry, variables)
		default:
			err = entry.expandAndApply(flags, variables)
		}
		if err != nil {
			return err
		}
		if other, exists := earlier[setting]; exists {
			return entry.wrapError(fmt.Errorf("conflicts with %s on line %d", other.key, other.line))
		}
		earlier[setting] = entry
	}
	return nil
}

func parsePrograms(list entry, variables *expander) ([]Program, error) {
	if list.value.Kind != yaml.SequenceNode || len(list.value.Content) > maxProgramCount {
		return nil, list.wrapError(fmt.Errorf("expected a list of up to %d programs", maxProgramCount))
	}
	programs := make([]Program, len(list.value.Content))
	for index, node := range list.value.Content {
		if err := programs[index].parse(node, variables); err != nil {
			return nil, err
		}
	}
	return programs, nil
}

func (p *Program) parse(node *yaml.Node, variables *expander) error {
	entries, err := listEntries(node)
	if err != nil {
		return err
	}
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	p.AddFlags(flags)
	for _, entry := range entries {
		if entry.key == "command" {
			p.Command, err = variables.parseCommand(entry)
		} else {
			err = entry.expandAndApply(flags, variables)
		}
		if err != nil {
			return err
		}
	}
	if len(p.Command) == 0 {
		return fmt.Errorf("line %d: the program has no command", node.Line)
	}
	return nil
}
