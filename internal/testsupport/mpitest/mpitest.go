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
	// ReferenceEnvironment is what plain mpirun needs to run here and give the same results as gang.
	ReferenceEnvironment []string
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

// FindMPICH5 returns the MPICH 5 in $GANG_TEST_MPICH5_PREFIX with OFI, or skips the test.
func FindMPICH5(t testing.TB) Implementation {
	t.Helper()
	prefix := os.Getenv("GANG_TEST_MPICH5_PREFIX")
	if prefix == "" {
		t.Skip("GANG_TEST_MPICH5_PREFIX is not set")
	}
	return newMPICH5(prefix, "ofi")
}

func newMPICH5(prefix, module string) Implementation {
	programs := filepath.Join(prefix, "bin")
	settings := []string{"MPIR_CVAR_CH4_NETMOD=" + module, "PATH=" + programs + ":" + os.Getenv("PATH")}
	return Implementation{
		Name: "mpich5-" + module, CCompiler: programs + "/mpicc", FortranCompiler: programs + "/mpif90", Launcher: programs + "/mpirun",
		LinkFlag:             "-Wl,-rpath," + filepath.Join(prefix, "lib"),
		Environment:          slices.Concat(tcpEnvironment, settings),
		ReferenceEnvironment: slices.Concat([]string{"MPIR_CVAR_NOLOCAL=1", "FI_PROVIDER=tcp", "FI_TCP_IFACE=lo"}, settings),
	}
}

// FindOpenMPI returns the system's Open MPI, or skips the test.
func FindOpenMPI(t testing.TB) Implementation {
	t.Helper()
	const suffix = ".openmpi"
	if _, err := exec.LookPath("mpicc" + suffix); err != nil {
		t.Skipf("Open MPI is not installed: %v", err)
	}
	return newOpenMPI("openmpi", "", suffix)
}

// FindOpenMPI5 returns the Open MPI 5 in $GANG_TEST_OPENMPI5_PREFIX, or skips the test.
func FindOpenMPI5(t testing.TB) Implementation {
	t.Helper()
	prefix := os.Getenv("GANG_TEST_OPENMPI5_PREFIX")
	if prefix == "" {
		t.Skip("GANG_TEST_OPENMPI5_PREFIX is not set")
	}
	implementation := newOpenMPI("openmpi5", filepath.Join(prefix, "bin")+"/", "")
	implementation.Environment = append(implementation.Environment, "OMPI_CC=gcc", "OMPI_FC=gfortran")
	return implementation
}

func newOpenMPI(name, programPrefix, programSuffix string) Implementation {
	getPath := func(program string) string { return programPrefix + program + programSuffix }
	settings := []string{
		"PRTE_MCA_rmaps_default_mapping_policy=:oversubscribe",
		"OMPI_ALLOW_RUN_AS_ROOT=1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1", "OMPI_MCA_rmaps_base_oversubscribe=1",
		"OMPI_MCA_hwloc_base_binding_policy=none", "OMPI_MCA_mpi_yield_when_idle=1", "OMPI_MCA_btl_tcp_if_include=lo",
	}
	return Implementation{
		Name: name, CCompiler: getPath("mpicc"), FortranCompiler: getPath("mpif90"), Launcher: getPath("mpirun"), LinkFlag: "-Wl,-O1",
		Environment: slices.Concat(settings, []string{"OMPI_MCA_btl=tcp,self"}), ReferenceEnvironment: settings,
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
	return append(implementations, newMPICH5(prefix, "ucx"), newMPICH5(prefix, "ofi"))
}

// BuildExamples builds the programs in examples/ and returns their directory.
func (i Implementation) BuildExamples(t testing.TB) string {
	t.Helper()
	_, thisFile, _, _ := runtime.Caller(0)
	directory := t.TempDir()
	i.runBuild(t, "make", "-j2", "-C", filepath.Join(filepath.Dir(thisFile), "../../../examples"),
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

// NewPlainCommand returns mpirun with arguments as a user runs it on one machine: with the default
// transports, and only the settings of ReferenceEnvironment.
func (i Implementation) NewPlainCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, i.Launcher, arguments...)
	command.Env = append(os.Environ(), i.ReferenceEnvironment...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = 5 * time.Second
	return command
}
