package transfer

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

func TestFindRoots(t *testing.T) {
	for name, test := range map[string]struct {
		// script runs in the input directory. Its parent has the directories a, a/b, c and home, and the files a/f and c/g.
		script  string
		written string
		// expected has the roots and then the path entries, relative to that parent, or a part of the error.
		expected string
	}{
		"inside":              {script: "touch f; ln -s f l; ln -s $PWD/f m; ln -s ../run/missing n; ln -s loop loop"},
		"system":              {script: "ln -s /bin/sh l; ln -s /dev/stdout m; ln -s /proc/self/cwd n; ln -s /etc/missing o"},
		"directory and file":  {script: "ln -s ../a/b l; ln -s ../c/g m", expected: "a/b/ c/g"},
		"nested":              {script: "ln -s ../a/b l; ln -s ../a/f m; ln -s ../a n", expected: "a/"},
		"transitive":          {script: "ln -s ../a/b l; ln -s ../../c ../a/b/m; ln -s ../run ../c/n", expected: "a/b/ c/"},
		"dangling":            {script: "ln -s ../a/missing l; ln -s ../c/missing/file m; ln -s ../home/missing n", expected: "a/"},
		"dangling, too large": {script: "ln -s ../a/missing l; truncate -s 300G ../a/f"},
		"too large":           {script: "ln -s ../a l; truncate -s 300G ../a/f", expected: "past the limit"},
		"intermediate":        {script: "ln -s a/b ../alias; ln -s ../alias/../../c l", expected: "c/ a= a/b= alias=a/b"},
		"home":                {script: "ln -s ../home l", expected: "each VM has its own"},
		"written":             {script: "ln -s ../c ../a/l", written: "a", expected: "a/ c/"},
		"written, missing":    {written: "missing", expected: "no such file"},
		"many files": {
			script:   fmt.Sprintf("(cd ../a; seq %d | xargs touch); ln -s ../a/[0-9]* ../c/g .", dirformat.MaxRootCount),
			expected: "a/ c/g",
		},
	} {
		t.Run(name, func(t *testing.T) {
			top, _ := filepath.EvalSymlinks(t.TempDir())
			if output, err := exec.Command("sh", "-ec", `cd "$0"; mkdir -p run a/b c home; touch a/f c/g; cd run; `+test.script, top).CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, output)
			}
			request := RootRequest{PrivateDirectories: []string{top + "/home"}, InheritedPaths: []string{top + "/removed"}}
			if test.written != "" {
				request.WrittenPaths = []string{filepath.Join(top, test.written)}
			}
			layout, err := FindRoots(t.Context(), top+"/run", request, PackOptions{})
			if err != nil {
				if test.expected == "" || !strings.Contains(err.Error(), test.expected) {
					t.Errorf("error is %v, expected %q", err, test.expected)
				}
				return
			}
			actual, expected := map[string]bool{}, map[string]bool{}
			for _, root := range layout.Roots {
				actual[strings.TrimPrefix(root.Path, top+"/")+map[bool]string{false: "/"}[root.IsFile]] = true
			}
			for path, target := range layout.PathEntries {
				actual[strings.TrimPrefix(path, top+string(os.PathSeparator))+"="+target] = true
			}
			for word := range strings.FieldsSeq(test.expected) {
				expected[word] = true
			}
			if difference := cmp.Diff(expected, actual); difference != "" {
				t.Errorf("layout (-expected +actual):\n%s", difference)
			}
		})
	}
}

func TestRelocateLink(t *testing.T) {
	modes := map[string]uint32{".": 0o40755, "level": 0o100644, "current": 0o120777}
	relocation := Relocation{From: "/top/run", To: "/top/run/storm", GetMovedMode: func(jobPath string) uint32 { return modes[jobPath] }}
	const outsideLink = dirformat.RootsDirectory + "/top/data/link"
	for _, test := range []struct{ jobPath, target, expected string }{
		{"link", "level", "level"},
		{"sub/link", "../input", "../input"},
		{"link", "/top/run/level", "/top/run/storm/level"},
		{"link", "/top/run", "/top/run/storm"},
		{"link", "/top/run/input", "/top/run/input"},
		{"link", "/top/run/current/wind", "/top/run/storm/current/wind"},
		{"link", "/top/runs/level", "/top/runs/level"},
		{"link", "../data/alias/../grid", "/top/data/alias/../grid"},
		{"link", "../run/level", "/top/run/storm/level"},
		{outsideLink, "../run/level", "/top/run/storm/level"},
		{outsideLink, "../run/input", "../run/input"},
	} {
		if actual := relocation.RelocateLink(test.jobPath, []byte(test.target)); string(actual) != test.expected {
			t.Errorf("%s -> %s becomes %s, expected %s", test.jobPath, test.target, actual, test.expected)
		}
	}
}
