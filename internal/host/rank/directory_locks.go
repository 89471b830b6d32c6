package rank

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/runtime/vnet"
)

// checkExclusiveLock fails the job if call, an flock with LOCK_EX, is on a directory of the job directory.
// Linux keeps such a lock within one VM. The guest library checks the calls of dynamically linked programs.
func (r *Rank) checkExclusiveLock(call vnet.DelegatedCall) {
	threadID, _, arguments := call.GetRequest()
	link := fmt.Sprintf("/proc/%d/fd/%d", threadID, int32(arguments[0]))
	// Without AT_STATX_DONT_SYNC, statx would wait for the file system that this process serves.
	var file, mount unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &file) != nil || file.Mode&unix.S_IFMT != unix.S_IFDIR ||
		unix.Statx(unix.AT_FDCWD, r.getMountPath(), unix.AT_STATX_DONT_SYNC, 0, &mount) != nil ||
		file.Dev_major != mount.Dev_major || file.Dev_minor != mount.Dev_minor {
		call.RunNatively()
		return
	}
	path, _ := os.Readlink(link) // The descriptor may be closed by now.
	// The thread stays blocked, so that it never enters the section that the lock protects.
	r.group.config.OnFailure(stepfailure.New(workerpb.Fatal, fmt.Errorf(
		"rank %d called flock on the directory %s, which cannot exclude the other ranks: lock a file in it instead", r.members[0].rank, path)))
}
