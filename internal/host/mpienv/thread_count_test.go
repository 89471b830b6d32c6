package mpienv

import (
	"slices"
	"testing"
)

func TestOnlyADefaultThreadCountIsRemoved(t *testing.T) {
	defaults := []string{"OMP_NUM_THREADS=1"}
	for name, test := range map[string]struct{ environment, expected []string }{
		"default":   {environment: MarkDefaultThreadCount(defaults, nil)},
		"submitted": {environment: MarkDefaultThreadCount(defaults, defaults), expected: defaults},
		"changed":   {environment: []string{"OMP_NUM_THREADS=2", defaultThreadCountVariable + "=1"}, expected: []string{"OMP_NUM_THREADS=2"}},
	} {
		// With the same count, the result does not depend on the test's ancestors.
		if actual := RemoveDefaultThreadCount(test.environment, 1); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the environment is %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestAssignmentsOfTheThreadCountAreRecognized(t *testing.T) {
	for text, expected := range map[string]bool{
		"export OMP_NUM_THREADS=1": true, "OMP_NUM_THREADS=1 sbatch model.sh": true, "setenv OMP_NUM_THREADS 1": true, `os.environ["OMP_NUM_THREADS"] = "1"`: true,
		"echo $OMP_NUM_THREADS": false, "echo $OMP_NUM_THREADS=x": false, "MY_OMP_NUM_THREADS=1": false, `os.environ["OMP_NUM_THREADS"] == "1"`: false,
	} {
		if actual := threadCountAssignment.MatchString(text); actual != expected {
			t.Errorf("%q is an assignment: %t, expected %t", text, actual, expected)
		}
	}
}
