package procfs

import (
	"fmt"
	"strings"

	"golang.org/x/sys/unix"
)

// Mapping is one virtual memory area.
type Mapping struct {
	Start, End uint64
	Protection uint32 // PROT_* bits
	IsShared   bool
	Offset     uint64
	Device     uint64
	Inode      uint64
	Path       string

	// Only ReadMappingsWithFlags sets these.
	Flags         []string
	ProtectionKey uint64
}

// ReadMappings returns the mappings of a process in address order.
func ReadMappings(pid int) ([]Mapping, error) { return readAndParse(pid, "maps", parseMappings) }

// ReadMappingsWithFlags is ReadMappings with the VmFlags. The kernel walks all page tables to
// answer, so it takes time in proportion to the resident memory.
func ReadMappingsWithFlags(pid int) ([]Mapping, error) {
	return readAndParse(pid, "smaps", parseMappings)
}

func parseMappings(text string) ([]Mapping, error) {
	var mappings []Mapping
	var parser numberParser
	for line := range strings.Lines(text) {
		// Attribute names start with an uppercase letter, and addresses never do.
		if isAttribute := line[0] >= 'A' && line[0] <= 'Z'; !isAttribute {
			mappings = append(mappings, parseMapping(&parser, strings.TrimSuffix(line, "\n")))
			continue
		}
		if len(mappings) == 0 {
			return nil, fmt.Errorf("attribute %q precedes the first mapping", line)
		}
		if flags, found := strings.CutPrefix(line, "VmFlags:"); found {
			mappings[len(mappings)-1].Flags = strings.Fields(flags)
		} else if key, found := strings.CutPrefix(line, "ProtectionKey:"); found {
			mappings[len(mappings)-1].ProtectionKey = parser.parseUnsigned(strings.TrimSpace(key), 10)
		}
	}
	return mappings, parser.err
}

func parseMapping(parser *numberParser, line string) Mapping {
	cutWord := func(separator string) (word string) {
		word, line, _ = strings.Cut(line, separator)
		return word
	}
	var mapping Mapping
	mapping.Start = parser.parseUnsigned(cutWord("-"), 16)
	mapping.End = parser.parseUnsigned(cutWord(" "), 16)
	for _, permission := range cutWord(" ") {
		switch permission {
		case 'r':
			mapping.Protection |= unix.PROT_READ
		case 'w':
			mapping.Protection |= unix.PROT_WRITE
		case 'x':
			mapping.Protection |= unix.PROT_EXEC
		case 's':
			mapping.IsShared = true
		}
	}
	mapping.Offset = parser.parseUnsigned(cutWord(" "), 16)
	major, minor := parser.parseUnsigned(cutWord(":"), 16), parser.parseUnsigned(cutWord(" "), 16)
	mapping.Device = unix.Mkdev(uint32(major), uint32(minor))
	mapping.Inode = parser.parseUnsigned(cutWord(" "), 10)
	mapping.Path = strings.ReplaceAll(strings.TrimLeft(line, " "), `\012`, "\n")
	return mapping
}
