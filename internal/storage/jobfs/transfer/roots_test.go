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
		script string
		// Each of these is a path relative to that parent, or empty.
		written, mounted, used, outputOnly, dependencyOutput string
		// expected has the roots, the path entries, and the read-only, output-only and included paths, relative to that parent, or a part of the error.
		expected string
	}{
		"inside":                      {script: "touch f; ln -s f l; ln -s $PWD/f m; ln -s ../run/missing n; ln -s loop loop"},
		"system":                      {script: "ln -s /bin/sh l; ln -s /dev/stdout m; ln -s /proc/self/cwd n; ln -s /etc/missing o"},
		"directory and file":          {script: "ln -s ../a/b l; ln -s ../c/g m", expected: "a/b/ c/g"},
		"nested":                      {script: "ln -s ../a/b l; ln -s ../a/f m; ln -s ../a n", expected: "a/"},
		"transitive":                  {script: "ln -s ../a/b l; ln -s ../../c ../a/b/m; ln -s ../run ../c/n", expected: "a/b/ c/"},
		"dangling":                    {script: "ln -s ../a/missing l; ln -s ../c/missing/file m; ln -s ../home/missing n", expected: "a/"},
		"dangling, too large":         {script: "ln -s ../a/missing l; truncate -s 300G ../a/f"},
		"too large":                   {script: "ln -s ../a l; truncate -s 300G ../a/f", expected: "past the limit"},
		"intermediate":                {script: "ln -s a/b ../alias; ln -s ../alias/../../c l", expected: "c/ a= a/b= alias=a/b"},
		"home":                        {script: "ln -s ../home l", expected: "each VM has its own"},
		"written":                     {script: "ln -s ../c ../a/l", written: "a", expected: "a/ c/"},
		"written, missing":            {written: "missing", expected: "no such file"},
		"mounted directory":           {script: "ln -s ../a l; ln -s ../c m", mounted: "a", expected: "c/ read-only:a"},
		"directory in a mount":        {script: "ln -s ../a/b l", mounted: "a", expected: "read-only:a/b"},
		"file in a mount":             {script: "ln -s ../a/f l", mounted: "a", expected: "a/f"},
		"mounted file":                {script: "ln -s ../a/f l", mounted: "a/f", expected: "read-only:a/f"},
		"mount in a directory":        {script: "ln -s ../a l", mounted: "a/b", expected: "would hide the files that arrive in --mount"},
		"mounted and written":         {script: "ln -s ../a l", mounted: "a/b", written: "a", expected: "a/"},
		"dangling in a mount":         {script: "ln -s ../a/b/missing l", mounted: "a"},
		"dangling beside a mount":     {script: "ln -s ../a/missing l", mounted: "a/b"},
		"output-only":                 {script: "ln -s ../a l", outputOnly: "a", used: "a", expected: "a/ output-only:a"},
		"used in output-only":         {script: "ln -s ../a l", outputOnly: "a", used: "a/f", expected: "a/ output-only:a included:a/f"},
		"mount in output-only":        {script: "ln -s ../a l", outputOnly: "a", mounted: "a/b", expected: "a/ output-only:a included:a/b"},
		"mounted output-only":         {script: "ln -s ../a l; ln -s ../c ../a/m", outputOnly: "a", mounted: "a", expected: "a/ c/"},
		"output-only in a mount":      {script: "ln -s ../a l", outputOnly: "a/b", mounted: "a", expected: "a/b/ read-only:a"},
		"output-only in the input":    {script: "mkdir out", outputOnly: "run/out", mounted: ".", expected: "output-only:run/out"},
		"in a dependency's output":    {script: "ln -s ../a/b l", mounted: "a", dependencyOutput: "a", expected: "a/b/"},
		"above a dependency's output": {script: "ln -s ../a l", mounted: "a", dependencyOutput: "a/missing", expected: "a/"},
		"many mounted files": {
			script:  fmt.Sprintf("(cd ../a; seq %d | xargs touch); ln -s ../a/[0-9]* ../c/g .", dirformat.MaxRootCount),
			mounted: "a", expected: "c/g",
		},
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
			listPaths := func(name string) []string {
				if name == "" {
					return nil
				}
				return []string{filepath.Join(top, name)}
			}
			request := RootRequest{
				PrivateDirectories: listPaths("home"), InheritedPaths: listPaths("removed"), WrittenPaths: listPaths(test.written),
				MountedPaths: listPaths(test.mounted), UsedPaths: listPaths(test.used), DependencyOutputs: listPaths(test.dependencyOutput),
			}
			layout, err := FindRoots(t.Context(), top+"/run", request, PackOptions{OutputOnly: listPaths(test.outputOnly)})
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
			for prefix, paths := range map[string][]string{"read-only:": layout.ReadOnlyPaths, "output-only:": layout.OutputOnly, "included:": layout.IncludedPaths} {
				for _, path := range paths {
					actual[prefix+strings.TrimPrefix(path, top+"/")] = true
				}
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
