package launch

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

// batchJob is a detached batch job whose script finds its gates in $GATES.
type batchJob struct {
	fixture
	t                              *testing.T
	name, directory, gateDirectory string
}

func (f fixture) newBatchJob(t *testing.T, name string) *batchJob {
	return &batchJob{fixture: f, t: t, name: name, directory: t.TempDir(), gateDirectory: t.TempDir()}
}

// submit gives the job the lines 1 to 3 as its standard input.
func (j *batchJob) submit(script string, flags ...string) *batchJob {
	j.t.Helper()
	const prologue = `wait_for_gate() { echo "waiting for $1"; until [ -e "$GATES/$1" ]; do sleep 0.05; done; }; `
	stdinPath := filepath.Join(j.t.TempDir(), "stdin")
	testcluster.MustSucceed(j.t, os.WriteFile(stdinPath, []byte("1\n2\n3\n"), 0o644))
	arguments := append([]string{"batch", "--detach", "--name", j.name, "--mount", j.gateDirectory, "-x", "GATES=" + j.gateDirectory}, flags...)
	command := j.NewCommand(j.t.Context(), append(arguments, "--", "bash", "-c", prologue+script)...)
	stdin := testcluster.Must(os.Open(stdinPath))(j.t)
	defer stdin.Close()
	command.Dir, command.Stdin = j.directory, stdin
	if output, err := command.CombinedOutput(); err != nil {
		j.t.Fatalf("%s: %v\n%s", command, err, output)
	}
	return j
}

func (j *batchJob) runCommand(arguments ...string) string {
	j.t.Helper()
	return testcluster.Must(j.Run(j.t.Context(), arguments...))(j.t)
}

// waitAtGate returns the job's host.
func (j *batchJob) waitAtGate(name string) string {
	j.t.Helper()
	testcluster.MustSucceed(j.t, testcluster.WaitUntil(j.t.Context(), j.name+" waits for "+name, func() (bool, error) {
		log, _ := j.Run(j.t.Context(), "logs", j.name) // It fails during a restart.
		return strings.Contains(log, "waiting for "+name), nil
	}))
	return testcluster.Must(j.WaitForState(j.t.Context(), j.name, "running"))(j.t).Ranks[0].Host
}

func (j *batchJob) openGate(name string) {
	j.t.Helper()
	testcluster.MustSucceed(j.t, os.WriteFile(filepath.Join(j.gateDirectory, name), nil, 0o644))
}

func (j *batchJob) expectResult(expected string) {
	j.t.Helper()
	j.runCommand("wait", j.name)
	expectFile(j.t, j.directory, "result", expected)
}

func TestBatchJobSurvivesAMoveADrainAndWithRequeueACrash(t *testing.T) {
	t.Parallel()
	f, ctx := fixture{testcluster.New(t, testcluster.Options{HostCount: 4})}, t.Context()
	const script = `for gate in moved drained crashed; do head -n 1 >>result; wait_for_gate $gate; done; chrt --pid $$ | grep -o SCHED_IDLE >>result`
	job := f.newBatchJob(t, "report").submit(script, "--requeue", "--start-host", "host-0")
	job.waitAtGate("moved")
	job.runCommand("migrate", "report", "0")
	job.openGate("moved")
	if host := job.waitAtGate("drained"); host == "host-0" {
		t.Fatalf("the job is still on %s after a move", host)
	}
	job.runCommand("drain", "host-0")
	job.openGate("drained")
	host := job.waitAtGate("crashed")

	other := f.newBatchJob(t, "other").submit(`wait_for_gate end; echo complete >result`, "--start-host", host)
	other.waitAtGate("end")
	incarnation := testcluster.Must(f.GetStatus(ctx, "report"))(t).Incarnation
	testcluster.MustSucceed(t, f.KillNode(ctx, host))
	testcluster.Must(f.WaitForRestart(ctx, "report", incarnation))(t)
	job.openGate("crashed")
	job.expectResult("1\n2\n3\nSCHED_IDLE\n")

	testcluster.Must(f.WaitForState(ctx, "other", "failed"))(t)
	testcluster.MustSucceed(t, f.Revive(ctx))
	if log := other.runCommand("logs", "other"); log != "waiting for end\n" {
		t.Errorf("the log of the job that failed with its host is %q, expected its one line", log)
	}
	other.openGate("end")
	other.runCommand("resume", "other")
	other.expectResult("complete\n")
}

func TestBatchJobs(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skipf("python3 is not installed: %v", err)
	}
	t.Setenv("GANG_UPLOAD_ROOTS", "1") // As on a machine that shares no file system with the hosts.
	f := fixture{testcluster.New(t, testcluster.Options{HostCount: 2})}
	for name, check := range map[string]func(*testing.T){
		"UnsavableJobRunsOnAndPublishes":    f.checkUnsavableBatchJob,
		"ScanOfManyFilesStopsTheRecording":  f.checkBatchScan,
		"RenameIntoAnotherRootKeepsParents": f.checkBatchRename,
		"ReplacedFileIsNeverReadOnly":       f.checkReplacedBatchFile,
		"EndsAreThoseOfAShell":              f.checkBatchEnds,
	} {
		t.Run(name, check)
	}
}

// checkBatchScan makes the raw system call, as a static program does, and as the guest library does once its log is full.
func (f fixture) checkBatchScan(t *testing.T) {
	job := f.newBatchJob(t, "scan").submit(`python3 -uc '
import ctypes, os, time
SYS_stat, status = 4, ctypes.create_string_buffer(256)
results = {ctypes.CDLL(None).syscall(SYS_stat, b"/usr", status) for _ in range(5000)}
print("waiting for end")
while not os.path.exists(os.environ["GATES"] + "/end"): time.sleep(0.05)
print(results, int.from_bytes(status[8:16], "little") == os.stat("/usr").st_ino, file=open("result", "w"))'`)
	job.waitAtGate("end")
	if _, err := f.Run(t.Context(), "migrate", job.name, "0"); err == nil || !strings.Contains(err.Error(), "inode numbers") {
		t.Errorf("migrate gives the error %v, expected one that names the inode numbers", err)
	}
	job.openGate("end")
	job.expectResult("{0} True\n")
}

// checkUnsavableBatchJob holds a connection between IPv4 and a dual-stack listener, as a JVM does.
func (f fixture) checkUnsavableBatchJob(t *testing.T) {
	job := f.newBatchJob(t, "unsavable").submit(`python3 -uc '
import os, socket, time
server = socket.create_server(("", 4040), family=socket.AF_INET6 if socket.has_dualstack_ipv6() else socket.AF_INET, dualstack_ipv6=socket.has_dualstack_ipv6())
client = socket.create_connection(("127.0.0.1", 4040))
client.send(b"intact")
with open("early", "w") as file: file.write("published")
print("waiting for end")
while not os.path.exists(os.environ["GATES"] + "/end"): time.sleep(0.05)
print(server.accept()[0].recv(6).decode(), file=open("result", "w"))'`, "--requeue", "--publish", ".")
	job.waitAtGate("end")
	for _, arguments := range [][]string{{"migrate", job.name, "0"}, {"checkpoint", job.name}} {
		if _, err := f.Run(t.Context(), arguments...); err == nil || !strings.Contains(err.Error(), "TCP connection") {
			t.Errorf("%v gives the error %v, expected one that names the connection", arguments, err)
		}
	}
	testcluster.MustSucceed(t, testcluster.WaitUntil(t.Context(), "the closed file is published", func() (bool, error) {
		contents, _ := os.ReadFile(filepath.Join(job.directory, "early"))
		return string(contents) == "published", nil
	}))
	job.openGate("end")
	job.expectResult("intact\n")
}

func (f fixture) checkBatchRename(t *testing.T) {
	job, linked := f.newBatchJob(t, "rename"), t.TempDir()
	testcluster.MustSucceed(t, os.Symlink(linked, filepath.Join(job.directory, "data")))
	job.submit(`top=$PWD; mkdir -p data/work/below; echo linked >data/grid; echo input >grid; exec 7<data/work; cd data/work/below
		mv ../../work $top/renamed; echo $(/bin/pwd -P) $(cat ../../grid /proc/self/fd/7/../grid) >$top/result`)
	job.expectResult(job.directory + "/renamed/below input input\n")
}

func (f fixture) checkReplacedBatchFile(t *testing.T) {
	job, linked := f.newBatchJob(t, "replaced"), filepath.Join(t.TempDir(), "grid")
	testcluster.MustSucceed(t, os.WriteFile(linked, nil, 0o644))
	testcluster.MustSucceed(t, os.Symlink(linked, filepath.Join(job.directory, "grid")))
	job.submit(`echo waiting for end; until [ -e $GATES/end ]; do true >>grid || echo failed >>result; done; echo complete >>result`)
	job.waitAtGate("end")
	testcluster.MustSucceed(t, os.WriteFile(linked+".new", nil, 0o644))
	testcluster.MustSucceed(t, os.Rename(linked+".new", linked))
	job.openGate("end")
	job.expectResult("complete\n")
	if status := testcluster.Must(f.GetStatus(t.Context(), job.name))(t); status.Incarnation != 2 {
		t.Errorf("the job ended in incarnation %d, expected 2, because an open may have failed in the first", status.Incarnation)
	}
}

func (f fixture) checkBatchEnds(t *testing.T) {
	for script, expected := range map[string]testcluster.Result{
		`grep -qx 1000 /proc/self/oom_score_adj && [ /dev/stdin -ef /dev/null ] && [ -z "$PMI_FD$PMIX_MCA_psec" ]`: {},
		`printf warning >&2; exit 7`: {ExitCode: 7, Stderr: "exited with code 7"},
		`kill -KILL $$`:              {ExitCode: 137, Stderr: "the command was killed"},
	} {
		result := f.start(t, t.TempDir(), "batch", "--", "bash", "-c", script).Wait()
		if result.ExitCode != expected.ExitCode || !strings.Contains(result.Stderr, expected.Stderr) {
			t.Errorf("%s gives %+v, expected %+v", script, result, expected)
		}
	}
	for limit, expectedCode := range map[string]int{"64MiB": 137, "512MiB": 0} {
		if os.Geteuid() != 0 {
			break // Memory limits need root.
		}
		result := f.start(t, t.TempDir(), "batch", "--memory", limit, "--", "python3", "-c", "b'x' * (256 << 20)").Wait()
		if result.ExitCode != expectedCode || strings.Contains(result.Stderr, "its limit is 64 MiB") != (expectedCode != 0) {
			t.Errorf("256 MiB with --memory %s gives %+v, expected exit code %d", limit, result, expectedCode)
		}
	}
	f.newBatchJob(t, "idle").submit("true")
	if result := f.start(t, t.TempDir(), "batch", "--after", "idle", "./missing").Wait(); result.ExitCode != 127 {
		t.Errorf("a program that no predecessor has made gives %+v, expected exit code 127", result)
	}
	job := f.newBatchJob(t, "signaled").submit(`trap 'echo handled >result; exit' USR1; wait_for_gate never`)
	job.waitAtGate("never")
	job.runCommand("signal", job.name, "USR1")
	job.expectResult("handled\n")
}
