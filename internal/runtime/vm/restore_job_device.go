package vm

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/fileview"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

const (
	deviceSearchBytes = 1 << 20
	// deviceRecordBytes exceeds the part of a record that findRecordedDevice examines.
	deviceRecordBytes = 128
	// firstReleaseBlockSize is the st_blksize of the first release's job directory.
	firstReleaseBlockSize = 64 << 10
)

// recoverJobDevice handles an image without the job directory's identity: one of the first release, or of a release up to 2566f39d
// if that directory is in another root. Its inode numbers do not change, and a program that depends on the device number of
// an open file has that number in its memory.
func (r *Restoration) recoverJobDevice(table *fileview.Table) error {
	directory := filepath.Clean(r.vm.config.JobDirectory)
	if slices.ContainsFunc(r.state.PathIdentities, func(saved *vmpb.PathIdentity) bool { return string(saved.Path) == directory }) {
		return nil
	}
	for _, native := range r.listDevices(classJob) {
		for _, p := range r.listLiveRestorers() {
			device, err := r.searchForJobDevice(p)
			if err != nil {
				return fmt.Errorf("search process %d for the job directory's device number: %w", p.saved.Pid, err)
			}
			if device != 0 {
				table.AddDevice(native, device)
				break
			}
		}
	}
	return nil
}

// searchForJobDevice returns 0 if the anonymous memory of p has no record of an open file of the job directory.
func (r *Restoration) searchForJobDevice(p *restorer) (uint64, error) {
	descriptors := map[uint64][]int32{}
	for _, d := range p.saved.Descriptors {
		if file := r.state.Descriptions[d.Description].GetFile(); file.GetKind() == vmpb.File_KIND_JOB {
			descriptors[file.Inode] = append(descriptors[file.Inode], d.Number)
		}
	}
	if len(descriptors) == 0 {
		return 0, nil
	}
	memory, err := os.Open(procfs.FormatPath(p.pid, "mem"))
	if err != nil {
		return 0, err
	}
	defer memory.Close()
	buffer := make([]byte, deviceSearchBytes+deviceRecordBytes)
	for _, mapping := range p.saved.Mappings {
		if !isAnonymousMapping(mapping) || mapping.Protection&unix.PROT_WRITE == 0 {
			continue
		}
		for address := mapping.Start; address < min(mapping.End, mapping.Start+maxReservedMappingSize); address += deviceSearchBytes {
			length, _ := memory.ReadAt(buffer[:min(uint64(len(buffer)), mapping.End-address)], int64(address)) // A guard region is unreadable.
			if device := findRecordedDevice(buffer[:length], descriptors); device != 0 {
				return device, nil
			}
		}
	}
	return 0, nil
}

// findRecordedDevice returns the device number that precedes an inode of descriptors in a struct stat or in
// a stream of libgfortran, or 0. The latter has its descriptor 16 bytes before the two numbers.
func findRecordedDevice(memory []byte, descriptors map[uint64][]int32) uint64 {
	const descriptorOffset, inodeOffset, modeOffset, blockSizeOffset = -16, 8, 24, 56
	const bufferOffset, bufferSizeOffset, minAddress = -32, -24, 1 << 22
	for offset := -bufferOffset; offset+blockSizeOffset+8 <= len(memory); offset += 8 {
		readWord := func(distance int) uint64 { return binary.NativeEndian.Uint64(memory[offset+distance:]) }
		device := readWord(0)
		if device == 0 || device>>32 != 0 || unix.Major(device) != 0 {
			continue
		}
		for _, descriptor := range descriptors[readWord(inodeOffset)] {
			isStat := readWord(modeOffset)&unix.S_IFMT == unix.S_IFREG && readWord(blockSizeOffset) == firstReleaseBlockSize
			hasBuffer := readWord(bufferOffset) >= minAddress && readWord(bufferOffset)%16 == 0 && readWord(bufferSizeOffset) > 0
			if isStat || hasBuffer && int32(readWord(descriptorOffset)) == descriptor {
				return device
			}
		}
	}
	return 0
}
