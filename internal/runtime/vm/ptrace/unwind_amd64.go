package ptrace

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"slices"
	"unsafe"
)

// pthread_cancel and backtraces unwind the stack of a thread that waits in the trampoline. Unwinders find a
// function through the search table of the vDSO, which cannot grow. So the table's last entry is pointed to a
// copy of its FDE (frame description entry) that extends over the trampoline.

// The DWARF call frame instructions, expression operations and register numbers.
const (
	cfaAdvance, cfaAdvance2, cfaRestore             = 0x40, 0x03, 0xc0
	cfaSetLocation, cfaUndefined                    = 0x01, 0x07
	cfaDefineExpression, cfaExpression              = 0x0f, 0x10
	operationDereference, operationFromStackPointer = 0x06, 0x77
	returnAddressRegister                           = 16
)

var (
	// searchTableEncoding starts an .eh_frame_hdr whose entries are pairs of 32-bit offsets from its start.
	searchTableEncoding = []byte{1, 0x1b, 0x03, 0x3b}
	// commonEntryEncoding follows the ID of a CIE whose FDEs have 32-bit relative addresses and no augmentation.
	commonEntryEncoding = []byte{1, 'z', 'R', 0, 1, 0x78, returnAddressRegister, 1, 0x1b}
)

// imagePatch replaces bytes of a vDSO.
type imagePatch struct {
	offset int
	data   []byte
}

// findTrampolineOffset returns the last bytes of the loaded segment, beyond which unwinders do not search. They hold
// tables with which the kernel has patched the code at boot. Without such tables, it returns the last bytes of image.
func findTrampolineOffset(image []byte) int {
	if file, err := elf.NewFile(bytes.NewReader(image)); err == nil {
		_, segmentEnd, err := findSearchTable(image)
		text := file.Section(".text")
		if offset := segmentEnd - len(trampolineCode); err == nil && text != nil && offset > 0 && segmentEnd <= len(image) && uint64(offset) >= text.Offset+text.Size {
			return offset
		}
	}
	return len(image) - len(trampolineCode)
}

// listTrampolinePatches returns the trampoline, and then its unwind information if image has a table for it.
// In an image of an earlier release, a signal handler can return into a trampoline in the last bytes. They are
// padding or ELF section headers, and a running program reads neither.
func listTrampolinePatches(image []byte) []imagePatch {
	patches, _ := buildUnwindPatches(image)
	return append([]imagePatch{{len(image) - len(trampolineCode), trampolineCode}, {findTrampolineOffset(image), trampolineCode}}, patches...)
}

// findSearchTable returns the offsets of .eh_frame_hdr and of the end of the loaded segment.
func findSearchTable(image []byte) (table, segmentEnd int, err error) {
	file, err := elf.NewFile(bytes.NewReader(image))
	if err != nil {
		return 0, 0, err
	}
	for _, segment := range file.Progs {
		if segmentEnd = max(segmentEnd, int(segment.Off+segment.Filesz)); segment.Type == elf.PT_GNU_EH_FRAME {
			table = int(segment.Off)
		}
	}
	if table <= 0 || table > len(image) || !bytes.HasPrefix(image[table:], searchTableEncoding) {
		return 0, 0, errors.New("the vDSO has no search table with 32-bit offsets")
	}
	return table, segmentEnd, nil
}

func buildUnwindPatches(image []byte) ([]imagePatch, error) {
	const instructionsOffset = 17 // in an FDE: after its length, CIE pointer, start, range and augmentation length
	table, segmentEnd, err := findSearchTable(image)
	if err != nil {
		return nil, err
	}
	readInt := func(offset int) int {
		if offset < 0 || offset+4 > len(image) {
			return 0
		}
		return int(int32(binary.LittleEndian.Uint32(image[offset:])))
	}
	lastPointer := table + 8 + 8*readInt(table+8)
	original := table + readInt(lastPointer)
	originalEnd, common := original+4+readInt(original), original+4-readInt(original+4)
	if common < 0 || common > original || original+instructionsOffset > originalEnd || originalEnd > len(image) ||
		!bytes.HasPrefix(image[common+8:], commonEntryEncoding) {
		return nil, errors.New("the last FDE of the vDSO has an unknown encoding")
	}
	start := original + 8 + readInt(original+8)
	end, trampoline := start+readInt(original+12), findTrampolineOffset(image)
	instructions, rules := image[original+instructionsOffset:originalEnd], encodeTrampolineRules(trampoline-end)
	size := (instructionsOffset + len(instructions) + 5 + len(rules) + 7) &^ 7
	offset := (len(image) - len(trampolineCode) - size) &^ 7
	if offset < segmentEnd {
		return nil, errors.New("the vDSO has no room for an FDE")
	}
	entry := make([]byte, size) // The padding is DW_CFA_nop.
	copy(entry, slices.Concat(
		encodeInts(size-4, offset+4-common, start-(offset+8), len(image)-start), []byte{0}, instructions,
		[]byte{cfaSetLocation}, encodeInts(end-(offset+instructionsOffset+len(instructions)+1)), rules,
	))
	return []imagePatch{{offset, entry}, {lastPointer, encodeInts(offset - table)}}, nil
}

func encodeInts(values ...int) (data []byte) {
	for _, value := range values {
		data = binary.LittleEndian.AppendUint32(data, uint32(value))
	}
	return data
}

// encodeTrampolineRules describes gapBytes of code that cannot be unwound, and then trampolineCode.
func encodeTrampolineRules(gapBytes int) []byte {
	rules := binary.LittleEndian.AppendUint16([]byte{cfaUndefined, returnAddressRegister, cfaAdvance2}, uint16(gapBytes))
	for register := range byte(returnAddressRegister) {
		rules = append(rules, cfaRestore|register)
	}
	// Each pop brings the frame's fields 8 bytes nearer. The last row ends after the load of rsp.
	const firstPopOffset, rcx = 19, 2 // in narrowEntryCode; in DWARF
	for popCount, rowBytes := range []int{int(narrowEntry) + firstPopOffset + 1, 1, 1, 2, 10} {
		rules = append(rules,
			cfaDefineExpression, 3, operationFromStackPointer, byte(int(unsafe.Offsetof(trampolineFrame{}.StackPointer))-8*popCount), operationDereference,
			cfaExpression, returnAddressRegister, 2, operationFromStackPointer, byte(int(unsafe.Offsetof(trampolineFrame{}.ReturnAddress))-8*popCount),
			cfaAdvance|byte(rowBytes))
	}
	const cfaDefine, cfaRegister, rsp = 0x0c, 0x09, 7
	return append(rules, cfaDefine, rsp, 0, cfaRegister, returnAddressRegister, rcx)
}
