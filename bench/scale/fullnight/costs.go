package main

import (
	"time"

	"github.com/spf13/pflag"
)

const gibibyte = 1 << 30

// costs are what the product's operations take. docs/performance.md names the run behind each default.
type costs struct {
	fixedPause, pausePerGiB time.Duration
	// saveEfficiency is the share of a link or disk that a save or a pre-copy gets.
	saveEfficiency float64
	// saveSlowdown is the share of its time that a job loses while such transfers have all of that on one of its hosts.
	saveSlowdown float64

	repinPause, throttleDelay time.Duration
	// neighborMoveTime is 0 if batch jobs never move.
	neighborMoveTime time.Duration

	probeTime, movePause time.Duration
	blackoutFactor       float64

	detectionTime, restartPause, loadPerGiB time.Duration
	outagePause, grayDetectionTime          time.Duration
}

var defaultCosts = costs{
	fixedPause: 50 * time.Millisecond, pausePerGiB: 125 * time.Millisecond, saveEfficiency: 0.7, saveSlowdown: 0.035,
	repinPause: 50 * time.Millisecond, throttleDelay: 100 * time.Millisecond,
	probeTime: 300 * time.Millisecond, movePause: 100 * time.Millisecond, blackoutFactor: 1.2,
	detectionTime: 3 * time.Second, restartPause: 500 * time.Millisecond, loadPerGiB: 350 * time.Millisecond,
	outagePause: 1500 * time.Millisecond, grayDetectionTime: 10 * time.Second, neighborMoveTime: 5 * time.Second,
}

func (c *costs) addFlags(flags *pflag.FlagSet) {
	flags.DurationVar(&c.fixedPause, "fixed-pause", c.fixedPause, "pause of a cut that copies nothing")
	flags.DurationVar(&c.pausePerGiB, "pause-per-gib", c.pausePerGiB, "further pause for each changed GiB of one rank")
	flags.Float64Var(&c.saveEfficiency, "save-efficiency", c.saveEfficiency, "share of a link or disk that saves and pre-copies get")
	flags.Float64Var(&c.saveSlowdown, "save-slowdown", c.saveSlowdown, "share of its time that a job loses beside a save or pre-copy at that rate")
	flags.DurationVar(&c.repinPause, "repin-pause", c.repinPause, "job time lost to a re-pin")
	flags.DurationVar(&c.throttleDelay, "throttle-delay", c.throttleDelay, "time until a new throttle takes effect")
	flags.DurationVar(&c.probeTime, "probe-time", c.probeTime, "time in which a move measures its cost, before it copies")
	flags.DurationVar(&c.movePause, "move-pause", c.movePause, "blackout of a move that copies nothing")
	flags.Float64Var(&c.blackoutFactor, "blackout-factor", c.blackoutFactor, "further blackout, as a multiple of the changing bytes' time on the link")
	flags.DurationVar(&c.detectionTime, "detection-time", c.detectionTime, "least time until a silent host counts as failed")
	flags.DurationVar(&c.outagePause, "outage-pause", c.outagePause, "job time lost to an outage beyond its length")
	flags.DurationVar(&c.grayDetectionTime, "gray-detection-time", c.grayDetectionTime, "job time lost until a lossy link or a hung disk is named")
	flags.DurationVar(&c.neighborMoveTime, "neighbor-move-time", c.neighborMoveTime, "time from a throttle until its batch job has left the host; 0 keeps it there")
	flags.DurationVar(&c.restartPause, "restart-pause", c.restartPause, "time from then until the next step, besides reading and loading")
	flags.DurationVar(&c.loadPerGiB, "load-per-gib", c.loadPerGiB, "time to load each GiB of one rank, if no disk or link is slower")
}

func scaleByGiB(perGiB time.Duration, byteCount float64) time.Duration {
	return toDuration(perGiB.Seconds() * byteCount / gibibyte)
}
