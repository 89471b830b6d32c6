// Package mpitest builds MPI programs and runs them under plain mpirun, for tests.
package mpitest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"
)

// Implementation is an installed MPI.
type Implementation struct {
	Name                       string
	CCompiler, FortranCompiler string
	Launcher                   string
	// LinkFlag lets a program find the implementation's libraries.
	LinkFlag string
	// Environment restricts MPI to TCP on the loopback interface.
	Environment []string
}

var tcpEnvironment = []string{
	"UCX_TLS=tcp,self", "UCX_NET_DEVICES=lo", "UCX_MEM_EVENTS=no", "FI_PROVIDER=tcp", "FI_TCP_IFACE=lo",
	"MPIR_CVAR_NOLOCAL=1", "HWLOC_COMPONENTS=-gl,-opencl", "HWLOC_PLUGINS_PATH=/nonexistent",
}

// FindMPICH returns the system's MPICH, or skips the test.
func FindMPICH(t testing.TB) Implementation {
	t.Helper()
	// Debian adds this suffix, because the plain names may belong to Open MPI.
	const suffix = ".mpich"
	if _, err := exec.LookPath("mpicc" + suffix); err != nil {
		t.Skipf("MPICH is not installed: %v", err)
	}
	return Implementation{
		Name: "mpich", CCompiler: "mpicc" + suffix, FortranCompiler: "mpif90" + suffix, Launcher: "mpirun" + suffix,
		LinkFlag: "-Wl,-O1", Environment: tcpEnvironment,
	}
}

// ListImplementations returns the system's MPICH, and both network modules of the MPICH 5 in
// $GANG_TEST_MPICH5_PREFIX if that is set.
func ListImplementations(t testing.TB) []Implementation {
	t.Helper()
	implementations := []Implementation{FindMPICH(t)}
	prefix := os.Getenv("GANG_TEST_MPICH5_PREFIX")
	if prefix == "" {
		return implementations
	}
	programs := filepath.Join(prefix, "bin")
	for _, module := range []string{"ucx", "ofi"} {
		implementations = append(implementations, Implementation{
			Name: "mpich5-" + module, CCompiler: programs + "/mpicc", FortranCompiler: programs + "/mpif90", Launcher: programs + "/mpirun",
			LinkFlag:    "-Wl,-rpath," + filepath.Join(prefix, "lib"),
			Environment: slices.Concat(tcpEnvironment, []string{"MPIR_CVAR_CH4_NETMOD=" + module, "PATH=" + programs + ":" + os.Getenv("PATH")}),
		})
	}
	return implementations
}

// BuildExamples builds the programs in examples/ and returns their directory.
func (i Implementation) BuildExamples(t testing.TB) string {
	t.Helper()
	_, thisFile, _, _ := runtime.Caller(0)
	directory := t.TempDir()
	i.runBuild(t, "make", "-j2", "-C", filepath.Join(filepath.Dir(thisFile), "../../examples"),
		"MPICC="+i.CCompiler, "MPIFC="+i.FortranCompiler, "LDFLAGS="+i.LinkFlag, "OUTPUT_DIRECTORY="+directory)
	return directory
}

// Compile builds one C or Fortran source file and returns the program's path.
func (i Implementation) Compile(t testing.TB, source string, flags ...string) string {
	t.Helper()
	compiler := i.FortranCompiler
	if filepath.Ext(source) == ".c" {
		compiler = i.CCompiler
	}
	program := filepath.Join(t.TempDir(), "program")
	i.runBuild(t, compiler, append([]string{"-O2", i.LinkFlag, "-o", program, source}, flags...)...)
	return program
}

func (i Implementation) runBuild(t testing.TB, program string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Env = append(os.Environ(), i.Environment...)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
}

// NewCommand returns an mpirun command that runs arguments as rankCount ranks, in a new directory.
// When ctx ends, mpirun ends its ranks.
func (i Implementation) NewCommand(ctx context.Context, t testing.TB, rankCount int, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, i.Launcher, append([]string{"-n", strconv.Itoa(rankCount)}, arguments...)...)
	command.Env = append(os.Environ(), i.Environment...)
	command.Dir = t.TempDir()
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = 5 * time.Second
	return command
}
