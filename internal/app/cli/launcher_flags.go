package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// slurmCommands lists, by command, the names for which an unknown command suggests it.
var slurmCommands = map[string][]string{
	"run": {"srun", "mpirun", "mpiexec"}, "sbatch": {"qsub", "bsub"}, "jobs": {"queue", "ps", "list"},
	"hosts": {"nodes"}, "cancel": {"kill", "stop"}, "status": {"show"},
}

// equivalentFlags maps flags of srun and mpirun, without dashes, to those with the same meaning.
var equivalentFlags = map[string]string{
	"np": "--ranks", "ntasks": "--ranks", "cpus-per-task": "--cpus-per-rank", "job-name": "--name", "time": "--time-limit",
	"ppn": "--ranks-per-vm", "npernode": "--ranks-per-vm", "ntasks-per-node": "--ranks-per-vm",
	"tag-output": "--label", "prepend-rank": "--label", "test-only": "--dry-run",
	"wdir": "--wdir", "wd": "--wdir", "chdir": "--wdir", "D": "--wdir",
}

// flagAdvice is for flags of srun and mpirun that have no exact equivalent.
var flagAdvice = []struct {
	names  []string
	advice string
}{
	{[]string{"N", "nodes", "host", "hosts", "hostfile", "machinefile", "f", "H", "w", "nodelist", "p", "partition", "map-by", "oversubscribe"},
		"gang chooses the hosts; give the total number of ranks with -n"},
	{[]string{"bind-to", "cpu-bind", "exclusive"}, "each rank is bound to its own CPUs; set their number with -c"},
	{[]string{"mem", "mem-per-cpu"}, "use --memory-per-rank"},
	{[]string{"genv", "genvlist", "genvall", "export"}, "the environment is passed by default; use -x VAR=VALUE to set a variable"},
	{[]string{"mca"}, "use -x OMPI_MCA_NAME=VALUE"},
	{[]string{"o", "e", "error"}, "redirect the output in the shell, or read it later with `gang logs`"},
}

// translateLauncherFlags rewrites the flags of srun and mpirun, whose long names may have one dash,
// which pflag would read as a series of letters. It stops at the program name, which follows
// skipCount other positional arguments.
func translateLauncherFlags(flags *pflag.FlagSet, arguments []string, skipCount int) ([]string, error) {
	arguments = slices.Clone(arguments)
	for index := 0; index < len(arguments) && arguments[index] != "--"; index++ {
		if !strings.HasPrefix(arguments[index], "-") {
			if skipCount--; skipCount < 0 {
				break
			}
			continue
		}
		spelling, _, _ := strings.Cut(arguments[index], "=")
		name := strings.TrimLeft(spelling, "-")
		for _, entry := range flagAdvice {
			if slices.Contains(entry.names, name) {
				return nil, fmt.Errorf("%s is not a flag of gang: %s", spelling, entry.advice)
			}
		}
		if equivalent, found := equivalentFlags[name]; found {
			arguments[index] = equivalent + arguments[index][len(spelling):]
		}
		if needsSeparateValue(flags, arguments[index]) {
			index++
		}
	}
	return arguments, nil
}

func needsSeparateValue(flags *pflag.FlagSet, argument string) bool {
	takesValue := func(flag *pflag.Flag) bool { return flag != nil && flag.NoOptDefVal == "" }
	if name, isLong := strings.CutPrefix(argument, "--"); isLong {
		return takesValue(flags.Lookup(name))
	}
	for index := 1; index < len(argument); index++ {
		if takesValue(flags.ShorthandLookup(argument[index : index+1])) {
			return index == len(argument)-1
		}
	}
	return false
}
