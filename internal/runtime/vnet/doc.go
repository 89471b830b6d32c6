// Package vnet gives the ranks of a job TCP/IP addresses that survive checkpoints and moves.
//
// Seccomp sends a guest's socket set-up calls to its Endpoint, which injects a connected kernel
// TCP socket. The agent is not on the data path, and keeps a descriptor of a socket that a guest
// holds only while its connection between two hosts is half-closed.
//
// At a cut, each end of a stream saves its inbound bytes: its receive queue, followed by the part
// of the peer's send queue that has not arrived. Nothing is consumed, so an aborted cut needs no
// undo. A restart or move makes new connections and writes those bytes into them first.
//
// Invariants:
//   - When connect returns, the stream is in the backlog of the peer's listener. No stream is in
//     set-up once all ranks are frozen.
//   - The bytes and the FIN that had arrived at the cut have arrived again when their reader resumes, and
//     are sent when their writer resumes. UCX crashes if a read fails with EAGAIN after a poll
//     (journal/staying-rank-crash.md), and a reset would overtake them.
//   - A failure of the real network never makes a set-up call fail. The call waits, or the job's
//     streams fail.
//   - A guest's connect never runs natively, so an injected socket cannot be disconnected and used
//     in the host's network namespace. Neither can Fast Open reconnect it: see markConnected.
//   - Nor does any other call that could reveal or change that namespace: see isolation.go.
//   - Every request between hosts is authenticated with the job's secret and its incarnation.
//
// Lock order: Endpoint.peekMu, then Endpoint.mu, then monitor.mu, then closeLog.mu. Host.mu and Job.mu are leaves. At most one Endpoint.mu
// is held, and never while waiting for a guest or another host.
package vnet

import "errors"

var (
	// ErrTransient reports a state that cannot be captured now. Retry the cut later.
	ErrTransient = errors.New("network state cannot be captured at this time")
	// ErrTransientState reports a state of a socket that cannot be captured, and that only its guest can end.
	ErrTransientState = errors.New("cannot checkpoint the network")
	// ErrUnsupported reports a socket that can never be captured.
	ErrUnsupported = errors.New("unsupported socket")
	// ErrStreamFailed reports that a stream failed. The incarnation must restart.
	ErrStreamFailed = errors.New("a stream between ranks failed")
)
