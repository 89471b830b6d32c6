package sequencer

import (
	"errors"
	"fmt"

	"github.com/gang-cluster/gang/internal/protocol/guard"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// Kind is one piece of work that a host executes without a further decision.
type Kind int

// The kinds of actions. A command is a fixed list of them.
const (
	// OpenShared loads the job directory, the logs and the PMI state.
	OpenShared Kind = iota
	// PrepareRanks reserves slots and loads the checkpoint.
	PrepareRanks
	// StartRanks launches new ranks, and connects the streams of the others.
	StartRanks
	// FreezeRanks and ResumeRanks apply to all ranks that are placed on the host.
	FreezeRanks
	ResumeRanks
	// DeliverSignals gives each rank those of Action.Signals that it lacks.
	DeliverSignals
	// BeginCapture, FinishCapture and EndCapture call the ranks' methods of these names.
	BeginCapture
	FinishCapture
	EndCapture
	// SaveImages writes and replicates the snapshots that FinishCapture gave to a cut.
	SaveImages
	// ScanMemory selects the pages of a pre-copy round or a presave. CopyMemory or PresaveImages sends them.
	ScanMemory
	CopyMemory
	PresaveImages
	// ObserveMemory lets time pass between two scans.
	ObserveMemory
	// ProbeSource measures the link from a migration's source.
	ProbeSource
	// PreloadRanks loads a pre-copy round on its destination, and LoadRanks the final images.
	PreloadRanks
	LoadRanks
	// PlaceRanks makes arriving ranks members, and removes departing ones.
	PlaceRanks
	// TerminateRanks sends SIGTERM, AwaitExits waits for the grace period, and KillRanks ends the ranks.
	TerminateRanks
	AwaitExits
	KillRanks
	// ReleaseOperation frees what an operation that is over still holds.
	ReleaseOperation
)

// access is what an action needs for itself while it runs.
type access int

const (
	// usesOwnState actions overlap anything, because they use only their operation's snapshots and VMs.
	usesOwnState access = 0
	// usesRanks actions run only for the operation that owns the host's ranks.
	usesRanks access = 1 << 0
	// usesFreezer actions freeze, resume, signal or kill ranks. They never overlap each other or the hold's.
	usesFreezer access = 1 << 1
)

var kinds = [...]struct {
	name   string
	access access
}{
	OpenShared:       {"OpenShared", usesRanks},
	PrepareRanks:     {"PrepareRanks", usesRanks},
	StartRanks:       {"StartRanks", usesRanks},
	FreezeRanks:      {"FreezeRanks", usesRanks | usesFreezer},
	ResumeRanks:      {"ResumeRanks", usesRanks | usesFreezer},
	DeliverSignals:   {"DeliverSignals", usesFreezer},
	BeginCapture:     {"BeginCapture", usesRanks},
	FinishCapture:    {"FinishCapture", usesRanks},
	EndCapture:       {"EndCapture", usesRanks},
	SaveImages:       {"SaveImages", usesOwnState},
	ScanMemory:       {"ScanMemory", usesRanks},
	CopyMemory:       {"CopyMemory", usesOwnState},
	PresaveImages:    {"PresaveImages", usesOwnState},
	ObserveMemory:    {"ObserveMemory", usesOwnState},
	ProbeSource:      {"ProbeSource", usesOwnState},
	PreloadRanks:     {"PreloadRanks", usesOwnState},
	LoadRanks:        {"LoadRanks", usesRanks},
	PlaceRanks:       {"PlaceRanks", usesRanks},
	TerminateRanks:   {"TerminateRanks", usesRanks},
	AwaitExits:       {"AwaitExits", usesRanks},
	KillRanks:        {"KillRanks", usesRanks | usesFreezer},
	ReleaseOperation: {"ReleaseOperation", usesOwnState},
}

func (k Kind) String() string { return kinds[k].name }

func (k Kind) requires(required access) bool { return kinds[k].access&required != 0 }

// Action is work that the caller executes, and then passes to Sequencer.Complete.
type Action struct {
	Kind Kind
	// Operation is 0 for the hold and for signals.
	Operation uint64
	// Step is the command that the action is a part of. It is nil for the hold and for the release of
	// an operation, which Effects.Interrupted does not apply to.
	Step *Step
	// Signals are the job's signals that are due, for DeliverSignals.
	Signals guard.Signals
	// IsHeld says that the hold has frozen the ranks, for DeliverSignals.
	IsHeld bool
	// IsAlone says that no other operation held state on this host when the action began.
	IsAlone bool
	// IsBackground says that the operation does not own the ranks, so that none waits for the action.
	IsBackground bool
	// IsCommitted says that the operation is the newest cut that has committed, for ReleaseOperation.
	IsCommitted bool

	task *task
}

func (a *Action) String() string { return fmt.Sprintf("%v of operation %d", a.Kind, a.Operation) }

// Step is one command on its way through the host.
type Step struct {
	Command *workerpb.Command
	// Result is filled in by the step's actions.
	Result *workerpb.Result
	// Err is set when Effects.Answered lists the step.
	Err error
}

// listActions returns the actions of command, in their order.
func listActions(command *workerpb.Command) ([]Kind, error) {
	switch step := command.Step.(type) {
	case *workerpb.Command_OpenShared:
		return []Kind{OpenShared}, nil
	case *workerpb.Command_Prepare:
		return []Kind{FreezeRanks, PrepareRanks}, nil
	case *workerpb.Command_Start:
		return []Kind{StartRanks, EndCapture, ResumeRanks, DeliverSignals}, nil
	case *workerpb.Command_Freeze:
		return []Kind{FreezeRanks, BeginCapture}, nil
	case *workerpb.Command_Capture:
		return []Kind{FinishCapture}, nil
	case *workerpb.Command_Resume:
		return []Kind{EndCapture, ResumeRanks, DeliverSignals}, nil
	case *workerpb.Command_Save:
		return []Kind{SaveImages}, nil
	case *workerpb.Command_Presave:
		return []Kind{ScanMemory, ObserveMemory, ScanMemory, PresaveImages}, nil
	case *workerpb.Command_Scan:
		return []Kind{ScanMemory}, nil
	case *workerpb.Command_Probe:
		return []Kind{ProbeSource}, nil
	case *workerpb.Command_Precopy:
		return []Kind{CopyMemory}, nil
	case *workerpb.Command_Receive:
		if step.Receive.Final {
			return []Kind{FreezeRanks, LoadRanks}, nil
		}
		return []Kind{PreloadRanks}, nil
	case *workerpb.Command_Place:
		return []Kind{PlaceRanks}, nil
	case *workerpb.Command_Stop:
		if step.Stop.GracePeriod.AsDuration() > 0 {
			return []Kind{TerminateRanks, AwaitExits, KillRanks}, nil
		}
		return []Kind{KillRanks}, nil
	default:
		return nil, errors.New("the command has no step that this release knows")
	}
}
