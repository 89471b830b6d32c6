package programs

import (
	"fmt"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
)

func TestSmallFileCallsMatchTheKernel(t *testing.T) {
	t.Parallel()
	mpi := mpitest.FindMPICH(t)
	program := mpi.Compile(t, "testdata/small_calls.c", "-pthread", "-D_GNU_SOURCE")
	for _, ranksPerVM := range []int{0, 2} {
		t.Run(fmt.Sprint("ranksPerVM=", ranksPerVM), func(t *testing.T) {
			prepare := func(root tree) { root.copyFile("run/model", program) }
			scenario{mpi: mpi, prepare: prepare, arguments: []string{"./model"}, ranksPerVM: ranksPerVM}.compareWithMpirun(t)
		})
	}
}
