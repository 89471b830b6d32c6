package scheduler

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/base/label"
)

// Jobs may overtake the first blocked job until it has reached either limit. After that, only jobs
// whose time limit ends before it can start may do so.
const (
	MaxOvertakeCount = 8
	MaxOvertakeTime  = 5 * time.Minute
)

// QueuedJob is a job that waits for admission.
type QueuedJob struct {
	ID      string
	Request Request
	Precedence
	Quota QuotaDemand
	// TimeLimit is the remaining running time, or 0 without a limit.
	TimeLimit time.Duration
	WaitTime  time.Duration
	// OvertakeCount is the number of jobs that have overtaken this one. Admit raises it.
	OvertakeCount int
	// KeepsSlots is set if free slots or a quota were kept for the job in the previous pass. Admit updates it.
	KeepsSlots bool
	// MayPreempt lets the job take the slots of jobs with a lower priority.
	MayPreempt bool
	// VictimOwner is the only user whose jobs it may preempt, or empty for any.
	VictimOwner string
	// index is the job's position in the queue, which Admit sets.
	index int
}

func (j *QueuedJob) getVictimFilter() VictimFilter {
	return VictimFilter{Precedence: j.Precedence, VictimOwner: j.VictimOwner}
}

func (j *QueuedJob) mayBeOvertaken() bool {
	return j.OvertakeCount < MaxOvertakeCount && j.WaitTime < MaxOvertakeTime
}

// RunningJob is a job that has a time limit and holds slots.
type RunningJob struct {
	Hosts         []string
	Demand        Resources
	DiskCharges   DiskCharges
	RemainingTime time.Duration
}

// Admission is the decision on one queued job: a host for each rank, or why it waits.
type Admission struct {
	Job    *QueuedJob
	Hosts  []string
	Reason string
	// AwaitedQuota is set instead of Reason if the job waits for it.
	AwaitedQuota *Quota
	// IsPreempting is set if the job starts once VictimIDs, and the victims of the jobs before it, have left.
	IsPreempting bool
	VictimIDs    []string
}

// Admit decides on each job of queue, which is in order of submission, and reserves the slots of
// those that start. The result is in order of priority, and among equals the owner with the fewest reserved
// CPUs goes first. The jobs of placed may be preempted.
func (c *Cluster) Admit(queue []*QueuedJob, running []RunningJob, placed ...PlacedJob) []Admission {
	entries, loads := make([]queueEntry, len(queue)), map[string]int64{}
	for index, job := range queue {
		job.index, entries[index] = index, queueEntry{Precedence: job.Precedence, index: index, keepsSlots: job.KeepsSlots}
	}
	for _, job := range placed {
		loads[job.Owner] += job.countCPUs()
	}
	pass := admissionPass{cluster: c, running: running, placed: placed, shortages: map[shape]string{}, keptShapes: map[shape]bool{}}
	admissions := make([]Admission, 0, len(queue))
	for index := range iterateFairly(entries, loads) {
		job := queue[index]
		admission := pass.decide(job)
		if admission.Hosts != nil || admission.IsPreempting {
			job.Quota.Charge()
			loads[job.Owner] += int64(job.Request.RankCount) * job.Request.Demand.CPUs
		}
		job.KeepsSlots = job == pass.blocked && !job.mayBeOvertaken()
		admissions = append(admissions, admission)
	}
	countQuotaOvertakes(admissions)
	return admissions
}

// shape is the part of a job that decides whether it fits, with or without preemption.
type shape struct {
	rankCount   int
	demand      Resources
	hasClass    bool
	cpuClass    string
	constraint  label.Constraint
	victimOwner string
	// excessOwner is the owner of a job with an ExcessPriority, which gives it further victims.
	excessOwner string
	// These two are zero in the shape of slots alone. No other job has the sizes and holders of the job with measuredID.
	isUnmeasured bool
	measuredID   string
}

func (j *QueuedJob) getShape() shape {
	r := &j.Request
	result := shape{rankCount: r.RankCount, demand: r.Demand, constraint: r.Constraint, victimOwner: j.VictimOwner}
	if j.ExcessPriority > 0 {
		result.excessOwner = j.Owner
	}
	if result.isUnmeasured = r.Disk.IsUnmeasured; len(r.Disk.Images) > 0 {
		result.measuredID = j.ID
	}
	if r.CPUClass != nil {
		result.hasClass, result.cpuClass = true, *r.CPUClass
	}
	return result
}

func (j *QueuedJob) getSlotShape() shape {
	result := j.getShape()
	result.isUnmeasured, result.measuredID = false, ""
	return result
}

// getRefusedShape returns the most general shape to which err, from Place, applies.
func (j *QueuedJob) getRefusedShape(err error) shape {
	if _, isForDisks := errors.AsType[diskShortage](err); isForDisks {
		return j.getShape()
	}
	return j.getSlotShape()
}

type admissionPass struct {
	cluster *Cluster
	running []RunningJob
	placed  []PlacedJob
	// preemption is set once a job has selected victims. No later job starts, since it might take their slots.
	preemption   *Preemption
	preemptingID string
	// shortages holds the shapes that did not fit. Free room only shrinks during a pass.
	shortages map[shape]string
	// keptShapes holds the shapes that need a host which blocked can use.
	keptShapes map[shape]bool
	// blocked is the first job that waits for running jobs to end.
	blocked *QueuedJob
	// backfillWindow is the time until blocked can start, or 0 if that is unknown.
	backfillWindow time.Duration
}

func (p *admissionPass) decide(job *QueuedJob) Admission {
	if quota := job.Quota.FindAwaitedQuota(); quota != nil {
		return Admission{Job: job, AwaitedQuota: quota}
	}
	if reason := cmp.Or(p.shortages[job.getSlotShape()], p.shortages[job.getShape()]); reason != "" {
		return Admission{Job: job, Reason: reason}
	}
	request := job.Request
	request.earlier = p.cluster.listEarlierRequests(job.Precedence)
	if p.preemption != nil {
		return p.preempt(job, request, p.preemption, explainKeptSlots(p.preemptingID))
	}
	delaysBlocked := p.blocked != nil && (job.TimeLimit == 0 || job.TimeLimit > p.backfillWindow)
	if delaysBlocked && !p.blocked.mayBeOvertaken() {
		return p.admitBesideBlocked(job, request)
	}
	hosts, err := p.cluster.Place(request)
	if err != nil {
		p.recordBlocked(job)
		reason := cmp.Or(p.cluster.explainEarlierRecovery(job), err.Error())
		if !slices.ContainsFunc(p.placed, job.getVictimFilter().Matches) {
			p.shortages[job.getRefusedShape(err)] = reason
			return Admission{Job: job, Reason: reason}
		}
		return p.preempt(job, request, NewPreemption(p.cluster, p.placed), reason)
	}
	if delaysBlocked {
		p.blocked.OvertakeCount++
	}
	p.cluster.ReservePlacement(hosts, job.Request)
	return Admission{Job: job, Hosts: hosts}
}

// admitBesideBlocked starts job if it fits on the hosts that the blocked job can never use.
func (p *admissionPass) admitBesideBlocked(job *QueuedJob, request Request) Admission {
	if !p.keptShapes[job.getSlotShape()] && !p.keptShapes[job.getShape()] {
		request.earlier = append(request.earlier, &p.blocked.Request)
		hosts, err := p.cluster.Place(request)
		if err == nil {
			p.cluster.ReservePlacement(hosts, request)
			return Admission{Job: job, Hosts: hosts}
		}
		p.keptShapes[job.getRefusedShape(err)] = true
	}
	return Admission{Job: job, Reason: explainKeptSlots(p.blocked.ID)}
}

func explainKeptSlots(jobID string) string {
	return fmt.Sprintf("free slots are kept for job %s, which is ahead in the queue", jobID)
}

// preempt selects victims for a job that cannot start now for reason.
func (p *admissionPass) preempt(job *QueuedJob, request Request, preemption *Preemption, reason string) Admission {
	admission := Admission{Job: job, Reason: reason}
	// A later job of this shape may find victims, unless this one has tried and found none.
	if !job.MayPreempt {
		return admission
	}
	if admission.VictimIDs, admission.IsPreempting = preemption.SelectVictims(request, job.getVictimFilter()); !admission.IsPreempting {
		p.shortages[job.getShape()] = reason
	} else if p.preemption == nil {
		p.preemption, p.preemptingID = preemption, job.ID
	}
	return admission
}

// recordBlocked protects job from starvation, unless an earlier job has that protection or job waits
// for hosts to return, in which case keeping slots free would not help it.
func (p *admissionPass) recordBlocked(job *QueuedJob) {
	if p.blocked != nil {
		return
	}
	if _, err := p.cluster.CloneEmpty().Place(job.Request); err != nil {
		return
	}
	p.blocked = job
	future := p.cluster.Clone()
	byEnd := func(a, b RunningJob) int { return cmp.Compare(a.RemainingTime, b.RemainingTime) }
	for _, ending := range slices.SortedStableFunc(slices.Values(p.running), byEnd) {
		future.ReleaseJob(ending.Hosts, ending.Demand, ending.DiskCharges)
		if _, err := future.Place(job.Request); err == nil {
			p.backfillWindow = ending.RemainingTime
			return
		}
	}
}
