package joblog

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/gang-cluster/gang/api/gangpb"
)

// printReadings prints readings of one stream, of which the last is final. A divergence appears as "!", and a
// revision in parentheses.
func printReadings(t rapid.TB, label bool, readings ...string) string {
	var output strings.Builder
	printer := NewPrinter(PrinterConfig{Stdout: &output, Label: label, OnDivergence: func(int) { output.WriteString("!") },
		OnRevision: func(_ int, lines []byte) { fmt.Fprintf(&output, "(%s)", strings.TrimSpace(string(lines))) },
	})
	for _, reading := range readings {
		printer.Rewind()
		offset := 0
		for line := range strings.Lines(reading) {
			if err := printer.Print(&gangpb.LogRecord{Rank: 3, Offset: uint64(offset), Data: []byte(line)}); err != nil {
				t.Fatal(err)
			}
			offset += len(line)
		}
	}
	if err := printer.Finish(); err != nil {
		t.Fatal(err)
	}
	return output.String()
}

func TestPrinterPrintsAReplayFromItsFirstDifference(t *testing.T) {
	for _, test := range []struct{ name, first, replay, expected string }{
		{"equal", "a\nb\n", "a\nb\nresult\n", "a\nb\nresult\n"},
		{"fewer lines", "a\nb\nb\nb\n", "a\nb\nresult\n", "a\nb\nb\nb\n!result\n"},
		{"result within the printed lines", "a\nb\nb\n", "a\nresult\nc\nd\n", "a\nb\nb\n!result\nc\nd\n"},
		{"other numbers at the end", "a\nx=1\n", "a\nx=2\nend\n", "a\nx=1\n(x=2)end\n!x=2\nend\n"},
		{"other numbers earlier", "t=  9\na\n", "t=1.5\na\nb\nc\nd\ne\n", "t=  9\na\n(t=1.5)b\nc\nd\ne\n"},
		{"only numbers", "1\n2\n3\n", "1\n42\n", "1\n2\n3\n(42)!42\n"},
		{"prefix", "x=1\nx=2\nx=3\n", "x=1\nx=2\n", "x=1\nx=2\nx=3\n!x=2\n"},
		{"no final newline", "a\nprogress\n", "a\n42", "a\nprogress\n!42"},
		{"after an incomplete line", "a\n41", "a\n42\n", "a\n41!\n42\n"},
		{"empty", "error\n", "", "error\n!"},
	} {
		if actual := printReadings(t, false, test.first, test.replay, test.replay); actual != test.expected {
			t.Errorf("%s: output %q, expected %q", test.name, actual, test.expected)
		}
	}
	expected := "[3] took 9 ms\n![3] took 1 s\n[3] step 2\n"
	if actual := printReadings(t, true, "took 9 ms\n", "took 1 s\nstep 2\n"); actual != expected {
		t.Errorf("labeled output %q, expected %q", actual, expected)
	}
}

func TestPrinterEndsWithTheLastReading(t *testing.T) {
	line := rapid.SampledFrom([]string{"\n", "a\n", "b\n", "ab\n"})
	rapid.Check(t, func(t *rapid.T) {
		var readings []string
		for _, lines := range rapid.SliceOfN(rapid.SliceOfN(line, 1, 6), 1, 4).Draw(t, "readings") {
			readings = append(readings, strings.Join(lines, ""))
		}
		output, final := printReadings(t, false, readings...), readings[len(readings)-1]
		if tail := output[strings.LastIndex(output, "!")+1:]; tail == "" || !strings.HasSuffix("\n"+final, "\n"+tail) {
			t.Fatalf("output %q does not end with the last lines of %q", output, final)
		}
	})
}

func TestPrinterFindsADifferenceBeforeTheRecentLines(t *testing.T) {
	var builder strings.Builder
	for index := range 5 * recentLineCount {
		fmt.Fprintln(&builder, "step", index)
	}
	first := builder.String()
	if printReadings(t, false, first, first) != first {
		t.Error("an equal replay changed the output")
	}
	common := first[:strings.Index(first, "step 9000\n")]
	_, repeated, _ := strings.Cut(printReadings(t, false, first, common+"result\n"), "!")
	if !strings.HasSuffix(common+"result\n", "\n"+repeated) || repeated == "" || len(repeated) > 2*markSpacingBytes {
		t.Errorf("printed %d bytes of the replay, expected its last lines and at most %d bytes", len(repeated), 2*markSpacingBytes)
	}
}

func TestPrinterKeepsOverlongLinesWhole(t *testing.T) {
	var output strings.Builder
	printer, part := NewPrinter(PrinterConfig{Stdout: &output}), strings.Repeat("0", maxLineLength)
	offsets := map[uint32]uint64{}
	for _, record := range []*gangpb.LogRecord{
		{Rank: 0, Data: []byte("first\n" + part)}, {Rank: 1, Data: []byte("second\n")}, {Rank: 2, Data: []byte(part)},
		{Rank: 0, Data: []byte(part + "1")}, {Rank: 1, Data: []byte("third\n")}, {Rank: 0, Data: []byte("2\n")},
	} {
		record.Offset = offsets[record.Rank]
		offsets[record.Rank] += uint64(len(record.Data))
		if err := printer.Print(record); err != nil {
			t.Fatal(err)
		}
	}
	err := printer.Flush()
	if actual, expected := strings.ReplaceAll(output.String(), part, "PART"), "first\nsecond\nthird\nPARTPART12\nPART"; err != nil || actual != expected {
		t.Errorf("output %.200q (error: %v), expected %q", actual, err, expected)
	}
}
