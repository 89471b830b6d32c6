package guest

import (
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

// untimedProcess holds the counters of an MPI process that writes no timing page, because MPI is linked into it.
type untimedProcess struct {
	reader      *processReader
	slot        slotMeter
	totals      *stragglerpb.RankSample
	sampleTime  time.Time
	streamBytes uint64
}

// SampleUntimed takes the place of Sample for the process hostPID, whose MPI calls the library cannot time.
// streamBytes is the total that the rank's streams have received. It stands for its progress, and must not fall.
func (p *TimingPage) SampleUntimed(hostPID int, streamBytes uint64) *stragglerpb.RankSample {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if p.untimed == nil || p.untimed.reader.pid != hostPID {
		p.endUntimedEpoch()
		p.untimed = &untimedProcess{
			reader: openProcessReader(hostPID, now), slot: newSlotMeter(p.getSlotUsage), sampleTime: now, streamBytes: streamBytes,
			totals: &stragglerpb.RankSample{
				Epoch: rand.Uint64() | 1, GuestPid: uint64(proctree.ReadInnermostPID(hostPID)), DedicatedCpus: p.dedicatedCPUs, IsUntimed: true,
			},
		}
	}
	process := p.untimed
	elapsed := int64(now.Sub(process.sampleTime))
	process.totals.ElapsedNanoseconds += elapsed
	process.totals.CallCount += int64(streamBytes - process.streamBytes)
	process.slot.addUsage(process.totals, process.reader.readUsage(now), elapsed)
	process.sampleTime, process.streamBytes = now, streamBytes
	return proto.CloneOf(process.totals)
}

func (p *TimingPage) endUntimedEpoch() {
	if p.untimed != nil {
		p.untimed.reader.close()
		p.untimed = nil
	}
}
