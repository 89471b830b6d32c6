package sandbox

import (
	"time"

	"github.com/gang-cluster/gang/internal/base/proctree"
)

// reapTimeout is how long processes that have exited may take to close their files.
const reapTimeout = 5 * time.Second

// waitForInit returns once the init is reaped, or once all processes have been closing files for reapTimeout. The close of a
// file on a stalled FUSE mount cannot be interrupted. By then a process has released its memory and runs no more code.
func (s *Sandbox) waitForInit() {
	reaped := make(chan struct{})
	go func() {
		defer close(reaped)
		_, _ = s.init.Wait() // The status of the init itself has no meaning.
	}()
	ticker := time.NewTicker(reapTimeout / 2)
	defer ticker.Stop()
	for wasClosing := false; ; {
		select {
		case <-reaped:
			return
		case <-ticker.C:
		}
		isClosing := hasOnlyExitingThreads(s.init.Pid)
		if wasClosing && isClosing {
			return
		}
		wasClosing = isClosing
	}
}

// hasOnlyExitingThreads reports whether each thread of pid and its descendants has given up its descriptor table,
// which in an exit follows the release of its memory.
func hasOnlyExitingThreads(pid int) bool {
	for _, process := range proctree.ListTree(pid) {
		for _, tid := range proctree.ListThreads(process) {
			if size, isListed := readStatusFields(tid)["FDSize"]; isListed && size != "0" {
				return false
			}
		}
	}
	return true
}
