// Package outbound checks, through the gang command, the connections of jobs to a server outside them.
package outbound

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.RunTests(m)) }

// server answers the commands of testdata/client.py.
type server struct {
	address, port string
	released      chan struct{}
	// results receives how each connection with the command "echo" or "last" has ended, and the file that "report" names.
	results chan string
}

func startServer(t *testing.T) *server {
	listener := testcluster.Must(net.Listen("tcp4", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	s := &server{address: listener.Addr().String(), released: make(chan struct{}, 1), results: make(chan string, 16)}
	_, s.port, _ = net.SplitHostPort(s.address)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go s.serve(conn.(*net.TCPConn))
		}
	}()
	return s
}

func (s *server) serve(conn *net.TCPConn) {
	defer conn.Close()
	reader := bufio.NewReader(conn)
	switch command, _ := reader.ReadString('\n'); command {
	case "echo\n":
		_, err := io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{reader})
		s.results <- fmt.Sprint("echo, reset: ", err != nil)
	case "last\n":
		byteCount, err := io.Copy(io.Discard, reader)
		s.results <- fmt.Sprint("last, ", byteCount, " bytes, reset: ", err != nil)
	case "end\n":
		fmt.Fprint(conn, "whole")
	case "reset\n":
		fmt.Fprint(conn, "part")
		_, _ = reader.ReadByte()
		_ = conn.SetLinger(0)
	case "hold\n":
		_, _ = io.Copy(io.Discard, reader)
		fmt.Fprint(conn, "early")
		<-s.released
		fmt.Fprint(conn, " late")
	case "report\n":
		path, _ := reader.ReadString('\n')
		contents, _ := os.ReadFile(strings.TrimSpace(path))
		s.results <- fmt.Sprintf("report, %q", contents)
	case "release\n":
		s.released <- struct{}{}
	}
}

func (s *server) expectResult(t *testing.T, expected string) {
	t.Helper()
	if result := testcluster.Receive(t, "the server's result "+expected, s.results); result != expected {
		t.Errorf("the server saw %q, expected %q", result, expected)
	}
}

func TestConnections(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skipf("python3 is not installed: %v", err)
	}
	common := startServer(t)
	cluster := testcluster.New(t, testcluster.Options{HostCount: 3, ReservedCPUCount: 1, ExtraArguments: []string{"--outbound-networks", common.address}})
	t.Run("SurviveAMoveAndAreResetByACrash", func(t *testing.T) { checkMoveAndCrash(t, cluster) })
	t.Run("MessagesFollowTheirFilesAndNoCrash", func(t *testing.T) { checkMessageOrder(t, cluster) })
	t.Run("LastMessagesFollowTheirFiles", func(t *testing.T) {
		for _, flags := range [][]string{{"run", "-n", "2"}, {"run", "--publish", "."}, {"batch"}} {
			checkLastMessages(t, cluster, flags)
		}
	})
	for _, command := range []string{"run", "batch"} {
		t.Run(command+"/ReachOnlyWhatIsAllowed", func(t *testing.T) {
			own, other := startServer(t), startServer(t)
			const script = `for port; do (exec 3<>/dev/tcp/127.0.0.1/$port && echo end >&3 && cat <&3 && echo) 2>/dev/null || echo refused; done
				{ echo last; head -c 5000000 /dev/zero; } >/dev/tcp/127.0.0.1/$1`
			job := testcluster.Must(cluster.Start(t.Context(), t.TempDir(), command, "--connect", own.address, "--", "bash", "-c", script, "script", own.port, common.port, other.port))(t)
			if result := job.Wait(); result.ExitCode != 0 || result.Stdout != "whole\nwhole\nrefused\n" {
				t.Fatalf("got %+v, expected answers from the first two servers only", result)
			}
			own.expectResult(t, "last, 5000000 bytes, reset: false")
		})
	}
}

// TestLastMessagesOfASharedVM has a rank fail while its VM runs on.
func TestLastMessagesOfASharedVM(t *testing.T) {
	cluster, flags := testcluster.New(t, testcluster.Options{HostCount: 2, ReservedCPUCount: 2}), []string{"run", "-n", "2", "--ranks-per-vm", "2"}
	checkLastMessages(t, cluster, flags)

	// The message of the rank that is killed must not look complete.
	const script = `if [ $PMI_RANK = 0 ]; then until [ -e /tmp/sent ]; do sleep 0.05; done; exit 3; fi
		exec 7<>/dev/tcp/127.0.0.1/$0; printf 'last\npart' >&7; touch /tmp/sent; exec sleep 1000`
	s := startServer(t)
	job := testcluster.Must(cluster.Start(t.Context(), t.TempDir(), append(flags, "--connect", s.address, "--", "bash", "-c", script, s.port)...))(t)
	if result := job.Wait(); result.ExitCode != 3 {
		t.Errorf("got %+v, expected exit code 3", result)
	}
	s.expectResult(t, "last, 4 bytes, reset: true")
}

func checkMoveAndCrash(t *testing.T, cluster *testcluster.Cluster) {
	ctx, s, gateDirectory := t.Context(), startServer(t), t.TempDir()
	client := testcluster.Must(filepath.Abs("testdata/client.py"))(t)
	job := testcluster.Must(cluster.Start(ctx, t.TempDir(), "run", "--name", "client", "--mitigation", "off", "--connect", s.address,
		"--mount", gateDirectory, "--", "python3", client, s.port, gateDirectory))(t)
	runCommand := func(arguments ...string) { testcluster.Must(cluster.Run(ctx, arguments...))(t) }
	openGate := func(name string) {
		testcluster.MustSucceed(t, os.WriteFile(filepath.Join(gateDirectory, name), nil, 0o644))
	}

	testcluster.MustSucceed(t, job.WaitForStdout(ctx, "waiting for moved"))
	runCommand("migrate", "client", "0")
	runCommand("checkpoint", "client")
	runCommand("migrate", "client", "0")
	openGate("moved")
	testcluster.MustSucceed(t, job.WaitForStdout(ctx, "waiting for restarted"))
	s.expectResult(t, "echo, reset: false")

	runCommand("checkpoint", "client")
	status := testcluster.Must(cluster.GetStatus(ctx, "client"))(t)
	testcluster.MustSucceed(t, cluster.KillNode(ctx, status.Ranks[0].Host))
	testcluster.Must(cluster.WaitForRestart(ctx, "client", status.Incarnation))(t)
	testcluster.MustSucceed(t, cluster.Revive(ctx))
	s.expectResult(t, "echo, reset: true")
	openGate("restarted")

	expected := strings.Join([]string{
		"waiting for moved", "full: True end", "ended: b'whole' end", "reset: b'part' reset", "half-closed: b'early late' end", "idle: b'ping' True",
		"waiting for restarted", "after the restart: b'' reset", "",
	}, "\n")
	if result := job.Wait(); result.ExitCode != 0 || result.Stdout != expected {
		t.Fatalf("got %+v, expected the output %q", result, expected)
	}
	s.expectResult(t, "last, 8388608 bytes, reset: false")
}

// checkMessageOrder pauses the host of an idle slot, whose failure could be why the script sends a message.
func checkMessageOrder(t *testing.T, cluster *testcluster.Cluster) {
	const script = `wait_for_gate() { echo "waiting for $1"; until [ -e "$GATES/$1" ]; do sleep 0.05; done; }
		report() { printf 'report\n%s\n' "$PWD/$1" >/dev/tcp/127.0.0.1/$PORT; }
		wait_for_gate paused; report missing
		wait_for_gate resumed; echo level >hour-1; report hour-1`
	ctx, s, gateDirectory := t.Context(), startServer(t), t.TempDir()
	openGate := func(name string) {
		testcluster.MustSucceed(t, os.WriteFile(filepath.Join(gateDirectory, name), nil, 0o644))
	}
	job := testcluster.Must(cluster.Start(ctx, t.TempDir(), "run", "--name", "reporter", "--once", "-n", "2", "--mitigation", "off", "--connect", s.address,
		"--publish", ".", "--mount", gateDirectory, "-x", "GATES="+gateDirectory, "-x", "PORT="+s.port, "--", "bash", "-c", script))(t)
	testcluster.MustSucceed(t, job.WaitForStdout(ctx, "waiting for paused"))
	testcluster.Must(cluster.Run(ctx, "checkpoint", "reporter"))(t)
	host := testcluster.Must(cluster.GetStatus(ctx, "reporter"))(t).Ranks[1].Host
	testcluster.MustSucceed(t, cluster.SignalNode(host, syscall.SIGSTOP))
	pid := testcluster.Must(cluster.GetNodePID(host))(t)
	testcluster.MustSucceed(t, testcluster.WaitUntil(ctx, host+" has stopped", func() (bool, error) {
		return !slices.ContainsFunc(proctree.ListThreads(pid), func(thread int) bool {
			stat, err := proctree.ReadStat(thread)
			return err == nil && stat.State != 'T'
		}), nil
	}))
	openGate("paused")
	time.Sleep(time.Second) // Nothing may happen meanwhile.
	if len(s.results) > 0 {
		t.Errorf("the server got a message while %s was paused", host)
	}
	testcluster.MustSucceed(t, cluster.SignalNode(host, syscall.SIGCONT))
	s.expectResult(t, `report, ""`)
	openGate("resumed")
	s.expectResult(t, `report, "level\n"`)
	testcluster.Must(job.WaitForSuccess())(t)
}

// checkLastMessages sends messages from an attached job while it runs, while it is being canceled, and just before it fails.
func checkLastMessages(t *testing.T, cluster *testcluster.Cluster, flags []string) {
	const prologue = `report() { echo "$2" >$1; printf 'report\n%s\n' "$PWD/$1" >/dev/tcp/127.0.0.1/$PORT; }
		[ "${PMI_RANK:-0}" = 0 ] || exec sleep 1000
		`
	ctx, s, directory := t.Context(), startServer(t), t.TempDir()
	startScript := func(script string) *testcluster.Process {
		arguments := slices.Concat(flags, []string{"--name", "last", "--connect", s.address, "-x", "PORT=" + s.port, "--", "bash", "-c", prologue + script})
		return testcluster.Must(cluster.Start(ctx, directory, arguments...))(t)
	}
	job := startScript(`trap 'rm first; report second stopping; exit 1' TERM; report first running; sleep 1000 & wait`)
	s.expectResult(t, `report, "running\n"`)
	testcluster.Must(cluster.Run(ctx, "cancel", "last"))(t)
	result := job.Wait()
	s.expectResult(t, `report, "stopping\n"`)
	if entries, _ := filepath.Glob(filepath.Join(directory, "*")); !slices.Equal(entries, []string{filepath.Join(directory, "second")}) {
		t.Errorf("%v: the output directory has %v, expected only the second file; result: %+v", flags, entries, result)
	}

	if result := startScript(`report third failing; exit 3`).Wait(); result.ExitCode != 3 {
		t.Errorf("%v: got %+v, expected exit code 3", flags, result)
	}
	s.expectResult(t, `report, "failing\n"`)
}
