// Package proctree lists the threads and descendants of a running process.
//
// Processes start and exit during a listing, so a result is an approximation. A process that has
// exited has no threads and no children, which is not an error.
package proctree

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// ListThreads returns the IDs of the threads of process pid.
func ListThreads(pid int) []int {
	entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	var ids []int
	for _, entry := range entries {
		ids = append(ids, ParseIDs(entry.Name())...)
	}
	return ids
}

// ListTree returns pid and its descendants, each parent before its children.
func ListTree(pid int) []int {
	tree := []int{pid}
	for index := 0; index < len(tree); index++ {
		for _, thread := range ListThreads(tree[index]) {
			children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/children", tree[index], thread))
			tree = append(tree, ParseIDs(string(children))...)
		}
	}
	return tree
}

// ParseIDs returns the positive numbers among the space-separated fields of text. The kernel lists
// a process of another PID namespace as 0, which kill(2) would take for the caller's process group.
func ParseIDs(text string) []int {
	var ids []int
	for field := range strings.FieldsSeq(text) {
		if id, err := strconv.Atoi(field); err == nil && id > 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

// ReadInnermostPID returns the ID of a thread's process in its own PID namespace, or 0 if it has exited.
func ReadInnermostPID(threadID int) uint32 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", threadID))
	return parseInnermostPID(string(status))
}

// parseInnermostPID returns the last value of the NStgid line of /proc/PID/status, or 0.
func parseInnermostPID(status string) uint32 {
	_, rest, _ := strings.Cut(status, "\nNStgid:")
	line, _, _ := strings.Cut(rest, "\n")
	pid, err := strconv.ParseUint(line[strings.LastIndexByte(line, '\t')+1:], 10, 32)
	if err != nil {
		return 0
	}
	return uint32(pid)
}

// CountAnonymousBytes returns the resident anonymous memory of a process and its descendants.
func CountAnonymousBytes(pid int) (byteCount uint64) {
	for _, member := range ListTree(pid) {
		var size, resident, shared uint64
		text, _ := os.ReadFile("/proc/" + strconv.Itoa(member) + "/statm") // The process may have exited.
		if _, err := fmt.Sscan(string(text), &size, &resident, &shared); err == nil {
			byteCount += (resident - shared) * uint64(os.Getpagesize())
		}
	}
	return byteCount
}
