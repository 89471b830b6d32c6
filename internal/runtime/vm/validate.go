package vm

import (
	"errors"
	"fmt"
	"slices"

	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/hostfile"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// validateState verifies every index and length that a restore relies on.
func validateState(state *vmpb.State) error {
	if len(state.Processes) == 0 || state.Processes[0].Pid < sandbox.MainPID || state.Processes[0].IsZombie {
		return fmt.Errorf("the main process is missing: %w", sparse.ErrInvalidMessage)
	}
	var errs []error
	check := func(isValid bool, format string, value int64) {
		if !isValid {
			errs = append(errs, fmt.Errorf(format+": %w", value, sparse.ErrInvalidMessage))
		}
	}
	checkFile := func(file *vmpb.File) {
		check(file.GetKind() != vmpb.File_KIND_SAVED || file.Inode < uint64(len(state.Inodes)), "inode %d is out of range", int64(file.GetInode()))
	}
	isListed := map[int32]bool{guestInitPID: true}
	for _, p := range state.Processes {
		check(isListed[p.ParentPid] && !isListed[p.Pid], "process %d is repeated or precedes its parent", int64(p.Pid))
		if isListed[p.Pid] = true; p.IsZombie {
			continue
		}
		check(p.SharesMemory && p.ParentPid != guestInitPID || p.Region >= firstProcessRegion && p.Region < firstFileRegion, "region %d is out of range", int64(p.Region))
		check(state.IsPrecopy || isProcessComplete(p), "process %d is incomplete", int64(p.Pid))
		for _, borrowed := range p.BorrowedPages {
			check(borrowed.Region >= firstProcessRegion && borrowed.Region < firstFileRegion && borrowed.Region != p.Region,
				"region %d of borrowed pages is invalid", int64(borrowed.Region))
		}
		checkFile(p.Executable)
		checkFile(p.WorkingDirectory)
		previousEnd, previousNumber := uint64(0), int32(-1)
		for _, mapping := range p.Mappings {
			check(previousEnd <= mapping.Start && mapping.Start < mapping.End && mapping.End <= addressSpaceEnd, "mapping %#x is out of order", int64(mapping.Start))
			previousEnd = mapping.End
			checkFile(mapping.File)
		}
		for _, d := range p.Descriptors {
			check(d.Number > previousNumber && int(d.Description) < len(state.Descriptions), "descriptor %d is invalid", int64(d.Number))
			previousNumber = d.Number
		}
	}
	for _, description := range state.Descriptions {
		checkFile(description.GetFile())
		peer := description.GetUnixSocket().GetPeer()
		check(int(peer) < len(state.Descriptions), "peer %d is out of range", int64(peer))
	}
	for _, file := range state.HostFiles {
		check(file.Id != 0 && len(file.Digest) == len(hostfile.Digest{}), "host file %d is invalid", int64(file.Id))
	}
	for _, link := range state.Links {
		check(int(link.Inode) < len(state.Inodes), "inode %d is out of range", int64(link.Inode))
	}
	return errors.Join(errs...)
}

func isProcessComplete(p *vmpb.Process) bool {
	for _, thread := range p.Threads {
		if len(thread.SignalStack) != signalStackSize || !haveSize(thread.PendingSignals, ptrace.SignalInfoSize) {
			return false
		}
	}
	return len(p.Threads) > 0 && (p.Executable != nil || p.SharesMemory) && p.WorkingDirectory != nil &&
		len(p.SignalActions) == signalCount*signalActionSize && haveSize(p.PendingSignals, ptrace.SignalInfoSize) &&
		haveSize(p.IntervalTimers, timerSettingSize) && haveSize(p.ResourceLimits, resourceLimitSize)
}

func haveSize(records [][]byte, size int) bool {
	return !slices.ContainsFunc(records, func(record []byte) bool { return len(record) != size })
}
