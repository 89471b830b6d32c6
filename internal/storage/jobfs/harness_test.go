package jobfs

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"go.uber.org/goleak"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsvolume"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

// Tests access mounts with package unix or from child processes. Package os would add the files to
// the runtime's poller, which waits for a POLL request that the same poller must deliver.

const (
	privateNamespaceVariable = "GANG_TEST_JOBFS_NAMESPACE"
	// testUID is not 0, so that permission bits apply.
	testUID = 4711
	// A test whose server receives no request for hangTimeout fails. Its mounts are aborted, because a
	// process that waits for its own mount cannot exit.
	hangTimeout = 50 * time.Second
)

// TestMain runs the tests in a mount namespace, so that no mount outlives them.
func TestMain(m *testing.M) {
	unix.Umask(0o022)
	if slices.ContainsFunc(os.Args, func(argument string) bool { return strings.HasPrefix(argument, "-test.fuzz") }) {
		os.Exit(m.Run()) // The fuzzer leaves a goroutine that waits for signals.
	}
	if os.Geteuid() != 0 || os.Getenv(privateNamespaceVariable) != "" {
		goleak.VerifyTestMain(m)
	}
	command := exec.Command("/proc/self/exe", os.Args[1:]...)
	command.Env = append(os.Environ(), privateNamespaceVariable+"=1")
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.SysProcAttr = &unix.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
	if err := command.Run(); command.ProcessState == nil {
		fmt.Fprintln(os.Stderr, "running without a mount namespace:", err)
		os.Exit(m.Run())
	}
	os.Exit(command.ProcessState.ExitCode())
}

// Must returns value, and panics if a step that the test relies on has failed.
func Must[T any](value T, err error) T {
	Check(err)
	return value
}

func Check(err error) {
	if err != nil {
		panic(err)
	}
}

// TestJob is a server with one client for each host.
type TestJob struct {
	directory string
	// WorkingDirectory and roots are those of the job's spec.
	WorkingDirectory string
	Roots            []transfer.Root
	Image            *sparsetest.Image
	// VolumeImages belong to image.
	VolumeImages   []*sparsetest.Image
	server         *Server
	publishedPaths PublishedPaths
	arbiter        Arbiter
	// LaterOutput, if set, is the image behind which the job has been resumed.
	LaterOutput        *sparsetest.Image
	earlierPublication EarlierPublication
	// roundTrip delays every connection that is dialed afterwards.
	roundTrip time.Duration
	// failures and fatalErrors receive the callbacks of the server and the clients.
	failures, fatalErrors chan error
	connections           sync.WaitGroup
	watchdog              *time.Timer

	mu          sync.Mutex
	clients     map[int]*fsclient.Client
	volumes     map[int]*fsvolume.Volume
	serverConns []net.Conn
}

func PackAndImport(directory string, options transfer.PackOptions) *sparsetest.Image {
	options.Roots = Must(transfer.FindRoots(context.Background(), directory, transfer.RootRequest{}, options)).Roots
	var stream bytes.Buffer
	Check(transfer.PackInput(context.Background(), directory, &stream, options))
	writer := sparsetest.NewWriter(nil)
	Check(ImportInput(context.Background(), &stream, writer, 0))
	return writer.Finish()
}

func ExportAndApply(image sparse.Reader, outputDirectory string, roots ...transfer.Root) transfer.Summary {
	var stream bytes.Buffer
	Check(ExportChanges(context.Background(), image, &stream))
	return Must(transfer.ApplyChanges(context.Background(), &stream, outputDirectory, roots...))
}

func (j *TestJob) ApplyOutput(outputDirectory string) transfer.Summary {
	return ExportAndApply(j.MergeImages(), outputDirectory, j.Roots...)
}

func StartJob(t testing.TB, inputDirectory string) *TestJob {
	t.Helper()
	if os.Geteuid() != 0 || unix.Access("/dev/fuse", unix.R_OK|unix.W_OK) != nil {
		t.Skip("mounting needs root and /dev/fuse")
	}
	j := &TestJob{directory: t.TempDir(), Image: PackAndImport(inputDirectory, transfer.PackOptions{}), failures: make(chan error, 64), fatalErrors: make(chan error, 64)}
	j.WorkingDirectory, j.Roots = inputDirectory, Must(transfer.FindRoots(context.Background(), inputDirectory, transfer.RootRequest{}, transfer.PackOptions{})).Roots
	j.StartServer()
	j.watchdog = time.AfterFunc(hangTimeout, func() {
		t.Errorf("the server received no request for %s", hangTimeout)
		j.closeClients()
	})
	t.Cleanup(func() {
		defer j.watchdog.Stop()
		j.Stop()
	})
	return j
}

// newTestBaseReader hides each directory that is called secret.
func newTestBaseReader() *livebase.Reader {
	return livebase.NewReader(livebase.Config{IsHidden: func(truePath string) bool { return strings.Contains(truePath+"/", "/secret/") }})
}

func (j *TestJob) StartServer() {
	var readLaterOutput func(func(sparse.Reader) error) error
	if j.LaterOutput != nil {
		readLaterOutput = func(read func(sparse.Reader) error) error { return read(j.LaterOutput) }
	}
	j.server = Must(NewServer(context.Background(), ServerConfig{
		Base: newTestBaseReader(), ReadLaterOutput: readLaterOutput, EarlierPublication: j.earlierPublication, PublishedPaths: j.publishedPaths, Arbiter: j.arbiter, IsRestarted: true,
		Image: j.Image, ScratchDirectory: j.directory, Logger: slog.New(slog.DiscardHandler),
		OnFailure: func(err error) { j.failures <- err }, OnFatal: func(err error) { j.fatalErrors <- err },
	}))
}

func (j *TestJob) closeClients() {
	j.mu.Lock()
	clients := j.clients
	j.clients = nil
	j.mu.Unlock()
	for _, client := range clients {
		client.Close()
	}
}

func (j *TestJob) Stop() {
	j.closeClients()
	j.server.Close()
	for _, volume := range j.volumes {
		volume.Close()
	}
	j.volumes = nil
	j.connections.Wait()
}

// Restart replaces the server with one for the last accepted snapshot.
func (j *TestJob) Restart() {
	j.Stop()
	j.StartServer()
}

// testImage is an image that needs no closing.
type testImage struct{ *sparsetest.Image }

func (testImage) Close() {}

// openVolumeLocked creates the volume of a host. The first one of an incarnation imports all saved images.
func (j *TestJob) openVolumeLocked(host int) *fsvolume.Volume {
	volume := fsvolume.New(fsvolume.Config{ScratchDirectory: j.directory, OnFailure: func(err error) { j.failures <- err }})
	if j.volumes == nil {
		j.volumes = map[int]*fsvolume.Volume{}
		for _, image := range j.VolumeImages {
			volume.Import(Must(fsvolume.LoadVolumeImage(context.Background(), testImage{image})))
		}
	}
	j.volumes[host] = volume
	return volume
}

func (j *TestJob) getVolume(host int) *fsvolume.Volume {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.volumes[host]
}

// moveVolume does what the migration of a host's last rank does.
func (j *TestJob) moveVolume(source, destination int) {
	if snapshot := Must(j.getVolume(source).Snapshot()); snapshot != nil {
		image, _ := writeTestVolume(snapshot)
		j.getVolume(destination).Import(Must(fsvolume.LoadVolumeImage(context.Background(), testImage{image})))
	}
	j.getVolume(source).Clear()
}

func (j *TestJob) dialVolume(_ context.Context, address string) (net.Conn, error) {
	clientConn, volumeConn := createSocketPair()
	if j.roundTrip > 0 {
		volumeConn = delayConn(volumeConn, j.roundTrip)
	}
	volume := j.getVolume(Must(strconv.Atoi(address)))
	j.connections.Go(func() { volume.ServeConn(volumeConn) })
	return clientConn, nil
}

func (j *TestJob) dial(context.Context) (net.Conn, error) {
	clientConn, serverConn := createSocketPair()
	if j.roundTrip > 0 {
		serverConn = delayConn(serverConn, j.roundTrip)
	}
	j.mu.Lock()
	j.serverConns = append(j.serverConns, serverConn)
	j.mu.Unlock()
	server := j.server
	j.connections.Go(func() { server.ServeConn(watchedConn{serverConn, j.watchdog}) })
	return clientConn, nil
}

// watchedConn restarts a watchdog whenever bytes arrive.
type watchedConn struct {
	net.Conn
	watchdog *time.Timer
}

func (c watchedConn) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	if length > 0 {
		c.watchdog.Reset(hangTimeout)
	}
	return length, err
}

func createSocketPair() (net.Conn, net.Conn) {
	var conns [2]net.Conn
	for index, descriptor := range Must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)) {
		file := os.NewFile(uintptr(descriptor), "socket")
		conns[index] = Must(net.FileConn(file))
		Check(file.Close())
	}
	return conns[0], conns[1]
}

// delayedConn delivers incoming bytes late, without limiting the bandwidth.
type delayedConn struct {
	net.Conn
	delayed *io.PipeReader
}

func (c delayedConn) Read(buffer []byte) (int, error) { return c.delayed.Read(buffer) }

func (c delayedConn) Close() error {
	_ = c.delayed.Close()
	return c.Conn.Close()
}

func delayConn(conn net.Conn, delay time.Duration) net.Conn {
	type packet struct {
		data    []byte
		arrival time.Time
	}
	packets := make(chan packet, 4096)
	reader, writer := io.Pipe()
	go func() {
		defer close(packets)
		for buffer := make([]byte, 256<<10); ; {
			length, err := conn.Read(buffer)
			if err != nil {
				return
			}
			packets <- packet{bytes.Clone(buffer[:length]), time.Now().Add(delay)}
		}
	}()
	go func() {
		defer writer.Close()
		for next := range packets {
			time.Sleep(time.Until(next.arrival))
			_, _ = writer.Write(next.data)
		}
	}()
	return delayedConn{conn, reader}
}

// TestMount is a Mount with helpers for paths in it.
type TestMount struct {
	*fsclient.Mount
	Config fsclient.MountConfig
}

func (j *TestJob) Mount(host, rank int) TestMount {
	return j.MountWithConfig(host, fsclient.MountConfig{Rank: rank, UID: testUID, GID: testUID})
}

func (j *TestJob) MountWithConfig(host int, config fsclient.MountConfig) TestMount {
	config.Path = Must(os.MkdirTemp(j.directory, "mount"))
	if config.CallerCPUs == nil && config.Rank%2 == 0 { // The other ranks poll.
		config.CallerCPUs = &testCPUs{}
	}
	j.mu.Lock()
	if j.clients == nil {
		j.clients = map[int]*fsclient.Client{}
	}
	if j.clients[host] == nil {
		j.clients[host] = fsclient.New(fsclient.Config{
			Volume: j.openVolumeLocked(host), DialVolume: j.dialVolume, Address: strconv.Itoa(host),
			Base: newTestBaseReader(), Dial: j.dial, CacheDirectory: j.directory, Logger: slog.New(slog.DiscardHandler),
			OnFailure: func(err error) { j.failures <- err },
		})
	}
	client := j.clients[host]
	j.mu.Unlock()
	return TestMount{Must(client.Mount(context.Background(), config)), config}
}

func (m TestMount) GetPath(name string) string { return filepath.Join(m.Config.Path, name) }

func (m TestMount) open(name string, flags int) int {
	return Must(unix.Open(m.GetPath(name), flags|unix.O_CLOEXEC, 0o644))
}

func (m TestMount) WriteText(name, text string) {
	descriptor := m.open(name, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	Must(unix.Write(descriptor, []byte(text)))
	Check(unix.Close(descriptor))
}

func (m TestMount) ReadText(name string) string { return string(Must(ReadPath(m.GetPath(name)))) }

func (m TestMount) flush() { Check(m.Flush(context.Background())) }

// RunShell runs script in the mount. The shell changes the directory, because Go's vfork would
// block the runtime while the child waits for this process's mount.
func (m TestMount) RunShell(script string) *exec.Cmd {
	return exec.Command("sh", "-ec", `cd "$0"; `+script, m.Config.Path)
}

func ReadPath(name string) ([]byte, error) {
	descriptor, err := unix.Open(name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(descriptor)
	return readDescriptor(descriptor)
}

func readDescriptor(descriptor int) ([]byte, error) {
	var contents []byte
	for buffer := make([]byte, 300_000); ; {
		length, err := unix.Pread(descriptor, buffer, int64(len(contents)))
		if length <= 0 {
			return contents, err
		}
		contents = append(contents, buffer[:length]...)
	}
}

func getInodeNumber(descriptor int) uint64 {
	var status unix.Stat_t
	Check(unix.Fstat(descriptor, &status))
	return status.Ino
}

// testCut is the snapshots of the server and of the volumes that are not empty.
type testCut struct {
	server  *Snapshot
	volumes []*fsvolume.Snapshot
}

func (j *TestJob) takeCut(mounts ...TestMount) *testCut {
	for _, mount := range mounts {
		mount.flush()
	}
	cut := &testCut{server: Must(j.server.Snapshot())}
	for _, host := range slices.Sorted(maps.Keys(j.volumes)) {
		if snapshot := Must(j.volumes[host].Snapshot()); snapshot != nil {
			cut.volumes = append(cut.volumes, snapshot)
		}
	}
	return cut
}

func (c *testCut) discard() {
	c.server.Discard()
	for _, snapshot := range c.volumes {
		snapshot.Discard()
	}
}

func writeTestVolume(snapshot *fsvolume.Snapshot) (image *sparsetest.Image, byteCount int) {
	Check(snapshot.Write(context.Background(), func(base fsvolume.Image, fill func(sparse.Writer) error) (fsvolume.Image, error) {
		baseImage, _ := base.(testImage)
		writer := sparsetest.NewWriter(baseImage.Image)
		Check(fill(writer))
		image, byteCount = writer.Finish(), writer.CountWrittenBytes()
		return testImage{image}, nil
	}))
	return image, byteCount
}

// saveCut writes and accepts cut, and returns the number of bytes written.
func (j *TestJob) saveCut(cut *testCut) int {
	writer := sparsetest.NewWriter(j.Image)
	Check(cut.server.WriteTo(context.Background(), writer))
	j.Image = writer.Finish()
	cut.server.Accept(j.Image)
	totalByteCount := writer.CountWrittenBytes()
	if j.volumes != nil {
		j.VolumeImages = nil
	}
	for _, snapshot := range cut.volumes {
		image, byteCount := writeTestVolume(snapshot)
		j.VolumeImages, totalByteCount = append(j.VolumeImages, image), totalByteCount+byteCount
	}
	return totalByteCount
}

func (j *TestJob) Checkpoint(mounts ...TestMount) int { return j.saveCut(j.takeCut(mounts...)) }

// MergeImages returns the directory of the last saved cut.
func (j *TestJob) MergeImages() sparse.Reader {
	var volumes []sparse.Reader
	for _, image := range j.VolumeImages {
		volumes = append(volumes, image)
	}
	return Must(MergeVolumes(context.Background(), j.Image, volumes))
}

// inspectServer calls inspect while the server is locked.
func inspectServer[T any](j *TestJob, inspect func(*Server) T) T {
	j.server.mu.Lock()
	defer j.server.mu.Unlock()
	return inspect(j.server)
}

func waitUntil(t testing.TB, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !isDone(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func ExpectEqual[T comparable](t testing.TB, description string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s: %v, expected %v", description, actual, expected)
	}
}

// describeTree maps each path below root to its mode and its contents or target.
func describeTree(root string) map[string]string {
	descriptions := map[string]string{}
	var visit func(name string)
	visit = func(name string) {
		var status unix.Stat_t
		fullPath := filepath.Join(root, name)
		Check(unix.Lstat(fullPath, &status))
		switch {
		case dirformat.IsSymlink(status.Mode):
			descriptions[name] = "-> " + Must(os.Readlink(fullPath))
		case dirformat.IsPipe(status.Mode):
			descriptions[name] = fmt.Sprintf("pipe %o", status.Mode&0o777)
		case dirformat.IsRegular(status.Mode):
			descriptions[name] = fmt.Sprintf("%o %s", status.Mode&0o777, summarizeBytes(Must(ReadPath(fullPath))))
		case dirformat.IsDirectory(status.Mode):
			descriptions[name] = fmt.Sprintf("directory %o", status.Mode&0o777)
			for _, child := range Must(os.ReadDir(fullPath)) {
				visit(filepath.Join(name, child.Name()))
			}
		}
	}
	visit(".")
	delete(descriptions, ".")
	return descriptions
}

func summarizeBytes(data []byte) string {
	if len(data) <= 32 {
		return fmt.Sprintf("%q", data)
	}
	return fmt.Sprintf("%d bytes, checksum %x", len(data), crc32.ChecksumIEEE(data))
}

// CreateFiles writes each file, and creates a symbolic link for contents that begin with "-> ".
func CreateFiles(root string, files map[string]string) string {
	for name, contents := range files {
		fullPath := filepath.Join(root, name)
		Check(os.MkdirAll(filepath.Dir(fullPath), 0o755))
		if target, isLink := strings.CutPrefix(contents, "-> "); isLink {
			Check(os.Symlink(target, fullPath))
		} else {
			Check(os.WriteFile(fullPath, []byte(contents), 0o644))
		}
	}
	return root
}

func ExpectTree(t testing.TB, root string, expected map[string]string) {
	t.Helper()
	if difference := cmp.Diff(expected, describeTree(root)); difference != "" {
		t.Fatalf("contents of %s (-expected +actual):\n%s", root, difference)
	}
}
