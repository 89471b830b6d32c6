package jobfs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// ApplyWithLease writes image as a client or host does. onStep, which may be nil, runs before each step of the transfer.
func ApplyWithLease(image sparse.Reader, directory string, options transfer.ApplyOptions, onStep func()) (transfer.Summary, error) {
	lease := Must(transfer.AcquireLease(context.Background(), directory, "job", onStep))
	defer lease.Release()
	var stream bytes.Buffer
	Check(ExportChanges(context.Background(), image, &stream, Must(lease.ListDisplacedInputs())...))
	return lease.ApplyChanges(context.Background(), &stream, options)
}

// unlockLeases makes the leases that this process holds in directory look like those of a killed process.
func unlockLeases(directory string) {
	for _, entry := range Must(os.ReadDir("/proc/self/fd")) {
		if target, _ := os.Readlink("/proc/self/fd/" + entry.Name()); strings.HasPrefix(target, filepath.Join(directory, transfer.TemporaryPrefix+"lease")) {
			Check(unix.Flock(Must(strconv.Atoi(entry.Name())), unix.LOCK_UN))
		}
	}
}

// runOnEachFileSystem calls test with a directory that has extended attributes, and with one that has none.
func runOnEachFileSystem(t *testing.T, test func(t *testing.T, directory string)) {
	t.Run("default", func(t *testing.T) { test(t, t.TempDir()) })
	t.Run("ramfs", func(t *testing.T) {
		if os.Geteuid() != 0 {
			t.Skip("mounting needs root")
		}
		directory := t.TempDir()
		Check(unix.Mount("ramfs", directory, "ramfs", 0, ""))
		t.Cleanup(func() { Check(unix.Unmount(directory, unix.MNT_DETACH)) })
		test(t, directory)
	})
}

// At each step of a stopped job's transfer, the final transfer of the resumed job overtakes it. That must leave
// the same directory as without the stop, both at once, as after a crash, and when the first transfer has continued.
func TestFinalTransferUndoesAndFencesOneThatIsPausedAtAnyStep(t *testing.T) {
	outside := CreateFiles(t.TempDir(), map[string]string{"grid": "grid", "forcing/wind": "wind"})
	input := CreateFiles(t.TempDir(), map[string]string{
		"restart": "input", "script": "input", "tiles/a": "a", "kept/b": "b", "grid": "-> " + outside + "/grid", "forcing": "-> " + outside + "/forcing",
	})
	job := StartCopiedLinkJob(t, input, nil)
	mount := job.Mount(0, 0)
	job.RunScript(t, mount, "umask 022; printf final >forecast; printf done >summary")
	final := job.MergeImages()
	job.RunScript(t, mount, `printf stopped | tee forecast restart grid >kept/core; rm -r tiles forcing summary; chmod 700 script kept
		ln -s restart latest; mkfifo pipe; mkdir dump; touch dump/state; chmod 500 dump`)
	stopped := job.MergeImages()
	expected := describeTree(input)
	expected["forecast"], expected["summary"] = `644 "final"`, `644 "done"`
	runOnEachFileSystem(t, func(t *testing.T, parent string) {
		copyCount := 0
		overtakeAtEachStep(t, stopped, final, nil, func() string {
			copyCount++
			directory := filepath.Join(parent, fmt.Sprint(copyCount))
			Check(exec.Command("cp", "-a", input, directory).Run())
			return directory
		}, func(directory string) { ExpectTree(t, directory, expected) })
	})
}

// overtakeAtEachStep pauses the transfer of stopped at each step, in a new result of createDirectory, for that of final.
func overtakeAtEachStep(t *testing.T, stopped, final sparse.Reader, roots []transfer.Root, createDirectory func() string, checkDirectory func(string)) {
	for pauseStep := int32(1); ; pauseStep++ {
		directory := createDirectory()
		applyFinal := func() {
			Must(ApplyWithLease(final, directory, transfer.ApplyOptions{IsFinal: true, Roots: roots}, nil))
			checkDirectory(directory)
		}
		var stepCount int32
		_, err := ApplyWithLease(stopped, directory, transfer.ApplyOptions{Roots: roots}, func() {
			// The goroutine that renews the lease may also report a step.
			if !bytes.Contains(debug.Stack(), []byte("applyWithLease(")) {
				return
			}
			if stepCount++; stepCount == pauseStep {
				unlockLeases(directory)
				applyFinal()
			}
		})
		if stepCount < pauseStep {
			Check(err)
			applyFinal()
			return
		}
		if err != nil && !errors.Is(err, transfer.ErrLeaseRevoked) {
			t.Fatalf("after a pause at step %d, the error is %v, expected ErrLeaseRevoked", pauseStep, err)
		}
		checkDirectory(directory)
	}
}

func TestResumedJobKeepsAnEqualFileOfAnotherJob(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, directory string) {
		CreateFiles(directory, map[string]string{"restart-1": "day 1", "latest": "-> restart-1"})
		expected := describeTree(directory)
		job, other := StartJob(t, t.TempDir()), StartJob(t, t.TempDir())
		mount := job.Mount(0, 0)
		job.RunScript(t, mount, "umask 022; printf 'day 1' >restart-1; ln -s restart-1 latest; mkdir plots; touch core plots/core")
		Must(ApplyWithLease(job.MergeImages(), directory, transfer.ApplyOptions{}, nil))
		other.RunScript(t, other.Mount(0, 0), "umask 022; mkdir plots; touch plots/map")
		lease := Must(transfer.AcquireLease(t.Context(), directory, "other", nil))
		Must(lease.ApplyChanges(t.Context(), bytes.NewReader(ExportStream(other)), transfer.ApplyOptions{IsFinal: true}))
		lease.Release()
		job.RunScript(t, mount, "rm restart-1 latest core plots/core")
		Must(ApplyWithLease(job.MergeImages(), directory, transfer.ApplyOptions{IsFinal: true}, nil))
		expected["plots"], expected["plots/map"] = "directory 755", `644 ""`
		ExpectTree(t, directory, expected)
	})
}

func TestInputOmitsTheFilesOfAKilledTransfer(t *testing.T) {
	directory := CreateFiles(t.TempDir(), map[string]string{transfer.TemporaryPrefix + "x": "", ".gang-displaced-x": ""})
	var input bytes.Buffer
	Check(transfer.PackInput(t.Context(), directory, &input, transfer.PackOptions{}))
	ExpectEqual(t, "the input has a file of a transfer", strings.Contains(input.String(), ".gang-"), false)
}

func TestRecordOfAnEarlierReleaseRestoresInputs(t *testing.T) {
	job := StartJob(t, CreateFiles(t.TempDir(), map[string]string{"forcing/rain": "rain", "restart": "restart"}))
	directory := CreateFiles(t.TempDir(), map[string]string{".gang-displaced-job": "forcing/rain\x00restart\x00"})
	Must(ApplyWithLease(job.Image, directory, transfer.ApplyOptions{IsFinal: true}, nil))
	ExpectTree(t, directory, map[string]string{"forcing": "directory 755", "forcing/rain": `644 "rain"`, "restart": `644 "restart"`})
}
