package sandbox

import (
	"io"
	"net/netip"
	"os"
	"strings"
	"testing"
)

const unprivilegedID = 54321

func TestMain(m *testing.M) {
	RunInitIfRequested()
	os.Exit(m.Run())
}

func newConfig(id uint32) Config {
	return Config{Hostname: "rank-7", Address: netip.MustParseAddr("10.77.0.8"), UID: id, GID: id, TemporaryBytes: 1 << 20}
}

func startSandbox(t testing.TB, config Config) *Sandbox {
	t.Helper()
	sandbox, err := Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(sandbox.Kill)
	return sandbox
}

// startCommand returns the host PID of the main process, and its standard output and error.
func startCommand(t testing.TB, sandbox *Sandbox, arguments ...string) (int, *os.File) {
	t.Helper()
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	t.Cleanup(func() { reader.Close() })
	pid, err := sandbox.Run(t.Context(), Command{
		Path: arguments[0], Arguments: arguments, Environment: []string{"PATH=/usr/bin:/bin"}, Files: []*os.File{nil, writer, writer},
	})
	if err != nil {
		t.Fatal(err)
	}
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

func expectOutput(t *testing.T, config Config, script, expected string) {
	t.Helper()
	if actual := runCommand(t, config, "sh", "-ec", script); actual != expected {
		t.Errorf("script %q printed %q, expected %q", script, actual, expected)
	}
}
