// Package config reads what users type: sizes, durations, CPU lists, job files and configuration
// files.
//
// A pflag.FlagSet is the only schema. A YAML key is the long name of a flag, with '_' or '-', and
// its value passes through the flag's parser, so files and command lines cannot drift apart.
package config

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Size is a number of bytes. All its units are binary, as in Slurm: 8G, 8GB and 8 GiB are equal.
type Size uint64

var sizePattern = regexp.MustCompile(`^(\d+(?:\.\d+)?)\s*(?:([kmgtp])i?b?|(b))?$`)

// Set implements pflag.Value.
func (s *Size) Set(text string) error {
	match := sizePattern.FindStringSubmatch(strings.ToLower(strings.TrimSpace(text)))
	if match == nil {
		return fmt.Errorf("%q is not a size such as 512MiB or 1.5G", text)
	}
	number, prefix := match[1], match[2]
	if prefix == "" && match[3] == "" && number != "0" {
		return fmt.Errorf("size %q has no unit; write %sMiB or %sGiB", text, number, number)
	}
	if prefix != "" {
		prefix += "i"
	}
	byteCount, err := humanize.ParseBytes(number + prefix + "b")
	if err != nil || byteCount > math.MaxInt64 {
		return fmt.Errorf("size %q is too large", text)
	}
	*s = Size(byteCount)
	return nil
}

func (s Size) String() string {
	if s == 0 {
		return "0"
	}
	return humanize.IBytes(uint64(s))
}

// Type implements pflag.Value.
func (Size) Type() string { return "size" }

// Duration is a non-negative time.Duration, written as 90s, 1h30m, 10 min, 2d, or in Slurm's form
// [DAYS-]HOURS:MINUTES:SECONDS.
type Duration time.Duration

var (
	clockPattern          = regexp.MustCompile(`^(?:(\d+)-)?(\d+):([0-5]\d):([0-5]\d)$`)
	ambiguousClockPattern = regexp.MustCompile(`^\d+(?:[.:]\d+)?$`)
	durationTermPattern   = regexp.MustCompile(`^(\d+(?:\.\d+)?)\s*([a-zµ]+)\s*`)
	durationUnits         = map[time.Duration][]string{
		time.Nanosecond:  {"ns"},
		time.Microsecond: {"us", "µs"},
		time.Millisecond: {"ms"},
		time.Second:      {"s", "sec", "secs", "second", "seconds"},
		time.Minute:      {"m", "min", "mins", "minute", "minutes"},
		time.Hour:        {"h", "hr", "hrs", "hour", "hours"},
		24 * time.Hour:   {"d", "day", "days"},
	}
)

// Set implements pflag.Value.
func (d *Duration) Set(text string) error {
	terms := strings.ToLower(strings.TrimSpace(text))
	switch {
	case terms == "0":
		terms = "0s"
	case ambiguousClockPattern.MatchString(terms):
		return fmt.Errorf("duration %q has no unit; write it as 10s, 10m or 00:10:00", text)
	case clockPattern.MatchString(terms):
		terms = clockPattern.ReplaceAllString(terms, "0${1}d${2}h${3}m${4}s")
	}
	nanoseconds, ok := sumDurationTerms(terms)
	if !ok {
		return fmt.Errorf("%q is not a duration such as 90s, 1h30m or 01:30:00", text)
	}
	if nanoseconds >= math.MaxInt64 {
		return fmt.Errorf("duration %q is too large", text)
	}
	*d = Duration(math.Round(nanoseconds))
	return nil
}

func sumDurationTerms(terms string) (nanoseconds float64, ok bool) {
	for {
		match := durationTermPattern.FindStringSubmatch(terms)
		if match == nil {
			return 0, false
		}
		number, err := strconv.ParseFloat(match[1], 64)
		unit := findDurationUnit(match[2])
		if err != nil || unit == 0 {
			return 0, false
		}
		nanoseconds += number * float64(unit)
		if terms = terms[len(match[0]):]; terms == "" {
			return nanoseconds, true
		}
	}
}

func findDurationUnit(name string) time.Duration {
	for unit, names := range durationUnits {
		if slices.Contains(names, name) {
			return unit
		}
	}
	return 0
}

func (d Duration) String() string {
	if d == 0 {
		return "0"
	}
	return time.Duration(d).String()
}

// Type implements pflag.Value.
func (Duration) Type() string { return "duration" }

// Count is a positive decimal integer. Zero means that it was not set.
type Count int

// Set implements pflag.Value.
func (c *Count) Set(text string) error {
	value, err := strconv.ParseInt(strings.TrimSpace(text), 10, 32)
	if err != nil || value < 1 {
		return fmt.Errorf("%q is not an integer from 1 to %d", text, math.MaxInt32)
	}
	*c = Count(value)
	return nil
}

func (c Count) String() string { return strconv.Itoa(int(c)) }

// Type implements pflag.Value.
func (Count) Type() string { return "count" }

// CPUList holds CPU numbers, written as in "0-3,8". A number may repeat.
type CPUList []int

const maxCPUCount = 8192

// Set implements pflag.Value. It appends to the list.
func (l *CPUList) Set(text string) error {
	for term := range strings.SplitSeq(text, ",") {
		firstText, lastText, isRange := strings.Cut(term, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(strings.TrimSpace(firstText))
		last, lastErr := strconv.Atoi(strings.TrimSpace(lastText))
		if errors.Join(firstErr, lastErr) != nil || first > last {
			return fmt.Errorf("%q is not a CPU number or a range such as 0-3", term)
		}
		if last >= maxCPUCount || len(*l)+last-first >= maxCPUCount {
			return fmt.Errorf("CPU list exceeds the limit of %d CPUs at %q", maxCPUCount, term)
		}
		for cpu := first; cpu <= last; cpu++ {
			*l = append(*l, cpu)
		}
	}
	return nil
}

func (l CPUList) String() string {
	var terms []string
	for start, end := 0, 0; start < len(l); start = end {
		for end = start + 1; end < len(l) && l[end] == l[end-1]+1; {
			end++
		}
		term := strconv.Itoa(l[start])
		if end-start > 1 {
			term += "-" + strconv.Itoa(l[end-1])
		}
		terms = append(terms, term)
	}
	return strings.Join(terms, ",")
}

// Type implements pflag.Value.
func (CPUList) Type() string { return "cpus" }

// Choice is a flag that takes one of a fixed set of words, in any letter case.
type Choice struct {
	Value   *string
	Allowed []string
}

// Set implements pflag.Value.
func (c Choice) Set(text string) error {
	word := strings.ToLower(strings.TrimSpace(text))
	if !slices.Contains(c.Allowed, word) {
		return fmt.Errorf("%q is not one of %s", text, strings.Join(c.Allowed, ", "))
	}
	*c.Value = word
	return nil
}

func (c Choice) String() string { return *c.Value }

// Type implements pflag.Value.
func (c Choice) Type() string { return strings.Join(c.Allowed, "|") }
