// Package lockowner defines how a checkpoint learns who owns the locks of the job directory.
//
// The kernel names the owner of a lock by a value that only the FUSE server sees, and that differs
// on each mount. So the guest makes a query: F_GETLK for its process, or F_OFD_GETLK for an open file
// description, with a range that ends at QueryEnd. The reported conflict starts at the caller's owner.
// If the range starts at an owner of an earlier mount instead of 0, the caller takes over its locks.
package lockowner

// QueryEnd is the last byte of a query's range. It exceeds every owner.
const QueryEnd = 1<<63 - 0x67616e67

// Convert returns the owner for the kernel's value, which is a keyed hash. It is never 0.
func Convert(kernelOwner uint64) uint64 { return kernelOwner>>2 | 1 }
