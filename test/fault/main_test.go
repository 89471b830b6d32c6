package fault

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
)

// sharedDirectoryVariable names the directory of the built programs in the re-executed test.
const sharedDirectoryVariable = "GANG_FAULT_DIRECTORY"

var (
	gangFlag     = flag.String("gang", "", "gang `executable` to test (default: build one)")
	preparedFlag = flag.String("prepared", "", "`directory` from -export, for a machine without Go or MPI's compiler")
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

// buildCommand builds a package of this module, with additional flags for `go build`.
func buildCommand(packagePath, path string, flags ...string) error {
	command := exec.Command("go", append(append([]string{"build", "-trimpath", "-o", path}, flags...), "github.com/gang-cluster/gang/"+packagePath)...)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w: %s", packagePath, err, output)
	}
	return nil
}

var buildGangOnce = sync.OnceValues(func() (string, error) {
	if *gangFlag != "" {
		return filepath.Abs(*gangFlag)
	}
	if *preparedFlag != "" {
		return filepath.Abs(filepath.Join(*preparedFlag, gangName))
	}
	return getSharedPath("gang"), buildCommand("cmd/gang", getSharedPath("gang"))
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
	shapes      []Shape
}

// prepareShapes returns the stepper executable, and shapes with their expected outputs.
func prepareShapes(t *testing.T, shapes []Shape) (stepperPath string, prepared []Shape) {
	references.Lock()
	defer references.Unlock()
	if references.stepperPath == "" {
		references.stepperPath, references.shapes = openReferences(t)
	}
	for _, shape := range shapes {
		if index := slices.IndexFunc(references.shapes, shape.hasSameOutput); index >= 0 {
			shape.Expected = references.shapes[index].Expected
		} else if !shape.RunsUntilStopped {
			var err error
			shape.Expected, err = RunReference(context.Background(), mpitest.FindMPICH(t).Launcher, references.stepperPath, shape)
			requireSuccess(t, err)
			references.shapes = append(references.shapes, shape)
		}
		prepared = append(prepared, shape)
	}
	return references.stepperPath, prepared
}

func (s Shape) hasSameOutput(other Shape) bool {
	return s.RankCount == other.RankCount && s.Seed == other.Seed && s.StepCount == other.StepCount && s.HasLargeFiles == other.HasLargeFiles &&
		s.MemoryMiB == other.MemoryMiB && s.ChangingPercent == other.ChangingPercent && s.Launch == other.Launch
}

func openReferences(t *testing.T) (stepperPath string, shapes []Shape) {
	if *preparedFlag == "" {
		stepperPath = getSharedPath("programs/stepper")
		requireSuccess(t, runCommand("install", "-D", mpitest.FindMPICH(t).Compile(t, "testdata/stepper.c", "-O2"), stepperPath))
		requireSuccess(t, runCommand("install", "testdata/"+ScriptName, filepath.Dir(stepperPath)))
		requireSuccess(t, os.Link(stepperPath, filepath.Join(filepath.Dir(stepperPath), TaskName)))
		return stepperPath, nil
	}
	shapes, err := ReadShapes(*preparedFlag)
	requireSuccess(t, err)
	scenarios, err := ReadShapes(filepath.Join(*preparedFlag, scenarioDirectoryName))
	requireSuccess(t, err)
	stepperPath, err = filepath.Abs(filepath.Join(*preparedFlag, StepperName))
	requireSuccess(t, err)
	return stepperPath, append(shapes, scenarios...)
}
