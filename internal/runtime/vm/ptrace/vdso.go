package ptrace

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// VDSO is the address range of a process's vDSO.
type VDSO struct{ Start, End uint64 }

// FindVDSO returns the vDSO that the auxiliary vector of a stopped thread names.
func FindVDSO(tid int) (VDSO, error) {
	image, err := ReadVDSOImage()
	if err != nil {
		return VDSO{}, err
	}
	vector, err := procfs.ReadFile(tid, "auxv")
	if err != nil {
		return VDSO{}, err
	}
	field := findVDSOField([]byte(vector))
	if field == nil {
		return VDSO{}, fmt.Errorf("thread %d has no vDSO", tid)
	}
	start := binary.NativeEndian.Uint64(field)
	return VDSO{Start: start, End: start + uint64(len(image))}, nil
}

// SetVDSOAddress changes the address of the vDSO in an auxiliary vector that has one.
func SetVDSOAddress(vector []byte, address uint64) {
	if field := findVDSOField(vector); field != nil {
		binary.NativeEndian.PutUint64(field, address)
	}
}

// findVDSOField returns the value of AT_SYSINFO_EHDR in an auxiliary vector, or nil.
func findVDSOField(vector []byte) []byte {
	const vdsoAddressKey, entrySize = 33, 16
	for ; len(vector) >= entrySize; vector = vector[entrySize:] {
		if binary.NativeEndian.Uint64(vector) == vdsoAddressKey {
			return vector[entrySize/2 : entrySize]
		}
	}
	return nil
}

// ReadVDSOImage returns the contents of the vDSO, which are the same in all processes of a host.
var ReadVDSOImage = sync.OnceValues(func() ([]byte, error) {
	self := Thread{TID: os.Getpid()}
	mappings, err := procfs.ReadMappings(self.TID)
	if err != nil {
		return nil, err
	}
	for _, mapping := range mappings {
		if mapping.Path == "[vdso]" {
			image := make([]byte, mapping.End-mapping.Start)
			return image, self.readMemory(mapping.Start, image)
		}
	}
	return nil, errors.New("the kernel provides no vDSO")
})

func (v VDSO) findSyscallInstruction() (uint64, error) {
	image, err := ReadVDSOImage()
	if err != nil {
		return 0, err
	}
	offset := bytes.Index(image, syscallInstruction)
	if offset < 0 {
		return 0, errors.New("the vDSO has no system call instruction")
	}
	return v.Start + uint64(offset), nil
}

func (v VDSO) getTrampolineAddress() uint64 { return v.Start + uint64(getHostTrampolineOffset()) }

var getHostTrampolineOffset = sync.OnceValue(func() int {
	image, _ := ReadVDSOImage() // FindVDSO has reported an error.
	return findTrampolineOffset(image)
})

func (v VDSO) getTrampolineEntry(entry trampolineEntry) uint64 {
	return v.getTrampolineAddress() + uint64(entry)
}

// findTrampolineEntry returns the entry whose system call begins or ends at address.
func (v VDSO) findTrampolineEntry(address uint64) (trampolineEntry, bool) {
	for _, entry := range []trampolineEntry{messageEntry, wideEntry, narrowEntry} {
		if start := v.getTrampolineEntry(entry); address == start || address == start+uint64(len(syscallInstruction)) {
			return entry, true
		}
	}
	return 0, false
}

func (v VDSO) containsFunction(address uint64) bool {
	return v.Start <= address && address < v.getTrampolineAddress()
}

// InstallTrampoline writes the code that continues interrupted system calls into the process's
// copy of the vDSO. A restored process needs it in case a signal handler returns into it.
func (t *Thread) InstallTrampoline(vdso VDSO) error {
	patches := listHostTrampolinePatches()
	last := patches[len(patches)-1]
	current := make([]byte, len(last.data))
	if t.readMemory(vdso.Start+uint64(last.offset), current) == nil && bytes.Equal(current, last.data) {
		return nil
	}
	for _, patch := range patches {
		if _, err := unix.PtracePokeText(t.TID, uintptr(vdso.Start)+uintptr(patch.offset), patch.data); err != nil {
			return fmt.Errorf("write the trampoline of thread %d: %w", t.TID, err)
		}
	}
	return nil
}

var listHostTrampolinePatches = sync.OnceValue(func() []imagePatch {
	image, _ := ReadVDSOImage() // FindVDSO has reported an error.
	return listTrampolinePatches(image)
})
