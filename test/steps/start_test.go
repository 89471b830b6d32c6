package steps

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

// BenchmarkStep reports the median time of a step of 4 ranks that only start and end, in a job and under plain mpirun over TCP.
func BenchmarkStep(b *testing.B) {
	const script = `for index in {1..9}; do start=${EPOCHREALTIME/./}; "$@" >/dev/null || exit; echo $((${EPOCHREALTIME/./} - start)); done`
	cluster := testcluster.New(b, testcluster.Options{HostCount: 2, ReservedCPUCount: 2})
	for _, find := range []func(testing.TB) mpitest.Implementation{mpitest.FindMPICH, mpitest.FindMPICH5, mpitest.FindOpenMPI, mpitest.FindOpenMPI5} {
		implementation := find(b)
		for _, program := range []string{implementation.Compile(b, "testdata/model.c"), "/bin/true"} {
			b.Run(implementation.Name+"/"+filepath.Base(program), func(b *testing.B) {
				command := []string{"bash", "-c", script, "script", implementation.Launcher, "-n", "4", program, "label"}
				var inJob, plain []float64
				for b.Loop() {
					job := testcluster.Must(cluster.Start(b.Context(), b.TempDir(), append([]string{"run", "--once", "-n", "4", "--"}, command...)...))(b)
					inJob = appendMilliseconds(b, inJob, testcluster.Must(job.WaitForSuccess())(b).Stdout)
					reference := exec.CommandContext(b.Context(), command[0], command[1:]...)
					reference.Env = append(os.Environ(), implementation.Environment...)
					plain = appendMilliseconds(b, plain, string(testcluster.Must(reference.Output())(b)))
				}
				for unit, values := range map[string][]float64{"job-ms": inJob, "mpirun-ms": plain} {
					slices.Sort(values)
					b.ReportMetric(values[len(values)/2], unit)
				}
			})
		}
	}
}

// appendMilliseconds takes lines of microseconds.
func appendMilliseconds(b *testing.B, values []float64, output string) []float64 {
	for line := range strings.FieldsSeq(output) {
		values = append(values, testcluster.Must(strconv.ParseFloat(line, 64))(b)/1000)
	}
	return values
}
