package main

import (
	"slices"
	"testing"
)

func TestBaselinesAndGangGetTheSameEpisodes(t *testing.T) {
	o, err := parseOptions([]string{"--shape", "dense", "--workload", "memory", "--noise-kinds", "sort",
		"--runs", "mpirun:heavy,cpusets:heavy,noise:heavy@old,mpirun:light"})
	if err != nil {
		t.Fatal(err)
	}
	expected := o.listEpisodes(o.runs[1].mode)
	if len(expected) == 0 || slices.ContainsFunc(expected, func(e episode) bool { return e.Kind != "sort" }) {
		t.Fatalf("the episodes are %v, expected some, all of the kind sort", expected)
	}
	for _, run := range o.runs[2:4] {
		if !slices.Equal(o.listEpisodes(run.mode), expected) {
			t.Errorf("run %s has other episodes than run %s", run.name, o.runs[1].name)
		}
	}
	if count := len(o.listEpisodes(o.runs[4].mode)); count >= len(expected) {
		t.Errorf("light noise has %d episodes, expected fewer than the %d of heavy noise", count, len(expected))
	}
}

func TestInvalidNoiseOptionsAreRejected(t *testing.T) {
	for _, argument := range []string{
		"--runs=idle:heavy", "--runs=mpirun:medium", "--runs=mpirun:0", "--runs=mpirun:1.5", "--runs=mpirun:NaN", "--workload=disk", "--noise-kinds=zip",
	} {
		if _, err := parseOptions([]string{argument}); err == nil {
			t.Errorf("%s was accepted, expected an error", argument)
		}
	}
}
