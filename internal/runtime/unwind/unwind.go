// Package unwind reads the call stacks of stopped x86-64 threads, and names their frames.
//
// It follows the call frame information in .eh_frame, so programs need no frame pointers and no debugging
// information. The process controls every byte that is read: each loop and each allocation has a bound.
package unwind

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"io"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

const (
	maxFrameCount   = 128
	maxSegmentCount = 64
	// These are DWARF's numbers of the registers.
	stackPointer, instructionPointer, registerCount = 7, 16, 17
)

// Registers is indexed by DWARF's register numbers.
type Registers [registerCount]uint64

// ConvertRegisters reorders the registers of ptrace.
func ConvertRegisters(r unix.PtraceRegs) Registers {
	return Registers{r.Rax, r.Rdx, r.Rcx, r.Rbx, r.Rsi, r.Rdi, r.Rbp, r.Rsp, r.R8, r.R9, r.R10, r.R11, r.R12, r.R13, r.R14, r.R15, r.Rip}
}

// Frame is one instruction of a call stack: the current one, or a call.
type Frame struct {
	// Mapping is zero if no mapping contains the instruction.
	Mapping procfs.Mapping
	// Address is the instruction's virtual address in the ELF file or, without one, in the process.
	Address uint64
}

// Process is the address space of a stopped process.
type Process struct {
	Memory   io.ReaderAt
	Mappings []procfs.Mapping
}

// ListFrames returns the innermost frame first. It ends at the first frame without call frame information.
func (p Process) ListFrames(registers Registers) (frames []Frame) {
	for isInterrupted := true; len(frames) < maxFrameCount && registers[instructionPointer] != 0; {
		address := registers[instructionPointer]
		if !isInterrupted {
			address-- // A return address may be past the end of the calling function.
		}
		found := p.findModule(address)
		frames = append(frames, Frame{found.mapping, address - found.bias})
		rules, isFound := p.findRules(found.tableAddress, address)
		if !isFound || !p.restoreCaller(&registers, rules) {
			break
		}
		isInterrupted = rules.isSignalFrame
	}
	return frames
}

// module is a loaded ELF file.
type module struct {
	mapping procfs.Mapping
	// bias is what the loader has added to the file's addresses.
	bias uint64
	// tableAddress is that of .eh_frame_hdr, or 0.
	tableAddress uint64
}

func (p Process) findModule(address uint64) module {
	index := slices.IndexFunc(p.Mappings, func(m procfs.Mapping) bool { return m.Start <= address && address < m.End })
	if index < 0 {
		return module{}
	}
	found := module{mapping: p.Mappings[index]}
	for index > 0 && (p.Mappings[index].Offset != 0 || p.Mappings[index].Inode != found.mapping.Inode) {
		index--
	}
	start := p.Mappings[index].Start
	var header elf.Header64
	if !p.readValue(start, &header) || !bytes.HasPrefix(header.Ident[:], []byte(elf.ELFMAG)) {
		return found
	}
	segments := make([]elf.Prog64, min(header.Phnum, maxSegmentCount))
	if !p.readValue(start+header.Phoff, segments) {
		return found
	}
	for _, segment := range segments { // The loadable segments are in address order, and precede the table's.
		switch kind := elf.ProgType(segment.Type); {
		case kind == elf.PT_LOAD && segment.Off == 0:
			found.bias = start - segment.Vaddr
		case kind == elf.PT_GNU_EH_FRAME:
			found.tableAddress = found.bias + segment.Vaddr
		}
	}
	return found
}

func (p Process) readValue(address uint64, value any) bool {
	return binary.Read(io.NewSectionReader(p.Memory, int64(address), int64(binary.Size(value))), binary.LittleEndian, value) == nil
}

// restoreCaller changes registers to those of the calling frame, and reports whether there is one.
func (p Process) restoreCaller(registers *Registers, rules frameRules) bool {
	frameAddress, isKnown := p.computeAddress(registers, rules.frameAddress, 0)
	caller := *registers
	caller[stackPointer], caller[instructionPointer] = frameAddress, 0
	for number, saved := range rules.registers {
		switch saved.kind {
		case savedAtOffset, savedAtExpression:
			address, isComputed := p.computeAddress(registers, saved, frameAddress)
			isKnown = isKnown && isComputed && p.readValue(address, &caller[number])
		case sumOfRegister:
			caller[number], _ = p.computeAddress(registers, saved, frameAddress)
		case unchanged:
		}
	}
	*registers = caller
	return isKnown
}

func (p Process) computeAddress(registers *Registers, r rule, frameAddress uint64) (uint64, bool) {
	switch {
	case r.kind == savedAtOffset:
		return frameAddress + uint64(r.offset), true
	case r.kind == sumOfRegister && r.register < registerCount:
		return registers[r.register] + uint64(r.offset), true
	case r.kind == savedAtExpression:
		return p.evaluateExpression(registers, r.expression)
	}
	return 0, false
}

// evaluateExpression knows the expressions of signal frames and realigned stacks: a register plus an
// offset, and optionally a load.
func (p Process) evaluateExpression(registers *Registers, expression []byte) (uint64, bool) {
	const operationLoad, operationFirstRegister = 0x06, 0x70
	d := &decoder{data: expression}
	number := d.readByte() - operationFirstRegister
	if number >= registerCount {
		return 0, false
	}
	value := registers[number] + uint64(d.readSigned())
	if len(d.data) > 0 && (d.readByte() != operationLoad || !p.readValue(value, &value)) {
		return 0, false
	}
	return value, len(d.data) == 0 && !d.hasFailed
}
