// Package workerpb holds the protocol between a job's coordinator and the hosts of its ranks.
package workerpb

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"
)

// Error implements error, so that a classified failure can travel through ordinary error chains.
func (x *Failure) Error() string { return x.GetMessage() }

// NewFailure returns a failure with the message of cause. A fatal failure has exit code 1.
func NewFailure(kind FailureKind, cause error) *Failure {
	failure := &Failure{Kind: kind, Message: cause.Error(), IsMomentary: IsMomentary(cause)}
	if kind == FailureKind_FAILURE_KIND_FATAL {
		failure.ExitCode = 1
	}
	return failure
}

// NewHostFailure returns a failure that blames host.
func NewHostFailure(kind FailureKind, host string, cause error) *Failure {
	failure := NewFailure(kind, fmt.Errorf("host %s: %w", host, cause))
	failure.Host = host
	return failure
}

// NewLinkFailure returns the transient failure of reporter to reach host.
func NewLinkFailure(reporter, host string, cause error) *Failure {
	failure := NewHostFailure(Transient, host, cause)
	failure.Reporter = reporter
	return failure
}

// ClassifyError returns err's whole message with the other fields of the Failure that it wraps.
// An error that wraps none gets defaultKind.
func ClassifyError(err error, defaultKind FailureKind) *Failure {
	if wrapped, ok := errors.AsType[*Failure](err); ok {
		failure := proto.CloneOf(wrapped)
		failure.Message = err.Error()
		return failure
	}
	return NewFailure(defaultKind, err)
}

// IsMomentary reports whether err wraps a Failure after which an immediate retry is likely to succeed.
func IsMomentary(err error) bool {
	failure, ok := errors.AsType[*Failure](err)
	return ok && failure.IsMomentary
}

// Short names of the failure kinds.
const (
	Transient = FailureKind_FAILURE_KIND_TRANSIENT
	Broken    = FailureKind_FAILURE_KIND_BROKEN
	Fatal     = FailureKind_FAILURE_KIND_FATAL
	Stale     = FailureKind_FAILURE_KIND_STALE
)
