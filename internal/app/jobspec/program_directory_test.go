package jobspec

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/internal/base/config"
)

func TestProgramIsFoundInItsWorkingDirectory(t *testing.T) {
	input := t.TempDir()
	for _, name := range []string{"ocean", "ice"} {
		directory := filepath.Join(input, name)
		if err := errors.Join(os.Mkdir(directory, 0o755), os.WriteFile(directory+"/model", []byte("#!/bin/sh\n"), 0o755)); err != nil {
			t.Fatal(err)
		}
	}
	job := config.NewJob()
	job.WorkingDirectory = "ocean"
	job.Programs = []config.Program{{Command: []string{"./model"}}, {Command: []string{"./model"}, WorkingDirectory: "ice"}}
	spec, err := Submitter{WorkingDirectory: input}.BuildMPISpec(job)
	if err != nil {
		t.Fatal(err)
	}
	for index, expected := range []string{"ocean", "ice"} {
		if program := spec.Programs[index]; program.WorkingDirectory != expected || program.Path != "./"+expected+"/model" {
			t.Errorf("program %d is %v, expected ./%s/model in %s", index, program, expected, expected)
		}
	}
	for name, expected := range map[string]string{"land": `wdir "land"`, "ice/model": "is not a directory"} {
		job.WorkingDirectory = name
		if _, err := (Submitter{WorkingDirectory: input}).BuildMPISpec(job); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("wdir %q: error is %v, expected %q", name, err, expected)
		}
	}
}
