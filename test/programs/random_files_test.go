package programs

import (
	"flag"
	"fmt"
	"strconv"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
)

var fileSeedCount = flag.Int("file-seeds", 2, "the number of seeds of each TestRandom...MatchTheModel")

// Each new fast path of the job directory must pass these tests with -file-seeds 20.

func TestRandomFileOperationsMatchTheModel(t *testing.T) {
	compareWithModel(t, "testdata/random_files.c")
}

func TestRandomHandleOperationsMatchTheModel(t *testing.T) {
	compareWithModel(t, "testdata/random_handles.c")
}

func compareWithModel(t *testing.T, source string) {
	t.Parallel()
	mpi := mpitest.FindMPICH(t)
	program, helper := mpi.Compile(t, source, "-D_GNU_SOURCE", "-pthread"), compileHelper(t, "file_helper.c", "-static", "-D_GNU_SOURCE")
	for seed := range *fileSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			prepare := func(root tree) {
				root.copyFile("run/model", program)
				root.copyFile("run/helper", helper)
			}
			scenario{mpi: mpi, prepare: prepare, arguments: []string{"./model", strconv.Itoa(seed)}, ranksPerVM: seed % 2 * 2, crashesHost: true}.compareWithMpirun(t)
		})
	}
}
