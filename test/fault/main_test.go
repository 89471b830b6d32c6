package fault

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/gang-cluster/gang/internal/mpitest"
)

// sharedDirectoryVariable names the directory of the built programs in the re-executed test.
const sharedDirectoryVariable = "GANG_FAULT_DIRECTORY"

var (
	gangFlag     = flag.String("gang", "", "gang `executable` to test (default: build one)")
	preparedFlag = flag.String("prepared", "", "`directory` from 'recorder prepare', for a campaign on a machine without MPI's compiler")
)

// TestMain re-executes the tests in their own PID, mount and network namespaces, so that no node,
// mount or link outlives them and no packet leaves them.
func TestMain(m *testing.M) {
	if os.Getenv(sharedDirectoryVariable) != "" || os.Geteuid() != 0 {
		os.Exit(m.Run())
	}
	directory, err := os.MkdirTemp("", "gang-fault-")
	if err == nil {
		// The shell is the namespace's init, which reaps the orphans of killed agents.
		script := `ip link set lo up && mount -t tmpfs -o mode=755 fault "$` + sharedDirectoryVariable + `" && "$@"; exit $?`
		command := exec.Command("unshare", append([]string{"--pid", "--fork", "--kill-child", "--mount-proc", "--net", "sh", "-c", script, "sh"}, os.Args...)...)
		command.Env = append(os.Environ(), sharedDirectoryVariable+"="+directory)
		command.Stdout, command.Stderr, command.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		err = command.Run()
		os.Remove(directory)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func getSharedPath(name string) string {
	return filepath.Join(os.Getenv(sharedDirectoryVariable), name)
}

func runCommand(words ...string) error {
	if output, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(words, " "), err, output)
	}
	return nil
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("fault tests need root, for loop devices and network namespaces")
	}
}

// buildGang builds the gang command with additional flags for `go build`.
func buildGang(path string, flags ...string) error {
	command := exec.Command("go", append(append([]string{"build", "-trimpath", "-o", path}, flags...), "github.com/gang-cluster/gang/cmd/gang")...)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build gang: %w: %s", err, output)
	}
	return nil
}

var buildGangOnce = sync.OnceValues(func() (string, error) {
	if *gangFlag != "" {
		return filepath.Abs(*gangFlag)
	}
	return getSharedPath("gang"), buildGang(getSharedPath("gang"))
})

// getGangPath returns the unmodified executable.
func getGangPath(t *testing.T) string {
	requireRoot(t)
	path, err := buildGangOnce()
	requireSuccess(t, err)
	return path
}

// references caches the stepper executable and its outputs under mpirun.
var references struct {
	sync.Mutex
	stepperPath string
	outputs     map[string]Output
}

// prepareShapes returns the stepper executable, and shapes with their expected outputs.
func prepareShapes(t *testing.T, shapes []Shape) (stepperPath string, prepared []Shape) {
	if *preparedFlag != "" {
		prepared, err := ReadShapes(*preparedFlag)
		requireSuccess(t, err)
		return filepath.Join(*preparedFlag, StepperName), prepared
	}
	mpi := mpitest.FindMPICH(t)
	references.Lock()
	defer references.Unlock()
	if references.stepperPath == "" {
		path := getSharedPath("programs/stepper")
		requireSuccess(t, runCommand("install", "-D", mpi.Compile(t, "testdata/stepper.c", "-O2"), path))
		references.stepperPath, references.outputs = path, map[string]Output{}
	}
	for _, shape := range shapes {
		key := fmt.Sprint(shape.RankCount, shape.Seed, shape.StepCount)
		if references.outputs[key] == nil {
			output, err := RunReference(context.Background(), mpi.Launcher, references.stepperPath, shape)
			requireSuccess(t, err)
			references.outputs[key] = output
		}
		shape.Expected = references.outputs[key]
		prepared = append(prepared, shape)
	}
	return references.stepperPath, prepared
}
