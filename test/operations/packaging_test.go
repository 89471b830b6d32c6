package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

func requireProgram(t *testing.T, name string) {
	if _, err := exec.LookPath(name); err != nil || testing.Short() {
		t.Skipf("needs %s, and does not run under -short", name)
	}
}

func TestAlerts(t *testing.T) {
	requireProgram(t, "promtool")
	runProgram(t, "promtool", "check", "rules", repositoryRoot+"/packaging/prometheus/alerts.yaml")
	runProgram(t, "promtool", "test", "rules", repositoryRoot+"/packaging/prometheus/alerts_test.yaml")
}

func TestDebianPackage(t *testing.T) {
	t.Parallel()
	requireProgram(t, "dpkg-deb")
	root := t.TempDir()
	path := strings.TrimSpace(runProgram(t, repositoryRoot+"/packaging/build-deb", testcluster.GetTestBinary(t), t.TempDir()))
	runProgram(t, "dpkg-deb", "--extract", path, root)
	expectSubstring(t, runProgram(t, filepath.Join(root, "usr/bin/gang"), "version"), "gang version")
	for _, name := range []string{"etc/gang/agent.yaml", "usr/share/bash-completion/completions/gang", "usr/share/doc/gang/operator-guide.md"} {
		testcluster.Must(os.Stat(filepath.Join(root, name)))(t)
	}

	requireProgram(t, "systemd-analyze")
	// The package depends on procps for ExecReload.
	runProgram(t, "install", "-D", "/bin/true", filepath.Join(root, "bin/kill"))
	for _, name := range []string{"gang-agent.service", "gang-manager.service"} {
		command := exec.CommandContext(t.Context(), "systemd-analyze", "verify", "--man=no", "--recursive-errors=no", "--root", root, name)
		if output, err := command.CombinedOutput(); err != nil || len(output) > 0 {
			t.Errorf("verify %s: error %v, output:\n%s", name, err, output)
		}
	}
}
