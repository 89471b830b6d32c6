package config

import (
	"testing"
	"time"
)

var exampleNow = time.Date(2027, 3, 10, 14, 30, 0, 0, time.FixedZone("", 3600))

func TestTimeSpellings(t *testing.T) {
	for expected, texts := range map[string][]string{
		"2027-03-10 16:00:00": {"16:00", "4:00 PM", "teatime", "today 16:00", "now+90minutes", "now+5400", "now + 1h30m", "2027-03-10T16:00", "2027-03-10 16:00:00", "2027-03-10T15:00:00Z", "03/10/27-16:00"},
		"2027-03-11 06:00:00": {"06:00", "6:00am", "tomorrow 06:00", "0311-06:00"},
		"2027-03-11 00:00:00": {"midnight", "tomorrow", "031127", "03.11", "2027-03-11"},
		"2028-01-02 00:00:00": {"01/02"},
		"2027-02-24 14:30:00": {"now-2weeks", "NOW-14days"},
	} {
		for _, text := range texts {
			if actual, err := ParseTime(text, exampleNow, true); err != nil || actual.In(exampleNow.Location()).Format(time.DateTime) != expected {
				t.Errorf("%q: %v, error %v, expected %s", text, actual, err, expected)
			}
		}
	}
	if actual, _ := ParseTime("06:00", exampleNow, false); actual.Day() != exampleNow.Day() {
		t.Errorf("06:00 in the past is %v, expected a time of today", actual)
	}
	for _, text := range []string{"", "6", "25:00", "2027-02-30", "now+", "now+1fortnight", "soon", "133127"} {
		if actual, err := ParseTime(text, exampleNow, true); err == nil {
			t.Errorf("%q is accepted as %v", text, actual)
		}
	}
}

func FuzzParseTime(f *testing.F) {
	for _, text := range []string{"now+1hour", "2027-03-10T16:00", "0311-6:00 pm", "noon"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := ParseTime(text, exampleNow, true)
		if err != nil || parsed.UTC().Year() < 1 || parsed.UTC().Year() > 9999 {
			return
		}
		if reparsed, err := ParseTime(parsed.UTC().Format(time.RFC3339Nano), exampleNow, true); err != nil || !reparsed.Equal(parsed) {
			t.Errorf("%q is %v, which parses as %v, error %v", text, parsed, reparsed, err)
		}
	})
}
