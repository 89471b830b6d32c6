package vm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/storage/hostfile"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

const (
	guestID = 54321
	// testTimeout allows for sandboxes that wait seconds each for the kernel's rtnl lock, while other
	// packages' tests create and destroy network namespaces.
	testTimeout     = 3 * time.Minute
	guestPrograms   = "/programs"
	guestJobPath    = "/tmp/jobs/job" // below /tmp, so that snapshots must skip a mount point
	stagingPoolSize = 256 << 20
)

var (
	programDirectory string
	compilations     sync.Map // of func() error, by source file name
	stagingPool      *memory.Pool
)

func TestMain(m *testing.M) {
	var directoryError, poolError error
	programDirectory, directoryError = os.MkdirTemp("", "vm-programs")
	stagingPool, poolError = memory.NewPool(stagingPoolSize)
	if err := errors.Join(directoryError, poolError, os.Chmod(programDirectory, 0o755)); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
	defer os.RemoveAll(programDirectory)
	m.Run()
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// compileGuest builds a file of testdata, once, and returns the guest path of the program.
func compileGuest(t testing.TB, source string) string {
	t.Helper()
	name, language, _ := strings.Cut(source, ".")
	compiler := map[string]string{"c": "gcc", "f90": "gfortran"}[language]
	if _, err := exec.LookPath(compiler); err != nil {
		t.Skip(err)
	}
	compile, _ := compilations.LoadOrStore(source, sync.OnceValue(func() error {
		command := exec.Command(compiler, "-O2", "-Wall", "-march=native", "-fopenmp", "-o", filepath.Join(programDirectory, name), filepath.Join("testdata", source), "-lm")
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("compile %s: %w\n%s", source, err, output)
		}
		return nil
	}))
	check(t, compile.(func() error)())
	return guestPrograms + "/" + name
}

func newHostFiles(t testing.TB) *hostfile.Set {
	files := &hostfile.Set{}
	t.Cleanup(files.Close)
	return files
}

func newConfig(t testing.TB) Config {
	if os.Geteuid() != 0 {
		t.Skip("the test needs root")
	}
	jobDirectory := t.TempDir()
	check(t, os.Chmod(jobDirectory, 0o777))
	return Config{
		Pool: stagingPool, HostFiles: newHostFiles(t), JobDirectory: guestJobPath,
		Sandbox: sandbox.Config{
			Hostname: "rank-0", Address: netip.MustParseAddr("198.18.0.1"), UID: guestID, GID: guestID, WorkingDirectory: guestJobPath,
			Mounts: []sandbox.Mount{{Source: programDirectory, Target: guestPrograms}, {Source: jobDirectory, Target: guestJobPath, Writable: true}},
		},
	}
}

// rank drives one guest through many VMs, as an agent does. Its standard input and output are
// external pipes, and the guest waits for a byte of input at each call of wait_for_step (guest.h).
type rank struct {
	t      testing.TB
	ctx    context.Context
	config Config
	vm     *VM
	image  *sparsetest.Image // of the last accepted snapshot
	// archive describes archiveImage, which holds the host files of image.
	archive      hostfile.Archive
	archiveImage *sparsetest.Image
	// archivesDataSets makes each snapshot that of a suspension.
	archivesDataSets bool

	input, output *os.File            // the test's ends
	files         map[FileID]*os.File // the guest's ends
}

func getFileID(t testing.TB, file *os.File) FileID {
	var stat unix.Stat_t
	check(t, useHandle(file, func(h handle) error { return unix.Fstat(int(h), &stat) }))
	return stat.Ino
}

// createPipe returns a pipe whose end for the test supports deadlines and whose end for the guest blocks.
func createPipe(t testing.TB, guestIndex int) (testEnd, guestEnd *os.File) {
	var ends [2]int
	check(t, unix.Pipe2(ends[:], unix.O_CLOEXEC))
	check(t, unix.SetNonblock(ends[1-guestIndex], true))
	testEnd, guestEnd = os.NewFile(uintptr(ends[1-guestIndex]), "test end"), os.NewFile(uintptr(ends[guestIndex]), "guest end")
	t.Cleanup(func() { testEnd.Close(); guestEnd.Close() })
	check(t, testEnd.SetDeadline(time.Now().Add(testTimeout)))
	return testEnd, guestEnd
}

func launchRank(t testing.TB, config Config, arguments ...string) *rank {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	r := &rank{t: t, ctx: ctx, config: config, files: map[FileID]*os.File{}}
	var guestInput, guestOutput *os.File
	r.input, guestInput = createPipe(t, 0)
	r.output, guestOutput = createPipe(t, 1)
	files := []*os.File{guestInput, guestOutput, guestOutput}
	for _, file := range files {
		r.files[getFileID(t, file)] = file
	}
	var err error
	command := sandbox.Command{Path: arguments[0], Arguments: arguments, Environment: []string{"PATH=/usr/bin:/bin", "OMP_NUM_THREADS=3", "OMP_WAIT_POLICY=passive"}, Files: files}
	launch, err := PrepareLaunch(ctx, config)
	if err == nil {
		r.vm, err = launch.Run(ctx, command, nil)
	}
	check(t, err)
	t.Cleanup(func() { r.vm.Kill() })
	return r
}

func isTransient(err error) bool {
	unsupported, found := errors.AsType[*UnsupportedError](err)
	return found && unsupported.Transient
}

func (r *rank) accept(snapshot *Snapshot, writer *sparsetest.Writer) {
	r.t.Helper()
	check(r.t, snapshot.WriteTo(r.ctx, writer))
	snapshot.Accept()
	r.image = writer.Finish()
	r.archiveHostFiles(snapshot)
}

func (r *rank) archiveHostFiles(snapshot *Snapshot) {
	r.t.Helper()
	files, sources := r.vm.config.HostFiles, map[hostfile.Digest]hostfile.Source{}
	if !snapshot.state.IsPrecopy {
		files.Retain(snapshot.ListHostFiles())
	}
	digests, err := files.ListRequiredCopies(r.ctx)
	check(r.t, err)
	if r.archivesDataSets {
		sizes, err := files.ListDataSets(r.ctx)
		check(r.t, err)
		digests = append(digests, hostfile.SelectDataSets(sizes)...)
	}
	for _, digest := range digests {
		sources[digest] = files.ReadFile
	}
	writer := sparsetest.NewWriter(r.archiveImage)
	r.archive, err = r.archive.Update(r.ctx, writer, sources)
	check(r.t, err)
	r.archiveImage = writer.Finish()
}

// freezeAndSave returns the frozen VM after saving it in r.image, or nil if the guest has exited.
func (r *rank) freezeAndSave() *Frozen {
	r.t.Helper()
	frozen, _ := r.freezeAndSaveWith((*Frozen).Snapshot)
	return frozen
}

func (r *rank) freezeAndSaveWith(takeSnapshot func(*Frozen, context.Context, sparse.Writer) (*Snapshot, error)) (*Frozen, *Snapshot) {
	r.t.Helper()
	for ; ; time.Sleep(time.Millisecond) {
		frozen, err := r.vm.Freeze(r.ctx)
		if errors.Is(err, ErrExited) {
			return nil, nil
		}
		check(r.t, err)
		writer := sparsetest.NewWriter(r.image)
		snapshot, err := takeSnapshot(frozen, r.ctx, writer)
		if isTransient(err) && r.ctx.Err() == nil {
			check(r.t, frozen.Resume())
			continue
		}
		check(r.t, err)
		r.accept(snapshot, writer)
		return frozen, snapshot
	}
}

// checkpoint saves the VM and resumes it. It reports whether the guest was still running.
func (r *rank) checkpoint() bool {
	r.t.Helper()
	frozen := r.freezeAndSave()
	if frozen != nil {
		check(r.t, frozen.Resume())
	}
	return frozen != nil
}

func (r *rank) prepareRestore() *Restoration {
	r.t.Helper()
	config := r.config
	config.HostFiles = newHostFiles(r.t)
	config.HostFiles.SetSource(func(ctx context.Context, digest hostfile.Digest, destination io.Writer) error {
		return r.archive.ReadFile(ctx, r.archiveImage, digest, destination)
	})
	restoration, err := PrepareRestore(r.ctx, config)
	check(r.t, err)
	r.t.Cleanup(restoration.Close)
	return restoration
}

func (r *rank) finishRestore(restoration *Restoration) {
	r.t.Helper()
	vm, frozen, err := restoration.Finish(r.ctx, r.files)
	check(r.t, err)
	r.vm = vm
	check(r.t, frozen.Resume())
}

// restart saves the VM, kills it and restores it. It reports whether the guest was still running.
func (r *rank) restart() bool {
	r.t.Helper()
	if r.freezeAndSave() == nil {
		return false
	}
	r.vm.Kill()
	restoration := r.prepareRestore()
	check(r.t, restoration.Load(r.ctx, r.image, nil))
	r.finishRestore(restoration)
	return true
}

// migrate moves the VM with a precopy, and calls whileRunning between that and the final snapshot.
// It reports whether the guest was still running.
func (r *rank) migrate(whileRunning func()) bool {
	r.t.Helper()
	restoration, writer := r.prepareRestore(), sparsetest.NewWriter(r.image)
	snapshot, err := r.vm.Precopy(r.ctx, writer)
	if errors.Is(err, ErrExited) {
		return false
	}
	check(r.t, err)
	snapshot.FollowWrites(0)
	r.accept(snapshot, writer)
	check(r.t, restoration.Load(r.ctx, imageWithFeed{r.image, snapshot}, nil))
	whileRunning()
	previous := r.image
	frozen, snapshot := r.freezeAndSaveWith((*Frozen).SnapshotForMigration)
	if frozen == nil {
		return false
	}
	check(r.t, restoration.Load(r.ctx, imageWithFeed{r.image, snapshot}, listChanges(r.t, previous, r.image)))
	r.vm.Kill()
	r.finishRestore(restoration)
	return true
}

type imageWithFeed struct {
	sparse.Reader
	sparse.Feed
}

// moveWithFeed is migrate with a series of its own, so that large mappings go from process to process.
func (r *rank) moveWithFeed(whileRunning func()) bool {
	r.t.Helper()
	r.vm.ForkBase()
	return r.migrate(whileRunning)
}

// moveDirectly is migrate with all large mappings left to the overlay.
func (r *rank) moveDirectly(whileRunning func()) bool {
	r.t.Helper()
	r.vm.ForkBase()
	r.vm.DeferMemory(true)
	return r.migrate(whileRunning)
}

func listChanges(t testing.TB, older, newer sparse.Reader) []sparse.Extent {
	olderExtents, olderError := older.ListExtents(t.Context(), sparse.Everything)
	newerExtents, newerError := newer.ListExtents(t.Context(), sparse.Everything)
	check(t, errors.Join(olderError, newerError))
	var changes []sparse.Extent
	olderPage, newerPage := make([]byte, sparse.PageSize), make([]byte, sparse.PageSize)
	for _, extent := range uniteExtents(olderExtents, newerExtents) {
		for offset := extent.Offset; offset < extent.End(); offset += sparse.PageSize {
			check(t, errors.Join(older.ReadAt(t.Context(), olderPage, offset), newer.ReadAt(t.Context(), newerPage, offset)))
			if !bytes.Equal(olderPage, newerPage) {
				changes = append(changes, sparse.Extent{Offset: offset, Length: sparse.PageSize})
			}
		}
	}
	return uniteExtents(changes)
}

// readUntil returns the guest's output up to and including the next line that equals marker.
func (r *rank) readUntil(marker string) string {
	r.t.Helper()
	var output []byte
	for character := make([]byte, 1); !bytes.HasSuffix(append([]byte{'\n'}, output[max(0, len(output)-len(marker)-2):]...), []byte("\n"+marker+"\n")); {
		if _, err := r.output.Read(character); err != nil {
			r.t.Fatalf("wait for %q: %v; output:\n%s", marker, err, output)
		}
		if output = append(output, character[0]); bytes.HasSuffix(output, []byte("FAILED\n")) {
			r.t.Fatalf("guest output:\n%s", output)
		}
	}
	return string(output)
}

// waitForStep returns the guest's output up to its next call of wait_for_step.
func (r *rank) waitForStep() string { r.t.Helper(); return r.readUntil("waiting") }

// releaseStep lets the guest return from wait_for_step.
func (r *rank) releaseStep() {
	r.t.Helper()
	_, err := r.input.Write([]byte{'\n'})
	check(r.t, err)
}

// finish ends the guest's input, and returns its remaining output once it has exited successfully.
func (r *rank) finish() string {
	r.t.Helper()
	r.input.Close()
	for _, file := range r.files {
		file.Close()
	}
	output, err := io.ReadAll(r.output)
	if err != nil {
		r.t.Fatalf("read the output: %v; output:\n%s", err, output)
	}
	if status := r.vm.Wait(); status != (sandbox.ExitStatus{}) {
		r.t.Fatalf("exit status %+v; output:\n%s", status, output)
	}
	return string(output)
}
