package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
	tc "github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

var (
	operationCount = flag.Int("operations", 21, "number of checkpoints, migrations and restarts in each disturbed run")
	seed           = flag.Uint64("seed", 1, "selects the ranks and hosts that are disturbed")
)

const maxOperationGap = 40 * time.Millisecond

// An operation disturbs a running job, and returns when the job runs again.
type operation func(f *fixture, status tc.Status, rank tc.Rank) error

func checkpointJob(f *fixture, status tc.Status, _ tc.Rank) error {
	_, err := f.Run(f.ctx, "checkpoint", status.ID)
	return err
}

func migrateRank(f *fixture, status tc.Status, rank tc.Rank) error {
	if _, err := f.Run(f.ctx, "migrate", status.ID, strconv.Itoa(rank.Rank)); err != nil {
		return err
	}
	after, err := f.GetStatus(f.ctx, status.ID)
	if err == nil && after.State == "running" && after.Incarnation == status.Incarnation && after.Ranks[rank.Rank].Host == rank.Host {
		return fmt.Errorf("rank %d is still on %s after its migration", rank.Rank, rank.Host)
	}
	return err
}

func restartJob(f *fixture, status tc.Status, _ tc.Rank) error {
	if _, err := f.Run(f.ctx, "restart", status.ID); err != nil {
		return err
	}
	_, err := f.WaitForRestart(f.ctx, status.ID, status.Incarnation)
	return err
}

func crashHost(f *fixture, status tc.Status, rank tc.Rank) error {
	if err := f.KillNode(f.ctx, rank.Host); err != nil {
		return err
	}
	_, err := f.WaitForRestart(f.ctx, status.ID, status.Incarnation)
	return errors.Join(err, f.Revive(f.ctx))
}

var operationCycle = []operation{checkpointJob, migrateRank, checkpointJob, restartJob, migrateRank, checkpointJob, crashHost}

// disturb applies -operations operations to a job. It returns false if the job ended first.
func (f *fixture) disturb(job string) bool {
	f.t.Helper()
	random := rand.New(rand.NewPCG(*seed, 0))
	for index := range *operationCount {
		time.Sleep(time.Duration(random.Int64N(int64(maxOperationGap))))
		status, err := f.WaitForState(f.ctx, job, "running")
		if err == nil {
			err = operationCycle[index%len(operationCycle)](f, status, status.Ranks[random.IntN(len(status.Ranks))])
		}
		if err == nil {
			continue
		}
		// An operation may fail only because the job is ending.
		ctx, cancel := context.WithTimeout(f.ctx, endingTimeout)
		defer cancel()
		final, _ := f.WaitForStatus(ctx, job, tc.Status.HasEnded)
		if final.State != "succeeded" || !endingPattern.MatchString(err.Error()) {
			f.t.Fatalf("operation %d: %v", index, err)
		}
		f.t.Logf("%s ended before operation %d: %v", job, index, err)
		return false
	}
	return true
}

const endingTimeout = 30 * time.Second

var endingPattern = regexp.MustCompile(`the job (has ended|is ending)|succeeded|has exited`)

// expectSurvival disturbs a workload and compares it with a run under mpirun. The operations take
// a time that depends on the machine, so it doubles the workload's scale until one run outlasts
// them all. Every run is compared.
func expectSurvival(t *testing.T, mpi mpitest.Implementation, newWorkload func(scale int) workload) {
	t.Helper()
	f := newFixture(t, defaultOptions)
	for scale, isComplete := 1, false; !isComplete && !t.Failed(); scale *= 2 {
		w, name := newWorkload(scale), fmt.Sprint("scale-", scale)
		expected := f.startReference(mpi, w)
		actual := f.start(name, w, "--mitigation", "off")
		isComplete = f.disturb(name)
		f.expectSameResult(actual, expected)
		if isComplete {
			for _, eventType := range []string{gangpb.EventCheckpointCommitted, gangpb.EventMigrationCompleted, gangpb.EventJobRestarted} {
				if count, minCount := len(f.listEvents(name, eventType)), 2*(*operationCount/len(operationCycle)); count < minCount {
					t.Errorf("%d %s events, expected at least %d", count, eventType, minCount)
				}
			}
		}
	}
}

func TestModelSurvives(t *testing.T) {
	forEachImplementation(t, func(t *testing.T, mpi mpitest.Implementation) {
		examples := getExamples(t, mpi)
		expectSurvival(t, mpi, func(scale int) workload { return newModel(examples, 4, 200*scale) })
	})
}

func TestModelWithOpenMPSurvives(t *testing.T) {
	forEachImplementation(t, func(t *testing.T, mpi mpitest.Implementation) {
		examples := getExamples(t, mpi)
		expectSurvival(t, mpi, func(scale int) workload {
			w := newModel(examples, 3, 200*scale)
			w.environment = []string{"OMP_NUM_THREADS=3", "OMP_WAIT_POLICY=passive"}
			return w
		})
	})
}

func newMessageCheck(examples string, rankCount, roundCount int, options ...string) workload {
	command := []string{filepath.Join(examples, "message_check"), "--rounds", strconv.Itoa(roundCount), "--pause-ms", "40", "--report-interval", "1"}
	return workload{rankCount: rankCount, command: append(command, options...)}
}

func TestMessageCheckSurvives(t *testing.T) {
	forEachImplementation(t, func(t *testing.T, mpi mpitest.Implementation) {
		examples := getExamples(t, mpi)
		expectSurvival(t, mpi, func(scale int) workload { return newMessageCheck(examples, 4, 80*scale) })
	})
}

func TestMessageCheckWithThreadsAndChildrenSurvives(t *testing.T) {
	forEachImplementation(t, func(t *testing.T, mpi mpitest.Implementation) {
		examples := getExamples(t, mpi)
		expectSurvival(t, mpi, func(scale int) workload {
			return newMessageCheck(examples, 3, 60*scale, "--threads", "2", "--child", "--burst-kib", "1024")
		})
	})
}

func findProgram(t *testing.T, path, debianPackage string) string {
	t.Helper()
	if _, err := os.Stat(path); err != nil {
		t.Skipf("%s is not installed: %v", debianPackage, err)
	}
	return path
}

// maxLUSize fits in the fixed workspace of the LU test.
const maxLUSize = 800

// formatLUInput returns an input file for ScaLAPACK's LU test with up to 20 problems. It omits
// iterative refinement, which hangs with these problems under plain mpirun too.
func formatLUInput(size, problemCount int) string {
	sizes := strings.Repeat(strconv.Itoa(size)+" ", problemCount)
	return strings.Join([]string{
		"'LU factorization'", "'MPI'", "'LU.out'", "6", strconv.Itoa(problemCount), sizes, sizes,
		"2", "8 32", "2", "1 9", "1", "3", "3", "2 1 4", "2 4 1", "16.0", "F", "",
	}, "\n")
}

// The three columns before the verdict are two times and a rate.
var luTimingPattern = regexp.MustCompile(`(?m)( +\S+){3}( (PASSED|FAILED|BYPASS))$`)

func TestScaLAPACKSurvives(t *testing.T) {
	t.Parallel()
	program := findProgram(t, "/usr/lib/x86_64-linux-gnu/scalapack/mpich-tests/xdlu", "scalapack-mpi-test")
	expectSurvival(t, mpitest.FindMPICH(t), func(scale int) workload {
		return workload{
			rankCount: 4, command: []string{program}, inputs: map[string]string{"LU.dat": formatLUInput(min(300+100*scale, maxLUSize), min(10*scale, 20))},
			normalize: func(result tc.Result) string {
				if !strings.Contains(result.Stdout, " 0 tests completed and failed") || !strings.Contains(result.Stdout, " 0 tests skipped") {
					t.Errorf("ScaLAPACK's own checks did not all pass:\n%s", result.Stdout)
				}
				return luTimingPattern.ReplaceAllString(result.Stdout, "$2")
			},
		}
	})
}

func TestNetPIPESurvives(t *testing.T) {
	t.Parallel()
	program := findProgram(t, "/usr/bin/NPmpich2", "netpipe-mpich2")
	expectSurvival(t, mpitest.FindMPICH(t), func(scale int) workload {
		return workload{
			rankCount: 2, command: []string{program, "-i", "-u", "4194304", "-n", strconv.Itoa(300 * scale)},
			// Its standard output has only host names; the verdicts go to standard error.
			normalize: func(result tc.Result) string {
				isOther := func(line string) bool { return !strings.Contains(line, "Integrity check") }
				return strings.Join(slices.DeleteFunc(strings.Split(result.Stderr, "\n"), isOther), "\n")
			},
		}
	})
}
