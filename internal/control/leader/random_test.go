package leader_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

// randomRun applies random faults and requests, among them repeated and stale ones.
type randomRun struct {
	*harness
	random *rand.Rand
	// views are jobs as coordinators saw them at some time.
	views []*gangpb.Job
	// requests can be delivered at any later time, any number of times.
	requests []func()
}

func pick[T any](random *rand.Rand, values []T) (value T) {
	if len(values) == 0 {
		return value
	}
	// Recent values are likelier, so that most requests are current.
	return values[len(values)-1-min(int(random.ExpFloat64()*3), len(values)-1)]
}

func (r *randomRun) pickHost() string { return r.names[r.random.IntN(len(r.names))] }

// send delivers a request of view's incarnation, now or later. Once that incarnation has ended, the
// request must not change the job.
func (r *randomRun) send(view *gangpb.Job, request func() error) {
	deliver := func() {
		before := r.getJob(view.GetId())
		_ = request()
		isStale := before.GetIncarnation() != view.GetIncarnation() || len(before.GetRanks()) == 0
		if after := r.getJob(view.GetId()); isStale && !proto.Equal(before, after) {
			r.t.Fatalf("a request of incarnation %d changed %v to %v", view.GetIncarnation(), before, after)
		}
	}
	r.requests = append(r.requests, deliver)
	if r.random.IntN(4) > 0 {
		deliver()
	}
}

func (r *randomRun) injectFault() {
	switch name := r.pickHost(); r.random.IntN(8) {
	case 0:
		r.crash(name)
	case 1:
		r.agents[name].state = max(r.agents[name].state, agentPaused)
	case 2:
		// The leader dies with only a prefix of its changes stored.
		r.restart(name, r.random.IntN(2) == 0)
		r.report(name)
		changes := r.core.Flush().Changes
		r.store(changes[:r.random.IntN(len(changes)+1)])
		r.failOver()
	case 3:
		_ = r.core.SetDraining(name, r.random.IntN(3) == 0)
	default:
		r.heal(name)
	}
}

func (r *randomRun) heal(name string) {
	if r.agents[name].state == agentCrashed {
		r.restart(name, false)
	}
	r.agents[name].state = agentRunning
}

func (r *randomRun) actAsUser() {
	switch id := pick(r.random, r.core.ListJobs(true)).GetId(); r.random.IntN(8) {
	case 0:
		_ = r.core.CancelJob(admin, id)
	case 1:
		_ = r.core.RestartJob(admin, id)
	case 2, 3, 4:
		_ = r.core.ResumeJob(admin, id)
	default:
		if len(r.core.ListJobs(true)) < 5 {
			spec := newSpec(1 + r.random.Uint32N(5))
			spec.Priority = int32(r.counter % 3)
			_, _ = r.trySubmit(spec)
		}
	}
}

func (r *randomRun) actAsCoordinator() {
	if placed := slices.DeleteFunc(r.core.ListJobs(true), func(job *gangpb.Job) bool { return job.GetCoordinator() == "" }); len(placed) > 0 {
		r.views = append(r.views, placed[r.random.IntN(len(placed))])
	}
	job := pick(r.random, r.views)
	if job == nil {
		return
	}
	caller, fence := job.GetCoordinator(), getFence(job)
	switch r.random.IntN(12) {
	case 0:
		request := &gangpb.RequestRestartRequest{Job: fence, SuspectHosts: []string{r.pickHost()}}
		r.send(job, func() error { return r.core.RequestRestart(caller, request) })
	case 1:
		image := pick(r.random, r.getJob(job.GetId()).GetCheckpoint().ListImages())
		_ = r.core.ReportDamagedCopy(caller, &gangpb.ReportDamagedCopyRequest{JobId: job.GetId(), Reference: image.GetReference(), Host: r.pickHost()})
	case 2, 3, 4:
		migration := &gangpb.Migration{Operation: r.generateNumber(), Ranks: []uint32{r.random.Uint32N(2)}}
		r.send(job, func() error {
			_, err := r.core.ReserveMigration(caller, &gangpb.ReserveMigrationRequest{Job: fence, Migration: migration})
			return err
		})
		finish := &gangpb.FinishMigrationRequest{Job: fence, Operation: migration.GetOperation(), Commit: r.random.IntN(3) > 0, Pids: []int32{1}}
		r.send(job, func() error { return r.core.FinishMigration(caller, finish) })
	case 5, 6, 7:
		r.send(job, func() error { return r.reportStarted(job) })
	default:
		if request, err := r.buildCommit(job); err == nil {
			request.Continuation, request.Result = gangpb.Continuation(max(r.random.IntN(12)-8, 0)), succeeded
			r.send(job, func() error { return r.core.CommitCheckpoint(caller, request) })
		}
	}
}

func (r *randomRun) step() {
	switch r.random.IntN(10) {
	case 0:
		r.injectFault()
	case 1, 2:
		r.actAsUser()
	case 3:
		if request := pick(r.random, r.requests); request != nil {
			request()
		}
	case 4:
		r.completeCopies()
	case 5:
		r.advance(time.Duration(r.random.ExpFloat64() * float64(time.Second)))
	default:
		r.actAsCoordinator()
	}
	r.flush()
}

// expectConvergence ends all faults. Then no job may wait for long, and every image has two copies.
func (r *randomRun) expectConvergence() {
	for _, name := range r.names {
		r.heal(name)
		r.check(r.core.SetDraining(name, false))
	}
	for range 12 {
		r.advance(time.Second)
		r.completeCopies()
		for _, job := range r.core.ListJobs(true) {
			if job.GetCoordinator() != "" {
				r.check(r.core.EndJob(job.GetCoordinator(), &gangpb.EndJobRequest{Job: getFence(job), Result: succeeded}))
			}
		}
	}
	for r.advance(time.Second); slices.ContainsFunc(r.calls, isCopy); r.advance(leader.TickInterval) {
		r.completeCopies()
	}
	for _, summary := range r.core.ListJobs(false) {
		job := r.getJob(summary.GetId())
		if state := job.GetState().FormatName(); state == "queued" || state == "recovering" {
			r.t.Fatalf("job still waits in an idle cluster: %v", job)
		}
		for _, image := range job.GetCheckpoint().ListImages() {
			if len(image.GetHolders()) == 1 {
				r.t.Fatalf("image %v of job %s was not repaired", image, job.GetId())
			}
		}
	}
}

func isCopy(call leader.Call) bool {
	_, isCopy := call.Request.(*gangpb.CopyImageRequest)
	return isCopy
}

func runRandomly(t *testing.T, seed uint64) (trace []byte) {
	r := &randomRun{harness: newHarness(t, 5), random: rand.New(rand.NewPCG(seed, 0))}
	for range 300 {
		r.step()
	}
	r.expectConvergence()
	return r.trace.Sum(nil)
}

var seedCount = flag.Uint64("seeds", 100, "number of random fault schedules")

func TestRandomFaultsKeepInvariantsAndAreDeterministic(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			if !bytes.Equal(runRandomly(t, seed), runRandomly(t, seed)) {
				t.Error("two runs with one seed had different effects")
			}
		})
	}
}
