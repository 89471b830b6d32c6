package coordinator

import (
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/straggler"
	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

// minRepeatedRoundTime is the duration of a pre-copy round from which another one is worth its cost.
const minRepeatedRoundTime = time.Second

// precopy is what a migration has measured of its rounds.
type precopy struct {
	roundStartTime        time.Time
	previousRoundDuration time.Duration
}

func (m *migration) beginPrecopy(c *Coordinator, reservation *gangpb.ReserveMigrationResponse) {
	m.destinations = slices.Repeat([]string{reservation.Destination}, len(m.ranks))
	c.job.Addresses[reservation.Destination] = reservation.Address
	c.requireHosts(&m.operation, m.destinations...)
	if m.task.remedy != nil {
		c.mitigator.NoteCopyStart(c.now)
	}
	m.emitForEachRank(c, gangpb.EventMigrationStarted, "is moving", "", map[string]float64{})
	m.precopy.previousRoundDuration = transferTimeout
	m.beginPrecopyRound(c)
}

func (m *migration) beginPrecopyRound(c *Coordinator) {
	m.phase, m.precopy.roundStartTime = migrationPrecopying, c.now
	step := &workerpb.Precopy{Ranks: m.ranks}
	for _, destination := range m.destinations {
		step.DestinationAddresses = append(step.DestinationAddresses, c.job.Addresses[destination].GetControl())
	}
	c.runStep(m, []string{m.source}, transferTimeout, &workerpb.Command{Step: &workerpb.Command_Precopy{Precopy: step}})
}

// finishPrecopyRound repeats the round while that converges: as long as a round is slow, but takes at
// most half as long as the previous one.
func (m *migration) finishPrecopyRound(c *Coordinator) {
	switch duration := c.now.Sub(m.precopy.roundStartTime); {
	case duration >= minRepeatedRoundTime && duration <= m.precopy.previousRoundDuration/2:
		m.precopy.previousRoundDuration = duration
		m.beginPrecopyRound(c)
	case m.task.remedy != nil && c.mitigator.HasNoiseEnded():
		c.endOperation(m, straggler.ErrNoiseEnded)
	default:
		m.phase = migrationDeferred
	}
}
