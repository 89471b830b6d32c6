package worker

import (
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/cadence"
	"github.com/gang-cluster/gang/internal/host/worker/sequencer"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// reportInterval is the period of timing samples and heartbeats.
const reportInterval = 100 * time.Millisecond

// samplingTimeout is how long a report waits for its samples. Reading /proc and cgroup files can
// wait for seconds on kernel locks while many VMs start or stop, and the host must not fall silent.
const samplingTimeout = 400 * time.Millisecond

// Watch implements workerpb.WorkerServer. It sends empty reports while the previous incarnation is
// still being killed, because the host is alive.
func (h *Host) Watch(target *gangpb.JobIncarnation, stream grpc.ServerStreamingServer[workerpb.Report]) error {
	for {
		j, isAssigned, changed := h.findOrCreateJob(target)
		report := &workerpb.Report{}
		var reportDue <-chan struct{}
		if j != nil {
			report, reportDue, changed = j.buildReport(), j.reportDue, nil
		}
		if j != nil || isAssigned {
			if err := stream.Send(report); err != nil {
				return err
			}
		}
		select {
		case <-stream.Context().Done():
			return status.Error(codes.Canceled, "the coordinator stopped watching")
		case <-cadence.After(reportInterval):
		case <-reportDue:
		case <-changed:
		}
	}
}

// sampleRanks returns a report that has only the values whose reading can block.
func (j *job) sampleRanks() *workerpb.Report {
	report := &workerpb.Report{TransferredBytes: j.config.Store.GetTransferredBytes(j.id)}
	// A batch job has no mitigation, and the signals list every batch job of the host, which would be quadratic.
	if !j.isBatch() {
		report.Signals = j.config.Zones.GetSignals()
	}
	for _, m := range j.listMembers() {
		report.Samples = append(report.Samples, m.ListSamples()...)
	}
	return report
}

// LinkObserver is a Group that knows workerpb.Report.HasSilentLink.
type LinkObserver interface{ HasSilentLink() bool }

func (j *job) buildReport() *workerpb.Report {
	sampled, _ := j.sampling.Run(samplingTimeout, j.sampleRanks)
	report := &workerpb.Report{Signals: sampled.GetSignals(), Samples: sampled.GetSamples(), TransferredBytes: sampled.GetTransferredBytes()}
	report.PendingCopies = j.replicas.Load().listPendingCopies()
	for _, m := range j.listMembers() {
		if exit := m.GetExit(); exit != nil && !m.withholdsExit(exit) {
			report.Exits = append(report.Exits, exit)
		}
	}
	j.mu.Lock()
	group, shared := j.group, j.shared
	report.Failure = j.failure
	j.sequencer.RecordWatch(time.Now())
	if workAtRisk, remaining, hasRanks := j.sequencer.GetWorkAtRisk(time.Now()); hasRanks {
		report.Held, report.WorkAtRisk = remaining <= 0, durationpb.New(workAtRisk)
	}
	j.mu.Unlock()
	if shared != nil {
		report.PublicationDemand = publicationDemands[shared.files.GetPublicationDemand()]
		report.IsOutputHeld, report.HasDelayedCall = shared.log.IsCommitAwaited(), shared.calls.hasDelayedCall()
	}
	if group != nil {
		peers := group.ListUnreachableHosts()
		j.apply(func(now time.Time) sequencer.Effects { return j.sequencer.SetLacksPeer(now, len(peers) > 0) })
		report.UnreachableHosts = append(peers, j.volumeLinks.listUnreachableHosts()...)
		if observer, ok := group.(LinkObserver); ok {
			report.HasSilentLink = observer.HasSilentLink()
		}
		report.MayOverflowStaging = group.GetStagingMemory().mayOverflow()
		report.NeedsPrestaging = len(j.listPrestagedMembers()) > 0
	}
	return report
}
