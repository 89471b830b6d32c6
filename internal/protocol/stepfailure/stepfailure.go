// Package stepfailure classifies the errors of a worker's steps, which decides whether the coordinator
// retries the operation, restarts the job or fails it.
package stepfailure

import (
	"errors"
	"fmt"
	"syscall"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// New returns a failure with the message of cause. A fatal failure has exit code 1. A full disk is
// never fatal, because the job can run on other hosts.
func New(kind workerpb.FailureKind, cause error) *workerpb.Failure {
	failure := &workerpb.Failure{Kind: kind, Message: cause.Error()}
	if wrapped, ok := errors.AsType[*workerpb.Failure](cause); ok {
		failure.IsMomentary, failure.Cause = wrapped.IsMomentary, wrapped.Cause
	}
	if errors.Is(cause, syscall.ENOSPC) || errors.Is(cause, syscall.EDQUOT) {
		failure.Cause = &gangpb.Cause{Kind: gangpb.CauseDiskFull}
	}
	switch {
	case kind != workerpb.Fatal:
	case failure.Cause.GetKind() == gangpb.CauseDiskFull:
		failure.Kind = workerpb.Broken
	default:
		failure.ExitCode = 1
	}
	return failure
}

// BuildCause returns the cause of the restart or the end that failure leads to.
func BuildCause(failure *workerpb.Failure) *gangpb.Cause {
	cause := &gangpb.Cause{}
	switch {
	case failure.Cause != nil:
		cause = proto.CloneOf(failure.Cause)
	case failure.Kind == workerpb.Fatal:
		cause.Kind = gangpb.CauseCannotRun
	case failure.Reporter != "":
		cause.Kind = gangpb.CauseHostUnreachable
	case failure.Host != "":
		cause.Kind = gangpb.CauseHostError
	default:
		cause.Kind = gangpb.CauseConnectionLost
	}
	// The host that finds a committed image lost is not at fault.
	if cause.Image == "" {
		cause.Host = failure.Host
	}
	return cause
}

// NewForHost returns a failure that is attributed to host.
func NewForHost(kind workerpb.FailureKind, host string, cause error) *workerpb.Failure {
	failure := New(kind, fmt.Errorf("host %s: %w", host, cause))
	failure.Host = host
	return failure
}

// NewForLink returns the transient failure of reporter to reach host.
func NewForLink(reporter, host string, cause error) *workerpb.Failure {
	failure := NewForHost(workerpb.Transient, host, cause)
	failure.Reporter = reporter
	return failure
}

// Classify returns err's whole message with the other fields of the Failure that it wraps.
// An error that wraps none gets defaultKind.
func Classify(err error, defaultKind workerpb.FailureKind) *workerpb.Failure {
	if wrapped, ok := errors.AsType[*workerpb.Failure](err); ok {
		failure := proto.CloneOf(wrapped)
		failure.Message = err.Error()
		return failure
	}
	return New(defaultKind, err)
}

// IsMomentary reports whether err wraps a Failure after which an immediate retry is likely to succeed.
func IsMomentary(err error) bool {
	failure, ok := errors.AsType[*workerpb.Failure](err)
	return ok && failure.IsMomentary
}
