// Package fileview keeps what a guest observes of its files constant across a restore, where Linux
// has no call that sets it: device and inode numbers, change and birth times, and directory offsets.
//
// A guest that was never restored sees the kernel's values. The sandbox of a restored guest sends the
// calls of ListSyscalls to its seccomp listener, and a View translates their results. libgang.so
// translates stat itself, from a copy of the Table (guest/src/files.c).
//
// Invariants:
//   - Two files never have the same guest identity at the same time.
//   - The calling process sends no request to the job directory, whose FUSE server it may be.
package fileview

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Call is a system call of a guest thread, which waits for the response until it is killed.
type Call interface {
	// GetRequest returns the host's ID of the thread, and the call's number and arguments.
	GetRequest() (threadID, number int, arguments [6]uint64)
	// GetInstructionPointer returns the address after the instruction that made the call.
	GetInstructionPointer() uint64
	// FetchFirstArgument duplicates the descriptor that is the first argument.
	FetchFirstArgument() (int, error)
	WriteMemory(address uint64, data []byte) error
	// Respond ends the call with value, or with errno if that is not 0.
	Respond(value int, errno unix.Errno)
	// RunNatively lets the kernel execute the call.
	RunNatively()
}

// View is one guest's view of its files. The zero value translates nothing. It is safe for concurrent use.
type View struct {
	table atomic.Pointer[Table]

	mu sync.Mutex
	// listings holds the directories whose offsets come from an earlier file system, by native key.
	listings      map[Key]*listing
	nativeDevices []uint64
}

// ListStatSyscalls returns the numbers of the system calls that DecodeStatCall accepts.
func ListStatSyscalls() []int { return slices.Sorted(maps.Keys(statBufferIndexes)) }

// ListSyscalls adds those that ServeDirectoryRead handles.
func ListSyscalls() []int { return slices.Concat(ListStatSyscalls(), directorySyscalls) }

// SetTable starts to translate with table, which the caller no longer modifies.
func (v *View) SetTable(table *Table) { v.table.Store(table) }

// GetTable returns nil, which translates nothing, before SetTable.
func (v *View) GetTable() *Table { return v.table.Load() }
