package programs

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
)

func TestSetUpCallsAreNotInterrupted(t *testing.T) {
	t.Parallel()
	newScenario(t, mpitest.FindMPICH(t), "set_up_calls.c").compareWithMpirun(t)
}

// A static helper runs beside each rank, and answers at each step whether its CPU clocks have gone back.
func TestStaticProgramKeepsCPUTime(t *testing.T) {
	t.Parallel()
	compareHelperWithMpirun(t, "static_clocks.c", "-static")
}

func TestSignalsInterruptOnlyCallsThatWait(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"static": {"-static", "-DSTATIC"}, "dynamic": nil} {
		t.Run(name, func(t *testing.T) { compareHelperWithMpirun(t, "interrupted_calls.c", flags...) })
	}
}

func compileHelper(t *testing.T, source string, flags ...string) string {
	program := filepath.Join(t.TempDir(), "helper")
	if output, err := exec.Command("cc", append(flags, "-pthread", "-o", program, "testdata/"+source)...).CombinedOutput(); err != nil {
		t.Fatalf("compile %s: %v\n%s", source, err, output)
	}
	return program
}

func compareHelperWithMpirun(t *testing.T, source string, flags ...string) {
	mpi, helper := mpitest.FindMPICH(t), compileHelper(t, source, flags...)
	s := newScenario(t, mpi, "helper_client.c")
	prepare := s.prepare
	s.prepare = func(root tree) {
		prepare(root)
		root.copyFile("run/helper", helper)
	}
	s.compareWithMpirun(t)
}
