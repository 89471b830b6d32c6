package hostlist

import (
	"strings"
	"testing"
)

func TestExpand(t *testing.T) {
	for list, expected := range map[string]string{
		"":                       "",
		"rank-0":                 "rank-0",
		"rank-[0-2,8],other\r\n": "rank-0 rank-1 rank-2 rank-8 other",
		"n[08-10]":               "n08 n09 n10",
		"r[1-2]n[1,3]x":          "r1n1x r1n3x r2n1x r2n3x",
	} {
		if names, err := Expand(list); err != nil || strings.Join(names, " ") != expected {
			t.Errorf("Expand(%q) = %q, %v, expected %q", list, names, err, expected)
		}
	}
	for _, list := range []string{"a[1", "a1]", "a[]", "a[2-1]", "a[x]", "a[0-70000]", "a[0-999]b[0-999]"} {
		if _, err := Expand(list); err == nil {
			t.Errorf("Expand(%q) succeeded, expected an error", list)
		}
	}
}

func TestFormat(t *testing.T) {
	for expected, numbers := range map[string][]int{"rank-4": {4}, "rank-[0-2,8,10-11]": {0, 1, 2, 8, 10, 11}} {
		if list := Format("rank-", numbers); list != expected {
			t.Errorf("Format(%v) = %q, expected %q", numbers, list, expected)
		}
	}
}

func FuzzExpand(f *testing.F) {
	f.Add("rank-[0-2,8],a[01-02]b[3]")
	f.Fuzz(func(t *testing.T, list string) {
		if names, err := Expand(list); err == nil && len(names) > MaxHostCount {
			t.Errorf("%q gave %d names, above the limit", list, len(names))
		}
	})
}
