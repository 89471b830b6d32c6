package scheduler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const (
	queueTickInterval = time.Minute
	maxSmallJobTime   = 20 * queueTickInterval
)

// queueSimulation runs the queue as the leader does, with one admission pass in each tick.
type queueSimulation struct {
	cluster *Cluster
	queue   []*QueuedJob
	// durations holds each job's running time, which the scheduler knows only through a time limit.
	durations map[string]time.Duration
	running   []simulatedJob
}

type simulatedJob struct {
	RunningJob
	hasTimeLimit bool
}

// runTick returns the decisions at its start.
func (s *queueSimulation) runTick() []Admission {
	var limited []RunningJob
	for _, job := range s.running {
		if job.hasTimeLimit {
			limited = append(limited, job.RunningJob)
		}
	}
	admissions := s.cluster.Admit(s.queue, limited)
	for _, admission := range admissions {
		job := admission.Job
		if job.WaitTime += queueTickInterval; admission.Hosts != nil {
			s.running = append(s.running, simulatedJob{RunningJob{Hosts: admission.Hosts, Demand: unitDemand, RemainingTime: s.durations[job.ID]}, job.TimeLimit > 0})
			s.queue = slices.DeleteFunc(s.queue, func(other *QueuedJob) bool { return other == job })
		}
	}
	for index := range s.running {
		if job := &s.running[index]; job.RemainingTime == queueTickInterval {
			s.cluster.Release(job.Hosts, job.Demand)
		}
		s.running[index].RemainingTime -= queueTickInterval
	}
	s.running = slices.DeleteFunc(s.running, func(job simulatedJob) bool { return job.RemainingTime == 0 })
	return admissions
}

func (s *queueSimulation) submitSmallJob(t *rapid.T) {
	job := newQueuedJob(fmt.Sprint("small-", len(s.durations)), rapid.IntRange(1, 4).Draw(t, "rank count"))
	s.durations[job.ID] = time.Duration(rapid.IntRange(1, int(maxSmallJobTime/queueTickInterval)).Draw(t, "tick count")) * queueTickInterval
	if rapid.Bool().Draw(t, "has time limit") {
		job.TimeLimit = s.durations[job.ID]
	}
	s.queue = append(s.queue, job)
}

func TestEndlessSmallJobsDoNotStarveALargeOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := &queueSimulation{cluster: newUniformCluster(20, 2), durations: map[string]time.Duration{"large": time.Hour}}
		for range 5 {
			s.submitSmallJob(t)
			s.runTick()
		}
		large := newQueuedJob("large", rapid.IntRange(30, 40).Draw(t, "large rank count"))
		s.queue = append(s.queue, large)
		for slices.Contains(s.queue, large) {
			if limit := MaxOvertakeTime + maxSmallJobTime; large.WaitTime > limit {
				t.Fatalf("the large job has waited %v, expected at most %v", large.WaitTime, limit)
			}
			s.submitSmallJob(t)
			for _, admission := range s.runTick() {
				if (admission.Hosts == nil) == (admission.Reason == "") {
					t.Fatalf("job %s has hosts %v and reason %q, expected one of them", admission.Job.ID, admission.Hosts, admission.Reason)
				}
			}
		}
	})
}

func TestReasonNamesWhatEachJobWaitsFor(t *testing.T) {
	cluster := NewCluster([]Host{
		{Name: "few-cpus", CPUClass: "new", Capacity: Resources{CPUs: 2, MemoryBytes: 8}},
		{Name: "little-memory", CPUClass: "new", Capacity: Resources{CPUs: 8, MemoryBytes: 2}},
		{Name: "old", CPUClass: "old", Capacity: Resources{CPUs: 1, MemoryBytes: 1}},
	})
	cluster.Reserve([]string{"few-cpus"}, unitDemand)
	large, small := newQueuedJob("large", 4), newQueuedJob("small", 1)
	large.WaitTime = MaxOvertakeTime
	admissions := cluster.Admit([]*QueuedJob{large, small}, nil)
	for index, expected := range []string{
		"placeable ranks: 3 of 4; reserved CPUs exhausted on 1 host; reserved memory exhausted on 1 host; another CPU class on 1 host",
		"free slots are kept for job large",
	} {
		if actual := admissions[index].Reason; !strings.HasPrefix(actual, expected) {
			t.Errorf("job %s waits with reason %q, expected %q", admissions[index].Job.ID, actual, expected)
		}
	}
}

func TestSavedJobResumesOnlyInItsCPUClass(t *testing.T) {
	cluster := newUniformCluster(8, 2)
	class := "old"
	cluster.FindHost("host-2").CPUClass, cluster.FindHost("host-5").CPUClass = class, class
	request := Request{RankCount: 4, Demand: unitDemand, CPUClass: &class, PreviousHosts: []string{"host-0", "host-0", "host-1", "host-1"}}
	hosts, err := cluster.Place(request)
	if slices.Sort(hosts); err != nil || !slices.Equal(hosts, []string{"host-2", "host-2", "host-5", "host-5"}) {
		t.Errorf("placement is %v, %v, expected host-2 and host-5", hosts, err)
	}
	cluster.Reserve([]string{"host-2"}, unitDemand)
	if hosts, err := cluster.Place(request); err == nil {
		t.Errorf("placement is %v, expected none", hosts)
	}
}

func TestGroupMembersDoNotStarveAWideJob(t *testing.T) {
	const limit = 4
	wide := newQueuedJob("wide", limit-1)
	wide.Owner = "ada"
	// The owner of the wide job has more CPUs in use than the other member ever has.
	placed := PlacedJob{Hosts: []string{"elsewhere"}, Demand: Resources{CPUs: 100}, Precedence: wide.Precedence}
	// In each pass, one small job has ended, and more have been submitted.
	for passCount, runningCount := 0, int64(limit-1); passCount < 2*MaxOvertakeCount; passCount++ {
		runningCount = max(runningCount-1, 0)
		quota, queue := &Quota{Limit: limit, Used: 1 + runningCount}, []*QueuedJob{wide, newQueuedJob("first", 1), newQueuedJob("second", 1)}
		for _, job := range queue {
			job.Quota = QuotaDemand{Quotas: []*Quota{quota}, Amount: int64(job.Request.RankCount)}
		}
		for _, admission := range newUniformCluster(4, 4).Admit(queue, nil, placed) {
			if admission.Hosts != nil && admission.Job == wide {
				return
			} else if admission.Hosts != nil {
				runningCount++
			}
		}
	}
	t.Errorf("the wide job still waits after %d later jobs have started", wide.OvertakeCount)
}
