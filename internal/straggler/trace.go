package straggler

import "github.com/gang-cluster/gang/internal/straggler/stragglerpb"

// SetTrace passes the placement and every further input of the detector to record.
func (m *Mitigator) SetTrace(record func(*stragglerpb.TraceRecord)) {
	m.trace = record
	m.tracePlacement()
}

func (m *Mitigator) tracePlacement() {
	if m.trace == nil {
		return
	}
	record := &stragglerpb.TraceRecord{}
	for index := range m.detector.ranks {
		record.Placement = append(record.Placement, m.detector.ranks[index].host)
	}
	m.trace(record)
}
