package main

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestPhaseSeparatesTheTailFromTheRest(t *testing.T) {
	origin, logs := time.Unix(1000, 0), map[string][]byte{}
	r := report{linkMebibytesPerSecond: 100, usages: map[string]usage{}}
	for index, seconds := range []int{2, 2, 2, 2, 2, 2, 4, 4, 4, 4, 20} {
		host, duration := fmt.Sprint("host-", index), time.Duration(seconds)*time.Second
		logs[host] = fmt.Appendf(nil, `{"time":%q,"msg":"step","job":"7","incarnation":1,"operation":2,"step":"*workerpb.Command_Save","duration":%d,"error":null}`,
			origin.Add(duration).Format(time.RFC3339), duration)
		r.usages[host] = usage{{Time: origin}, {Time: origin.Add(20 * time.Second), Counters: counters{busyCPUSeconds: 30, gangCPUSeconds: 10, sentBytes: 500 * mebibyte}}}
	}
	var output strings.Builder
	if err := r.printPhases(&output, listPhases(logs)); err != nil {
		t.Fatal(err)
	}
	_, row, _ := strings.Cut(output.String(), "\n")
	const expected = "7 1.2 Save 0.0 11 0 2.00 4.00 20.00 27% 0.50 0.00 1.00 0.00 25% 0% host-10 0.00 0.50 0.00 1.00 0.00 25% 0%"
	if actual := strings.Join(strings.Fields(row), " "); actual != expected {
		t.Errorf("the row is %q, expected %q", actual, expected)
	}
}
