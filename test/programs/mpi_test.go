package programs

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
)

// forEachMPI runs test with MPICH and Open MPI, versions 4 and 5, as far as they are installed.
// Without -full, it runs only those in defaultNames.
func forEachMPI(t *testing.T, defaultNames string, test func(*testing.T, mpitest.Implementation)) {
	t.Parallel()
	for name, find := range map[string]func(testing.TB) mpitest.Implementation{
		"mpich": mpitest.FindMPICH, "mpich5": mpitest.FindMPICH5, "openmpi": mpitest.FindOpenMPI, "openmpi5": mpitest.FindOpenMPI5,
	} {
		if !*isFull && !slices.Contains(strings.Fields(defaultNames), name) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, find(t))
		})
	}
}

// newScenario compiles source from testdata, and runs it as ./model.
func newScenario(t *testing.T, mpi mpitest.Implementation, source string, compilerFlags ...string) scenario {
	program := mpi.Compile(t, "testdata/"+source, compilerFlags...)
	return scenario{mpi: mpi, arguments: []string{"./model"}, prepare: func(root tree) { root.copyFile("run/model", program) }}
}

// getPackageFlags returns the compiler flags of pkg-config packages, or skips the test.
func getPackageFlags(t *testing.T, packages ...string) []string {
	output, err := exec.CommandContext(t.Context(), "pkg-config", append([]string{"--cflags", "--libs"}, packages...)...).Output()
	if err != nil {
		t.Skipf("pkg-config packages %v are not installed: %v", packages, err)
	}
	return strings.Fields(string(output))
}

func TestCommunication(t *testing.T) {
	forEachMPI(t, "mpich mpich5 openmpi openmpi5", func(t *testing.T, mpi mpitest.Implementation) {
		s := newScenario(t, mpi, "communication.c", "-pthread")
		// Open MPI 4 has no one-sided communication over TCP under MPI_THREAD_MULTIPLE.
		if mpi.Name != "openmpi" {
			s.arguments = append(s.arguments, "--threads")
		}
		s.compareWithMpirun(t)
	})
}

func TestMPIIO(t *testing.T) {
	forEachMPI(t, "mpich openmpi", func(t *testing.T, mpi mpitest.Implementation) { newScenario(t, mpi, "mpi_io.c").compareWithMpirun(t) })
}

func TestFortranBindings(t *testing.T) {
	forEachMPI(t, "mpich", func(t *testing.T, mpi mpitest.Implementation) {
		newScenario(t, mpi, "bindings.f90").compareWithMpirun(t)
	})
}

func TestSeveralProgramsWithLargeOutput(t *testing.T) {
	forEachMPI(t, "openmpi", func(t *testing.T, mpi mpitest.Implementation) {
		program := mpi.Compile(t, "testdata/component.c")
		scenario{
			mpi: mpi, arguments: strings.Fields("-n 3 ./ocean 2000 : -n 1 ./waves"),
			prepare: func(root tree) {
				root.copyFile("run/ocean", program)
				root.copyFile("run/waves", program)
			},
		}.compareWithMpirun(t)
	})
}

func TestWrapperThatReplacesPreload(t *testing.T) {
	forEachMPI(t, "openmpi5", func(t *testing.T, mpi mpitest.Implementation) {
		s := newScenario(t, mpi, "component.c")
		s.arguments = []string{"sh", "-c", "export LD_PRELOAD=libm.so.6; ./model"}
		s.compareWithMpirun(t)
	})
}

func TestProcessState(t *testing.T) {
	t.Parallel()
	newScenario(t, mpitest.FindMPICH(t), "process_state.c", "-fopenmp").compareWithMpirun(t)
}

func TestParallelHDF5(t *testing.T) {
	t.Parallel()
	newScenario(t, mpitest.FindMPICH(t), "hdf5_output.c", getPackageFlags(t, "hdf5-mpich")...).compareWithMpirun(t)
}

func TestParallelNetCDF(t *testing.T) {
	t.Parallel()
	// Debian's netcdf-mpi.pc omits the directory of its headers.
	flags := append(getPackageFlags(t, "netcdf-mpi", "pnetcdf"), "-I/usr/lib/x86_64-linux-gnu/netcdf/mpi/include")
	newScenario(t, mpitest.FindOpenMPI(t), "netcdf_output.c", flags...).compareWithMpirun(t)
}

func TestMPI4Py(t *testing.T) {
	t.Parallel()
	const python = "/usr/bin/python3"
	if _, err := os.Stat(python); err != nil || exec.CommandContext(t.Context(), python, "-c", "import mpi4py, numpy").Run() != nil {
		t.Skipf("%s lacks mpi4py or numpy", python)
	}
	scenario{
		mpi: mpitest.FindOpenMPI(t), arguments: []string{python, "../scripts/model.py"}, environment: []string{"OMP_NUM_THREADS=1"},
		prepare: func(root tree) { root.copyFile("scripts/model.py", "testdata/model.py") },
	}.compareWithMpirun(t)
}
