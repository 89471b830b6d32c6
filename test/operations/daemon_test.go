package operations

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/host/machine"
	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

// startDaemon runs `gang kind` with the packaged configuration until the test ends.
func startDaemon(t testing.TB, c *testcluster.Cluster, kind, name, directory string, arguments ...string) {
	arguments = append([]string{kind, "--config", repositoryRoot + "/packaging/config/" + kind + ".yaml", "--name", name, "--data-dir", directory}, arguments...)
	process := testcluster.Must(c.Start(context.WithoutCancel(t.Context()), "", arguments...))(t)
	t.Cleanup(func() {
		_ = process.Signal(syscall.SIGTERM) // It may have exited, which its result shows.
		if _, err := process.WaitForSuccess(); err != nil || t.Failed() {
			t.Errorf("%s: error %v, log:\n%s", name, err, process.GetStderr())
		}
	})
}

func pickLoopbackHost() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
}

func fetchText(ctx context.Context, t *testing.T, method, url, token string) string {
	t.Helper()
	request := testcluster.Must(http.NewRequestWithContext(ctx, method, url, nil))(t)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	testcluster.MustSucceed(t, err)
	defer response.Body.Close()
	return string(testcluster.Must(io.ReadAll(response.Body))(t))
}

// TestDaemons runs a manager and two agents from the packaged configuration files.
func TestDaemons(t *testing.T) {
	t.Parallel()
	if testing.Short() || !machine.IsPrivileged() {
		t.Skip("needs root, and does not run under -short")
	}
	directory, program := t.TempDir(), newModel(t, 400)
	c := &testcluster.Cluster{Options: testcluster.Options{Binary: testcluster.GetTestBinary(t), Directory: filepath.Join(directory, "manager")}}
	ctx := newContext(t)
	host := pickLoopbackHost()
	startDaemon(t, c, "manager", "manager", c.Directory, "--listen", host+":7400", "--metrics-listen", host+":7402", "--certificate-lifetime", "20s")
	tokenPath := filepath.Join(directory, "token")
	testcluster.MustSucceed(t, testcluster.WaitUntil(ctx, "the manager issues a token", func() (bool, error) {
		token, err := c.Run(ctx, "token")
		return err == nil, os.WriteFile(tokenPath, []byte(token), 0o600)
	}))
	for index, name := range []string{"host-0", "host-1"} {
		getAddress := func(port int) string { return fmt.Sprintf("%s:%d", host, port+10*index) }
		startDaemon(t, c, "agent", name, filepath.Join(directory, name), "--managers", host+":7400", "--join-token-file", tokenPath, "--shared-cpus",
			"--reserved-cpus", "1", "--reserved-memory", "1GiB", "--listen", getAddress(7410), "--stream-listen", getAddress(7411), "--metrics-listen", getAddress(7412))
	}
	waitForReadyHosts(ctx, t, c, 2)
	firstExpiry := testcluster.Must(pki.LoadCredentials(filepath.Join(directory, "host-0", "credentials")))(t).GetExpiryTime()
	if time.Until(firstExpiry) > time.Minute {
		t.Fatalf("the certificate expires at %v, expected within 20 s", firstExpiry)
	}

	// Every connection of the job opens after the nodes' first certificates have expired.
	time.Sleep(time.Until(firstExpiry.Add(2 * time.Second)))
	program.submit(ctx, t, c, "atlantic")
	checkDisplays(ctx, t, c)
	checkMetrics(t, fetchText(ctx, t, http.MethodGet, "http://"+host+":7402/metrics", ""), fetchText(ctx, t, http.MethodGet, "http://"+host+":7412/metrics", ""))
	program.finish(ctx, t, c, "atlantic")
	if failures := testcluster.FilterEvents(testcluster.Must(c.ListEvents(ctx, ""))(t), "host_failed"); len(failures) > 0 {
		t.Errorf("unexpected host failures: %v", failures)
	}
}

// checkDisplays expects the coordinator's timeline in `gang top` and in `gang dashboard`.
func checkDisplays(ctx context.Context, t *testing.T, c *testcluster.Cluster) {
	testcluster.MustSucceed(t, testcluster.WaitUntil(ctx, "gang top shows a heat map", func() (bool, error) {
		text, err := c.Run(ctx, "top", "atlantic")
		return regexp.MustCompile(`(?s)Goodput: .*\nrank 1 +[·░▒▓█]`).MatchString(text), err
	}))
	dashboard := testcluster.Must(c.Start(ctx, "", "dashboard"))(t)
	testcluster.MustSucceed(t, dashboard.WaitForStdout(ctx, "\n"))
	baseURL, token, _ := strings.Cut(strings.TrimSpace(dashboard.GetStdout()), "#token=")
	session := fetchText(ctx, t, http.MethodPost, baseURL+"api/session", token)
	expectSubstring(t, fetchText(ctx, t, http.MethodGet, baseURL+"api/job?job=atlantic&span_milliseconds=1000&start_milliseconds=0", session), "compute_percents")
	testcluster.MustSucceed(t, dashboard.Signal(syscall.SIGTERM))
	testcluster.Must(dashboard.WaitForSuccess())(t)
}

// checkMetrics also verifies that the example alerts use only metrics that exist, and that the
// operator guide lists all.
func checkMetrics(t *testing.T, managerText, agentText string) {
	for _, series := range []string{"gang_manager_is_leader 1", `gang_hosts{state="ready"} 2`, `gang_jobs{state="running"} 1`, `gang_checkpoints_total{result="committed"} 1`} {
		expectSubstring(t, managerText, "\n"+series+"\n")
	}
	expectSubstring(t, agentText, "\ngang_agent_reserved_cpus 1\n")
	alerts := string(testcluster.Must(os.ReadFile(repositoryRoot + "/packaging/prometheus/alerts.yaml"))(t))
	for _, name := range regexp.MustCompile(`gang_\w+`).FindAllString(alerts, -1) {
		expectSubstring(t, managerText+agentText, "# TYPE "+name+" ")
	}
	guide := string(testcluster.Must(os.ReadFile(repositoryRoot + "/docs/operator-guide.md"))(t))
	for _, match := range regexp.MustCompile(`# TYPE (gang_\w+)`).FindAllStringSubmatch(managerText+agentText, -1) {
		if !strings.Contains(guide, "`"+match[1]) {
			t.Errorf("the operator guide does not list %s", match[1])
		}
	}
	if promtool, err := exec.LookPath("promtool"); err == nil {
		for _, text := range []string{managerText, agentText} {
			command := exec.CommandContext(t.Context(), promtool, "check", "metrics")
			command.Stdin = strings.NewReader(text)
			if output, err := command.CombinedOutput(); err != nil {
				t.Errorf("promtool check metrics: %v\n%s", err, output)
			}
		}
	}
}
