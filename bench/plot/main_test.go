package main

import (
	"os"
	"testing"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

func TestCommittedImageShowsTheCommittedTable(t *testing.T) {
	rows, err := harness.ReadNoiseResults("../../docs/images/noise.csv")
	if err != nil {
		t.Fatal(err)
	}
	if committed, err := os.ReadFile("../../docs/images/noise.svg"); err != nil || string(committed) != drawImage(rows) {
		t.Errorf("docs/images/noise.svg differs from the plot of noise.csv (error: %v), expected the output of go run ./bench/plot", err)
	}
}
