package proctree

import (
	"fmt"
	"os"
	"strings"
)

// IsBlockedInKernel reports whether a thread of process pid or of a descendant is in an
// uninterruptible wait, such as for a kernel mutex.
func IsBlockedInKernel(pid int) bool {
	for _, process := range ListTree(pid) {
		for _, thread := range ListThreads(process) {
			stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/stat", process, thread))
			// The state follows the command name, which may itself contain parentheses.
			if strings.HasPrefix(string(stat[strings.LastIndexByte(string(stat), ')')+1:]), " D") {
				return true
			}
		}
	}
	return false
}
