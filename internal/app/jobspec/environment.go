package jobspec

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/host/mpienv"
)

// maxEnvironmentBytes leaves room for the arguments within the leader's limit for a spec.
const maxEnvironmentBytes = 192 << 10

// localVariables matches the variables that would be wrong inside a VM.
var localVariables = regexp.MustCompile(`^(` + strings.Join([]string{
	// The login session and its machine.
	`_|PWD|OLDPWD|SHLVL|HOST|HOSTNAME|DISPLAY|WAYLAND_DISPLAY|XAUTHORITY|XDG_RUNTIME_DIR|(XDG_SESSION|SSH|DBUS|GANG)_.*`,
	// A VM sets its own directory for scratch files.
	`FORT_TMPDIR`,
	// The Slurm job in which the submitter runs.
	`(SLURM|SLURMD)(_.*)?`,
}, "|") + `)$`)

// portableVariables matches the exceptions from localVariables, and from the settings of mpienv.
var portableVariables = regexp.MustCompile(`^(OMP_NUM_THREADS|SLURM_(ARRAY_.*|JOB_ID|JOB_NAME|SUBMIT_DIR))$`)

// temporaryDirectoryVariables name a directory that a VM does not have. They stay set, because `cd $TMPDIR` would otherwise enter $HOME.
var temporaryDirectoryVariables = []string{"TMPDIR", "TMP", "TEMP", "TEMPDIR"}

type environment map[string]string

// buildEnvironment returns the variables of inherited that are valid inside a VM, and then the
// requested ones. Its errors never show a value, which may be a secret.
func buildEnvironment(inherited, requested []string) (environment, error) {
	all := parseEnvironment(inherited)
	selected, mpiSettings := maps.Clone(all), parseEnvironment(mpienv.BuildEnvironment(mpienv.Config{}))
	maps.DeleteFunc(selected, func(name, _ string) bool {
		_, isMPISetting := mpiSettings[name]
		isMPISetting = isMPISetting || mpienv.DescribesRank(name) || mpienv.SelectsNetwork(name)
		return name == "" || (isMPISetting || localVariables.MatchString(name)) && !portableVariables.MatchString(name)
	})
	for _, name := range temporaryDirectoryVariables {
		if selected[name] != "" {
			selected[name] = guest.TemporaryDirectory
		}
	}
	if options, isSet := selected["ASAN_OPTIONS"]; isSet && !strings.HasPrefix(options, "verify_asan_link_order=0") {
		// The user's value replaces the VM's, without which AddressSanitizer refuses a preloaded library.
		selected["ASAN_OPTIONS"] = "verify_asan_link_order=0:" + options
	}
	for _, entry := range requested {
		name, value, hasValue := strings.Cut(entry, "=")
		if name == "" || strings.ContainsAny(name, " \t") {
			return nil, fmt.Errorf("environment entry with the name %q does not have the form NAME or NAME=VALUE", name)
		}
		if !hasValue {
			if value, hasValue = all[name]; !hasValue {
				return nil, fmt.Errorf("environment variable %s is not set; set it, or write %s=VALUE", name, name)
			}
		}
		selected[name] = value
	}
	return selected, selected.validate()
}

func parseEnvironment(entries []string) environment {
	parsed := environment{}
	for _, entry := range entries {
		name, value, _ := strings.Cut(entry, "=")
		parsed[name] = value
	}
	return parsed
}

func (e environment) validate() error {
	names, totalBytes := slices.Sorted(maps.Keys(e)), 0
	for _, name := range names {
		totalBytes += len(name) + len("=") + len(e[name])
	}
	if totalBytes <= maxEnvironmentBytes {
		return nil
	}
	largest := slices.MaxFunc(names, func(first, second string) int { return cmp.Compare(len(e[first]), len(e[second])) })
	return fmt.Errorf("the environment has %d bytes, above the limit of %s; its largest variable is %s with %d bytes, which `env -u %[3]s gang ...` leaves out",
		totalBytes, humanize.IBytes(maxEnvironmentBytes), largest, len(e[largest]))
}

func (e environment) listEntries() []string {
	entries := make([]string, 0, len(e))
	for name, value := range e {
		entries = append(entries, name+"="+value)
	}
	slices.Sort(entries)
	return entries
}
