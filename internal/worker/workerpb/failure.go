// Package workerpb holds the protocol between a job's coordinator and the hosts of its ranks.
package workerpb

import (
	"errors"
	"fmt"
	"syscall"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
)

// Error implements error, so that a classified failure can travel through ordinary error chains.
func (x *Failure) Error() string { return x.GetMessage() }

// NewFailure returns a failure with the message of cause. A fatal failure has exit code 1. A full disk is
// never fatal, because the job can run on other hosts.
func NewFailure(kind FailureKind, cause error) *Failure {
	failure := &Failure{Kind: kind, Message: cause.Error()}
	if wrapped, ok := errors.AsType[*Failure](cause); ok {
		failure.IsMomentary, failure.Cause = wrapped.IsMomentary, wrapped.Cause
	}
	if errors.Is(cause, syscall.ENOSPC) || errors.Is(cause, syscall.EDQUOT) {
		failure.Cause = &gangpb.Cause{Kind: gangpb.CauseDiskFull}
	}
	switch {
	case kind != Fatal:
	case failure.Cause.GetKind() == gangpb.CauseDiskFull:
		failure.Kind = Broken
	default:
		failure.ExitCode = 1
	}
	return failure
}

// BuildCause returns the cause of the restart or the end that the failure leads to.
func (x *Failure) BuildCause() *gangpb.Cause {
	cause := &gangpb.Cause{}
	switch {
	case x.Cause != nil:
		cause = proto.CloneOf(x.Cause)
	case x.Kind == Fatal:
		cause.Kind = gangpb.CauseCannotRun
	case x.Reporter != "":
		cause.Kind = gangpb.CauseHostUnreachable
	case x.Host != "":
		cause.Kind = gangpb.CauseHostError
	default:
		cause.Kind = gangpb.CauseConnectionLost
	}
	// The host that finds a committed image lost is not at fault.
	if cause.Image == "" {
		cause.Host = x.Host
	}
	return cause
}

// NewHostFailure returns a failure that is attributed to host.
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
