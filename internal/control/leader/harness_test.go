package leader_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

const slotsPerHost = 2

var admin = pki.Identity{Role: pki.RoleAdmin, Name: "admin"}

// testingT is what *testing.T and *rapid.T share.
type testingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

type agentState int

const (
	agentRunning agentState = iota
	agentPaused
	agentCrashed
)

type agent struct {
	load        *gangpb.HostLoad
	description *gangpb.HostDescription
	state       agentState
	session     leader.SessionID
	reportTime  time.Time
	directive   *gangpb.HostDirective
	storedJobs  *gangpb.StoredJobs
	// records holds the copies of job records, by job ID.
	records         map[string]*statepb.JobRecord
	syncedDirective *gangpb.HostDirective
	isDiskStalled   bool
	logicalTime     uint64
}

// harness drives a Core with modelled agents and storage, and checks the invariants on what is
// stored after every change.
type harness struct {
	t      testingT
	now    time.Time
	core   *leader.Core
	stored *storage
	names  []string
	agents map[string]*agent
	// calls are outstanding. Pings to agents that are not paused complete at the next step.
	calls   []leader.Call
	counter uint64
	// The timeouts and hasOtherManagers apply from the next failOver.
	failureTimeout, evictionTimeout time.Duration
	hasOtherManagers                bool
	// trace digests every effect.
	trace hash.Hash
}

func newHarness(t testingT, hostCount int) *harness {
	h := &harness{t: t, now: time.Unix(1_800_000_000, 0), stored: newStorage(), agents: map[string]*agent{}, trace: sha256.New()}
	h.failOver()
	for index := range hostCount {
		name := fmt.Sprintf("host-%d", index)
		h.names = append(h.names, name)
		h.agents[name] = &agent{records: map[string]*statepb.JobRecord{}, description: &gangpb.HostDescription{
			ProtocolVersion:     gangpb.ClusterProtocolVersion,
			Name:                name,
			Address:             &gangpb.HostAddress{Control: name},
			StoreId:             h.generateID(),
			InstanceId:          h.generateID(),
			ReservedCpuCount:    slotsPerHost,
			ReservedMemoryBytes: 1 << 40,
		}}
	}
	h.advance(leader.TickInterval)
	return h
}

func (h *harness) generateNumber() uint64 {
	h.counter++
	return h.counter
}

func (h *harness) generateID() string {
	return strconv.FormatUint(h.generateNumber(), 10)
}

// failOver replaces the Core with one that knows only what is stored.
func (h *harness) failOver() {
	h.core = leader.New(leader.Config{Name: "manager", HasOtherManagers: h.hasOtherManagers, FailureTimeout: h.failureTimeout, EvictionTimeout: h.evictionTimeout, PreemptingUsers: []string{dutyUser.Name}}, h.stored.buildSnapshot(), sha256.Sum256([]byte(h.generateID())), h.now)
	h.calls = nil
	for _, a := range h.agents {
		a.session = 0
	}
}

func (h *harness) flush() {
	h.t.Helper()
	effects := h.core.Flush()
	h.check(errors.Join(effects.InvalidTransitions...))
	h.store(effects.Changes)
	for _, directive := range effects.Directives {
		h.addToTrace(directive.Message)
		for _, a := range h.agents {
			if a.session == directive.Session {
				a.directive = directive.Message
			}
		}
	}
	for _, call := range effects.Calls {
		h.addToTrace(call.Request)
	}
	h.calls = slices.DeleteFunc(append(h.calls, effects.Calls...), func(call leader.Call) bool { return slices.Contains(effects.CanceledCalls, call.ID) })
	if effects.HasResigned {
		h.failOver()
	}
}

func (h *harness) store(changes []*statepb.Change) {
	h.t.Helper()
	for _, change := range changes {
		h.addToTrace(change)
		if err := h.stored.apply(change); err != nil {
			h.t.Fatalf("after change %v: %v", change, err)
		}
	}
}

func (h *harness) addToTrace(message proto.Message) {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	h.check(err)
	h.trace.Write(data)
}

// advance lets time pass, during which running agents connect, report and answer pings.
func (h *harness) advance(duration time.Duration) {
	h.t.Helper()
	for end := h.now.Add(duration); h.now.Before(end); {
		h.now = h.now.Add(leader.TickInterval)
		h.core.Tick(h.now)
		h.completeCalls(func(call leader.Call) (leader.CallResult, bool) {
			a := h.agents[call.Address]
			_, isPing := call.Request.(*emptypb.Empty)
			if a.state == agentCrashed {
				return leader.CallResult{Err: errors.New("connection refused"), Refused: true}, true
			}
			return leader.CallResult{InstanceID: a.description.GetInstanceId()}, isPing && a.state == agentRunning
		})
		for _, name := range h.names {
			h.report(name)
			h.syncRecordCopies(name)
		}
		h.flush()
	}
}

func (h *harness) report(name string) {
	var err error
	switch a := h.agents[name]; {
	case a.state != agentRunning:
	case a.session == 0:
		a.session, err = h.core.Connect(name, &gangpb.HostReport{Description: a.description, Load: a.load, StoredJobs: a.storedJobs, DiskRevisions: &gangpb.DiskRevisions{LogicalTime: a.logicalTime}})
		a.reportTime = h.now
	case h.now.Sub(a.reportTime) >= 500*time.Millisecond:
		err = h.core.Report(name, a.session, &gangpb.HostReport{Load: a.load, StoredJobs: a.storedJobs, HasReportedRecords: true})
		a.reportTime, a.logicalTime = h.now, max(a.logicalTime, h.core.GetLogicalTime())
	}
	h.check(err)
}

// syncRecordCopies has a connected agent store and delete copies as its directive demands.
func (h *harness) syncRecordCopies(name string) {
	a, versions := h.agents[name], map[string]uint64{}
	if a.state != agentRunning || a.session == 0 || a.isDiskStalled || a.directive == a.syncedDirective {
		return
	}
	a.syncedDirective = a.directive
	for _, entry := range a.directive.GetRetention() {
		if record, err := h.core.GetRecord(entry.GetJobId()); entry.GetRecordVersion() != 0 && err == nil {
			a.records[entry.GetJobId()], versions[entry.GetJobId()] = record, record.GetVersion()
		} else if entry.GetRemove() || entry.GetDeletesRecord() {
			delete(a.records, entry.GetJobId())
		}
	}
	if len(versions) > 0 {
		h.check(h.core.Report(name, a.session, &gangpb.HostReport{RecordVersions: versions, HasReportedRecords: true}))
	}
}

func (h *harness) completeCalls(answer func(leader.Call) (result leader.CallResult, isComplete bool)) {
	h.calls = slices.DeleteFunc(h.calls, func(call leader.Call) bool {
		result, isComplete := answer(call)
		if isComplete {
			h.core.CompleteCall(call.ID, result)
		}
		return isComplete
	})
}

func (h *harness) completeCopies() {
	h.completeCalls(func(call leader.Call) (leader.CallResult, bool) {

		return leader.CallResult{Holder: h.getHolder(call.Address)}, isCopy(call) && h.agents[call.Address].state == agentRunning
	})
	h.flush()
}

func (h *harness) crash(name string) {
	a := h.agents[name]
	if a.session != 0 {
		h.core.Disconnect(name, a.session)
	}
	a.state, a.session = agentCrashed, 0
}

func (h *harness) restart(name string, wipeDisk bool) {
	h.crash(name)
	a := h.agents[name]
	a.description, a.state = proto.CloneOf(a.description), agentRunning
	a.description.InstanceId = h.generateID()
	if wipeDisk {
		a.description.StoreId = h.generateID()
	}
}

func (h *harness) getHolder(name string) *gangpb.Holder {
	return &gangpb.Holder{Host: name, StoreId: h.agents[name].description.GetStoreId()}
}

func (h *harness) newImage(hosts ...string) *gangpb.SavedImage {
	image := &gangpb.SavedImage{Reference: []byte(h.generateID())}
	for _, name := range hosts {
		image.Holders = append(image.Holders, h.getHolder(name))
	}
	return image
}

func newSpec(rankCount uint32) *gangpb.JobSpec {
	return &gangpb.JobSpec{Programs: []*gangpb.Program{{RankCount: rankCount, Path: "model"}}, WorkingDirectory: "/run"}
}

// trySubmit creates a job, and commits its input.
func (h *harness) trySubmit(spec *gangpb.JobSpec) (string, error) {
	return h.trySubmitAs(admin, spec)
}

func (h *harness) trySubmitAs(user pki.Identity, spec *gangpb.JobSpec) (string, error) {
	response, err := h.core.CreateJob(user, &gangpb.CreateJobRequest{Spec: spec})
	id := response.GetJob().GetId()
	if err != nil {
		return id, err
	}
	return id, h.commitInput(id, response.GetUploadHosts()[0])
}

func (h *harness) commitInput(id, caller string) error {
	fence := &gangpb.JobIncarnation{JobId: id}
	plan, err := h.core.PlanCheckpoint(caller, &gangpb.PlanCheckpointRequest{Job: fence})
	if err != nil {
		return err
	}
	input := &gangpb.Checkpoint{Directory: h.newImage(caller, plan.GetDirectoryReplica())}
	return h.core.CommitCheckpoint(caller, &gangpb.CommitCheckpointRequest{Job: fence, Checkpoint: input})
}

func (h *harness) submit(spec *gangpb.JobSpec) *gangpb.Job {
	h.t.Helper()
	return h.submitAs(admin, spec)
}

func (h *harness) submitAs(user pki.Identity, spec *gangpb.JobSpec) *gangpb.Job {
	h.t.Helper()
	id, err := h.trySubmitAs(user, spec)
	h.check(err)
	h.flush()
	return h.getJob(id)
}

// run returns a running job that has saved checkpoint 1.
func (h *harness) run(spec *gangpb.JobSpec) *gangpb.Job {
	h.t.Helper()
	job := h.submit(spec)
	h.check(h.reportStarted(job))
	return h.commit(job)
}

func (h *harness) reportStarted(job *gangpb.Job) error {
	return h.core.ReportStarted(job.GetCoordinator(), &gangpb.ReportStartedRequest{Job: getFence(job), Pids: make([]int32, len(job.GetRanks()))})
}

func (h *harness) commit(job *gangpb.Job) *gangpb.Job {
	h.t.Helper()
	request, err := h.buildCommit(job)
	h.check(err)
	h.check(h.core.CommitCheckpoint(job.GetCoordinator(), request))
	h.flush()
	return h.getJob(job.GetId())
}

// buildCommit plans the cut that follows the job's checkpoint.
func (h *harness) buildCommit(job *gangpb.Job) (*gangpb.CommitCheckpointRequest, error) {
	plan, err := h.core.PlanCheckpoint(job.GetCoordinator(), &gangpb.PlanCheckpointRequest{Job: getFence(job)})
	if err != nil {
		return nil, err
	}
	checkpoint := &gangpb.Checkpoint{
		Id:         job.GetCheckpoint().GetId() + 1,
		Generation: &gangpb.Generation{Incarnation: job.GetIncarnation(), Operation: h.generateNumber()},
		Directory:  h.newImage(job.GetCoordinator(), plan.GetDirectoryReplica()),
		Logs:       h.newImage(job.GetCoordinator(), plan.GetDirectoryReplica()),
	}
	for rank, replica := range plan.GetRankReplicas() {
		checkpoint.Ranks = append(checkpoint.Ranks, h.newImage(job.GetRanks()[rank].GetHost(), replica))
	}
	return &gangpb.CommitCheckpointRequest{Job: getFence(job), Checkpoint: checkpoint}, nil
}

func getFence(job *gangpb.Job) *gangpb.JobIncarnation {
	return &gangpb.JobIncarnation{JobId: job.GetId(), Incarnation: job.GetIncarnation()}
}

func listHosts(job *gangpb.Job) []string {
	var hosts []string
	for _, placement := range job.GetRanks() {
		hosts = append(hosts, placement.GetHost())
	}
	return hosts
}

func (h *harness) getJob(id string) *gangpb.Job {
	h.t.Helper()
	job, err := h.core.GetJob(admin, id)
	h.check(err)
	return job
}

// expectJob returns the job's current view. Its reason must contain the given one.
func (h *harness) expectJob(job *gangpb.Job, state string, incarnation uint64, reason string) *gangpb.Job {
	h.t.Helper()
	job = h.getJob(job.GetId())
	if job.GetState().FormatName() != state || job.GetIncarnation() != incarnation || !strings.Contains(job.GetReason(), reason) {
		h.t.Fatalf("job is %s in incarnation %d (%q), expected %s in %d (%q)", job.GetState().FormatName(), job.GetIncarnation(), job.GetReason(), state, incarnation, reason)
	}
	return job
}

func (h *harness) expectEventCount(eventType string, expected int) {
	h.t.Helper()
	events := slices.DeleteFunc(slices.Clone(h.stored.events), func(event *gangpb.Event) bool { return event.GetType() != eventType })
	if len(events) != expected {
		h.t.Fatalf("%d events of type %s, expected %d: %v", len(events), eventType, expected, events)
	}
}

func (h *harness) expectCode(err error, expected codes.Code) {
	h.t.Helper()
	if status.Code(err) != expected {
		h.t.Fatalf("error is %v, expected code %v", err, expected)
	}
}

func (h *harness) check(err error) {
	h.t.Helper()
	h.expectCode(err, codes.OK)
}
