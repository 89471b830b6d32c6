package gangpb

import "fmt"

// IsBatch reports whether the job is one rank in the commodity zone. It takes a checkpoint only on demand, and is never held.
func (x *JobSpec) IsBatch() bool { return x.GetKind() == JobKind_JOB_KIND_BATCH }

// IsPinned reports whether the job is a batch job that runs on its host only.
func (x *JobSpec) IsPinned() bool { return x.GetHost() != "" && !x.GetMayLeaveHost() }

// RestartsAfterFault is false for a batch job that fails with its host.
func (x *JobSpec) RestartsAfterFault() bool { return !x.IsBatch() || x.GetRequeues() }

// HasStdin reports whether rank 0 has its standard input in the job's log. That of a batch job is the uploaded one, or empty.
func (x *JobSpec) HasStdin() bool { return x.GetForwardStdin() || x.IsBatch() }

// FormatRank returns how a message names a rank.
func (x *JobSpec) FormatRank(rank uint32) string {
	if x.IsBatch() {
		return "the command"
	}
	return fmt.Sprint("rank ", rank)
}
