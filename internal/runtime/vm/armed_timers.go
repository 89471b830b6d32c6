package vm

import (
	"context"
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// timerCheckTimeout bounds the wait for threads that do not stop.
const timerCheckTimeout = 5 * time.Second

// hasArmedTimer is the function for Sandbox.SetTimerCheck. A thread that cannot be asked counts as having a timer,
// so the init asks again later.
func (s *Supervisor) hasArmedTimer(guestTIDs []int) bool {
	ctx, cancel := context.WithTimeout(context.Background(), timerCheckTimeout)
	defer cancel()
	for _, pid := range proctree.ListTree(s.initPID) {
		for _, tid := range proctree.ListThreads(pid) {
			if status, err := procfs.ReadStatus(tid); err != nil || status.IsZombie || !slices.Contains(guestTIDs, status.GuestTID) {
				continue
			}
			var isArmed bool
			err := s.attach(tid, func() error {
				return s.tracer.Do(func() (err error) {
					isArmed, err = s.tracer.HasArmedTimer(ctx, pid, tid)
					return err
				})
			})
			if isArmed || err != nil {
				return true
			}
		}
	}
	return false
}

func (vm *VM) hasArmedTimer(guestTIDs []int) bool {
	vm.freezeMu.Lock()
	defer vm.freezeMu.Unlock()
	if vm.isFrozen.Load() {
		return true
	}
	if vm.config.BeginFreeze != nil {
		vm.config.BeginFreeze()
		defer vm.config.EndFreeze()
	}
	return vm.Supervisor.hasArmedTimer(guestTIDs)
}
