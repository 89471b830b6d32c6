package guest

import (
	"os"
	"unsafe"
)

// WithdrawTimings marks the timing page at path as unused, as MPI_Finalize does. It is for a guest that has seen
// a task end in any other way. The slot's other tasks publish their counters again with their next call. A failure
// only leaves the rank's last timings visible.
func WithdrawTimings(path string) {
	if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
		var page pageLayout
		_, _ = file.WriteAt(make([]byte, unsafe.Sizeof(page.GuestPID)), int64(unsafe.Offsetof(page.GuestPID)))
		_, _ = file.WriteAt(make([]byte, unsafe.Sizeof(page.TaskOwners)), int64(unsafe.Offsetof(page.TaskOwners)))
		_ = file.Close()
	}
}
