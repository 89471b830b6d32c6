package destination

import (
	"net/netip"
	"strings"
	"testing"
)

func TestAllows(t *testing.T) {
	for _, testCase := range []struct{ entries, allowed, refused string }{
		{"", "", "192.0.2.1:80"},
		{"192.0.2.1", "192.0.2.1:80 192.0.2.1:1", "192.0.2.2:80"},
		{"192.0.2.0/24:80 203.0.113.7:81", "192.0.2.9:80 203.0.113.7:81", "192.0.2.9:81 203.0.113.7:80"},
		{"0.0.0.0/0", "192.0.2.1:80", "127.0.0.1:80 0.0.0.0:80 169.254.1.1:80 198.18.0.1:80 224.0.0.1:80 [::1]:80"},
		{"127.0.0.1:3141 169.254.1.0/24", "127.0.0.1:3141 169.254.1.1:80", "127.0.0.1:80 169.254.2.1:80"},
	} {
		list, err := Parse(strings.Fields(testCase.entries))
		if err != nil {
			t.Fatal(err)
		}
		for expected, targets := range map[bool]string{true: testCase.allowed, false: testCase.refused} {
			for target := range strings.FieldsSeq(targets) {
				if list.Allows(netip.MustParseAddrPort(target)) != expected {
					t.Errorf("%q allows %s: %v, expected %v", testCase.entries, target, !expected, expected)
				}
			}
		}
	}
}

func TestInvalidEntriesAreRefused(t *testing.T) {
	for _, text := range []string{"", "server:80", "::1", "192.0.2.1/24", "192.0.2.1:0", "192.0.2.1:70000", "192.0.2.1:", "127.0.0.1", "198.18.0.1", "0.0.0.0"} {
		if _, err := Parse([]string{text}); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("10.0.0.0/8:80")
	f.Fuzz(func(t *testing.T, text string) {
		if list, _ := Parse([]string{text}); list.AllowsAddress(netip.IPv4Unspecified()) {
			t.Errorf("%q allows 0.0.0.0", text)
		}
	})
}
