package ptrace

import (
	"context"
	"encoding/binary"
	"errors"

	"golang.org/x/sys/unix"
)

// HasArmedTimer stops thread tid of process pid briefly. It reports whether the process has an alarm, or the
// thread's call has a timeout, such as that of a socket.
func (t *Tracer) HasArmedTimer(ctx context.Context, pid, tid int) (isArmed bool, err error) {
	thread, err := t.Seize(pid, tid)
	if err != nil {
		return false, err
	}
	var vdso VDSO
	defer func() { err = errors.Join(err, thread.Resume(vdso)) }()
	if err := t.WaitForStops(ctx, []*Thread{thread}); err != nil {
		return false, err
	}
	if vdso, err = FindVDSO(tid); err != nil {
		return false, err
	}
	if _, err := thread.Normalize(vdso, Wait{}); err != nil || thread.wait.deadline != 0 {
		return true, err
	}
	// A runtime with its own stacks may have data below the red zone.
	var original, timer unix.Itimerval
	address := thread.registers.Rsp - redZoneSize - uint64(binary.Size(timer))
	if err := thread.readValue(address, &original); err != nil {
		return false, err
	}
	err = thread.RunOne(vdso, "get the alarm", unix.SYS_GETITIMER, uint64(unix.ItimerReal), address)
	err = errors.Join(err, thread.readValue(address, &timer), thread.writeValues(address, original))
	return timer.Value != unix.Timeval{}, err
}
