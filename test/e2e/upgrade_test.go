package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
	tc "github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

// installLibrary replaces libversion.so in directory, as a package manager or a linker does.
func installLibrary(t *testing.T, directory string, version int) {
	t.Helper()
	path := filepath.Join(directory, "libversion.so")
	compiler := exec.Command("gcc", "-shared", "-fPIC", "-DVERSION="+strconv.Itoa(version), "-o", path+".new", "testdata/version_library.c")
	if output, err := compiler.CombinedOutput(); err != nil {
		t.Fatalf("compile version %d: %v\n%s", version, err, output)
	}
	tc.MustSucceed(t, os.Rename(path+".new", path))
}

func TestJobSurvivesReplacementOfItsLibraryAndProgram(t *testing.T) {
	t.Parallel()
	f := newFixture(t, defaultOptions)
	libraries, g := t.TempDir(), gates(t.TempDir())
	installLibrary(t, libraries, 1)
	program := mpitest.FindMPICH(t).Compile(t, "testdata/print_version.c", "-L"+libraries, "-lversion", "-Wl,-rpath,"+libraries)
	job := f.start(jobName, workload{rankCount: 2, command: []string{program, string(g) + "/exit"}}, "--mount", string(g))
	f.check(job.WaitForStdout(f.ctx, "started\n"))
	restart := func() {
		t.Helper()
		incarnation := f.waitForState(jobName, "running").Incarnation
		f.run("restart", jobName)
		tc.Must(f.WaitForStatus(f.ctx, jobName, func(status tc.Status) bool { return status.State == "running" && status.Incarnation > incarnation }))(t)
	}

	// The checkpoint precedes the replacement.
	f.run("checkpoint", jobName)
	installLibrary(t, libraries, 2)
	f.run("migrate", jobName, "0")
	restart()

	// The program is a mount of its own, whose source disappears.
	f.check(os.Remove(program))
	f.run("migrate", jobName, "1")
	f.run("checkpoint", jobName)
	f.check(os.RemoveAll(libraries))
	restart()

	g.open(t, "exit")
	f.check(tc.CompareText(job.waitForOutput(t), "started\n"+strings.Repeat("version 1\n", 2)))
}
