package pacing

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

type traceState struct {
	last, start time.Time
	state       int
	spent       [4]time.Duration
	bytes       int
	decreases   int
	trips       []time.Duration
}

var trace traceState

func knob(s string) bool { return strings.Contains(knobs, s) }

var knobs = os.Getenv("PACE")
var fixedRate, _ = strconv.ParseFloat(os.Getenv("PACE_FIXED"), 64)

func (p *Pacer) traceState(now time.Time, state int) {
	t := &trace
	t.spent[t.state] += now.Sub(t.last)
	t.last, t.state = now, state
	if d := now.Sub(t.start); d >= 500*time.Millisecond {
		if len(t.trips) > 10 && os.Getenv("PACE_TRACE") != "" {
			slices.Sort(t.trips)
			q := func(i int) int64 { return t.trips[len(t.trips)*i/100].Microseconds() }
			f, _ := os.OpenFile(fmt.Sprint(os.Getenv("PACE_TRACE"), os.Getpid()), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
			fmt.Fprintf(f, "%.1f sent %.0f rate %.0f idle %.0f ratewait %.0f window %.0f phase %.0f dec %d share %.2f rtt %d %d %d %d n %d\n", float64(now.UnixMilli()%1000000)/1e3, float64(t.bytes)/mebibyte/d.Seconds(), p.controllers[0].rate/mebibyte,
				100*t.spent[0].Seconds()/d.Seconds(), 100*t.spent[1].Seconds()/d.Seconds(), 100*t.spent[2].Seconds()/d.Seconds(), 100*t.spent[3].Seconds()/d.Seconds(), t.decreases, p.phase.burstFreeShare, q(0), q(25), q(50), q(90), len(t.trips))
			f.Close()
		}
		*t = traceState{last: now, start: now, state: state}
	}
}
