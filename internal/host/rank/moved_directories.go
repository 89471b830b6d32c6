package rank

import (
	"context"
	"path"
	"strings"
	"time"

	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/host/crossroot"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

const (
	// reentryTimeout bounds the delay of a rename, for which a process that the freeze must stop may be waiting.
	reentryTimeout      = 30 * time.Second
	reentryPollInterval = time.Millisecond
)

// FollowRename returns once no process can use a current or open directory that has left its root.
func (g mountGuest) FollowRename(threadID int) {
	r := g.rank
	machine := r.getMachine()
	if machine == nil || len(crossroot.ListSyscalls(r.getSpec())) == 0 || !machine.QueueReentries(r.mount.GetDeviceNumber(), r.findMovedDirectory) {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, reentryTimeout)
	defer cancel()
	go func() {
		defer cancel()
		if err := machine.ApplyReentries(r.ctx); err != nil && r.ctx.Err() == nil {
			r.group.logger.Warn("a renamed directory is repaired only at the next freeze", "rank", r.index, "error", err)
		}
	}()
	// The freeze cannot complete before the renaming thread has its answer.
	_ = retry.Poll(ctx, reentryPollInterval, func() (bool, error) { return machine.IsThreadStopping(threadID), nil })
}

// findMovedDirectory returns "" unless shownPath is that of a directory outside its mount, or below the hidden directory of the roots.
func (r *Rank) findMovedDirectory(inode uint64, shownPath string) string {
	if shownPath != "/" && !strings.Contains(shownPath, "/"+dirformat.RootsDirectory+"/") {
		return ""
	}
	jobPath, err := r.mount.FindPath(r.ctx, inode)
	if err != nil || jobPath == "" {
		return ""
	}
	return dirformat.GetTruePath(path.Clean(r.getSpec().GetWorkingDirectory()), jobPath)
}
