package fsclient

import (
	"sync"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

const (
	maxCheckedNameCount = 1 << 14
	// wasDirectory stands in checkedNames.missCounts for a name that has been a directory. The kernel looks such a name up twice when it vanishes.
	wasDirectory = -1
)

// checkedNames tells a mkdir that follows a test for its name from one that is itself the test. The zero value is empty.
type checkedNames struct {
	mu sync.Mutex
	// missCounts has the number of lookups that have not found each name.
	missCounts map[dirformat.EntryKey]int
}

// recordLookup takes the mode that it has found, or 0.
func (n *checkedNames) recordLookup(directory uint64, name []byte, mode uint32) {
	if mode != 0 && !dirformat.IsDirectory(mode) {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	count := n.missCounts[dirformat.EntryKey{Directory: directory, Name: string(name)}]
	if count == wasDirectory {
		return
	}
	if n.missCounts == nil || len(n.missCounts) >= maxCheckedNameCount {
		n.missCounts = map[dirformat.EntryKey]int{}
	}
	if count++; mode != 0 {
		count = wasDirectory
	}
	n.missCounts[dirformat.EntryKey{Directory: directory, Name: string(name)}] = count
}

// recordMkdir returns jobfspb.Create.FollowsCheck. mkdir itself has looked the name up once.
func (n *checkedNames) recordMkdir(directory uint64, name []byte, mode uint32) (followsCheck bool) {
	n.mu.Lock()
	followsCheck = n.missCounts[dirformat.EntryKey{Directory: directory, Name: string(name)}] > 1
	n.mu.Unlock()
	n.recordLookup(directory, name, mode)
	return followsCheck
}
