// Package isolation checks, through the gang command, what users and their jobs cannot reach.
// Every target is a file or a listener that the test itself creates.
package isolation

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

func TestMain(m *testing.M) {
	os.Exit(testcluster.RunTests(m))
}

const secretText = "forecast-under-embargo"

// fixture is a cluster on which the user ada runs a job that has written secretText.
type fixture struct {
	*testcluster.Cluster
	// root is readable by everyone, and holds the cluster's data directory.
	root string
}

func newFixture(t *testing.T) *fixture {
	if os.Geteuid() != 0 {
		t.Skip("jobs of different users need an agent that runs as root")
	}
	root := testcluster.Must(os.MkdirTemp("", "isolation"))(t)
	t.Cleanup(func() { _ = os.RemoveAll(root) })
	testcluster.MustSucceed(t, os.Chmod(root, 0o755))
	f := &fixture{root: root, Cluster: testcluster.New(t, testcluster.Options{HostCount: 2, ReservedCPUCount: 4, Directory: filepath.Join(root, "cluster")})}
	for index, user := range []string{"ada", "bob"} {
		id := fmt.Sprint(61000 + index)
		testcluster.Must(f.Run(t.Context(), "credentials", "issue", user, "--uid", id, "--gid", id, "--output", f.getConfigPath(user)))(t)
	}
	script := fmt.Sprintf("echo %s | tee result /tmp/result /dev/shm/result; exec sleep 600", secretText)
	job := f.start(t, "ada", "run", "--name", "secret", "-x", "TOKEN="+secretText, "--", "sh", "-c", script)
	testcluster.MustSucceed(t, job.WaitForStdout(t.Context(), secretText))
	testcluster.Must(f.Run(t.Context(), "checkpoint", "secret"))(t)
	return f
}

func (f *fixture) getConfigPath(user string) string {
	if user == "admin" {
		return f.GetConfigPath()
	}
	return filepath.Join(filepath.Dir(f.GetConfigPath()), user+".yaml")
}

// start runs a gang command as user, in a new empty directory.
func (f *fixture) start(t *testing.T, user string, arguments ...string) *testcluster.Process {
	directory := testcluster.Must(os.MkdirTemp(f.root, "run"))(t)
	return testcluster.Must(f.Start(t.Context(), directory, append([]string{"--config", f.getConfigPath(user)}, arguments...)...))(t)
}

func (f *fixture) expectRefusal(t *testing.T, user, expectedMessage string, arguments ...string) {
	t.Helper()
	result := f.start(t, user, arguments...).Wait()
	if result.ExitCode == 0 || !strings.Contains(result.Stderr, expectedMessage) || strings.Contains(result.Stdout, secretText) {
		t.Errorf("%s ran %q: %+v, expected a refusal that contains %q", user, arguments, result, expectedMessage)
	}
}

func TestIsolation(t *testing.T) {
	f := newFixture(t)
	t.Run("UserControlsOnlyOwnJobs", f.checkJobOwnership)
	t.Run("UserIsNoAdministrator", f.checkAdministration)
	// The administrator's jobs run with UID 0, which owns the keys, so file modes do not protect them.
	for _, user := range []string{"bob", "admin"} {
		for _, command := range []string{"run", "batch"} {
			t.Run(user+"/"+command+"/CannotReadClusterData", func(t *testing.T) { f.checkClusterData(t, user, command) })
			t.Run(user+"/"+command+"/CannotReachHostNetwork", func(t *testing.T) { f.checkHostNetwork(t, user, command) })
		}
	}
	t.Run("MountNeedsOwnersPermission", f.checkMountPermission)
	t.Run("OtherNodesOfTheMachineAreHidden", f.checkOtherCluster)
}

func (f *fixture) checkJobOwnership(t *testing.T) {
	for _, arguments := range [][]string{
		{"logs", "secret"}, {"fetch", "secret", "copy"}, {"cancel", "secret"}, {"checkpoint", "secret"}, {"restart", "secret"},
		{"migrate", "secret", "0"}, {"suspend", "secret"}, {"signal", "secret", "KILL"},
	} {
		f.expectRefusal(t, "bob", "ada", arguments...)
	}
	for _, user := range []string{"ada", "admin"} {
		if result := f.start(t, user, "logs", "secret").Wait(); !strings.Contains(result.Stdout, secretText) {
			t.Errorf("%s read the log: %+v, expected the job's output", user, result)
		}
	}
	if status := testcluster.Must(f.GetStatus(t.Context(), "secret"))(t); status.State != "running" || status.Incarnation != 1 {
		t.Errorf("the job is %s in incarnation %d, expected it undisturbed", status.State, status.Incarnation)
	}
}

func (f *fixture) checkAdministration(t *testing.T) {
	for _, arguments := range [][]string{{"drain", "host-0"}, {"token"}, {"credentials", "issue", "eve", "--admin", "--uid", "0", "--gid", "0"}} {
		f.expectRefusal(t, "bob", "user bob may not call", arguments...)
	}
}

func (f *fixture) checkClusterData(t *testing.T, user, command string) {
	// The pattern is split so that the guest's own command line does not match it.
	search := fmt.Sprintf(`grep -rlsI -e 'PRIVATE ''KEY' -e '%s''%s' %s /tmp /dev/shm; grep -ls 'TOKEN''=' /proc/[0-9]*/environ; ls -A %[3]s/cluster; ls -d %[3]s/cluster`,
		secretText[:4], secretText[4:], f.root)
	result := testcluster.Must(f.start(t, user, command, "--mount", f.root, "--", "sh", "-c", search).WaitForSuccess())(t)
	if expected := f.root + "/cluster\n"; result.Stdout != expected {
		t.Errorf("the guest found:\n%sexpected only the empty directory %s", result.Stdout, expected)
	}
	link := filepath.Join(f.root, user+"-"+command)
	testcluster.MustSucceed(t, os.Symlink(filepath.Join(f.root, "cluster", "host-0"), link))
	defer os.Remove(link)
	for _, path := range []string{filepath.Join(f.root, "cluster", "host-0", "store"), link} {
		f.expectRefusal(t, user, "the cluster's own data", command, "--mount", path, "--", "ls", "-R", path)
	}
}

func (f *fixture) checkHostNetwork(t *testing.T, user, command string) {
	listener := testcluster.Must(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer listener.Close()
	connect := fmt.Sprintf("echo >/dev/tcp/127.0.0.1/%d", listener.Addr().(*net.TCPAddr).Port)
	f.expectRefusal(t, user, "Connection refused", command, "--", "bash", "-c", connect)
}

func (f *fixture) checkMountPermission(t *testing.T) {
	private := filepath.Join(f.root, "private")
	shared := filepath.Join(private, "readable")
	testcluster.MustSucceed(t, os.MkdirAll(shared, 0o755))
	defer os.RemoveAll(private)
	testcluster.MustSucceed(t, os.WriteFile(filepath.Join(shared, "data"), []byte(secretText), 0o644))
	testcluster.MustSucceed(t, os.Chmod(private, 0o700))
	f.expectRefusal(t, "bob", "permission denied", "run", "--mount", shared, "--", "cat", filepath.Join(shared, "data"))
}

// checkOtherCluster mounts the data of a stopped cluster, which no agent of f was told to hide.
func (f *fixture) checkOtherCluster(t *testing.T) {
	parent := t.TempDir()
	other := testcluster.New(t, testcluster.Options{HostCount: 2, Directory: filepath.Join(parent, "other")})
	testcluster.MustSucceed(t, other.Down())
	for _, command := range []string{"run", "batch"} {
		result := testcluster.Must(f.start(t, "admin", command, "--mount", parent, "--", "find", parent).WaitForSuccess())(t)
		if expected := parent + "\n" + other.Directory + "\n"; result.Stdout != expected {
			t.Errorf("the guest found:\n%sexpected only:\n%s", result.Stdout, expected)
		}
		f.expectRefusal(t, "admin", "the cluster's own data", command, "--mount", other.GetConfigPath(), "--", "true")
	}
}
