package programs

import (
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
)

// newStaticModel returns a Fortran model that needs more than the usual 8 MiB of stack. Its run
// directory consists of symbolic links, and it writes below one of them.
func newStaticModel(t *testing.T) scenario {
	mpi := mpitest.FindMPICH(t)
	program := mpi.Compile(t, "testdata/static_model.f90", "-fstack-arrays", "-mcmodel=medium", "-J", t.TempDir())
	return scenario{mpi: mpi, arguments: []string{"./model"}, prepare: func(root tree) {
		root.copyFile("build/model.exe", program)
		root.writeText("configuration/namelist", "&parameters level_count=5, stack_mib=64, diffusivity=0.9 /\n")
		root.writeText("data/wind-2020.txt", "0.1 0.2 0.3 0.4\n")
		root.createSymlink("data/wind.txt", "wind-2020.txt")
		root.writeText("scratch/README", "Results of the model.\n")
		root.createSymlink("run/model", "../build/model.exe")
		root.createSymlink("run/namelist", "$ROOT/configuration/namelist")
		root.createSymlink("run/forcing", "../data")
		root.createSymlink("run/results", "$ROOT/scratch")
		root.createSymlink("run/unused", "../missing")
		root.writeText("run/log.0001", "The log of an earlier run.\n")
		root.writeText("run/restart.txt", "The restart file of an earlier run, which is longer than the new one.\n")
	}}
}

func TestStaticFortranModelInheritsShellSettings(t *testing.T) {
	t.Parallel()
	s := newStaticModel(t)
	s.shellSetup, s.environment = "ulimit -s unlimited", []string{"GFORTRAN_CONVERT_UNIT=big_endian"}
	s.compareWithMpirun(t)
}

func TestShellWrapper(t *testing.T) {
	t.Parallel()
	s := newStaticModel(t)
	prepareModel := s.prepare
	s.arguments = []string{"./job/start.sh"}
	s.prepare = func(root tree) {
		prepareModel(root)
		root.writeText("run/job/start.sh", `#!/bin/bash
set -euo pipefail
cd "$(dirname "$0")"
ulimit -s unlimited
# The copy happens after the main process has exited.
exec > >(tee "stdout.$PMI_RANK"; sleep 0.1; cp "stdout.$PMI_RANK" "copy.$PMI_RANK")
exec sh -c 'cd .. && ./model | cat; echo "status $?" > "job/status.$PMI_RANK"'
`)
	}
	s.compareWithMpirun(t)
}

func TestLibrariesOutsideSystemDirectories(t *testing.T) {
	t.Parallel()
	mpi := mpitest.FindMPICH(t)
	library := mpi.Compile(t, "testdata/density.c", "-shared", "-fPIC", "-Wl,-soname,libdensity.so")
	compile := func(flags ...string) string {
		return mpi.Compile(t, "testdata/component.c", append(flags, "-DUSE_LIBRARY", library)...)
	}
	plainProgram, originProgram := compile(), compile("-Wl,-rpath,$ORIGIN/../lib")
	// Each rank finds its library in another way, in a prefix of its own.
	for name, s := range map[string]scenario{
		"direct": {
			arguments:   []string{"-n", "2", "./linked", ":", "-n", "1", "env", "A=1", "$ROOT/other/bin/origin", ":", "-n", "1", "./plain"},
			environment: []string{"LD_LIBRARY_PATH=$ROOT/extra/lib"},
		},
		"wrapped": {
			arguments: []string{"-n", "2", "./linked.sh", ":", "-n", "1", "./path.sh", ":", "-n", "1", "./export.sh"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s.mpi, s.prepare = mpi, func(root tree) {
				for _, prefix := range []string{"prefix", "other", "extra"} {
					root.copyFile(prefix+"/lib/libdensity.so", library)
					root.copyFile(prefix+"/bin/origin", originProgram)
				}
				root.copyFile("run/plain", plainProgram)
				root.createSymlink("run/linked", "../prefix/bin/origin")
				root.writeText("run/linked.sh", "#!/bin/sh\nexec ./linked \"$@\"\n")
				root.writeText("run/path.sh", "#!/bin/sh\nPATH=$ROOT/other/bin:$PATH\norigin\n")
				root.writeText("environment.sh", "PREFIX=\"$ROOT/extra\"\nexport LD_LIBRARY_PATH=${PREFIX}/lib:$LD_LIBRARY_PATH\n")
				root.writeText("run/export.sh", "#!/bin/sh\n. ../environment.sh\nexec ./plain\n")
			}
			s.compareWithMpirun(t)
		})
	}
}
