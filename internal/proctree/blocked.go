package proctree

// IsBlockedInKernel reports whether a thread of process pid or of a descendant is in an
// uninterruptible wait, such as for a kernel mutex.
func IsBlockedInKernel(pid int) bool {
	for _, process := range ListTree(pid) {
		for _, thread := range ListThreads(process) {
			if stat, _ := ReadStat(thread); stat.State == 'D' {
				return true
			}
		}
	}
	return false
}
