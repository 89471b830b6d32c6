package mpienv

import (
	"os"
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
		"echo $OMP_NUM_THREADS": false, "echo $OMP_NUM_THREADS=x": false, "MY_OMP_NUM_THREADS=1": false, `env={"OMP_NUM_THREADS": "1"}`: true,
	} {
		if actual := threadCountAssignment.MatchString(text); actual != expected {
			t.Errorf("%q is an assignment: %t, expected %t", text, actual, expected)
		}
	}
}

func TestSourcedFilesAreSearchedForAnAssignment(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("SETTINGS", directory)
	for name, text := range map[string]string{"job.sh": "cd run; . ./job.sh; source \"$SETTINGS/site.sh\"\n", "site.sh": "export OMP_NUM_THREADS=1\n"} {
		if err := os.WriteFile(directory+"/"+name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if search := (scriptSearch{directories: []string{"/nonexistent", directory}, isSearched: map[string]bool{}}); !search.searchFile("job.sh") {
		t.Error("the assignment in the sourced file was not found")
	}
}

func TestThreadCountOfALoadedModuleIsKept(t *testing.T) {
	path := t.TempDir() + "/model"
	if err := os.WriteFile(path, []byte("#%Module\nsetenv OMP_NUM_THREADS 1\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	environment := []string{"_LMFILES_=/nonexistent:" + path, "OMP_NUM_THREADS=1"}
	if actual := RemoveDefaultThreadCount(MarkDefaultThreadCount(environment, nil), 2); !slices.Equal(actual, environment) {
		t.Errorf("the environment is %q, expected %q", actual, environment)
	}
}
