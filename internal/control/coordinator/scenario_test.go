package coordinator_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/coordinator"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// TestScenarios runs the scripts in testdata. The flag -rewrite regenerates their expected output.
// A job has one rank on each host of "hosts", its coordinator on the first, and an interval of 60 s.
//
//	new hosts=(a,b) [restored] [cause=KIND]   create a coordinator; KIND ended the previous incarnation
//	new ... relaunched                        a second incarnation without a checkpoint
//	new ... signal-limit=SECONDS              the cause has this signal_run_time
//	new ... ring                              each rank's replica host is that of the next rank
//	run hosts=(a,b) [restored]                the same, and complete its start without output
//	answer [from=HOST] [OUTCOME]              answer the pending requests; HOST may be "leader"
//	answer until=NAME                         answer all requests until one named NAME is pending
//	answer only=NAME | answer except=NAME     leave the other requests, or those named NAME, pending
//	answer copy=MIB omitted=MIB rate=MIB      what Scan finds for rank 1, and what Probe measures per second
//	answer stored=MIB                         what a save has added to the store
//	answer no-replacement                     the leader has no other replica host
//	advance DURATION full=(X) | dead=(X)      the hosts that send to X report that its disk is full, or that it is silent
//	advance DURATION deaf=(a)                 Redirect commands to these hosts are lost
//	advance DURATION saved-ranks=(1)          the images of these ranks are finished
//	advance DURATION large=(a)                these hosts report ranks that need prestaging
//	advance DURATION overflowing=(a)          these hosts report too little staging memory
//	advance DURATION growing=(a)              the ranks on these hosts fill 1 GB of memory a second
//	advance DURATION filling=(a)              the same, but their memory starts at 0 and grows only during this command
//	advance DURATION [silent=(a)] [held=(a)]  let time pass, while the other hosts report; transferring=(a) makes saves advance
//	advance DURATION timeout=SECONDS          the same, with a failure timeout that the leader has extended
//	advance DURATION unreachable=(a,b)        the same, while the first host reports that it cannot reach the second
//	advance DURATION delayed-call             the hosts report that a call of the job waits for the cluster
//	advance DURATION silent-link              the hosts report a link that is silent for less than the failure timeout
//	advance DURATION waiting=(a) finished=(b) the ranks on these hosts have these wait states, and the others complete calls
//	run ... stall-timeout=SECONDS             the job has this stall timeout
//	advance DURATION publication=DEMAND       the hosts report this demand, "changed" or "awaited"
//	advance DURATION held-output              the hosts report that a client waits for a commit
//	published checkpoint=ID                   the leader reports that this checkpoint is published
//	stall                                     print the stall in the job's progress, and the time lost to stalls
//	outage                                    print the outage in the job's progress, and the time lost to outages
//	unpaused                                  print the time for which the ranks could run
//	signal at=SECONDS [kill]                  record a signal that incarnation 1 got at this running time
//	exit rank=N [code=N] [killed]
//	checkpoint [suspend] | migrate rank=N to=HOST [urgent] | cancel [forced]
//
// OUTCOME is "lost", "refused", "stale", "miscounted", or "fail=KIND [faulty=HOST] [avoided-disk]". Requests that no
// operation waits for, such as Finish, are printed and then succeed at once.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &scenario{}
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			s.lines = nil
			s.runCommand(t, data)
			return cmp.Or(strings.Join(s.lines, "\n"), "no effect")
		})
	})
}

type scenario struct {
	core *coordinator.Coordinator
	now  time.Time
	// hosts is indexed by rank.
	hosts      []string
	watched    map[string]string
	pending    []coordinator.Request
	linkProbes []coordinator.Request // are not among pending and lines
	lastTaskID uint64
	isStopped  bool
	lines      []string
	// copies is by rank, and describes the newest Save or Presave.
	copies                 []*scenarioCopy
	filledBytes            uint64
	deafHosts              []string
	usesJobHostsAsReplicas bool
}

// scenarioCopy is what a host knows of the second copy of one rank's image.
type scenarioCopy struct {
	host                       string
	sequence, transferredBytes uint64
}

// trackCopies applies a command to the copies of host.
func (s *scenario) trackCopies(host string, command *workerpb.Command) {
	if plan := cmp.Or(command.GetSave().GetPlan(), command.GetPresave().GetPlan()); plan != nil {
		s.copies = nil
		for _, replica := range plan.RankReplicas {
			s.copies = append(s.copies, &scenarioCopy{host: replica, sequence: command.Sequence})
		}
	}
	for rank, replica := range command.GetRedirect().GetReplicas() {
		if !slices.Contains(s.deafHosts, host) {
			s.copies[rank].host, s.copies[rank].sequence = replica, command.Sequence
		}
	}
}

// listPendingCopies advances the copies of host by one tick, at the rate of its Report.TransferredBytes. Each image has 100 MiB.
func (s *scenario) listPendingCopies(t *testing.T, data *datadriven.TestData, host string) (copies []*workerpb.PendingCopy) {
	isListed := func(key, name string) bool { return slices.Contains(getArgument[[]string](t, data, key), name) }
	for rank, state := range s.copies {
		if s.hosts[rank] != host {
			continue
		}
		pending := &workerpb.PendingCopy{Index: uint32(rank), Sequence: state.sequence, SizeBytes: 100 << 20}
		switch tickBytes := uint64(coordinator.TickInterval.Milliseconds()); {
		case isListed("full", state.host):
			pending.Failure = stepfailure.NewForHost(workerpb.Transient, state.host, syscall.ENOSPC)
			pending.Failure.IsReplicaDiskFault = true
		case isListed("dead", state.host):
			pending.Failure = stepfailure.NewForLink(host, state.host, errors.New("no answer"))
		case isListed("transferring", host):
			state.transferredBytes += tickBytes
		}
		if pending.TransferredBytes = state.transferredBytes; !isListed("saved-ranks", fmt.Sprint(rank)) {
			copies = append(copies, pending)
		}
	}
	return copies
}

func getArgument[T string | []string | int](t *testing.T, data *datadriven.TestData, key string) (value T) {
	data.MaybeScanArgs(t, key, &value)
	return value
}

func (s *scenario) runCommand(t *testing.T, data *datadriven.TestData) {
	rank := getArgument[int](t, data, "rank")
	switch data.Cmd {
	case "new":
		s.createCoordinator(t, data)
	case "run":
		s.createCoordinator(t, data)
		for len(s.pending) > 0 {
			s.answerPending(t, data)
		}
		s.lines = []string{"running"}
	case "answer":
		s.answerPending(t, data)
		name := getArgument[string](t, data, "until")
		for name != "" && len(s.pending) > 0 && getRequestName(s.pending[len(s.pending)-1].Message) != name {
			s.answerPending(t, data)
		}
	case "advance":
		s.advanceTime(t, data)
	case "published":
		s.apply(coordinator.PublicationUpdate{Publication: &gangpb.Publication{CheckpointId: uint64(getArgument[int](t, data, "checkpoint"))}})
	case "outage":
		progress := s.core.GetProgress()
		s.lines = []string{fmt.Sprintf("for %v: %v; lost %.1fs", progress.Outage.GetDuration().AsDuration(), progress.Outage.ListHosts(), progress.TimeAccount.OutageSeconds)}
	case "unpaused":
		s.lines = []string{s.core.GetUnpausedTime().String()}
	case "stall":
		progress := s.core.GetProgress()
		s.lines = []string{fmt.Sprintf("for %v; lost %.0fs", progress.StallDuration.AsDuration().Round(time.Second), progress.TimeAccount.StallSeconds)}
	case "exit":
		code := int32(getArgument[int](t, data, "code"))
		s.apply(coordinator.HostReport{Host: s.hosts[rank], Report: &workerpb.Report{Exits: []*workerpb.RankExit{{
			Rank: uint32(rank), Code: code, Abnormal: code != 0, UnexplainedKill: data.HasArg("killed"),
			Description: fmt.Sprintf("ended with code %d", code), Time: timestamppb.New(s.now),
		}}}})
	case "checkpoint":
		request := &gangpb.CheckpointRequest{}
		if data.HasArg("suspend") {
			request.Continuation = gangpb.Continuation_CONTINUATION_SUSPEND
		}
		s.submitTask(coordinator.Task{Checkpoint: request})
	case "migrate":
		request := &gangpb.MigrateRequest{Ranks: []uint32{uint32(rank)}, Destination: getArgument[string](t, data, "to"), IsUrgent: data.HasArg("urgent")}
		s.submitTask(coordinator.Task{Migrate: request})
	case "signal":
		runTime := time.Duration(getArgument[int](t, data, "at")) * time.Second
		number := map[bool]int32{false: 10, true: 9}[data.HasArg("kill")]
		s.apply(coordinator.SignalUpdate{Signals: []*gangpb.JobSignal{{Sequence: 1, Number: number, Incarnation: 1, RunTime: durationpb.New(runTime)}}})
	case "cancel":
		s.apply(coordinator.StopRequest{Result: &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_CANCELED, Reason: "by the user", IsForced: data.HasArg("forced")}})
	default:
		t.Fatalf("unknown command %q", data.Cmd)
	}
}

func (s *scenario) createCoordinator(t *testing.T, data *datadriven.TestData) {
	*s = scenario{now: time.Unix(1_800_000_000, 0), hosts: getArgument[[]string](t, data, "hosts")}
	s.usesJobHostsAsReplicas = data.HasArg("ring")
	job := &gangpb.Job{
		Id: "job", Incarnation: 1, Coordinator: s.hosts[0], Checkpoint: &gangpb.Checkpoint{},
		Spec:      &gangpb.JobSpec{CheckpointInterval: durationpb.New(time.Minute)},
		Addresses: map[string]*gangpb.HostAddress{},
	}
	for _, host := range s.hosts {
		job.Ranks = append(job.Ranks, &gangpb.RankPlacement{Host: host})
		job.Addresses[host] = &gangpb.HostAddress{Control: host}
	}
	if kind := getArgument[string](t, data, "cause"); kind != "" {
		job.Cause = &gangpb.Cause{Kind: gangpb.CauseKind(gangpb.CauseKind_value["CAUSE_KIND_"+strings.ToUpper(kind)])}
	}
	if data.HasArg("stall-timeout") {
		job.Spec.StallTimeout = durationpb.New(time.Duration(getArgument[int](t, data, "stall-timeout")) * time.Second)
		job.Spec.Programs = []*gangpb.Program{{RankCount: uint32(len(s.hosts))}}
	}
	if data.HasArg("signal-limit") {
		job.Cause.SignalRunTime = durationpb.New(time.Duration(getArgument[int](t, data, "signal-limit")) * time.Second)
	}
	if data.HasArg("relaunched") {
		job.Incarnation = 2
	}
	if data.HasArg("restored") {
		job.Incarnation, job.Checkpoint = 2, &gangpb.Checkpoint{Id: 7, Ranks: slices.Repeat([]*gangpb.SavedImage{{}}, len(s.hosts))}
	}
	var effects coordinator.Effects
	s.core, effects = coordinator.New(s.now, job)
	s.perform(effects)
}

func (s *scenario) submitTask(task coordinator.Task) {
	s.lastTaskID++
	task.ID = s.lastTaskID
	s.apply(task)
}

func (s *scenario) advanceTime(t *testing.T, data *datadriven.TestData) {
	duration, err := time.ParseDuration(data.CmdArgs[0].Key)
	if err != nil {
		t.Fatal(err)
	}
	silent, held := getArgument[[]string](t, data, "silent"), getArgument[[]string](t, data, "held")
	overflowing := getArgument[[]string](t, data, "overflowing")
	transferring := getArgument[[]string](t, data, "transferring")
	link := getArgument[[]string](t, data, "unreachable")
	s.deafHosts = getArgument[[]string](t, data, "deaf")
	for range duration / coordinator.TickInterval {
		if s.now = s.now.Add(coordinator.TickInterval); data.HasArg("filling") {
			s.filledBytes += uint64(coordinator.TickInterval.Nanoseconds())
		}
		for host := range s.watched {
			if !slices.Contains(silent, host) {
				report := &workerpb.Report{Held: slices.Contains(held, host), MayOverflowStaging: slices.Contains(overflowing, host)}
				report.PublicationDemand = workerpb.PublicationDemand(workerpb.PublicationDemand_value["PUBLICATION_DEMAND_"+strings.ToUpper(getArgument[string](t, data, "publication"))])
				report.NeedsPrestaging = slices.Contains(getArgument[[]string](t, data, "large"), host)
				report.HasSilentLink, report.HasDelayedCall = data.HasArg("silent-link"), data.HasArg("delayed-call")
				report.IsOutputHeld = data.HasArg("held-output")
				if data.HasArg("waiting") {
					report.Samples = s.listWaitSamples(host, getArgument[[]string](t, data, "waiting"), getArgument[[]string](t, data, "finished"))
				}
				if slices.Contains(getArgument[[]string](t, data, "growing"), host) {
					report.Samples = []*stragglerpb.RankSample{{Rank: uint32(slices.Index(s.hosts, host)), MemoryBytes: uint64(s.now.UnixNano())}}
				}
				if slices.Contains(getArgument[[]string](t, data, "filling"), host) {
					report.Samples = []*stragglerpb.RankSample{{Rank: uint32(slices.Index(s.hosts, host)), MemoryBytes: s.filledBytes}}
				}
				if len(link) > 0 && link[0] == host {
					report.UnreachableHosts = link[1:]
				}
				if slices.Contains(transferring, host) {
					report.TransferredBytes = uint64(s.now.UnixMilli())
				}
				report.PendingCopies = s.listPendingCopies(t, data, host)
				s.apply(coordinator.HostReport{Host: host, Report: report})
			}
		}
		s.apply(coordinator.Tick{FailureTimeout: time.Duration(getArgument[int](t, data, "timeout")) * time.Second})
	}
}

func (s *scenario) listWaitSamples(host string, waiting, finished []string) []*stragglerpb.RankSample {
	sample := &stragglerpb.RankSample{Rank: uint32(slices.Index(s.hosts, host))}
	switch {
	case slices.Contains(waiting, host):
		sample.WaitState = stragglerpb.WaitState_WAIT_STATE_WAITING
	case slices.Contains(finished, host):
		sample.WaitState = stragglerpb.WaitState_WAIT_STATE_FINISHED
	default:
		sample.Epoch, sample.CallCount = 1, s.now.UnixMilli()
	}
	return []*stragglerpb.RankSample{sample}
}

func (s *scenario) answerPending(t *testing.T, data *datadriven.TestData) {
	from, requests := getArgument[string](t, data, "from"), s.pending
	only, except := getArgument[string](t, data, "only"), getArgument[string](t, data, "except")
	s.pending = nil
	for _, request := range requests {
		name := getRequestName(request.Message)
		if from != "" && from != cmp.Or(request.Host, "leader") || only != "" && name != only || name == except {
			s.pending = append(s.pending, request)
			continue
		}
		reply := coordinator.Reply{RequestID: request.ID}
		switch kind := getArgument[string](t, data, "fail"); {
		case data.HasArg("lost"):
			reply.Err = errors.New("connection lost")
		case data.HasArg("refused"):
			reply.Err = fmt.Errorf("%w: the leader's reason", coordinator.ErrRefused)
		case data.HasArg("stale"):
			reply.Err = coordinator.ErrStale
		case data.HasArg("miscounted"):
			reply.Message = &workerpb.Result{Counters: []*vnetpb.StreamCounters{
				{End: &vnetpb.StreamEnd{IsInitiator: true}, HasByteCounts: true, WrittenBytes: 10},
				{End: &vnetpb.StreamEnd{}, Rank: 1, HasByteCounts: true, ConsumedBytes: 4, CapturedBytes: 5},
			}}
		case kind != "":
			failureKind := workerpb.FailureKind(workerpb.FailureKind_value["FAILURE_KIND_"+strings.ToUpper(kind)])
			faultyHost := cmp.Or(getArgument[string](t, data, "faulty"), request.Host)
			failure := stepfailure.NewForHost(failureKind, faultyHost, errors.New(kind+" failure"))
			failure.IsDiskAvoided = data.HasArg("avoided-disk")
			reply.Message = &workerpb.Result{Failure: failure}
		default:
			reply.Message = s.buildSuccess(request)
			if result, isResult := reply.Message.(*workerpb.Result); isResult {
				getBytes := func(key string) uint64 { return uint64(getArgument[int](t, data, key)) << 20 }
				result.Changes = []*workerpb.MemoryChange{{Rank: 1, CopyBytes: getBytes("copy"), OmittedBytes: getBytes("omitted")}}
				result.StoredBytes = getBytes("stored")
				result.BytesPerSecond = float64(getBytes("rate"))
			}
			if plan, isPlan := reply.Message.(*gangpb.CheckpointPlan); isPlan && data.HasArg("no-replacement") {
				clear(plan.Replacements)
			}
		}
		s.apply(reply)
	}
}

func (s *scenario) buildSuccess(request coordinator.Request) proto.Message {
	switch message := request.Message.(type) {
	case *gangpb.PlanCheckpointRequest:
		plan := &gangpb.CheckpointPlan{Delay: durationpb.New(message.Deadline.AsDuration() - message.ExpectedDuration.AsDuration())}
		plan.Addresses = map[string]*gangpb.HostAddress{}
		for _, image := range message.Replacements {
			plan.Replacements = append(plan.Replacements, cmp.Or(image.FormerHost, "other-"+image.ExcludedHosts[len(image.ExcludedHosts)-1]))
		}
		for rank, host := range s.hosts {
			replica := "replica-of-" + host
			if s.usesJobHostsAsReplicas {
				replica = s.hosts[(rank+1)%len(s.hosts)]
			}
			if len(message.CurrentReplicas) > 0 {
				replica = message.CurrentReplicas[rank]
			} else if slices.Contains(message.AvoidHosts, replica) {
				replica = "other-" + replica
			}
			plan.RankReplicas, plan.Addresses[replica] = append(plan.RankReplicas, replica), &gangpb.HostAddress{Control: replica}
		}
		return plan
	case *gangpb.ReserveMigrationRequest:
		return &gangpb.ReserveMigrationResponse{Migration: message.Migration}
	case *workerpb.Command:
		result := &workerpb.Result{}
		if request.Host == s.hosts[0] {
			result.Directory, result.Logs = &gangpb.SavedImage{}, &gangpb.SavedImage{}
		}
		for rank, host := range s.hosts {
			if host != request.Host || s.isStopped {
				continue
			}
			result.Images = append(result.Images, &workerpb.RankImage{Rank: uint32(rank), Image: &gangpb.SavedImage{}})
			if message.GetSave() != nil {
				result.Images[len(result.Images)-1].Image.Holders = []*gangpb.Holder{{Host: host}, {Host: s.copies[rank].host}}
			}
			result.WorkAtRisk = &workerpb.WorkAtRisk{SinceSavedCut: durationpb.New(time.Duration(rank+1) * time.Second)}
		}
		s.isStopped = s.isStopped || message.GetStop() != nil || message.GetFreeze().GetOmitsRanks()
		return result
	default:
		return nil
	}
}

func (s *scenario) apply(event coordinator.Event) {
	s.perform(s.core.Apply(s.now, event))
}

func (s *scenario) perform(effects coordinator.Effects) {
	if effects.Watch != nil {
		s.watched = effects.Watch
	}
	for _, event := range effects.Events {
		s.lines = append(s.lines, "event: "+event.Message)
		if event.Type == gangpb.EventMigrationCompleted && event.Numbers["predicted_cost_seconds"] > 1 {
			s.lines = append(s.lines, fmt.Sprintf("predicted: %.1fs", event.Numbers["predicted_cost_seconds"]))
		}
	}
	for _, completion := range effects.Completions {
		s.lines = append(s.lines, fmt.Sprintf("task %d: %v", completion.TaskID, cmp.Or(completion.Err, errors.New("done"))))
	}
	effects.Requests = slices.DeleteFunc(slices.Clone(effects.Requests), func(request coordinator.Request) bool {
		command, _ := request.Message.(*workerpb.Command)
		if command.GetProbe() == nil || command.Operation != 0 {
			return false
		}
		s.linkProbes = append(s.linkProbes, request)
		return true
	})
	s.lines = append(s.lines, formatRequests(slices.DeleteFunc(slices.Clone(effects.Requests), isHolderCheck))...)
	for _, request := range effects.Requests {
		if command, isCommand := request.Message.(*workerpb.Command); isCommand {
			s.trackCopies(request.Host, command)
		}
		if isAwaited(request.Message) && !isHolderCheck(request) {
			s.pending = append(s.pending, request)
		} else {
			defer s.apply(coordinator.Reply{RequestID: request.ID, Message: s.buildSuccess(request)})
		}
	}
}

// isHolderCheck reports whether request only asks if the replica hosts of a long save are still up. The scripts omit it.
func isHolderCheck(request coordinator.Request) bool {
	plan, _ := request.Message.(*gangpb.PlanCheckpointRequest)
	return len(plan.GetReplacements()) > 0 && len(plan.SlowHosts) == 0 && !slices.ContainsFunc(plan.Replacements, func(image *gangpb.ReplicaReplacement) bool {
		return !slices.Contains(image.ExcludedHosts[len(image.ExcludedHosts)-1:], image.FormerHost)
	})
}

// isAwaited reports whether an operation waits for the answer to message.
func isAwaited(message proto.Message) bool {
	switch request := message.(type) {
	case *workerpb.Command:
		return request.GetFinish() == nil && request.GetRedirect() == nil
	case *gangpb.PlanCheckpointRequest:
		return request.Deadline == nil
	case *gangpb.FinishMigrationRequest:
		return request.Commit
	case *gangpb.CommitCheckpointRequest, *gangpb.ReserveMigrationRequest:
		return true
	default:
		return false
	}
}
