// Package steps checks, through the gang command, job scripts that run once and start steps.
package steps

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.RunTests(m)) }

// scriptJob is a running script. It finds its gates in the directory $GATES.
type scriptJob struct {
	*testcluster.Process
	t                        *testing.T
	cluster                  *testcluster.Cluster
	name                     string
	directory, gateDirectory string
}

const scriptHeader = `#!/bin/bash
wait_for_gate() { until [ -e "$GATES/$1" ]; do sleep 0.05; done; }
export -f wait_for_gate
`

func startScript(t *testing.T, cluster *testcluster.Cluster, script string, flags ...string) *scriptJob {
	t.Helper()
	j := &scriptJob{t: t, cluster: cluster, name: strings.ReplaceAll(t.Name(), "/", "-"), directory: t.TempDir(), gateDirectory: t.TempDir()}
	j.name = j.name[max(0, len(j.name)-48):]
	testcluster.MustSucceed(t, os.WriteFile(filepath.Join(j.directory, "script"), []byte(scriptHeader+script), 0o755)) //nolint:gosec // It is a program.
	arguments := append([]string{"run", "--once", "--name", j.name, "--mitigation", "off", "--mount", j.gateDirectory, "-x", "GATES=" + j.gateDirectory}, flags...)
	j.Process = testcluster.Must(cluster.Start(t.Context(), j.directory, append(arguments, "./script")...))(t)
	return j
}

func (j *scriptJob) waitForOutput(text string) {
	j.t.Helper()
	testcluster.MustSucceed(j.t, j.WaitForStdout(j.t.Context(), text))
}

func (j *scriptJob) openGate(name string) {
	j.t.Helper()
	testcluster.MustSucceed(j.t, os.WriteFile(filepath.Join(j.gateDirectory, name), nil, 0o644))
}

func (j *scriptJob) runCommand(command string, arguments ...string) {
	j.t.Helper()
	testcluster.Must(j.cluster.Run(j.t.Context(), append([]string{command, j.name}, arguments...)...))(j.t)
}

func (j *scriptJob) expectResult(exitCode int, stdout string) testcluster.Result {
	j.t.Helper()
	result := j.Wait()
	if difference := cmp.Diff(stdout, result.Stdout); difference != "" || result.ExitCode != exitCode {
		j.t.Errorf("exit code %d, expected %d; output (-expected +actual):\n%s\nstandard error:\n%s", result.ExitCode, exitCode, difference, result.Stderr)
	}
	return result
}

// crashHost kills the host of rank, and starts it again once the job has restarted.
func (j *scriptJob) crashHost(rank int) {
	j.t.Helper()
	ctx := j.t.Context()
	status := testcluster.Must(j.cluster.GetStatus(ctx, j.name))(j.t)
	testcluster.MustSucceed(j.t, j.cluster.KillNode(ctx, status.Ranks[rank].Host))
	testcluster.Must(j.cluster.WaitForRestart(ctx, j.name, status.Incarnation))(j.t)
	testcluster.MustSucceed(j.t, j.cluster.Revive(ctx))
}

func TestStepsSurviveMovesAndCrashes(t *testing.T) {
	const script = `set -e
echo prepared >>log
$LAUNCHER -n 4 $MODEL first $GATES/first
echo between; wait_for_gate between
srun -n 3 $MODEL second
$LAUNCHER -n 1 $MODEL coupled : -n 2 $MODEL other
$MODEL singleton
$LAUNCHER -n 2 python3 -c 'import subprocess, sys; subprocess.run(sys.argv[1:], check=True)' $MODEL wrapped
$LAUNCHER -n 2 $MODEL left >left & srun -n 2 --overlap -N 1 -O $MODEL right >right; wait $!
cut -d, -f1,3 left right
$LAUNCHER -n 2 $MODEL failing abort >/dev/null || echo "abort: $?"
cat log
`
	for _, testCase := range []struct {
		name       string
		find       func(testing.TB) mpitest.Implementation
		ranksPerVM int
	}{{"mpich", mpitest.FindMPICH, 1}, {"mpich5", mpitest.FindMPICH5, 2}, {"openmpi", mpitest.FindOpenMPI, 2}, {"openmpi5", mpitest.FindOpenMPI5, 1}} {
		t.Run(testCase.name, func(t *testing.T) {
			implementation := testCase.find(t)
			model := implementation.Compile(t, "testdata/model.c")
			cluster := testcluster.New(t, testcluster.Options{HostCount: 3, ReservedCPUCount: 4})
			job := startScript(t, cluster, script, "-n", "4", "-ppn", fmt.Sprint(testCase.ranksPerVM), "--mount", filepath.Dir(model),
				"-x", "LAUNCHER="+implementation.Launcher, "-x", "MODEL="+model)
			job.waitForOutput("first waits\n")
			job.runCommand("migrate", "2")
			job.runCommand("checkpoint")
			job.crashHost(0)
			job.openGate("first")
			job.waitForOutput("between\n")
			job.runCommand("migrate", "0")
			job.runCommand("checkpoint")
			job.runCommand("restart")
			job.openGate("between")
			job.expectResult(0, strings.ReplaceAll(`first waits
first: 4 ranks, node of K, sums 6 0
between
second: 3 ranks, node of K, sums 3 0
coupled: 3 ranks, node of K, sums 3 2
singleton: 1 ranks, node of 1, sums 0 0
wrapped: 2 ranks, node of K, sums 1 0
left: 2 ranks, sums 1 0
right: 2 ranks, sums 1 0
abort: 7
prepared
`, "K", fmt.Sprint(testCase.ranksPerVM)))
		})
	}
}

func TestLaunchers(t *testing.T) {
	mpitest.FindMPICH(t)
	cluster := testcluster.New(t, testcluster.Options{HostCount: 2, ReservedCPUCount: 4})
	for name, check := range map[string]func(*testing.T, *testcluster.Cluster){
		"TasksInheritFromTheCaller": checkInheritance,
		"StreamsArriveWhole":        checkStreams,
		"StepsWaitForSlots":         checkOverlap,
		"SignalsReachTasks":         checkSignals,
		"SignalsReachEachProcess":   checkDetachedProcesses,
		"SignalsReachTheirTarget":   checkSignalTargets,
		"FailuresAreReported":       checkFailures,
		"ResumePrecedesACrash":      checkResumeAfterCrash,
		"LeftoversEndWithTheScript": checkLeftovers,
	} {
		t.Run(name, func(t *testing.T) { check(t, cluster) })
	}
}

func checkInheritance(t *testing.T, cluster *testcluster.Cluster) {
	startScript(t, cluster, `echo $SLURM_NTASKS $SLURM_JOB_NODELIST $SLURM_TASKS_PER_NODE
mkdir -p a/b && cd a
(umask 027; ulimit -S -s 4321 -n 99; COLOR=red mpirun.mpich -n 3 bash -c '[ $PMI_RANK != 2 ] || echo $COLOR ${PWD##*/} $(umask; ulimit -s; ulimit -n)')
env -i /usr/bin/mpiexec.hydra -n 2 true : -wdir b -env COLOR blue bash -c 'echo $COLOR ${PWD##*/} $HOSTNAME'
srun bash -c 'echo $SLURM_PROCID $SLURM_NODEID $SLURM_LOCALID $SLURM_STEP_ID $SLURMD_NODENAME $HOSTNAME' | sort
COLOR=red srun -w rank-2 --export=SHAPE=round bash -c 'echo "[$COLOR] $SHAPE $HOSTNAME"'
printf '1 echo one %%t\n* echo other %%t %%o\n' >programs; srun -l --multi-prog programs | sort
sh -lc 'srun -n 1 echo login' | tail -n 1
srun srun -n 1 echo nested
`, "-n", "3", "-ppn", "2").expectResult(0, `3 rank-[0,2] 2,1
red a 0027 4321 99
blue b rank-2
0 0 0 2 rank-0 rank-0
1 0 1 2 rank-0 rank-0
2 1 0 2 rank-2 rank-2
[] round rank-2
0: other 0 0
1: one 1
2: other 2 1
login
nested
nested
nested
`)
}

func checkStreams(t *testing.T, cluster *testcluster.Cluster) {
	startScript(t, cluster, `seq 300000 | mpirun.mpich -l -n 2 wc -l | sort
seq 300000 | srun bash -c '[ $SLURM_PROCID = 0 ] && until [ -e done ]; do sleep 0.05; done || { wc -l; touch done; }'
srun seq 200000 | sort -n | uniq -c | awk '$1 == 2 && $2 == NR { count++ } END { print count, NR }'
srun -n 1 bash -c 'printf out; printf error >&2' 2>errors; echo " $(cat errors)"
for mode in truncate append; do srun -o 'task-%2t' --open-mode=$mode bash -c 'echo $SLURM_PROCID >&2'; done; cat task-01
mpirun.mpich -n 2 yes | head -n 1
srun echo free
`, "-n", "2").expectResult(0, "[0] 300000\n[1] 0\n300000\n200000 200000\nout error\n1\n1\ny\nfree\nfree\n")
}

func checkOverlap(t *testing.T, cluster *testcluster.Cluster) {
	job := startScript(t, cluster, `srun -n 1 bash -c 'touch first; wait_for_gate end; touch first-ended' &
srun -n 1 bash -c 'touch second; until [ -e first ]; do sleep 0.05; done'
srun -n 2 ls first-ended &
srun -n 2 --overlap true && echo overlapped
wait
`, "-n", "2")
	job.waitForOutput("overlapped\n")
	job.runCommand("checkpoint")
	job.runCommand("restart")
	job.openGate("end")
	job.expectResult(0, "overlapped\nfirst-ended\nfirst-ended\n")
}

func checkSignals(t *testing.T, cluster *testcluster.Cluster) {
	job := startScript(t, cluster, `cat >task <<'END'
trap 'echo "$1 got USR1"; exit 3' USR1
trap 'sleep 1; echo saved >restart-$SLURM_PROCID; exit' TERM
touch $1-$SLURM_PROCID
while :; do sleep 0.05; done
END
wait_for_tasks() { until [ -e $1-0 -a -e $1-1 ]; do sleep 0.05; done; }
srun bash task first & wait_for_tasks first; kill -USR1 $!; wait $!; echo "exit code $?"
srun bash task second & wait_for_tasks second; kill -KILL $!
timeout 1h srun bash task third & wait_for_tasks third; echo ready; wait
`, "-n", "2")
	job.waitForOutput("ready\n")
	job.runCommand("cancel")
	if result := job.Wait(); result.Stdout != "first got USR1\nfirst got USR1\nexit code 3\nready\n" {
		t.Errorf("got %+v, expected that both tasks of the first step got SIGUSR1", result)
	}
	for _, name := range []string{"restart-0", "restart-1"} {
		if contents, err := os.ReadFile(filepath.Join(job.directory, name)); string(contents) != "saved\n" {
			t.Errorf("%s has %q (error: %v), expected that its task handled SIGTERM", name, contents, err)
		}
	}
}

// checkDetachedProcesses runs models in other process groups and sessions, below wrappers that SIGTERM ends at once.
func checkDetachedProcesses(t *testing.T, cluster *testcluster.Cluster) {
	job := startScript(t, cluster, `cat >model <<'END'
import signal, sys, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
open("started-" + sys.argv[1], "w").close()
signal.sigwait([signal.SIGTERM])
time.sleep(2)
print(len(signal.sigpending()), "more signals", file=open("restart-" + sys.argv[1], "w"))
END
timeout 1h python3 model script-timeout &
setsid python3 model script-setsid >/dev/null 2>&1 &
srun --overlap -n 1 timeout 1h python3 model task-timeout &
srun --overlap -n 1 -w rank-1 sh -c 'python3 model task-wrapper >/dev/null 2>&1; true' &
srun --overlap -n 1 -w rank-1 sh -c 'setsid python3 model task-setsid >/dev/null 2>&1; true' &
until [ "$(ls | grep -c ^started)" = 5 ]; do sleep 0.05; done; echo ready; wait
`, "-n", "2")
	job.waitForOutput("ready\n")
	job.runCommand("cancel")
	job.Wait()
	for _, name := range []string{"script-timeout", "script-setsid", "task-timeout", "task-wrapper", "task-setsid"} {
		if contents, err := os.ReadFile(filepath.Join(job.directory, "restart-"+name)); string(contents) != "0 more signals\n" {
			t.Errorf("restart-%s has %q (error: %v), expected that its model handled one SIGTERM", name, contents, err)
		}
	}
}

// checkSignalTargets sends signals that kill the processes for which they are not meant.
func checkSignalTargets(t *testing.T, cluster *testcluster.Cluster) {
	job := startScript(t, cluster, `trap 'echo script got USR1' USR1
srun -n 1 -w rank-1 python3 -u -c '
import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
print("ready")
print("task got", signal.sigwait([signal.SIGUSR2]).name)' &
wait_for_gate end; wait $!; echo "exit code $?"
`, "-n", "2")
	job.waitForOutput("ready\n")
	number := regexp.MustCompile(`"number": *([0-9]+)`).FindStringSubmatch(testcluster.Must(cluster.Run(t.Context(), "status", job.name, "--json"))(t))[1]
	testcluster.Must(cluster.Run(t.Context(), "scancel", "--batch", "--signal=USR1", number))(t)
	job.waitForOutput("script got USR1\n")
	testcluster.Must(cluster.Run(t.Context(), "scancel", "--signal=USR2", number))(t)
	job.waitForOutput("task got")
	job.openGate("end")
	job.expectResult(0, "ready\nscript got USR1\ntask got SIGUSR2\nexit code 0\n")
}

func checkFailures(t *testing.T, cluster *testcluster.Cluster) {
	result := startScript(t, cluster, `srun bash -c 'exit $((SLURM_PROCID + 1))'; echo $?
mpirun.mpich bash -c 'exit $((PMI_RANK + 1))'; echo $?
srun -K bash -c '[ $SLURM_PROCID = 0 ] && exit 4; setsid sleep infinity & sleep infinity'; echo $?
mpirun.mpich bash -c '[ $PMI_RANK = 0 ] && kill -USR1 $$; sleep infinity'; echo $?
srun ./missing; echo $?
srun --gpus=1 true; echo $?
srun -n 3 true; echo $?
exit 9
`, "-n", "2").expectResult(9, "2\n3\n4\n138\n127\n1\n1\n")
	for _, expected := range []string{"cannot execute ./missing", "option --gpus: it is not supported", "3 tasks do not fit the job, which has 2 slots"} {
		if !strings.Contains(result.Stderr, expected) {
			t.Errorf("standard error lacks %q:\n%s", expected, result.Stderr)
		}
	}
}

func checkLeftovers(t *testing.T, cluster *testcluster.Cluster) {
	result := startScript(t, cluster, `srun bash -c 'sleep infinity & echo started'
srun bash -c 'touch started-$SLURM_PROCID; sleep infinity' &
setsid sleep infinity &
until [ -e started-0 -a -e started-1 -a -e started-2 ]; do sleep 0.05; done
`, "-n", "3", "-ppn", "2").expectResult(0, "started\nstarted\nstarted\n")
	if !strings.Contains(result.Stderr, "the script left background processes") {
		t.Errorf("standard error has no warning:\n%s", result.Stderr)
	}
}

// checkResumeAfterCrash takes a checkpoint between the crash of a task and the exit of the script.
func checkResumeAfterCrash(t *testing.T, cluster *testcluster.Cluster) {
	job := startScript(t, cluster, `srun bash -c '[ $SLURM_PROCID = 1 ] || exit 0; echo running; wait_for_gate crash; [ -e $GATES/fixed ] || kill -SEGV $$'
code=$?; echo "cleaning up"; wait_for_gate exit; exit $code
`, "-n", "2")
	job.waitForOutput("running\n")
	job.runCommand("checkpoint")
	job.openGate("crash")
	job.waitForOutput("cleaning up\n")
	job.runCommand("checkpoint")
	job.runCommand("checkpoint")
	job.openGate("exit")
	job.expectResult(139, "running\ncleaning up\n")
	job.openGate("fixed")
	job.runCommand("resume")
	job.runCommand("wait")
}
