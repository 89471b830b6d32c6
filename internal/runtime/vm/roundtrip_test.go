package vm

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/sys/unix"
)

const stepCount = 6

// steppedGuests change their state at each step, and print what they observe of it.
var steppedGuests = []string{"memory.c", "threads.c", "descriptors.c", "sockets.c", "files.c", "signals.c", "processes.c", "mapping_state.c", "attributes.c", "resizing.c", "shared_address_space.c"}

// runSteps returns the output of a guest to which disturb is applied at each step. disturb may
// call advance once, to let the guest run to its next step.
func runSteps(t *testing.T, program string, disturb func(r *rank, advance func())) string {
	r := launchRank(t, newConfig(t), program)
	var output strings.Builder
	output.WriteString(r.waitForStep())
	remaining := stepCount
	advance := func() {
		r.releaseStep()
		output.WriteString(r.waitForStep())
		remaining--
	}
	for remaining > 0 {
		disturb(r, advance)
		advance()
	}
	return output.String() + r.finish()
}

func TestOutputEqualsUndisturbedRun(t *testing.T) {
	disturbances := map[string]func(r *rank, advance func()){
		"checkpoint": func(r *rank, _ func()) { r.checkpoint() },
		"restart":    func(r *rank, _ func()) { r.restart() },
		"incremental restart": func(r *rank, advance func()) {
			r.checkpoint()
			advance()
			r.restart()
		},
		"migrate": func(r *rank, advance func()) { r.migrate(advance) },
		"move with a feed": func(r *rank, advance func()) {
			r.moveWithFeed(advance)
			r.restart()
		},
		"direct move": func(r *rank, advance func()) {
			r.checkpoint()
			r.moveDirectly(advance)
			r.restart()
		},
		"load two complete images": func(r *rank, advance func()) {
			r.checkpoint()
			restoration, previous := r.prepareRestore(), r.image
			check(r.t, restoration.Load(r.ctx, r.image, nil))
			advance()
			r.freezeAndSave()
			r.vm.Kill()
			check(r.t, restoration.Load(r.ctx, r.image, listChanges(r.t, previous, r.image)))
			r.finishRestore(restoration)
		},
	}
	for _, source := range steppedGuests {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			program := compileGuest(t, source)
			expected := runSteps(t, program, func(*rank, func()) {})
			for name, disturb := range disturbances {
				t.Run(name, func(t *testing.T) {
					if difference := cmp.Diff(expected, runSteps(t, program, disturb)); difference != "" {
						t.Errorf("output differs (-expected +actual):\n%s", difference)
					}
				})
			}
		})
	}
}

// disturbUntilExit checkpoints, restarts and migrates a guest at random moments, and returns how often.
func disturbUntilExit(r *rank, maxPause time.Duration) int {
	random := rand.New(rand.NewPCG(1, 2))
	pause := func() { time.Sleep(time.Duration(random.Int64N(int64(maxPause)))) }
	operations := []func() bool{r.restart, r.checkpoint, func() bool { return r.migrate(pause) }, func() bool { return r.moveDirectly(pause) },
		func() bool { return r.moveWithFeed(pause) }}
	count := 0
	for pause(); operations[count%len(operations)](); pause() {
		count++
	}
	return count
}

func TestOutputEqualsUndisturbedRunAtRandomCuts(t *testing.T) {
	const pipelines = `for i in $(seq 60); do
		echo line $i | tr a-z A-Z | (cat; echo $((i * i))) > /tmp/out; (sleep 0.001 &); cat /tmp/out; rm /tmp/out
	done`
	for name, getArguments := range map[string]func(t *testing.T) []string{
		"fortran":         func(t *testing.T) []string { return []string{compileGuest(t, "wave.f90")} },
		"shell pipelines": func(*testing.T) []string { return []string{"bash", "-c", pipelines} },
		"thread churn":    func(t *testing.T) []string { return []string{compileGuest(t, "churn.c")} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			arguments := getArguments(t)
			expected := launchRank(t, newConfig(t), arguments...).finish()
			r := launchRank(t, newConfig(t), arguments...)
			if count := disturbUntilExit(r, 10*time.Millisecond); count == 0 {
				t.Error("the guest exited before the first cut")
			}
			if difference := cmp.Diff(expected, r.finish()); difference != "" {
				t.Errorf("output differs (-expected +actual):\n%s", difference)
			}
		})
	}
}

// The guest exits only if none of its waits starts again at each cut, and fails if one ends early or with EINTR.
func TestInterruptedSystemCallsContinue(t *testing.T) {
	for name, disturb := range map[string]func(*rank) bool{"checkpoint": (*rank).checkpoint, "restart": (*rank).restart} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := launchRank(t, newConfig(t), compileGuest(t, "waits.c"))
			for disturb(r) {
				time.Sleep(10 * time.Millisecond)
			}
			if output := r.finish(); output != "done\n" {
				t.Errorf("output is %q, expected \"done\"", output)
			}
		})
	}
}

func TestRestorerLeavesRoomForLargeStack(t *testing.T) {
	t.Parallel()
	r := launchRank(t, newConfig(t), "sleep", "60")
	var limit unix.Rlimit
	check(t, unix.Prlimit(r.prepareRestore().GetPID(), unix.RLIMIT_STACK, nil, &limit))
	if expected := min(limit.Max, 64<<30); limit.Cur < expected {
		t.Errorf("the restorer was executed with a stack limit of %d bytes, expected at least %d", limit.Cur, expected)
	}
}
