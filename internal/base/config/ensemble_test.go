package config

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestEnsembleMembersHaveTheirIndex(t *testing.T) {
	jobs, err := parseJobs([]byte(`
defaults: {ranks: 4, signal: USR1}
jobs:
  - {name: model, ensemble: 2, output: results, command: ./model $GANG_ENSEMBLE_INDEX/$GANG_ENSEMBLE_SIZE}
  - {name: plot, ensemble: 2, batch: true, after: model-$GANG_ENSEMBLE_INDEX, output: plots/$GANG_ENSEMBLE_INDEX, command: ./plot}
  - {name: only, ensemble: 1, after: [model, plot], output: only/$GANG_ENSEMBLE_INDEX, command: ./only}
`))
	if err != nil {
		t.Fatal(err)
	}
	var actual []string
	for _, job := range jobs {
		actual = append(actual, fmt.Sprintln(job.Name, job.EnsembleName, job.RankCount, job.OutputDirectory, job.After, job.Programs[0].Command, job.Environment[0]))
	}
	expected := []string{
		"model-0 model 4 results/model-0 [] [./model 0/2] GANG_ENSEMBLE_INDEX=0\n",
		"model-1 model 4 results/model-1 [] [./model 1/2] GANG_ENSEMBLE_INDEX=1\n",
		"plot-0 plot 1 plots/0 [model-0] [./plot] GANG_ENSEMBLE_INDEX=0\n",
		"plot-1 plot 1 plots/1 [model-1] [./plot] GANG_ENSEMBLE_INDEX=1\n",
		"only-0 only 4 only/0 [model plot] [./only] GANG_ENSEMBLE_INDEX=0\n",
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("jobs are %q, expected %q", actual, expected)
	}
}

func TestInvalidEnsemblesAndBatchJobs(t *testing.T) {
	for contents, expected := range map[string]string{
		"{ensemble: 2, command: a}":                                                    "needs one name",
		"{name: a$GANG_ENSEMBLE_INDEX, ensemble: 2, command: a}":                       "needs one name",
		"{name: a, ensemble: 0, command: a}":                                           "line 1: ensemble",
		"{name: a, ensemble: 2000000000, command: a}":                                  "above the limit of 1000",
		"[{name: a, ensemble: 600, command: a}, {name: b, ensemble: 600, command: a}]": "more than 1000 jobs",
		"[{name: a, ensemble: 2, command: a}, {name: a-1, command: a}]":                `the name "a-1"`,
		"[{name: a, ensemble: 2, command: a}, {name: a, command: a}]":                  `the name "a"`,
		"{batch: true, ranks: 2, command: a}":                                          "ranks: a batch job does not take",
	} {
		if _, err := parseJobs([]byte(contents)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %s is %v, expected one with %q", contents, err, expected)
		}
	}
}
