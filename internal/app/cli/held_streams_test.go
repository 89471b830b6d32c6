package cli

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestVariableHoldsOnlyPipes(t *testing.T) {
	reader, pipe, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer pipe.Close()
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for name, test := range map[string]struct {
		stdout, stderr *os.File
		flag, variable string
		expected       []gangpb.LogStream
		isError        bool
	}{
		"files":              {stdout: file, stderr: file, variable: "1"},
		"output pipe":        {stdout: pipe, stderr: file, variable: "1", expected: allStreams[:1]},
		"error pipe":         {stdout: file, stderr: pipe, variable: "true", expected: allStreams[1:]},
		"default":            {stdout: pipe, stderr: pipe},
		"flag over variable": {stdout: file, stderr: file, flag: "true", variable: "0", expected: allStreams},
		"invalid variable":   {stdout: pipe, stderr: pipe, variable: "never", isError: true},
	} {
		t.Setenv(savedOutputVariable, test.variable)
		actual, err := (&application{stdout: test.stdout, stderr: test.stderr}).listHeldStreams(test.flag)
		if (err != nil) != test.isError || !slices.Equal(actual, test.expected) {
			t.Errorf("%s: held streams %v (error: %v), expected %v", name, actual, err, test.expected)
		}
	}
}
