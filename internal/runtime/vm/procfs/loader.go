package procfs

import (
	"debug/elf"
	"encoding/binary"
	"slices"
)

// IsInLoader reports whether address lies in the code of the program interpreter of thread tid.
func IsInLoader(tid int, address uint64) bool {
	const baseKey, entryBytes, headerBytes = 7, 16, 1024 // AT_BASE
	vector, _ := ReadFile(tid, "auxv")                   // An exited thread has none.
	var base uint64
	for entry := range slices.Chunk([]byte(vector), entryBytes) {
		if len(entry) == entryBytes && binary.NativeEndian.Uint64(entry) == baseKey {
			base = binary.NativeEndian.Uint64(entry[8:])
		}
	}
	if base == 0 || address < base {
		return false
	}
	var header elf.Header64
	data := readMemory(tid, base, headerBytes)
	if _, err := binary.Decode(data, binary.NativeEndian, &header); err != nil || header.Phoff > uint64(len(data)) {
		return false
	}
	segments := make([]elf.Prog64, min(header.Phnum, headerBytes))
	_, err := binary.Decode(data[header.Phoff:], binary.NativeEndian, segments)
	return err == nil && slices.ContainsFunc(segments, func(segment elf.Prog64) bool {
		return elf.ProgType(segment.Type) == elf.PT_LOAD && address-base-segment.Vaddr < segment.Memsz
	})
}
