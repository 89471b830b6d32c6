package coordinator

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// Whether a move of large ranks can end before its noise does depends on the links. Saves are paced, and a noisy host has
// too little CPU time for a probe, so links between the job's hosts are measured in advance.
const (
	linkProbeBytes    = 64 << 20
	linkProbeDuration = 500 * time.Millisecond
	// A slow result may be that of one link or one busy host, so it is repeated with other hosts, at intervals that double.
	linkProbeInterval, maxLinkProbeInterval = 5 * time.Second, time.Hour
	// The interval stays the same for up to maxPromptProbeCount probes, until one has had a result.
	maxPromptProbeCount = 24
)

type linkProbes struct {
	count, doublingCount int
	hasResult            bool
	nextTime             time.Time
}

// probeLink measures a link if the mitigator lacks its rate. A failure only leaves that unknown.
func (c *Coordinator) probeLink() {
	p := &c.linkProbes
	if c.now.Before(p.nextTime) || c.migration != nil || c.getPause() != noPause || !c.mitigator.NeedsLinkRate() {
		return
	}
	hosts := slices.DeleteFunc(c.listHosts(), c.mitigator.HasEpisode)
	if len(hosts) < 2 {
		return
	}
	source, reader := hosts[2*p.count%len(hosts)], hosts[(2*p.count+1)%len(hosts)]
	p.count, p.nextTime = p.count+1, c.now.Add(retry.ComputeBackoff(linkProbeInterval, p.doublingCount, maxLinkProbeInterval))
	if p.hasResult || p.count >= maxPromptProbeCount {
		p.doublingCount++
	}
	sendProbe := func(host string, step *workerpb.Probe, handleResult func(*workerpb.Result)) {
		c.broadcast([]string{host}, 0, &workerpb.Command{Step: &workerpb.Command_Probe{Probe: step}}, func(answers results, failure *workerpb.Failure) {
			if failure == nil {
				handleResult(answers[0])
			}
		})
	}
	sendProbe(source, &workerpb.Probe{MaxDuration: durationpb.New(linkProbeInterval)}, func(served *workerpb.Result) {
		step := &workerpb.Probe{
			SourceAddress: c.job.Addresses[source].GetControl(), Reference: served.ProbeReference,
			MaxBytes: linkProbeBytes, MaxDuration: durationpb.New(linkProbeDuration),
		}
		sendProbe(reader, step, func(measured *workerpb.Result) {
			if measured.BytesPerSecond > 0 && !c.mitigator.HasEpisode(source) && !c.mitigator.HasEpisode(reader) {
				p.hasResult = true
				c.mitigator.RecordLinkRate(measured.BytesPerSecond)
			}
		})
	})
}
