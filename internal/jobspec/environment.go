package jobspec

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// defaultVariables matches the variables that every job inherits. They include the settings of
// language runtimes and numerical libraries, whose absence changes results without an error. Other
// variables may hold secrets.
var defaultVariables = regexp.MustCompile(`^(PATH|LD_LIBRARY_PATH|LANG|TZ|HOME|USER|LOGNAME|CONDA_PREFIX|VIRTUAL_ENV|F_UFMTENDIAN|I_MPI_ROOT|FI_PROVIDER_PATH|` +
	`(LC|OMP|GOMP|KMP|GFORTRAN|FOR|FORT|MKL|OPENBLAS|HDF5|PNETCDF|ROMIO|MALLOC)_.*|PYTHON[A-Z]*)$`)

type environment map[string]string

// buildEnvironment returns the default variables of inherited, and then the requested ones.
func buildEnvironment(inherited, requested []string) (environment, error) {
	all, selected := environment{}, environment{}
	for _, entry := range inherited {
		name, value, _ := strings.Cut(entry, "=")
		if all[name] = value; defaultVariables.MatchString(name) {
			selected[name] = value
		}
	}
	for _, entry := range requested {
		name, value, hasValue := strings.Cut(entry, "=")
		if name == "" || strings.ContainsAny(name, " \t") {
			return nil, fmt.Errorf("environment entry %q does not have the form NAME or NAME=VALUE", entry)
		}
		if !hasValue {
			if value, hasValue = all[name]; !hasValue {
				return nil, fmt.Errorf("environment variable %s is not set; set it, or write %s=VALUE", name, name)
			}
		}
		selected[name] = value
	}
	return selected, nil
}

func (e environment) listEntries() []string {
	entries := make([]string, 0, len(e))
	for name, value := range e {
		entries = append(entries, name+"="+value)
	}
	slices.Sort(entries)
	return entries
}
