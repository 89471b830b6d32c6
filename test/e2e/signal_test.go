package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
	tc "github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

// signalCounter prints a line for each SIGUSR1, and exits at SIGUSR2.
var signalCounter = workload{rankCount: 4, command: []string{"bash", "-c", `
	trap 'count=$((count + 1)); echo "rank $PMI_RANK got $count"' USR1
	trap 'echo "rank $PMI_RANK total $count"; exit 0' USR2
	echo "rank $PMI_RANK ready"
	while :; do (trap '' USR1 USR2; exec sleep 0.05); done 2>/dev/null`}}

func (f *fixture) waitForAllRanks(job execution, text string) {
	f.t.Helper()
	for rank := range job.rankCount {
		f.check(job.WaitForStdout(f.ctx, fmt.Sprintf("rank %d %s\n", rank, text)))
	}
}

// expectSignalTotal ends the job, and checks how many signals its surviving history has.
func (f *fixture) expectSignalTotal(job execution, expected int) {
	f.t.Helper()
	f.run("signal", jobName, "USR2")
	job.waitForOutput(f.t)
	if logs := f.run("logs", jobName); strings.Count(logs, fmt.Sprintf("total %d\n", expected)) != job.rankCount {
		f.t.Errorf("logs are\n%s\nexpected a total of %d signals for each rank", logs, expected)
	}
}

func TestEachSignalCountsOnceAfterAMoveAndACrash(t *testing.T) {
	t.Parallel()
	f := newFixture(t, defaultOptions)
	job := f.start(jobName, signalCounter, "--mitigation", "off")
	f.waitForAllRanks(job, "ready")
	f.run("signal", jobName, "USR1")
	f.waitForAllRanks(job, "got 1")
	f.run("migrate", jobName, "3")
	f.run("checkpoint", jobName)
	f.run("signal", jobName, "USR1")
	before := f.waitForState(jobName, "running")
	f.check(f.KillNode(f.ctx, before.Ranks[3].Host))
	tc.Must(f.WaitForRestart(f.ctx, jobName, before.Incarnation))(t)
	f.waitForAllRanks(job, "got 2")
	f.expectSignalTotal(job, 2)
	restart := f.listEvents(jobName, gangpb.EventJobRestarted)[0]
	if restart.Labels["cause"] != "host_failed" || restart.Labels["cause_host"] != before.Ranks[3].Host {
		t.Errorf("the restart is %v, expected the failure of %s as its cause", restart, before.Ranks[3].Host)
	}
}

func TestWarningPrecedesTheTimeLimit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, defaultOptions)
	job := f.start(jobName, signalCounter, "--time-limit", "2h", "--signal", "B:USR1@3600")
	f.waitForAllRanks(job, "ready")
	if warnings := f.listEvents(jobName, gangpb.EventTimeLimitWarning); len(warnings) > 0 {
		t.Errorf("warnings are %v, expected none yet", warnings)
	}
	f.run("update", jobName, "--time-limit", "1h")
	f.waitForAllRanks(job, "got 1")
	f.expectSignalTotal(job, 1)
}
