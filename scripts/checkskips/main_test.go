package main

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
)

func formatEvents(t *testing.T, events ...event) *bytes.Buffer {
	var input bytes.Buffer
	for _, e := range events {
		e.Package = modulePrefix + "internal/a"
		if err := json.NewEncoder(&input).Encode(e); err != nil {
			t.Fatal(err)
		}
	}
	return &input
}

func TestOnlyListedSkipsAreAllowed(t *testing.T) {
	for name, test := range map[string]struct {
		allowed       allowedSkip
		expectedCount int
	}{
		"listed":        {allowedSkip{`^internal/a TestA$`, "needs root", isAnyMachine}, 0},
		"other test":    {allowedSkip{`^internal/a TestB$`, "needs root", isAnyMachine}, 1},
		"other reason":  {allowedSkip{`^internal/a TestA$`, "needs IPv6", isAnyMachine}, 1},
		"other machine": {allowedSkip{`^internal/a TestA$`, "needs root", isKernelOlderThan(2, 6)}, 1},
	} {
		input := formatEvents(t, event{Action: "output", Test: "TestA", Output: "needs root\n"}, event{Action: "skip", Test: "TestA"}, event{Action: "pass"})
		var output strings.Builder
		count, err := printEvents(input, &output, []allowedSkip{test.allowed})
		if err != nil || count != test.expectedCount || strings.Contains(output.String(), "needs root") != (count > 0) {
			t.Errorf("%s: %d skips with error %v and output %q, expected %d", name, count, err, &output, test.expectedCount)
		}
	}
}

func TestOutputHasFailuresAndClosingLines(t *testing.T) {
	input := formatEvents(t,
		event{Action: "output", Test: "TestPass", Output: "hidden\n"}, event{Action: "pass", Test: "TestPass"},
		event{Action: "output", Output: "PASS\n"}, event{Action: "output", Output: "ok a\n"}, event{Action: "pass"},
		event{Action: "output", Test: "TestFail", Output: "=== RUN\n"}, event{Action: "output", Test: "TestFail", Output: "wrong\n"},
		event{Action: "output", Test: "TestFail", Output: "--- FAIL: TestFail\n"}, event{Action: "fail", Test: "TestFail"},
		event{Action: "output", Test: "TestHang", Output: "panic\n"}, event{Action: "output", Output: "FAIL a\n"}, event{Action: "fail"})
	var output strings.Builder
	const expected = "ok a\n--- FAIL: TestFail\nwrong\n--- FAIL: TestHang (unfinished)\npanic\nFAIL a\n"
	if _, err := printEvents(input, &output, nil); err != nil || output.String() != expected {
		t.Errorf("the output is %q with error %v, expected %q", &output, err, expected)
	}
}
