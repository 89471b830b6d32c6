package leader

import "slices"

// RecordCopyState says whether a restore of the managers from an older backup would keep the changes to a job's record.
type RecordCopyState int

// A record without holders counts as copied.
const (
	RecordCopied RecordCopyState = iota
	RecordCopyPending
	// RecordCopyFailed means that each holder is down or cannot write.
	RecordCopyFailed
)

// GetRecordCopyState reports whether a holder has synced the job's record with at least version.
func (c *Core) GetRecordCopyState(jobID string, version uint64) RecordCopyState {
	var holders []string
	if j := c.jobsByID[jobID]; j != nil {
		holders = listRecordHolders(j.saved.GetJob())
	}
	switch {
	case len(holders) == 0 || slices.ContainsFunc(holders, func(name string) bool { return c.hostsByName[name].recordVersions[jobID] >= version }):
		return RecordCopied
	case slices.ContainsFunc(holders, func(name string) bool {
		h := c.hostsByName[name]
		return !h.isDown() && h.failedRecordVersions[jobID] < version
	}):
		return RecordCopyPending
	}
	return RecordCopyFailed
}
