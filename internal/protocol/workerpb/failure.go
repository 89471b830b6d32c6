// Package workerpb holds the protocol between a job's coordinator and the hosts of its ranks.
package workerpb

// Error implements error, so that a classified failure can travel through ordinary error chains.
func (x *Failure) Error() string { return x.GetMessage() }

// Short names of the failure kinds.
const (
	Transient = FailureKind_FAILURE_KIND_TRANSIENT
	Broken    = FailureKind_FAILURE_KIND_BROKEN
	Fatal     = FailureKind_FAILURE_KIND_FATAL
	Stale     = FailureKind_FAILURE_KIND_STALE
)
