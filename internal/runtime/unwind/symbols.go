package unwind

import (
	"debug/dwarf"
	"debug/elf"
	"fmt"
	"io"
	"os"
	"path"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// maxTableBytes bounds, separately, the symbols and the debugging information that are loaded from one file.
const maxTableBytes = 128 << 20

// Name describes an instruction. Its fields are empty if the file does not say.
type Name struct {
	Function string
	// SourceLocation is FILE:LINE.
	SourceLocation string
}

// openMappedFile needs no privilege for a file that is still at its path.
func openMappedFile(pid int, mapping procfs.Mapping) (*os.File, error) {
	const flags = os.O_RDONLY | unix.O_NOCTTY
	link := procfs.FormatPath(pid, fmt.Sprintf("map_files/%x-%x", mapping.Start, mapping.End))
	if info, err := os.Stat(link); err == nil && info.Mode().IsRegular() {
		return os.OpenFile(link, flags, 0)
	}
	root, err := os.OpenRoot(procfs.FormatPath(pid, "root"))
	if err != nil {
		return nil, err
	}
	defer root.Close()
	name := strings.TrimPrefix(mapping.Path, "/")
	if info, err := root.Stat(name); err != nil || !info.Mode().IsRegular() || info.Sys().(*syscall.Stat_t).Ino != mapping.Inode {
		return nil, fmt.Errorf("%s is not the mapped file", mapping.Path)
	}
	return root.OpenFile(name, flags, 0)
}

func findNamesInFile(reader io.ReaderAt, addresses []uint64) (names map[uint64]Name) {
	names = map[uint64]Name{}
	defer func() { _ = recover() }() // The standard library's parsers may panic on a malformed file.
	file, err := elf.NewFile(reader)
	if err != nil {
		return nil
	}
	var symbolBytes, debuggingBytes uint64
	for _, section := range file.Sections {
		size := min(section.Size, maxTableBytes+1)
		switch {
		case strings.HasPrefix(section.Name, ".zdebug_"): // Its size is not known before it is decompressed.
			debuggingBytes += maxTableBytes + 1
		case strings.HasPrefix(section.Name, ".debug_"):
			debuggingBytes += size
		case section.Type == elf.SHT_SYMTAB || section.Type == elf.SHT_DYNSYM || section.Type == elf.SHT_STRTAB:
			symbolBytes += size
		}
	}
	if symbolBytes <= maxTableBytes {
		symbols, err := file.Symbols()
		if err != nil {
			symbols, _ = file.DynamicSymbols()
		}
		for _, symbol := range symbols {
			for _, address := range addresses {
				if elf.ST_TYPE(symbol.Info) == elf.STT_FUNC && address-symbol.Value < symbol.Size {
					names[address] = Name{Function: symbol.Name}
				}
			}
		}
	}
	if debuggingBytes == 0 || debuggingBytes > maxTableBytes {
		return names
	}
	if data, err := file.DWARF(); err == nil {
		for _, address := range addresses {
			names[address] = Name{names[address].Function, findSourceLocation(data, address)}
		}
	}
	return names
}

func findSourceLocation(data *dwarf.Data, address uint64) string {
	unit, err := data.Reader().SeekPC(address)
	if err != nil {
		return ""
	}
	lines, err := data.LineReader(unit)
	if err != nil || lines == nil {
		return ""
	}
	// LineReader.SeekPC assumes that the sequences are in address order, which they are not if main has its own section.
	var previous, next dwarf.LineEntry
	for ; lines.Next(&next) == nil; previous = next {
		if previous.File != nil && !previous.EndSequence && previous.Address <= address && address < next.Address {
			return fmt.Sprintf("%s:%d", path.Base(previous.File.Name), previous.Line)
		}
	}
	return ""
}
