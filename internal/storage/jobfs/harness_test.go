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

// must returns value, and panics if a step that the test relies on has failed.
func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// testJob is a server with one client for each host.
type testJob struct {
	directory string
	// workingDirectory and roots are those of the job's spec.
	workingDirectory string
	roots            []transfer.Root
	image            *sparsetest.Image
	// volumeImages belong to image.
	volumeImages   []*sparsetest.Image
	server         *Server
	publishedPaths PublishedPaths
	// laterOutput, if set, is the image behind which the job has been resumed.
	laterOutput *sparsetest.Image
	// roundTrip delays every connection that is dialed afterwards.
	roundTrip time.Duration
	// failures and fatalErrors receive the callbacks of the server and the clients.
	failures, fatalErrors chan error
	connections           sync.WaitGroup
	watchdog              *time.Timer

	mu          sync.Mutex
	clients     map[int]*Client
	volumes     map[int]*Volume
	serverConns []net.Conn
}

func packAndImport(directory string, options transfer.PackOptions) *sparsetest.Image {
	options.Roots = must(transfer.FindRoots(context.Background(), directory, transfer.RootRequest{}, options)).Roots
	var stream bytes.Buffer
	check(transfer.PackInput(context.Background(), directory, &stream, options))
	writer := sparsetest.NewWriter(nil)
	check(ImportInput(context.Background(), &stream, writer, 0))
	return writer.Finish()
}

func exportAndApply(image sparse.Reader, outputDirectory string, roots ...transfer.Root) transfer.Summary {
	var stream bytes.Buffer
	check(ExportChanges(context.Background(), image, &stream))
	return must(transfer.ApplyChanges(context.Background(), &stream, outputDirectory, roots...))
}

func (j *testJob) applyOutput(outputDirectory string) transfer.Summary {
	return exportAndApply(j.mergeImages(), outputDirectory, j.roots...)
}

func startJob(t testing.TB, inputDirectory string) *testJob {
	t.Helper()
	if os.Geteuid() != 0 || unix.Access("/dev/fuse", unix.R_OK|unix.W_OK) != nil {
		t.Skip("mounting needs root and /dev/fuse")
	}
	j := &testJob{directory: t.TempDir(), image: packAndImport(inputDirectory, transfer.PackOptions{}), failures: make(chan error, 64), fatalErrors: make(chan error, 64)}
	j.workingDirectory, j.roots = inputDirectory, must(transfer.FindRoots(context.Background(), inputDirectory, transfer.RootRequest{}, transfer.PackOptions{})).Roots
	j.startServer()
	j.watchdog = time.AfterFunc(hangTimeout, func() {
		t.Errorf("the server received no request for %s", hangTimeout)
		j.closeClients()
	})
	t.Cleanup(func() {
		defer j.watchdog.Stop()
		j.stop()
	})
	return j
}

// newTestBaseReader hides each directory that is called secret.
func newTestBaseReader() *livebase.Reader {
	return livebase.NewReader(livebase.Config{IsHidden: func(truePath string) bool { return strings.Contains(truePath+"/", "/secret/") }})
}

func (j *testJob) startServer() {
	var readLaterOutput func(func(sparse.Reader) error) error
	if j.laterOutput != nil {
		readLaterOutput = func(read func(sparse.Reader) error) error { return read(j.laterOutput) }
	}
	j.server = must(NewServer(context.Background(), ServerConfig{
		Base: newTestBaseReader(), ReadLaterOutput: readLaterOutput, PublishedPaths: j.publishedPaths,
		Image: j.image, ScratchDirectory: j.directory, Logger: slog.New(slog.DiscardHandler),
		OnFailure: func(err error) { j.failures <- err }, OnFatal: func(err error) { j.fatalErrors <- err },
	}))
}

func (j *testJob) closeClients() {
	j.mu.Lock()
	clients := j.clients
	j.clients = nil
	j.mu.Unlock()
	for _, client := range clients {
		client.Close()
	}
}

func (j *testJob) stop() {
	j.closeClients()
	j.server.Close()
	for _, volume := range j.volumes {
		volume.Close()
	}
	j.volumes = nil
	j.connections.Wait()
}

// restart replaces the server with one for the last accepted snapshot.
func (j *testJob) restart() {
	j.stop()
	j.startServer()
}

// testImage is an image that needs no closing.
type testImage struct{ *sparsetest.Image }

func (testImage) Close() {}

// openVolumeLocked creates the volume of a host. The first one of an incarnation imports all saved images.
func (j *testJob) openVolumeLocked(host int) *Volume {
	volume := NewVolume(VolumeConfig{ScratchDirectory: j.directory, OnFailure: func(err error) { j.failures <- err }})
	if j.volumes == nil {
		j.volumes = map[int]*Volume{}
		for _, image := range j.volumeImages {
			volume.Import(must(LoadVolumeImage(context.Background(), testImage{image})))
		}
	}
	j.volumes[host] = volume
	return volume
}

func (j *testJob) getVolume(host int) *Volume {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.volumes[host]
}

// moveVolume does what the migration of a host's last rank does.
func (j *testJob) moveVolume(source, destination int) {
	if snapshot := must(j.getVolume(source).Snapshot()); snapshot != nil {
		image, _ := writeTestVolume(snapshot)
		j.getVolume(destination).Import(must(LoadVolumeImage(context.Background(), testImage{image})))
	}
	j.getVolume(source).Clear()
}

func (j *testJob) dialVolume(_ context.Context, address string) (net.Conn, error) {
	clientConn, volumeConn := createSocketPair()
	if j.roundTrip > 0 {
		volumeConn = delayConn(volumeConn, j.roundTrip)
	}
	volume := j.getVolume(must(strconv.Atoi(address)))
	j.connections.Go(func() { volume.ServeConn(volumeConn) })
	return clientConn, nil
}

func (j *testJob) dial(context.Context) (net.Conn, error) {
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
	for index, descriptor := range must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)) {
		file := os.NewFile(uintptr(descriptor), "socket")
		conns[index] = must(net.FileConn(file))
		check(file.Close())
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

// testMount is a Mount with helpers for paths in it.
type testMount struct {
	*Mount
}

func (j *testJob) mount(host, rank int) testMount {
	return j.mountWithConfig(host, MountConfig{Rank: rank, UID: testUID, GID: testUID})
}

func (j *testJob) mountWithConfig(host int, config MountConfig) testMount {
	config.Path = must(os.MkdirTemp(j.directory, "mount"))
	if config.CallerCPUs == nil && config.Rank%2 == 0 { // The other ranks poll.
		config.CallerCPUs = &testCPUs{}
	}
	j.mu.Lock()
	if j.clients == nil {
		j.clients = map[int]*Client{}
	}
	if j.clients[host] == nil {
		j.clients[host] = NewClient(ClientConfig{
			Volume: j.openVolumeLocked(host), DialVolume: j.dialVolume, Address: strconv.Itoa(host),
			Base: newTestBaseReader(), Dial: j.dial, CacheDirectory: j.directory, Logger: slog.New(slog.DiscardHandler),
			OnFailure: func(err error) { j.failures <- err },
		})
	}
	client := j.clients[host]
	j.mu.Unlock()
	return testMount{must(client.Mount(context.Background(), config))}
}

func (m testMount) getPath(name string) string { return filepath.Join(m.config.Path, name) }

func (m testMount) open(name string, flags int) int {
	return must(unix.Open(m.getPath(name), flags|unix.O_CLOEXEC, 0o644))
}

func (m testMount) writeText(name, text string) {
	descriptor := m.open(name, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	must(unix.Write(descriptor, []byte(text)))
	check(unix.Close(descriptor))
}

func (m testMount) readText(name string) string { return string(must(readPath(m.getPath(name)))) }

func (m testMount) flush() { check(m.Flush(context.Background())) }

// runShell runs script in the mount. The shell changes the directory, because Go's vfork would
// block the runtime while the child waits for this process's mount.
func (m testMount) runShell(script string) *exec.Cmd {
	return exec.Command("sh", "-ec", `cd "$0"; `+script, m.config.Path)
}

func readPath(name string) ([]byte, error) {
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
	check(unix.Fstat(descriptor, &status))
	return status.Ino
}

// testCut is the snapshots of the server and of the volumes that are not empty.
type testCut struct {
	server  *Snapshot
	volumes []*VolumeSnapshot
}

func (j *testJob) takeCut(mounts ...testMount) *testCut {
	for _, mount := range mounts {
		mount.flush()
	}
	cut := &testCut{server: must(j.server.Snapshot())}
	for _, host := range slices.Sorted(maps.Keys(j.volumes)) {
		if snapshot := must(j.volumes[host].Snapshot()); snapshot != nil {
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

func writeTestVolume(snapshot *VolumeSnapshot) (image *sparsetest.Image, byteCount int) {
	check(snapshot.Write(context.Background(), func(base Image, fill func(sparse.Writer) error) (Image, error) {
		baseImage, _ := base.(testImage)
		writer := sparsetest.NewWriter(baseImage.Image)
		check(fill(writer))
		image, byteCount = writer.Finish(), writer.CountWrittenBytes()
		return testImage{image}, nil
	}))
	return image, byteCount
}

// saveCut writes and accepts cut, and returns the number of bytes written.
func (j *testJob) saveCut(cut *testCut) int {
	writer := sparsetest.NewWriter(j.image)
	check(cut.server.WriteTo(context.Background(), writer))
	j.image = writer.Finish()
	cut.server.Accept(j.image)
	totalByteCount := writer.CountWrittenBytes()
	if j.volumes != nil {
		j.volumeImages = nil
	}
	for _, snapshot := range cut.volumes {
		image, byteCount := writeTestVolume(snapshot)
		j.volumeImages, totalByteCount = append(j.volumeImages, image), totalByteCount+byteCount
	}
	return totalByteCount
}

func (j *testJob) checkpoint(mounts ...testMount) int { return j.saveCut(j.takeCut(mounts...)) }

// mergeImages returns the directory of the last saved cut.
func (j *testJob) mergeImages() sparse.Reader {
	var volumes []sparse.Reader
	for _, image := range j.volumeImages {
		volumes = append(volumes, image)
	}
	return must(MergeVolumes(context.Background(), j.image, volumes))
}

// inspectServer calls inspect while the server is locked.
func inspectServer[T any](j *testJob, inspect func(*Server) T) T {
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

func expectEqual[T comparable](t testing.TB, description string, actual, expected T) {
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
		check(unix.Lstat(fullPath, &status))
		switch {
		case dirformat.IsSymlink(status.Mode):
			descriptions[name] = "-> " + must(os.Readlink(fullPath))
		case dirformat.IsPipe(status.Mode):
			descriptions[name] = fmt.Sprintf("pipe %o", status.Mode&0o777)
		case dirformat.IsRegular(status.Mode):
			descriptions[name] = fmt.Sprintf("%o %s", status.Mode&0o777, summarizeBytes(must(readPath(fullPath))))
		case dirformat.IsDirectory(status.Mode):
			descriptions[name] = fmt.Sprintf("directory %o", status.Mode&0o777)
			for _, child := range must(os.ReadDir(fullPath)) {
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

// createFiles writes each file, and creates a symbolic link for contents that begin with "-> ".
func createFiles(root string, files map[string]string) string {
	for name, contents := range files {
		fullPath := filepath.Join(root, name)
		check(os.MkdirAll(filepath.Dir(fullPath), 0o755))
		if target, isLink := strings.CutPrefix(contents, "-> "); isLink {
			check(os.Symlink(target, fullPath))
		} else {
			check(os.WriteFile(fullPath, []byte(contents), 0o644))
		}
	}
	return root
}

func expectTree(t testing.TB, root string, expected map[string]string) {
	t.Helper()
	if difference := cmp.Diff(expected, describeTree(root)); difference != "" {
		t.Fatalf("contents of %s (-expected +actual):\n%s", root, difference)
	}
}
