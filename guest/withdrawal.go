package guest

import (
	"os"
	"unsafe"
)

// WithdrawTimings marks the timing page at path as unused, as MPI_Finalize does. It is for a guest that has seen
// a rank end in any other way. A failure only leaves the rank's last timings visible.
func WithdrawTimings(path string) {
	if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
		var page pageLayout
		_, _ = file.WriteAt(make([]byte, unsafe.Sizeof(page.GuestPID)), int64(unsafe.Offsetof(page.GuestPID)))
		_ = file.Close()
	}
}
