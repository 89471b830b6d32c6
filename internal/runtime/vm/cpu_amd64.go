package vm

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// Registers in the result of executeCPUID.
const (
	eax = iota
	ebx
	ecx
	edx
)

const (
	firstExtendedLeaf = 0x80000000
	hasXGETBV         = 1 << 27 // in ECX of leaf 1
	hardwareFeatures2 = 26      // AT_HWCAP2
)

// featureWord is a CPUID register that announces instructions.
type featureWord struct {
	leaf, subleaf uint32
	register      int
	// ignored holds the bits that no program's code depends on, and that vary with the microcode,
	// the number of CPUs or the firmware's settings.
	ignored uint32
}

var featureWords = []featureWord{
	{leaf: 1, register: ecx, ignored: 1<<3 | 1<<5 | 1<<6 | 1<<7 | 1<<21 | 1<<31}, // MONITOR, VMX, SMX, EST, x2APIC, hypervisor
	{leaf: 1, register: edx, ignored: 1 << 28},                                   // HTT
	{leaf: 7, register: ebx},
	{leaf: 7, register: ecx},
	{leaf: 7, register: edx, ignored: 1<<9 | 1<<10 | 1<<13 | 0x3f<<26}, // controls of speculation
	{leaf: 7, subleaf: 1, register: eax},
	{leaf: 7, subleaf: 1, register: edx},
	{leaf: 0xd, subleaf: 1, register: eax},
	{leaf: firstExtendedLeaf + 1, register: ecx, ignored: 1<<1 | 1<<2}, // CmpLegacy, SVM
	{leaf: firstExtendedLeaf + 1, register: edx},
}

func executeCPUID(leaf, subleaf uint32) (registers [4]uint32)

// readEnabledRegisters returns the low half of XCR0.
func readEnabledRegisters() uint32

// GetCPUClass returns a name that is equal on hosts between which a VM can move. Such hosts have the
// same CPU vendor and instructions, by which libraries have selected their code, and the same XSAVE
// layout. It asks the CPU, because the flags of /proc/cpuinfo change with the kernel.
func GetCPUClass() string { return computeCPUClassOnce() }

var computeCPUClassOnce = sync.OnceValue(func() string {
	identity := executeCPUID(0, 0)
	vendor, _ := binary.Append(nil, binary.LittleEndian, []uint32{identity[ebx], identity[edx], identity[ecx]})
	features, _ := binary.Append(nil, binary.LittleEndian, listCPUFeatures())
	return fmt.Sprintf("amd64-%s-%08x", vendor, uint32(xxh3.Hash(features)))
})

func listCPUFeatures() []uint32 {
	words := make([]uint32, len(featureWords))
	for index, word := range featureWords {
		if maxLeaf := executeCPUID(word.leaf&firstExtendedLeaf, 0)[eax]; word.leaf <= maxLeaf {
			words[index] = executeCPUID(word.leaf, word.subleaf)[word.register] &^ word.ignored
		}
	}
	if executeCPUID(1, 0)[ecx]&hasXGETBV != 0 {
		words = append(words, readEnabledRegisters())
	}
	vector, _ := unix.Auxv() // It fails only outside a normal executable.
	if index := slices.IndexFunc(vector, func(entry [2]uintptr) bool { return entry[0] == hardwareFeatures2 }); index >= 0 {
		words = append(words, uint32(vector[index][1]))
	}
	return words
}
