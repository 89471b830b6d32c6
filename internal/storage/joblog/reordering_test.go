package joblog

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/gang-cluster/gang/api/gangpb"
)

// printMergedReadings is printReadings for a script's stream. Each reading is repeated, as after a reconnection. Revisions are omitted.
func printMergedReadings(t rapid.TB, readings ...string) string {
	var output strings.Builder
	printer := NewPrinter(PrinterConfig{Stdout: &output, OnDivergence: func(int) { output.WriteString("!") }})
	printer.ExpectMergedTasks()
	for _, reading := range readings {
		for range 2 {
			printer.Rewind()
			if err := printer.Print(&gangpb.LogRecord{Data: []byte(reading)}); err != nil {
				t.Fatal(err)
			}
		}
	}
	if err := printer.Finish(); err != nil {
		t.Fatal(err)
	}
	return output.String()
}

func TestMergedLinesArePrintedOnceInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lines := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) string {
			return fmt.Sprintln(rapid.SampledFrom([]string{"ocean", "ice"}).Draw(t, "text"), rapid.IntRange(0, 5).Draw(t, "number"))
		}), 1, 12).Draw(t, "lines")
		var readings []string
		for range rapid.IntRange(1, 3).Draw(t, "restart count") {
			readings = append(readings, strings.Join(rapid.Permutation(lines).Draw(t, "order")[:rapid.IntRange(0, len(lines)).Draw(t, "length")], ""))
		}
		output := printMergedReadings(t, append(readings, strings.Join(lines, ""))...)
		if actual := slices.Sorted(strings.Lines(output)); !slices.Equal(actual, slices.Sorted(slices.Values(lines))) {
			t.Fatalf("output %q after the readings %q, expected each of %q once", output, readings, lines)
		}
	})
}

func TestMergedOutputEndsWithTheSurvivingHistory(t *testing.T) {
	for _, test := range []struct{ name, first, replay, expected string }{
		{"other numbers earlier", "t=9\na\n", "t=1\na\nt=2\nb\nc\nd\ne\n", "t=9\na\nt=2\nb\nc\nd\ne\n"},
		{"other numbers at the end", "a\nx=1\n", "a\nx=2\nend\n", "a\nx=1\nend\n!x=2\nend\n"},
		{"another task", "task 0 step 1\n", "task 1 step 1\ntask 1 step 2\ntask 0 step 1\n", "task 0 step 1\ntask 1 step 1\ntask 1 step 2\n"},
		{"another task with times", "0: t=1.5\n", "1: t=1.6\n0: t=1.7\na\nb\nc\nd\ne\n", "0: t=1.5\n1: t=1.6\na\nb\nc\nd\ne\n"},
		{"another time of day", "12:03:44 took 9 ms\n", "12:04:10 took 8 ms\na\nb\nc\nd\ne\n", "12:03:44 took 9 ms\na\nb\nc\nd\ne\n"},
		{"new lines after fewer", "n=1\nn=2\nn=3\nend\n", "n=1\nend\nn=7\nn=8\n", "n=1\nn=2\nn=3\nend\nn=7\nn=8\n!end\nn=7\nn=8\n"},
		{"other text", "a\nerror\n", "a\nresult\n", "a\nerror\nresult\n!result\n"},
		{"prefix", "x=1\nx=2\nx=3\n", "x=1\nx=2\n", "x=1\nx=2\nx=3\n!x=2\n"},
		{"after an incomplete line", "a\n41", "a\n42\n", "a\n41!\n42\n"},
	} {
		if actual := printMergedReadings(t, test.first, test.replay); actual != test.expected {
			t.Errorf("%s: output %q, expected %q", test.name, actual, test.expected)
		}
	}
}
