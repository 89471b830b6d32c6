package manager

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/control/leader"
)

const (
	// commandCopyTimeout bounds the wait for a holder that is up and does not answer.
	commandCopyTimeout      = 30 * time.Second
	commandCopyPollInterval = 5 * time.Millisecond
)

// waitForRecordCopy precedes the confirmation of a command, so that no restore of an older backup undoes a confirmed one.
func (r jobRequest) waitForRecordCopy() error {
	var version uint64
	state, deadline := leader.RecordCopyPending, time.Now().Add(commandCopyTimeout)
	err := retry.Poll(r.ctx, commandCopyPollInterval, func() (bool, error) {
		err := r.execute(r.ctx, func(core *leader.Core) error {
			if record, err := core.GetRecord(r.id); err == nil && version == 0 {
				version = record.GetVersion()
			}
			state = core.GetRecordCopyState(r.id, version)
			return nil
		})
		return state != leader.RecordCopyPending || time.Now().After(deadline), err
	})
	if err != nil || state == leader.RecordCopied {
		return err
	}
	return status.Errorf(codes.FailedPrecondition,
		"the change to job %s is in effect, but no host that stores the job has confirmed it, so a restore of an older backup would undo it until one does", r.id)
}
