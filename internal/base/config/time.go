package config

import (
	"fmt"
	"regexp"
	"strings"
	"time"
)

// Time is a point in time, in any form of ParseTime. A time of day means its next occurrence. The zero value is unset.
type Time time.Time

// Set implements pflag.Value.
func (t *Time) Set(text string) error {
	parsed, err := ParseTime(text, time.Now(), true)
	*t = Time(parsed)
	return err
}

func (t Time) String() string {
	if time.Time(t).IsZero() {
		return ""
	}
	return time.Time(t).Format(time.RFC3339)
}

// Equal reports whether t and other are the same instant.
func (t Time) Equal(other Time) bool { return time.Time(t).Equal(time.Time(other)) }

// Type implements pflag.Value.
func (Time) Type() string { return "time" }

var (
	relativeTimePattern = regexp.MustCompile(`^now\s*(?:([+-])\s*(.+))?$`)
	weekPattern         = regexp.MustCompile(`^(\d+)\s*weeks?$`)
	dateAndClockPattern = regexp.MustCompile(`^(today|tomorrow|\d{4}-\d\d?-\d\d?|\d{4}(?:\d\d)?|\d\d?[/.]\d\d?(?:[/.]\d\d)?)?(?:(?:^|[-t ] ?)(\d\d?:\d\d(?::\d\d)? ?(?:[ap]m)?|[a-z]+))?$`)
	namedClockTimes     = map[string]string{"midnight": "0:00", "elevenses": "11:00", "noon": "12:00", "fika": "15:00", "teatime": "16:00"}
	dateLayouts         = []string{"2006-1-2", "010206", "1/2/06", "1.2.06", "0102", "1/2", "1.2"}
	clockLayouts        = []string{"15:04", "15:04:05", "3:04pm", "3:04:05pm"}
)

// ParseTime accepts RFC 3339 and Slurm's forms: now[+|-DURATION], or a date, a time of day, or both, in the zone of now.
// With isFuture, a time without a day or a date without a year is the next such one. Otherwise it is today, or in this year.
func ParseTime(text string, now time.Time, isFuture bool) (time.Time, error) {
	if parsed, err := time.Parse(time.RFC3339, strings.TrimSpace(text)); err == nil {
		return parsed, nil
	}
	words := strings.ToLower(strings.TrimSpace(text))
	if match := relativeTimePattern.FindStringSubmatch(words); match != nil {
		offset, err := parseTimeOffset(match[2])
		if match[1] == "-" {
			offset = -offset
		}
		return now.Add(offset), err
	}
	if match := dateAndClockPattern.FindStringSubmatch(words); match != nil && words != "" {
		if parsed, isValid := combineDateAndClock(match[1], match[2], now, isFuture); isValid {
			return parsed, nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is not a time such as 06:00, 2027-01-31T06:00 or now+2hours", text)
}

// parseTimeOffset is Duration.Set with weeks, and with seconds as the default unit.
func parseTimeOffset(text string) (time.Duration, error) {
	if match := weekPattern.FindStringSubmatch(text); match != nil {
		text = strings.Repeat(match[1]+"d", 7)
	} else if strings.Trim(text, "0123456789") == "" {
		text = "0" + text + "s"
	}
	var offset Duration
	err := offset.Set(text)
	return time.Duration(offset), err
}

func combineDateAndClock(dateText, clockText string, now time.Time, isFuture bool) (combined time.Time, isValid bool) {
	date, clock, hasDate, hasClock := now, time.Time{}, true, true
	switch dateText {
	case "", "today":
	case "tomorrow":
		date = now.AddDate(0, 0, 1)
	default:
		date, hasDate = parseWithLayouts(dateText, dateLayouts)
	}
	if named, isNamed := namedClockTimes[clockText]; isNamed {
		clockText = named
	}
	if clockText != "" {
		clock, hasClock = parseWithLayouts(strings.ReplaceAll(clockText, " ", ""), clockLayouts)
	}
	year := date.Year()
	if year == 0 {
		year = now.Year()
	}
	combined = time.Date(year, date.Month(), date.Day(), clock.Hour(), clock.Minute(), clock.Second(), 0, now.Location())
	switch {
	case !isFuture || !combined.Before(now):
	case dateText == "":
		combined = combined.AddDate(0, 0, 1)
	case date.Year() == 0:
		combined = combined.AddDate(1, 0, 0)
	}
	return combined, hasDate && hasClock
}

func parseWithLayouts(text string, layouts []string) (parsed time.Time, isValid bool) {
	for _, layout := range layouts {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed, true
		}
	}
	return time.Time{}, false
}
