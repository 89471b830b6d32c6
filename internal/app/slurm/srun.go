package slurm

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
)

// srunCommand is srun outside a job. It creates a job whose only command is the same srun, which applies the options of the step.
var srunCommand = &Command{
	Name: "srun", Summary: "Run a step in a job of its own, and wait for it", operands: "PROGRAM [ARGUMENT...]", endsAtOperand: true, run: (*Session).runSrun,
	options: newOptionTable(optionApplied, `A|account= b|begin= D|chdir= comment= C|constraint= c|cpus-per-task= deadline= e|error= export= h|help i|input= J|job-name=
		K|kill-on-bad-exit? l|label mem= mem-per-cpu= N|nodes= n|ntasks= ntasks-per-node|tasks-per-node= open-mode= o|output= p|partition= t|time= u|unbuffered`).join(
		newOptionTable(optionIgnored, "cpu-bind|cpu_bind= m|distribution= exclusive? gres= hint= mpi= q|qos= Q|quiet v|verbose"),
		newRefusedOptions("use it in a script of sbatch", "d|dependency= multi-prog signal="),
		newRefusedOptions("jobs have no terminal", "pty?"), refusedResourceOptions,
	),
}

func (s *Session) runSrun(ctx context.Context, line commandLine) error {
	switch {
	case len(line.operands) == 0:
		return errors.New("no program is specified")
	case slices.Contains(line.operands, ":"):
		return errors.New("several programs need a script of sbatch, with all their tasks")
	}
	allocation := line
	allocation.settings = slices.DeleteFunc(slices.Clone(line.settings), func(entry setting) bool { return entry.name == "chdir" || entry.name == "export" })
	request, err := newBatchRequest(allocation, s.Now)
	if err != nil {
		return err
	}
	spec, err := s.buildSpec(ctx, request, batchScript{path: line.operands[0], defaultName: filepath.Base(line.operands[0])})
	if err != nil {
		return err
	}
	arguments := []string{"bash", "-p", "-c", `exec srun "$@"`, "srun"}
	for _, entry := range line.settings {
		if !slices.Contains(allocationOptions, entry.name) {
			arguments = append(arguments, escapePercent(entry.format()))
		}
	}
	arguments = append(arguments, "--")
	for _, operand := range line.operands {
		arguments = append(arguments, escapePercent(operand))
	}
	spec.Programs[0].Arguments, spec.Slurm.IsFromSrun = arguments, true
	return s.RunAttached(ctx, spec)
}

// allocationOptions concern only the job, and not its step.
var allocationOptions = []string{"account", "begin", "comment", "constraint", "deadline", "exclusive", "gres", "job-name", "mem", "mem-per-cpu", "partition", "qos", "time"}

func (s setting) format() string {
	if s.value == "" {
		return "--" + s.name
	}
	return "--" + s.name + "=" + s.value
}
