package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestKnownIssuesNameEachExpectedFailure(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	if err != nil {
		t.Fatal(err)
	}
	paths, err := filepath.Glob("*/*/expected-failure")
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range paths {
		name := filepath.Dir(path)
		if _, err := os.Stat(name + "/check"); err != nil || !strings.Contains(string(readme), "`"+name+"`") {
			t.Errorf("expected failure %s has no script, or no line in README.md", name)
		}
	}
}
