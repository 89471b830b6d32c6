package coordinator

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/straggler"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// journal/precopy-rounds.md has the measurements behind these values.
const (
	maxPrecopyRoundCount = 8
	// A further round must shorten the blackout by minRoundGain, and by 1/minGainDivisor of it.
	minRoundGain   = 50 * time.Millisecond
	minGainDivisor = 10
	// minProbedBytes is the changing set below which its transfer is not worth predicting.
	minProbedBytes = 4 << 20
	// A probe fills the link for at most maxProbeDuration. It sends 1/probeShareDivisor of the changing set,
	// or up to half of it to reach shortProbeBytes.
	maxProbeDuration  = time.Second
	probeShareDivisor = 20
	shortProbeBytes   = 32 << 20
	// minObservedBlackout is the blackout from which it pays to wait workerpb.ObservationTime, to learn
	// which of the memory that changed since the last cut is still changing.
	minObservedBlackout = 5 * time.Second
	// minFollowedBlackout is the transfer of changing memory from which a last round sends it in the order of its writes.
	minFollowedBlackout = 200 * time.Millisecond
	// defaultSwitchoverOverhead is the blackout without its transfer, until the job has measured its own.
	defaultSwitchoverOverhead = 100 * time.Millisecond
)

// scan is what the source would send if the ranks were frozen at one time.
type scan struct {
	time time.Time
	// copyBytes and omittedBytes are by destination. A round would send the former, and leave the latter
	// to the blackout.
	copyBytes, omittedBytes map[string]uint64
}

func (s *scan) countOmittedBytes() uint64 { return sumBytes(s.omittedBytes) }

func (s *scan) countChangedBytes() uint64 { return sumBytes(s.copyBytes) + sumBytes(s.omittedBytes) }

func sumBytes(byHost map[string]uint64) (total uint64) {
	for _, byteCount := range byHost {
		total += byteCount
	}
	return total
}

// precopy is what a migration has measured before its switchover.
type precopy struct {
	roundCount int
	// newest is the latest scan, and copied the one that the latest round sent.
	newest, copied scan
	firstScanTime  time.Time
	probeReference []byte
	// bytesPerSecond holds the rate of each destination while all receive at once. It is nil before the probe.
	bytesPerSecond map[string]float64
	// followsWrites is set from the start of such a last round.
	followsWrites bool
	// predictedBlackout is 0 until the first round has been reviewed.
	predictedBlackout time.Duration
}

// predictTransfer returns the time until every destination has its bytes of all parts.
func (p *precopy) predictTransfer(parts ...map[string]uint64) time.Duration {
	var seconds float64
	for host, bytesPerSecond := range p.bytesPerSecond {
		var byteCount uint64
		for _, part := range parts {
			byteCount += part[host]
		}
		if bytesPerSecond > 0 {
			seconds = max(seconds, float64(byteCount)/bytesPerSecond)
		}
	}
	return time.Duration(seconds * float64(time.Second))
}

// isGaining reports whether a further round would shorten the blackout: it has enough to send, and either
// the last round got ahead of the ranks, or memory that seemed to keep changing has stopped.
func (p *precopy) isGaining() bool {
	hasShrunk := func(before, after uint64) bool { return after < before-before/minGainDivisor }
	gain := p.predictTransfer(p.newest.copyBytes)
	if p.roundCount >= maxPrecopyRoundCount || gain < max(minRoundGain, p.predictTransfer(p.newest.copyBytes, p.newest.omittedBytes)/minGainDivisor) {
		return false
	}
	return hasShrunk(p.copied.countChangedBytes(), p.newest.countChangedBytes()) ||
		p.newest.time.Sub(p.copied.time) >= workerpb.ObservationTime && hasShrunk(p.copied.countOmittedBytes(), p.newest.countOmittedBytes())
}

func (m *migration) beginPrecopy(c *Coordinator, reservation *gangpb.ReserveMigrationResponse) {
	if remedy := m.task.remedy; remedy != nil && remedy.Kind == straggler.Restart {
		c.restartAsRemedy(*remedy)
		return
	}
	m.destinations = reservation.Migration.ListDestinations()
	maps.Copy(c.job.Addresses, reservation.Addresses)
	c.requireHosts(&m.operation, m.destinations...)
	m.emitForEachRank(c, gangpb.EventMigrationStarted, "is moving", "", map[string]float64{})
	m.beginScan(c)
}

func (m *migration) beginScan(c *Coordinator) {
	m.phase = migrationScanning
	step := &workerpb.Scan{Ranks: m.ranks, IsDirect: m.isDirect()}
	for _, destination := range m.destinations {
		step.DestinationAddresses = append(step.DestinationAddresses, c.job.Addresses[destination].GetControl())
	}
	c.runStep(m, []string{m.source}, transferTimeout, &workerpb.Command{Step: &workerpb.Command_Scan{Scan: step}})
}

// completePrecopyStep follows the steps of the phases before migrationDeferred.
func (m *migration) completePrecopyStep(c *Coordinator, answers results) {
	switch m.phase {
	case migrationScanning:
		m.recordScan(c, answers[0])
		m.planNextRound(c)
	case migrationProbing:
		m.precopy.bytesPerSecond = map[string]float64{}
		for index, host := range m.listDestinationHosts() {
			m.precopy.bytesPerSecond[host] = answers[index].BytesPerSecond
		}
		m.planNextRound(c)
	case migrationPrecopying:
		m.phase = migrationPreloading
		m.receive(c, answers[0])
	case migrationPreloading:
		if m.isDirect() || m.precopy.followsWrites {
			m.phase = migrationDeferred
		} else {
			m.beginScan(c)
		}
	default:
		panic(fmt.Sprintf("%v has no step", m))
	}
}

func (m *migration) recordScan(c *Coordinator, answer *workerpb.Result) {
	p := &m.precopy
	p.newest, p.probeReference = scan{time: c.now, copyBytes: map[string]uint64{}, omittedBytes: map[string]uint64{}}, answer.ProbeReference
	if p.roundCount == 0 {
		p.firstScanTime = c.now
	}
	for _, change := range answer.Changes {
		if position := slices.Index(m.ranks, change.Rank); position >= 0 {
			p.newest.copyBytes[m.destinations[position]] += change.CopyBytes
			p.newest.omittedBytes[m.destinations[position]] += change.OmittedBytes
		}
	}
}

// planNextRound acts on the newest scan. The first round always runs, because it also builds the VMs.
func (m *migration) planNextRound(c *Coordinator) {
	switch p := &m.precopy; {
	case p.roundCount == 0:
		m.beginRound(c)
	case p.bytesPerSecond == nil && p.newest.countChangedBytes() >= minProbedBytes:
		m.beginProbe(c)
	case p.newest.time.Sub(p.firstScanTime) < workerpb.ObservationTime && p.predictTransfer(p.newest.omittedBytes) >= minObservedBlackout:
		m.phase = migrationObserving
	default:
		isFinal := !p.isGaining()
		if err := m.review(c, isFinal); err != nil {
			c.endOperation(m, err)
		} else if p.followsWrites = isFinal && m.shouldFollowWrites(); isFinal && !p.followsWrites {
			m.phase = migrationDeferred
		} else {
			m.beginRound(c)
		}
	}
}

func (m *migration) shouldFollowWrites() bool {
	return !m.task.Migrate.IsUrgent && m.precopy.predictTransfer(m.precopy.newest.omittedBytes) >= minFollowedBlackout
}

func (m *migration) beginRound(c *Coordinator) {
	m.phase, m.precopy.copied = migrationPrecopying, m.precopy.newest
	m.precopy.roundCount++
	step := &workerpb.Precopy{IsUrgent: m.isRoundUrgent(), FollowsWrites: m.precopy.followsWrites}
	if step.FollowsWrites {
		step.AvoidablePause = durationpb.New(m.precopy.predictTransfer(m.precopy.newest.omittedBytes))
	}
	c.runStep(m, []string{m.source}, transferTimeout, &workerpb.Command{Step: &workerpb.Command_Precopy{Precopy: step}})
}

// isRoundUrgent reports whether the current round takes the whole link. What a round that follows the writes leaves unsent stops the job.
func (m *migration) isRoundUrgent() bool { return m.isDirect() || m.precopy.followsWrites }

// beginProbe measures the path of the blackout. A round's own rate would not do: it is paced, it
// passes two disks, and it sends nothing of a rank that rewrites all its memory.
func (m *migration) beginProbe(c *Coordinator) {
	m.phase = migrationProbing
	hosts, changedBytes := m.listDestinationHosts(), m.precopy.newest.countChangedBytes()
	probeBytes := max(changedBytes/probeShareDivisor, min(changedBytes/2, shortProbeBytes))
	step := &workerpb.Probe{
		SourceAddress: c.job.Addresses[m.source].GetControl(), Reference: m.precopy.probeReference,
		MaxBytes: probeBytes / uint64(len(hosts)), MaxDuration: durationpb.New(maxProbeDuration),
	}
	c.runStep(m, hosts, transferTimeout, &workerpb.Command{Step: &workerpb.Command_Probe{Probe: step}})
}

// review predicts the blackout, and lets the policy abort a remedy while that is free. Before a further
// round the prediction is the best case, in which only the omitted memory remains.
func (m *migration) review(c *Coordinator, isFinal bool) error {
	p := &m.precopy
	measured := straggler.MoveMeasurement{ChangedBytes: p.newest.countOmittedBytes(), IsFinal: isFinal}
	transfer := p.predictTransfer(p.newest.omittedBytes)
	if isFinal {
		measured.ChangedBytes, transfer = p.newest.countChangedBytes(), p.predictTransfer(p.newest.copyBytes, p.newest.omittedBytes)
	}
	for _, host := range m.listDestinationHosts() {
		measured.BytesPerSecond += p.bytesPerSecond[host]
	}
	p.predictedBlackout = c.switchoverOverhead + transfer
	measured.PredictedBlackout = p.predictedBlackout
	if m.task.remedy == nil {
		return nil
	}
	return c.mitigator.ReviewMove(c.now, *m.task.remedy, measured)
}

// recordSwitchoverOverhead moves the estimate halfway to a measurement, which an accident may have inflated.
func (c *Coordinator) recordSwitchoverOverhead(measured time.Duration) {
	const maxRatio = 4
	measured = min(max(measured, defaultSwitchoverOverhead/maxRatio), maxRatio*c.switchoverOverhead)
	c.switchoverOverhead = (c.switchoverOverhead + measured) / 2
}
