package pathname

import "testing"

func TestIsWithin(t *testing.T) {
	for _, test := range []struct {
		path, directory string
		expected        bool
	}{
		{"/a/b", "/a/b", true}, {"/a/b/c", "/a/b/", true}, {"/a", "/", true}, {"/a/..b", "/a", true},
		{"/a/bc", "/a/b", false}, {"/a", "/a/b", false}, {"/a/b/../c", "/a/b", false}, {"/a", "", false},
	} {
		if actual := IsWithin(test.path, test.directory); actual != test.expected {
			t.Errorf("IsWithin(%q, %q) is %v, expected %v", test.path, test.directory, actual, test.expected)
		}
	}
}
