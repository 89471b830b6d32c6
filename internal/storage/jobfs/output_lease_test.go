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

// applyWithLease writes image as a client or host does. onStep, which may be nil, runs before each step of the transfer.
func applyWithLease(image sparse.Reader, directory string, options transfer.ApplyOptions, onStep func()) (transfer.Summary, error) {
	lease := must(transfer.AcquireLease(context.Background(), directory, "job", onStep))
	defer lease.Release()
	var stream bytes.Buffer
	check(ExportChanges(context.Background(), image, &stream, must(lease.ListDisplacedInputs())...))
	return lease.ApplyChanges(context.Background(), &stream, options)
}

// unlockLeases makes the leases that this process holds in directory look like those of a killed process.
func unlockLeases(directory string) {
	for _, entry := range must(os.ReadDir("/proc/self/fd")) {
		if target, _ := os.Readlink("/proc/self/fd/" + entry.Name()); strings.HasPrefix(target, filepath.Join(directory, transfer.TemporaryPrefix+"lease")) {
			check(unix.Flock(must(strconv.Atoi(entry.Name())), unix.LOCK_UN))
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
		check(unix.Mount("ramfs", directory, "ramfs", 0, ""))
		t.Cleanup(func() { check(unix.Unmount(directory, unix.MNT_DETACH)) })
		test(t, directory)
	})
}

// At each step of a stopped job's transfer, the final transfer of the resumed job overtakes it. That must leave
// the same directory as without the stop, both at once, as after a crash, and when the first transfer has continued.
func TestFinalTransferUndoesAndFencesOneThatIsPausedAtAnyStep(t *testing.T) {
	outside := createFiles(t.TempDir(), map[string]string{"grid": "grid", "forcing/wind": "wind"})
	input := createFiles(t.TempDir(), map[string]string{
		"restart": "input", "script": "input", "tiles/a": "a", "kept/b": "b", "grid": "-> " + outside + "/grid", "forcing": "-> " + outside + "/forcing",
	})
	job := startCopiedLinkJob(t, input, nil)
	mount := job.mount(0, 0)
	job.runScript(t, mount, "umask 022; printf final >forecast; printf done >summary")
	final := job.mergeImages()
	job.runScript(t, mount, `printf stopped | tee forecast restart grid >kept/core; rm -r tiles forcing summary; chmod 700 script kept
		ln -s restart latest; mkfifo pipe; mkdir dump; touch dump/state; chmod 500 dump`)
	stopped := job.mergeImages()
	expected := describeTree(input)
	expected["forecast"], expected["summary"] = `644 "final"`, `644 "done"`
	runOnEachFileSystem(t, func(t *testing.T, parent string) {
		copyCount := 0
		overtakeAtEachStep(t, stopped, final, nil, func() string {
			copyCount++
			directory := filepath.Join(parent, fmt.Sprint(copyCount))
			check(exec.Command("cp", "-a", input, directory).Run())
			return directory
		}, func(directory string) { expectTree(t, directory, expected) })
	})
}

// overtakeAtEachStep pauses the transfer of stopped at each step, in a new result of createDirectory, for that of final.
func overtakeAtEachStep(t *testing.T, stopped, final sparse.Reader, roots []transfer.Root, createDirectory func() string, checkDirectory func(string)) {
	for pauseStep := int32(1); ; pauseStep++ {
		directory := createDirectory()
		applyFinal := func() {
			must(applyWithLease(final, directory, transfer.ApplyOptions{IsFinal: true, Roots: roots}, nil))
			checkDirectory(directory)
		}
		var stepCount int32
		_, err := applyWithLease(stopped, directory, transfer.ApplyOptions{Roots: roots}, func() {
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
			check(err)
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
		createFiles(directory, map[string]string{"restart-1": "day 1", "latest": "-> restart-1"})
		expected := describeTree(directory)
		job, other := startJob(t, t.TempDir()), startJob(t, t.TempDir())
		mount := job.mount(0, 0)
		job.runScript(t, mount, "umask 022; printf 'day 1' >restart-1; ln -s restart-1 latest; mkdir plots; touch core plots/core")
		must(applyWithLease(job.mergeImages(), directory, transfer.ApplyOptions{}, nil))
		other.runScript(t, other.mount(0, 0), "umask 022; mkdir plots; touch plots/map")
		lease := must(transfer.AcquireLease(t.Context(), directory, "other", nil))
		must(lease.ApplyChanges(t.Context(), bytes.NewReader(exportChanges(other)), transfer.ApplyOptions{IsFinal: true}))
		lease.Release()
		job.runScript(t, mount, "rm restart-1 latest core plots/core")
		must(applyWithLease(job.mergeImages(), directory, transfer.ApplyOptions{IsFinal: true}, nil))
		expected["plots"], expected["plots/map"] = "directory 755", `644 ""`
		expectTree(t, directory, expected)
	})
}

func TestLateOutputLeavesTheChangesOfASuccessor(t *testing.T) {
	directory := createFiles(t.TempDir(), map[string]string{"consumed": "input"})
	first, _ := runAfter(t, directory, "printf raw | tee forecast script consumed >scratch; ln forecast raw; mkdir work; touch work/a")
	second, _ := runAfter(t, directory, "rm -r forecast scratch consumed work; printf corrected >forecast; chmod 700 script", first.getOverlay(""))
	options := transfer.ApplyOptions{IsFinal: true}
	must(applyWithLease(second.mergeImages(), directory, options, nil))
	check(options.LaterChanges.AddSuccessor(t.Context(), bytes.NewReader(exportChanges(second)), directory, directory))
	must(applyWithLease(first.mergeImages(), directory, options, nil))
	expectTree(t, directory, map[string]string{"forecast": `644 "corrected"`, "raw": `644 "raw"`, "script": `700 "raw"`})
}

func TestInputOmitsTheFilesOfAKilledTransfer(t *testing.T) {
	directory := createFiles(t.TempDir(), map[string]string{transfer.TemporaryPrefix + "x": "", ".gang-displaced-x": ""})
	var input bytes.Buffer
	check(transfer.PackInput(t.Context(), directory, &input, transfer.PackOptions{}))
	expectEqual(t, "the input has a file of a transfer", strings.Contains(input.String(), ".gang-"), false)
}

func TestRecordOfAnEarlierReleaseRestoresInputs(t *testing.T) {
	job := startJob(t, createFiles(t.TempDir(), map[string]string{"forcing/rain": "rain", "restart": "restart"}))
	directory := createFiles(t.TempDir(), map[string]string{".gang-displaced-job": "forcing/rain\x00restart\x00"})
	must(applyWithLease(job.image, directory, transfer.ApplyOptions{IsFinal: true}, nil))
	expectTree(t, directory, map[string]string{"forcing": "directory 755", "forcing/rain": `644 "rain"`, "restart": `644 "restart"`})
}
