package sandbox

import (
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const (
	unprivilegedID = 54321
	// helperArgument precedes the name of an entry of helpers on the command line.
	helperArgument = "-sandbox-helper"
)

// helpers are the programs that tests run in another process of the test binary.
var helpers = map[string]func() error{
	"syscalls":        checkForbiddenSyscalls,
	"owner":           ownSandboxUntilKilled,
	"support":         checkSupportAndRun,
	"mount-namespace": printMountNamespace,
	"connect":         connectToSocket,
}

func TestMain(m *testing.M) {
	if len(os.Args) >= 3 && os.Args[1] == helperArgument {
		if err := helpers[os.Args[2]](); err != nil {
			fmt.Println(err)
			os.Exit(1)
		}
		return
	}
	os.Exit(m.Run())
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newConfig(id uint32) Config {
	return Config{Hostname: "rank-7", Address: netip.MustParseAddr("198.18.0.8"), UID: id, GID: id, TemporaryBytes: 1 << 20}
}

// runForEachIdentity runs test for a guest that is root and for one that is not.
func runForEachIdentity(t *testing.T, test func(t *testing.T, config Config)) {
	for _, id := range []uint32{0, unprivilegedID} {
		t.Run(fmt.Sprintf("uid=%d", id), func(t *testing.T) {
			t.Parallel()
			test(t, newConfig(id))
		})
	}
}

func startSandbox(t testing.TB, config Config) *Sandbox {
	t.Helper()
	sandbox, err := Start(t.Context(), config)
	check(t, err)
	t.Cleanup(sandbox.Kill)
	return sandbox
}

// startCommand returns the host PID of the main process, and its standard output and error.
func startCommand(t testing.TB, sandbox *Sandbox, arguments ...string) (int, *os.File) {
	t.Helper()
	reader, writer, err := os.Pipe()
	check(t, err)
	defer writer.Close()
	t.Cleanup(func() { reader.Close() })
	input, err := os.Open(os.DevNull)
	check(t, err)
	defer input.Close()
	pid, err := sandbox.Run(t.Context(), Command{
		Path: arguments[0], Arguments: arguments, Environment: []string{"PATH=/usr/bin:/bin"}, Files: []*os.File{input, writer, writer},
	})
	check(t, err)
	return pid, reader
}

// runCommand returns the trimmed output of a command that must succeed.
func runCommand(t testing.TB, config Config, arguments ...string) string {
	t.Helper()
	sandbox := startSandbox(t, config)
	_, reader := startCommand(t, sandbox, arguments...)
	output, err := io.ReadAll(reader)
	if status := sandbox.Wait(); err != nil || status != (ExitStatus{}) {
		t.Fatalf("command %q: status %+v, read error %v, output:\n%s", arguments, status, err, output)
	}
	return strings.TrimSpace(string(output))
}

// runHelper runs an entry of helpers as the guest.
func runHelper(t *testing.T, config Config, arguments ...string) string {
	t.Helper()
	executable, err := os.Executable()
	check(t, err)
	config.Mounts = append(config.Mounts, Mount{Source: executable, Target: "/helper"})
	return runCommand(t, config, append([]string{"/helper", helperArgument}, arguments...)...)
}

// expectOutput compares the output of script with expected, ignoring the kind of white space.
func expectOutput(t *testing.T, config Config, script, expected string) {
	t.Helper()
	if actual := strings.Join(strings.Fields(runCommand(t, config, "sh", "-ec", script)), " "); actual != expected {
		t.Errorf("script %q printed %q, expected %q", script, actual, expected)
	}
}

// createFiles returns a directory in which everyone may do anything. Each file holds its own name.
func createFiles(t *testing.T, names ...string) string {
	t.Helper()
	directory := t.TempDir()
	for _, name := range names {
		path := filepath.Join(directory, name)
		check(t, os.MkdirAll(filepath.Dir(path), 0o777))
		check(t, os.WriteFile(path, []byte(name+"\n"), 0o777))
	}
	check(t, filepath.WalkDir(directory, func(path string, _ os.DirEntry, _ error) error { return os.Chmod(path, 0o777) }))
	return directory
}
