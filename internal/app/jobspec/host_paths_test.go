package jobspec

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/config"
)

func formatHostPaths(spec *gangpb.JobSpec) string {
	words := []string{"home:" + spec.HomeDirectory}
	for _, list := range []struct {
		prefix string
		paths  []string
	}{{"mount:", spec.Mounts}, {"used:", spec.UsedPaths}, {"named:", spec.NamedPaths}, {"secret:", spec.SecretPaths}} {
		for _, path := range list.paths {
			words = append(words, list.prefix+path)
		}
	}
	for _, entry := range spec.PathEntries {
		words = append(words, entry.Path+"->"+entry.SymlinkTarget)
	}
	return strings.Join(words, " ")
}

func TestOnlyASearchPathShowsAnEntryOfATemporaryDirectory(t *testing.T) {
	directory, err := os.MkdirTemp("/tmp", "scratch")
	if err != nil {
		t.Fatal(err)
	}
	defer os.Remove(directory)
	for name, expected := range map[string][]string{"SCRATCH": nil, "MODULEPATH": {directory}} {
		job := config.NewJob()
		job.Programs = []config.Program{{Command: []string{"/bin/sh"}}}
		spec, err := Submitter{WorkingDirectory: t.TempDir(), Environment: []string{name + "=" + directory}}.BuildMPISpec(job)
		if err != nil || !slices.Equal(spec.NamedPaths, expected) {
			t.Errorf("with %s, the named paths are %q and the error is %v, expected %q", name, spec.GetNamedPaths(), err, expected)
		}
	}
}

func TestSpecListsThePathsThatTheSubmissionNames(t *testing.T) {
	for _, test := range []struct{ name, setup, variables, arguments, mount, expected string }{
		{name: "words of a script", setup: "touch data/a", arguments: "-c cat<~/data/a", expected: "home:"},
		{name: "search path", variables: "TOOLS=~/data:~/absent:relative", expected: "home: named:data"},
		{name: "linked home", setup: "ln -s data home", variables: "HOME=~/home", expected: "home:data named:data named:home home->data"},
		{name: "alias of the input", setup: "ln -s . alias", variables: "OUTPUT=~/alias/run/new", expected: "home: alias->."},
		{name: "parent of a directory", arguments: "~/data/../run/new", expected: "home: data->"},
		{name: "linked mount", setup: "ln -s data alias", mount: "../alias", expected: "home: mount:data used:data named:alias alias->data"},
		{name: "mount in the input", setup: "mkdir run/a", mount: "a", expected: "home:"},
		{name: "client configuration", variables: "GANG_CONFIG=../client.yaml", expected: "home: secret:client.yaml"},
		{name: "300 matches of a pattern", setup: "cd data; touch $(seq 300)", arguments: "~/data/*", expected: "home: used:data"},
	} {
		t.Run(test.name, func(t *testing.T) {
			root, err := filepath.EvalSymlinks(t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			setup := exec.Command("sh", "-ec", "mkdir run data; "+test.setup)
			setup.Dir = root
			if output, err := setup.CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, output)
			}
			expand := func(text string) []string { return strings.Fields(strings.ReplaceAll(text, "~", root)) }
			arguments := expand(test.arguments)
			if strings.HasSuffix(test.arguments, "*") {
				arguments, _ = filepath.Glob(arguments[0])
			}
			job := config.NewJob()
			job.Mounts, job.Programs = expand(test.mount), []config.Program{{Command: append([]string{"/bin/sh"}, arguments...)}}
			spec, err := Submitter{WorkingDirectory: root + "/run", Environment: expand(test.variables)}.BuildMPISpec(job)
			if err != nil {
				t.Fatal(err)
			}
			if actual := strings.ReplaceAll(formatHostPaths(spec), root+"/", ""); actual != test.expected {
				t.Errorf("the paths are %q, expected %q", actual, test.expected)
			}
		})
	}
}
