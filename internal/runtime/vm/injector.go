package vm

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
)

// injector builds a batch of system calls that can also receive files, over a datagram socket pair.
//
// A call's result cannot be another call's argument, so descriptor numbers are predicted: the kernel
// assigns the lowest free one. To install a file at a given number, all lower numbers are filled
// with placeholders. Opening it elsewhere and then moving it would release the process's POSIX locks.
type injector struct {
	*ptrace.Batch
	process    *process
	sender     handle
	receiveEnd int // in the process
}

func newInjector(p *process, sender handle, receiveEnd int) *injector {
	return &injector{Batch: new(ptrace.Batch), process: p, sender: sender, receiveEnd: receiveEnd}
}

// flush runs the calls added so far.
func (j *injector) flush() error {
	batch := j.Batch
	j.Batch = new(ptrace.Batch)
	return j.process.run(batch)
}

func (j *injector) addClose(numbers ...int) {
	for _, number := range numbers {
		j.Add("close a descriptor", unix.SYS_CLOSE, uint64(number))
	}
}

// addPlaceholders fills the free descriptor numbers below limit, and returns them.
func (j *injector) addPlaceholders(limit int, isOpen map[int]bool) []int {
	var numbers []int
	for number := range limit {
		if !isOpen[number] {
			j.Add("create a placeholder descriptor", unix.SYS_DUP2, uint64(j.receiveEnd), uint64(number))
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// addFile installs file at the lowest free descriptor number.
func (j *injector) addFile(file handle, closeOnExec bool) error {
	send := func() error {
		return unix.Sendmsg(int(j.sender), nil, unix.UnixRights(int(file)), nil, unix.MSG_DONTWAIT)
	}
	err := send()
	if errors.Is(err, unix.EAGAIN) {
		if err := j.flush(); err != nil {
			return err
		}
		err = send()
	}
	if err != nil {
		return fmt.Errorf("send a file to process %d: %w", j.process.getGuestPID(), err)
	}
	j.addReceive(closeOnExec)
	return nil
}

// addReceive installs the next file that was sent at the lowest free descriptor number.
func (j *injector) addReceive(closeOnExec bool) {
	flags := uint64(unix.MSG_DONTWAIT)
	if closeOnExec {
		flags |= unix.MSG_CMSG_CLOEXEC
	}
	j.AllowSplit()
	j.Add("receive a file", unix.SYS_RECVMSG, uint64(j.receiveEnd), putMessageHeader(j.Batch, unix.UnixRights(0)), flags)
}

// putMessageHeader returns the address of a struct msghdr that has only control data.
func putMessageHeader(batch *ptrace.Batch, control []byte) uint64 {
	return batch.PutWords(0, 0, 0, 0, batch.PutBytes(control), uint64(len(control)), 0)
}

// addExternalFile installs file at number, which must be the lowest free one.
func (j *injector) addExternalFile(file *os.File, number int, statusFlags uint32, closeOnExec bool) error {
	if err := useHandle(file, func(h handle) error { return j.addFile(h, closeOnExec) }); err != nil {
		return err
	}
	if statusFlags&unix.O_PATH == 0 {
		j.addStatusFlags(number, statusFlags)
	}
	return nil
}

func (j *injector) addStatusFlags(number int, flags uint32) {
	j.Add("set status flags", unix.SYS_FCNTL, uint64(number), unix.F_SETFL, uint64(flags))
}

// addSignalOwner selects the receiver of SIGURG and SIGIO. owner is a struct f_owner_ex.
func (j *injector) addSignalOwner(number int, owner uint64, signal uint32) {
	if owner != 0 {
		j.AllowSplit()
		j.Add("set the owner", unix.SYS_FCNTL, uint64(number), unix.F_SETOWN_EX, j.PutWords(owner)).AllowFailure() // It may be a zombie thread.
	}
	if signal != 0 {
		j.Add("set the owner's signal", unix.SYS_FCNTL, uint64(number), unix.F_SETSIG, uint64(signal))
	}
}

// addEpollControl changes an epoll set. The guest must do so itself, because a registration is
// keyed by the descriptor number of the caller.
func (j *injector) addEpollControl(epoll, operation, target int, events uint32, data uint64) {
	j.AllowSplit()
	j.Add("change an epoll set", unix.SYS_EPOLL_CTL, uint64(epoll), uint64(operation), uint64(target), j.PutBytes(encodeEpollEvent(events, data)))
}
