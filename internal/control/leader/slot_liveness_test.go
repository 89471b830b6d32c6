package leader_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/label"
)

// slotRun keeps a cluster of uneven hosts full of uneven jobs, while hosts crash, fall silent and return. Its checks use
// only what clients see.
type slotRun struct {
	*harness
	random *rand.Rand
}

// slotView is the cluster at one time.
type slotView struct {
	readyHosts []*gangpb.Host
	jobs       []*gangpb.Job
}

func (r *slotRun) getView() (view slotView) {
	view.readyHosts = slices.DeleteFunc(r.core.ListHosts(), func(host *gangpb.Host) bool {
		return host.GetState() != gangpb.HostState_HOST_STATE_READY || r.agents[host.GetDescription().GetName()].state != agentRunning
	})
	for _, summary := range r.core.ListJobs(true) {
		view.jobs = append(view.jobs, r.getJob(summary.GetId()))
	}
	return view
}

func lacksHosts(job *gangpb.Job) bool {
	return job.GetState() == gangpb.JobState_JOB_STATE_RECOVERING && job.GetCoordinator() == "" || strings.Contains(job.GetReason(), "cannot restart elsewhere")
}

func canUseHost(job *gangpb.Job, host *gangpb.Host) bool {
	description := host.GetDescription()
	return description.GetReservedCpuCount() >= job.GetSpec().GetCpusPerRank() && label.Constraint(job.GetSpec().GetConstraint()).IsMetBy(description.GetLabels())
}

// fits reports whether the job could start if each host had the result of countCPUs for it.
func (v slotView) fits(job *gangpb.Job, countCPUs func(*gangpb.Host) uint32) bool {
	for _, image := range job.GetCheckpoint().ListImages() {
		if !slices.ContainsFunc(image.GetHolders(), func(holder *gangpb.Holder) bool { return v.findHost(holder.GetHost()) != nil }) {
			return false
		}
	}
	slotCount := 0
	for _, host := range v.readyHosts {
		if canUseHost(job, host) {
			slotCount += int(countCPUs(host) / job.GetSpec().GetCpusPerRank())
		}
	}
	return len(v.readyHosts) >= 2 && slotCount >= job.GetSpec().CountVMs()
}

func (v slotView) findHost(name string) *gangpb.Host {
	if index := slices.IndexFunc(v.readyHosts, func(host *gangpb.Host) bool { return host.GetDescription().GetName() == name }); index >= 0 {
		return v.readyHosts[index]
	}
	return nil
}

func (v slotView) findJob(id string) *gangpb.Job {
	if index := slices.IndexFunc(v.jobs, func(job *gangpb.Job) bool { return job.GetId() == id }); index >= 0 {
		return v.jobs[index]
	}
	return nil
}

// isBlocked reports whether the job has lost hosts, and waits only for other jobs.
func (v slotView) isBlocked(job *gangpb.Job) bool {
	return lacksHosts(job) && v.fits(job, func(host *gangpb.Host) uint32 { return host.GetDescription().GetReservedCpuCount() })
}

// listJobsBesideTheirSlots returns the IDs of the jobs that wait although they fit. A queued job may use the hosts that no job before it can.
func listJobsBesideTheirSlots(view slotView) (ids []string) {
	isQueued := func(job *gangpb.Job) bool { return job.GetState() == gangpb.JobState_JOB_STATE_QUEUED }
	for _, job := range view.jobs {
		countFreeCPUs := func(host *gangpb.Host) uint32 {
			isKept := slices.ContainsFunc(view.jobs, func(other *gangpb.Job) bool {
				return isQueued(job) && canUseHost(other, host) && (lacksHosts(other) || isQueued(other) && other.GetNumber() < job.GetNumber())
			})
			if isKept {
				return 0
			}
			otherHosts := slices.DeleteFunc(listHosts(job), func(name string) bool { return name == host.GetDescription().GetName() })
			return host.GetDescription().GetReservedCpuCount() - host.GetReservedCpusUsed() + uint32(len(job.GetRanks())-len(otherHosts))*job.GetSpec().GetCpusPerRank()
		}
		if (lacksHosts(job) || isQueued(job)) && view.fits(job, countFreeCPUs) {
			ids = append(ids, job.GetId())
		}
	}
	return ids
}

// checkNoJobWaitsBesideItsSlots allows for the delay of a restart that has just become due.
func (r *slotRun) checkNoJobWaitsBesideItsSlots() {
	earlier := listJobsBesideTheirSlots(r.getView())
	if len(earlier) == 0 {
		return
	}
	r.advance(2 * time.Second)
	for _, id := range listJobsBesideTheirSlots(r.getView()) {
		if job := r.getJob(id); slices.Contains(earlier, id) {
			r.t.Fatalf("job %s is %s (%s), although it fits", id, job.GetState().FormatName(), job.GetReason())
		}
	}
}

func (r *slotRun) checkNoJobOvertakesARecovery(before, after slotView) {
	for _, started := range after.jobs {
		if before.findJob(started.GetId()).GetIncarnation() > 0 {
			continue
		}
		for _, blocked := range after.jobs {
			isNeeded := func(name string) bool {
				return after.findHost(name) != nil && canUseHost(blocked, after.findHost(name))
			}
			if slices.ContainsFunc(listHosts(started), isNeeded) && after.isBlocked(blocked) && before.isBlocked(before.findJob(blocked.GetId())) {
				r.t.Fatalf("job %s has started on %v, while job %s waits: %s", started.GetId(), listHosts(started), blocked.GetId(), blocked.GetReason())
			}
		}
	}
}

// changeCluster ends or submits a job, or changes a host or the leader.
func (r *slotRun) changeCluster(view slotView) {
	name := r.names[r.random.IntN(len(r.names))]
	switch a, choice := r.agents[name], r.random.IntN(12); {
	case choice < 3 && len(view.jobs) > 0:
		if job := view.jobs[r.random.IntN(len(view.jobs))]; job.GetCoordinator() != "" && r.agents[job.GetCoordinator()].state == agentRunning {
			r.check(r.core.EndJob(job.GetCoordinator(), &gangpb.EndJobRequest{Job: getFence(job), Result: succeeded}))
		}
	case choice < 8:
		// The cluster refuses a job that can never fit.
		_, _ = r.trySubmit(newShapedSpec(1+r.random.Uint32N(3), 1+r.random.Uint32N(2), []string{"", "", "fast"}[r.random.IntN(3)]))
	case a.state == agentCrashed:
		r.restart(name, false)
	case a.state == agentPaused:
		a.state = agentRunning
	case choice == 8:
		r.crash(name)
	case choice < 11:
		a.state = agentPaused
	default:
		r.failOver()
	}
}

// runCoordinators confirms the starts, and completes the moves and copies.
func (r *slotRun) runCoordinators() {
	for _, job := range r.core.ListJobs(true) {
		if job.GetCoordinator() != "" && job.GetState() != gangpb.JobState_JOB_STATE_RUNNING && r.agents[job.GetCoordinator()].state == agentRunning {
			r.check(r.reportStarted(job))
		}
	}
	r.completeMoves()
	r.completeCopies()
}

func TestNoJobWaitsBesideItsSlotsOrOvertakesARecovery(t *testing.T) {
	// A settled cluster has decided on every silent host.
	const changeCount, settlingSeconds = 40, 12
	for seed := range *seedCount / 4 {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			r := &slotRun{harness: newUnevenHarness(t, 2, 3, 2, 1, 4), random: rand.New(rand.NewPCG(seed, 0))}
			view := r.getView()
			for range changeCount {
				r.changeCluster(view)
				r.flush()
				for range settlingSeconds {
					r.advance(time.Second)
					r.runCoordinators()
					if next := r.getView(); len(next.readyHosts) > 0 {
						r.checkNoJobOvertakesARecovery(view, next)
						view = next
					}
				}
				r.checkNoJobWaitsBesideItsSlots()
			}
		})
	}
}
