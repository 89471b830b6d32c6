package dirformat

import (
	"slices"
	"time"
)

// timeResolutions are those with which file systems store modification times.
var timeResolutions = []time.Duration{time.Nanosecond, 100 * time.Nanosecond, time.Microsecond, time.Millisecond, 10 * time.Millisecond, time.Second, 2 * time.Second}

// IsStoredTime reports whether actual is the modification time expected, as far as some file system can store it.
func IsStoredTime(actual time.Time, expected int64) bool {
	return slices.ContainsFunc(timeResolutions, func(resolution time.Duration) bool { return time.Unix(0, expected).Truncate(resolution).Equal(actual) })
}
