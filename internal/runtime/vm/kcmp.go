package vm

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// Resources that kcmp compares.
const (
	resourceFile            = 0
	resourceAddressSpace    = 1
	resourceDescriptorTable = 2
	resourceFileSystem      = 3
)

// compareResources returns 0 if two threads share a resource, and otherwise -1 or 1, consistently.
func compareResources(resource, firstTID, secondTID, firstIndex, secondIndex int) (int, error) {
	result, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(firstTID), uintptr(secondTID), uintptr(resource), uintptr(firstIndex), uintptr(secondIndex), 0)
	if errno != 0 {
		return 0, fmt.Errorf("compare resource %d of threads %d and %d: %w", resource, firstTID, secondTID, errno)
	}
	return [...]int{0, -1, 1, 1}[result], nil
}

// descriptionSet finds the descriptors that share an open file description.
type descriptionSet []descriptionHolder

type descriptionHolder struct {
	pid, number int
	index       uint32
}

// insert adds the description of a descriptor under index, or returns the index that it already has.
func (s *descriptionSet) insert(pid, number int, index uint32) (_ uint32, found bool, err error) {
	holder := descriptionHolder{pid, number, index}
	position, found := slices.BinarySearchFunc(*s, holder, func(a, b descriptionHolder) int {
		order, compareError := compareResources(resourceFile, a.pid, b.pid, a.number, b.number)
		if compareError != nil {
			err = compareError
		}
		return order
	})
	if !found {
		*s = slices.Insert(*s, position, holder)
	}
	return (*s)[position].index, found, err
}
