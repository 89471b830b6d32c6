package mutation

import (
	"strings"
	"testing"
)

func TestSubstitutionFollowsMovedAndRenamedCode(t *testing.T) {
	sources := map[string]string{"old.go": "if len(hosts) < copyCountLimit {", "new.go": "if len(holders) <\n\tcopyCount {"}
	path, source, err := Substitution{File: "old.go", Old: "len($list) < copyCount", New: "len($list) < 1"}.apply("", sources)
	if expected := "if len(holders) < 1 {"; err != nil || path != "new.go" || source != expected {
		t.Errorf("%s is %q with error %v, expected %q in new.go", path, source, err, expected)
	}
}

func TestSubstitutionNeedsOneOccurrence(t *testing.T) {
	sources := map[string]string{"a.go": "f(x); f(y)", "b.go": "g(x)"}
	for old, expected := range map[string]string{"f($argument)": "2 occurrences", "$function(x)": "2 occurrences", "h(x)": "0 occurrences"} {
		if _, _, err := (Substitution{Old: old}).apply("", sources); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error for %q is %v, expected %s", old, err, expected)
		}
	}
}

func TestSubstitutionPrefersItsFile(t *testing.T) {
	path, source, err := Substitution{File: "b.go", Old: "f(x)", New: "f(0)"}.apply("", map[string]string{"a.go": "f(x)", "b.go": "f(x)"})
	if err != nil || path != "b.go" || source != "f(0)" {
		t.Errorf("%s is %q with error %v, expected \"f(0)\" in b.go", path, source, err)
	}
}

func FuzzCompilePattern(f *testing.F) {
	f.Add("return $c.get(a[0]) - $ * 2")
	f.Fuzz(func(_ *testing.T, code string) { compilePattern(code) })
}
