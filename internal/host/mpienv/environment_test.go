package mpienv

import (
	"strings"
	"testing"
)

// The tests of package vnet run real MPI libraries with this environment.
func TestBuildEnvironment(t *testing.T) {
	values := map[string]string{}
	for _, setting := range BuildEnvironment(Config{Rank: 5, RankCount: 8, PMIDescriptor: 3, CPUCount: 2, PMILibrary: "/lib/libpmi.so"}) {
		name, value, _ := strings.Cut(setting, "=")
		if _, isDuplicate := values[name]; isDuplicate || value == "" {
			t.Errorf("setting %q is repeated or empty", setting)
		}
		values[name] = value
	}
	for name, expected := range map[string]string{"PMI_RANK": "5", "PMI_SIZE": "8", "PMI_FD": "3", "OMP_NUM_THREADS": "2", "FLUX_PMI_LIBRARY_PATH": "/lib/libpmi.so"} {
		if values[name] != expected {
			t.Errorf("%s is %q, expected %q", name, values[name], expected)
		}
	}
}
