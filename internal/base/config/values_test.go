package config

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
)

func TestSizeSpellings(t *testing.T) {
	for expected, texts := range map[Size][]string{
		8 << 30:    {"8G", "8GB", "8 GiB", "8gi", " 8g ", "8192M", "8589934592B"},
		1536 << 20: {"1.5G", "1536 MiB"},
		0:          {"0", "0B"},
	} {
		for _, text := range texts {
			var actual Size
			if err := actual.Set(text); err != nil || actual != expected {
				t.Errorf("%q: %d, error %v, expected %d", text, actual, err, expected)
			}
		}
	}
}

func TestDurationSpellings(t *testing.T) {
	for expected, texts := range map[time.Duration][]string{
		10 * time.Minute:       {"10m", "00:10:00", "0:10:00", "600s", "10 min", "10 Minutes", "9m 60s"},
		36 * time.Hour:         {"1-12:00:00", "36:00:00", "1.5d", "1d12h"},
		250 * time.Millisecond: {"250ms", "0.25s"},
		0:                      {"0"},
	} {
		for _, text := range texts {
			var actual Duration
			if err := actual.Set(text); err != nil || time.Duration(actual) != expected {
				t.Errorf("%q: %v, error %v, expected %v", text, actual, err, expected)
			}
		}
	}
}

func TestRejectedValuesNameTheCause(t *testing.T) {
	for _, test := range []struct {
		value       pflag.Value
		text, cause string
	}{
		{new(Size), "512", "no unit"},
		{new(Size), "1,5G", "not a size"},
		{new(Size), "-1G", "not a size"},
		{new(Size), "99999999P", "too large"},
		{new(Duration), "10", "no unit"},
		{new(Duration), "10:00", "no unit"},
		{new(Duration), "00:61:00", "not a duration"},
		{new(Duration), "-5s", "not a duration"},
		{new(Duration), "", "not a duration"},
		{new(Duration), "999999999d", "too large"},
		{new(Count), "0", "not an integer from 1"},
		{new(Count), "2.5", "not an integer"},
		{new(CPUList), "3-1", "not a CPU number"},
		{new(CPUList), "0-99999999", "exceeds the limit"},
	} {
		if err := test.value.Set(test.text); err == nil || !strings.Contains(err.Error(), test.cause) {
			t.Errorf("%s %q: error %v, expected %q", test.value.Type(), test.text, err, test.cause)
		}
	}
}

func FuzzValues(f *testing.F) {
	for _, text := range []string{"8 GiB", "1-02:03:04", "1h30m", "0-3,8,0-1", "010"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var size Size
		if size.Set(text) == nil && int64(size) < 0 {
			t.Errorf("size %q overflowed to %d", text, size)
		}
		var duration Duration
		if duration.Set(text) == nil && duration < 0 {
			t.Errorf("duration %q overflowed to %d", text, duration)
		}
		var cpus, reparsed CPUList
		if cpus.Set(text) == nil && (reparsed.Set(cpus.String()) != nil || !slices.Equal(cpus, reparsed)) {
			t.Errorf("CPU list %q prints as %q, which parses as %q", text, cpus, reparsed)
		}
	})
}
