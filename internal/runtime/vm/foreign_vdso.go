package vm

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

// A process holds pointers into its vDSO, whose code fits only the data pages of one kernel build.
// Under another kernel, the saved vDSO becomes anonymous memory whose functions jump to this
// host's vDSO, and its data pages become zeros. Later snapshots save both like any other memory.
// See journal/kernel-upgrades.md.

const vdsoName = "[vdso]"

// forwarder is the code that takes the place of a process's saved vDSO.
type forwarder struct {
	address uint64
	code    []byte
}

// listHostKernelMappings returns the vDSO and its data pages, in address order. Their distances are
// the same in every process.
var listHostKernelMappings = sync.OnceValues(func() ([]procfs.Mapping, error) {
	mappings, err := procfs.ReadMappings(os.Getpid())
	return slices.DeleteFunc(mappings, func(mapping procfs.Mapping) bool { return !isKernelMapping(mapping) }), err
})

// adaptToHostVDSO changes the mappings of state if it comes from another kernel, and returns the
// forwarders by guest PID.
func adaptToHostVDSO(state *vmpb.State) (map[int32]forwarder, error) {
	if own, err := ptrace.ReadVDSOImage(); err != nil || bytes.Equal(own, state.Vdso) {
		return nil, err
	}
	forwarders := map[int32]forwarder{}
	for _, p := range state.Processes {
		saved := convertKernelMappings(p)
		if saved == nil {
			continue // It is a zombie, or a precopy caught it in execve.
		}
		target, err := addHostKernelMappings(p, saved.Start)
		if err != nil {
			return nil, err
		}
		code, err := ptrace.BuildForwardingImage(state.Vdso, target)
		if err == nil && uint64(len(code)) != saved.End-saved.Start {
			err = fmt.Errorf("the saved vDSO has %d bytes, and its mapping %d", len(code), saved.End-saved.Start)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %w", err, ErrIncompatibleHost)
		}
		ptrace.SetVDSOAddress(p.AuxiliaryVector, target)
		forwarders[p.Pid] = forwarder{address: saved.Start, code: code}
	}
	return forwarders, nil
}

// convertKernelMappings makes the kernel's mappings anonymous, and returns the one that was the vDSO.
func convertKernelMappings(p *vmpb.Process) (vdso *vmpb.Mapping) {
	for _, mapping := range p.Mappings {
		if mapping.KernelName == vdsoName {
			vdso = mapping
		}
		mapping.KernelName = ""
	}
	return vdso
}

// addHostKernelMappings gives p this host's kernel mappings below limit, and returns the vDSO's address.
func addHostKernelMappings(p *vmpb.Process, limit uint64) (vdsoAddress uint64, err error) {
	own, err := listHostKernelMappings()
	if err != nil {
		return 0, err
	}
	start, found := findFreeRange(p.Mappings, limit, own[len(own)-1].End-own[0].Start)
	if !found {
		return 0, fmt.Errorf("process %d has no room for a vDSO below %#x: %w", p.Pid, limit, ErrIncompatibleHost)
	}
	for _, mapping := range own {
		moved := &vmpb.Mapping{
			Start: start + mapping.Start - own[0].Start, End: start + mapping.End - own[0].Start,
			Protection: mapping.Protection, KernelName: mapping.Path,
		}
		if p.Mappings = append(p.Mappings, moved); mapping.Path == vdsoName {
			vdsoAddress = moved.Start
		}
	}
	slices.SortFunc(p.Mappings, func(a, b *vmpb.Mapping) int { return cmp.Compare(a.Start, b.Start) })
	return vdsoAddress, nil
}

// findFreeRange returns the highest unmapped range of size bytes below limit into which no stack grows.
func findFreeRange(mappings []*vmpb.Mapping, limit, size uint64) (start uint64, found bool) {
	for index, above := range slices.Backward(mappings) {
		gapStart := uint64(reservedRangeEnd)
		if index > 0 {
			gapStart = max(gapStart, mappings[index-1].End)
		}
		if above.Start <= limit && above.Start >= gapStart+size && !slices.Contains(above.Flags, flagGrowsDown) {
			return above.Start - size, true
		}
	}
	return 0, false
}

// install writes the code into the process pid. It does nothing for the zero value.
func (f forwarder) install(pid int) error {
	if f.code == nil {
		return nil
	}
	// Unlike process_vm_writev, this file ignores page protections.
	memory, err := os.OpenFile(procfs.FormatPath(pid, "mem"), unix.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = memory.WriteAt(f.code, int64(f.address))
	return errors.Join(err, memory.Close())
}
