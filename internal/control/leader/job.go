package leader

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/scheduler"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// job is a job's record and what the leader keeps about it in memory. Times are uptimes.
type job struct {
	// Job is record.Job. Both are private working copies, and saveJob must follow each change.
	*gangpb.Job
	record *statepb.JobRecord
	// saved is the record as of the last saveJob. It is shared and never modified.
	saved   *statepb.JobRecord
	savedAt time.Duration
	// dependencyKey is that of the saved record.
	dependencyKey dependencyKey
	// loadedVersion is that of the record with which this term began, or 0.
	loadedVersion uint64
	runTime       runTimeReading

	progress   *gangpb.JobProgress
	progressAt time.Duration
	// stepHistory changes with each report. It is stored whenever the job is.
	stepHistory *gangpb.StepHistory
	// waitReason is the scheduler's part of the job's reason. It changes too often to be stored.
	waitReason string
	// isWaitReasonQuota is set if waitReason, unless it is empty, names a limit of the owner or the group.
	isWaitReasonQuota bool
	// deferral is why a startGate keeps the job out of the queue.
	deferral gangpb.WaitCause
	// submission follows an incomplete array of which the job is the first task. It is nil until completeArrays has seen that.
	submission *arraySubmission
	// waitingSince is when the job began to wait for hosts, or when its upload was last renewed.
	waitingSince  time.Duration
	overtakeCount int
	keepsSlots    bool
	// usageTime is the time up to which record.Usage counts. It is no uptime, because jobs run on while the leader stalls.
	usageTime time.Time
	// wait is the zero value unless the job waits for a silent host or link.
	wait jobWait
	// restartHosts is the standby plan with which the previous incarnation ended, or nil. It is indexed by VM.
	restartHosts []string
	// startDuration is how long the newest incarnation took to start, if this term has seen that.
	startDuration time.Duration
	// placedAt is when the newest incarnation was placed, or 0 if that was before this term.
	placedAt time.Duration
	// startAt delays the next incarnation.
	startAt time.Duration
	// migrationSource is the source of the incarnation's latest migration in this term, or "".
	migrationSource string
	// vacatedSlots has the source of each rank of a committed migration, until the coordinator reports that those are free.
	vacatedSlots []string
	// cutWriters are the hosts of the ranks when the cut in progress was planned. They finish its save.
	cutWriters []string
	// probeCall is the outstanding probe of a broken link, and probeAt the time of the next.
	probeCall CallID
	probeAt   time.Duration
	// stopRequestedAt is when the coordinator was asked to end the job.
	stopRequestedAt time.Duration
	// isStopInherited is set if the job had a stop request when this term began.
	isStopInherited bool

	// replicas is the newest plan's second holder of each rank's image, and then of the directory.
	replicas []string
	disk     jobDisks
	cut      *scheduler.Cut
	repairAt time.Duration
	// intactRecord is a value of saved whose images needed no repair, with the same repairer.uncountedHosts as now.
	intactRecord  *statepb.JobRecord
	verifications map[heldCopy]verification
	// exhaustedSources holds, for an image without a live holder, the stores that together lack a block of it.
	exhaustedSources map[imageKey][]storeInstance
	// drainCall is the outstanding move or handover for a drain.
	drainCall  CallID
	drainAt    time.Duration
	evacuation evacuation
	// defragmentAt is the earliest time at which ranks move to make room for another job.
	defragmentAt time.Duration
	// throttledAt is since when the host of a batch job has reported it as throttled, or nil.
	throttledAt *time.Duration
	// suspendCall is the outstanding suspension for a preemption, and suspendAt the earliest time of the next.
	suspendCall CallID
	suspendAt   time.Duration
	// isSuspendRequested is set if a user has asked to suspend the placed incarnation.
	isSuspendRequested bool
	// savedIncarnation is the newest that ended with a checkpoint of all its work.
	savedIncarnation uint64
	// release delays the release of superseded pins until hosts have the record.
	release releaseGate
	// task is the overlay of a queued job's input, or the delivery of an ended job's output.
	task        hostTask
	publication publicationTask
	batchLog    batchLogTask
}

func (j *job) isBatch() bool  { return j.GetSpec().IsBatch() }
func (j *job) isPlaced() bool { return holdsHosts(j.Job) }

// holdsHosts reports whether the job's incarnation is placed. A finished batch job names its host,
// but does not hold it.
func holdsHosts(record *gangpb.Job) bool {
	return record.GetCoordinator() != "" && !record.GetState().IsFinal()
}

func (j *job) formatReference() string {
	return fmt.Sprintf("job %s (%s)", j.GetId(), j.GetSpec().GetName())
}

func compareEndTimes(a, b *job) int { return a.GetEndTime().AsTime().Compare(b.GetEndTime().AsTime()) }

func (j *job) buildFence() *gangpb.JobIncarnation {
	return &gangpb.JobIncarnation{JobId: j.GetId(), Incarnation: j.GetIncarnation()}
}

func (j *job) getDemand() scheduler.Resources {
	return computeDemand(j.GetSpec())
}

// computeDemand returns what each VM reserves, which for the scheduler is one rank.
func computeDemand(spec *gangpb.JobSpec) scheduler.Resources {
	if spec.IsBatch() {
		return scheduler.Resources{}
	}
	rankDemand := scheduler.ComputeRankDemand(spec.GetCpusPerRank(), spec.GetMemoryBytesPerRank(), spec.GetCheckpointInterval().AsDuration())
	return scheduler.Resources{}.Add(rankDemand, spec.GetVMSize())
}

// runsOn reports whether the job has a rank or its coordinator on the host.
func (j *job) runsOn(name string) bool {
	return j.GetCoordinator() == name || slices.Contains(listRankHosts(j.Job), name)
}

func listRankHosts(record *gangpb.Job) []string {
	hosts := make([]string, len(record.GetRanks()))
	for rank, placement := range record.GetRanks() {
		hosts[rank] = placement.GetHost()
	}
	return hosts
}

func (c *Core) addJob(record *statepb.JobRecord) *job {
	added := &job{Job: record.GetJob(), record: record, stepHistory: record.GetStepHistory(), waitingSince: c.uptime, usageTime: c.now}
	index, _ := slices.BinarySearchFunc(c.jobs, record.GetSequence()+1, func(j *job, sequence uint64) int { return cmp.Compare(j.record.GetSequence(), sequence) })
	c.jobs = slices.Insert(c.jobs, index, added)
	c.jobsByID[added.GetId()] = added
	c.inputs.add(added)
	return added
}

// loadJob adds a stored job.
func (c *Core) loadJob(record *statepb.JobRecord) {
	record.Version = getRecordVersion(record)
	j := c.addJob(record)
	j.release.version, j.loadedVersion = record.GetVersion(), record.GetVersion()
	c.publishJob(j, c.staleHosts)
	if record.GetUsage() != nil {
		j.usageTime = c.now.Add(-min(max(c.now.Sub(record.GetSaveTime().AsTime()), 0), maxUnsavedUsageTime))
	}
	j.isStopInherited = j.GetStopRequest() != nil
	j.runTime = runTimeReading{value: record.GetRunTime().AsDuration(), readAt: c.uptime}
}

// saveJob stores the working copy, with events about the job in the same transaction.
func (c *Core) saveJob(j *job, events ...*gangpb.Event) {
	c.storeRunTime(j)
	j.record.SaveTime, j.record.StepHistory = timestamppb.New(c.now), j.stepHistory
	c.accountStateChange(j)
	c.chargeUsage(j)
	j.publishCause(events)
	j.pruneSignals()
	c.advanceRecordVersion(j)
	staleHosts := c.selectStaleHosts(j)
	if j.hasNewCheckpoints() || getCommitFloor(j.record).Compare(getCommitFloor(j.saved)) != 0 {
		c.addStoringHosts(staleHosts, j.GetId())
	}
	if isSharedInput(j.Job) {
		c.markInputReadersStale()
	}
	c.publishJob(j, staleHosts)
	for _, event := range events {
		event.Job = j.GetId()
	}
	c.record(&statepb.Change{Job: j.saved}, events...)
	c.effects.ChangedJobs = append(c.effects.ChangedJobs, j.GetId())
	c.requestReconcile()
}

// publishJob brings the saved record and the ledger up to date with the working copy. It adds the job's hosts to staleHosts.
func (c *Core) publishJob(j *job, staleHosts map[string]bool) {
	c.chargeJob(j, -1, staleHosts)
	j.saved, j.savedAt, j.dependencyKey = proto.CloneOf(j.record), c.uptime, buildDependencyKey(j.Job)
	c.chargeJob(j, +1, staleHosts)
	c.markDiskChargesStale(j)
}

// chargeJob adds the job's saved record to the ledger if sign is +1, and subtracts it if sign is -1.
func (c *Core) chargeJob(j *job, sign int, staleHosts map[string]bool) {
	saved := j.saved.GetJob()
	if !holdsHosts(saved) {
		return
	}
	charge := func(name string, rankCount int) {
		h := c.hostsByName[name]
		h.used = h.used.Add(j.getDemand(), sign*rankCount)
		if j.isBatch() {
			h.batch = h.batch.Add(getSavedBatchUsage(saved), sign*rankCount)
		}
		if sign > 0 {
			h.jobs[j.GetId()] = j
		} else {
			delete(h.jobs, j.GetId())
		}
		staleHosts[name] = true
	}
	charge(saved.GetCoordinator(), 0)
	for _, placement := range saved.GetRanks() {
		charge(placement.GetHost(), 1)
	}
	for _, destination := range saved.GetMigration().ListDestinations() {
		charge(destination, 1)
	}
}

func (c *Core) setWaitReason(j *job, reason string) {
	j.isWaitReasonQuota = false
	if j.waitReason != reason {
		j.waitReason = reason
		c.effects.ChangedJobs = append(c.effects.ChangedJobs, j.GetId())
	}
}

func mayControl(caller pki.Identity, j *job) bool {
	return caller.Role == pki.RoleAdmin || caller.Role == pki.RoleUser && caller.Name == j.GetOwner().GetName()
}

// findIncarnation fences a call from the agent on host caller: the incarnation must be placed, with
// its coordinator there.
func (c *Core) findIncarnation(caller string, incarnation *gangpb.JobIncarnation) (*job, error) {
	j := c.jobsByID[incarnation.GetJobId()]
	if j == nil || !j.isPlaced() || j.GetIncarnation() != incarnation.GetIncarnation() {
		return nil, status.Errorf(codes.FailedPrecondition, "incarnation %d of job %s has ended", incarnation.GetIncarnation(), incarnation.GetJobId())
	}
	if j.GetCoordinator() != caller {
		return nil, status.Errorf(codes.PermissionDenied, "job %s has its coordinator on host %s, not on %s", j.GetId(), j.GetCoordinator(), caller)
	}
	return j, nil
}

func newStateError(operation string, j *job) error {
	return status.Errorf(codes.FailedPrecondition, "cannot %s job %s in state %s", operation, j.GetId(), j.GetState().FormatName())
}
