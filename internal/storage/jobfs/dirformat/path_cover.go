package dirformat

import (
	"bytes"
	"slices"
	"strings"
)

// maxCoverBytes bounds the paths of a cover, which is part of a job's record.
const maxCoverBytes = 4096

// removalPrefix begins the paths of a cover that stand for removals, so that they cover no file. No job has that name.
const removalPrefix = RecordPrefix + "removals"

// GetRemovalPath returns what stands for the removal of jobPath in a cover.
func GetRemovalPath(jobPath string) string { return removalPrefix + "/" + jobPath }

// GetRemovedPath reverses GetRemovalPath. It returns any other path unchanged.
func GetRemovedPath(coveringPath string) string {
	return strings.TrimPrefix(coveringPath, removalPrefix+"/")
}

// CoverPaths returns a short, sorted list of job paths such that each of jobPaths is at or below one of them. It shortens the deepest paths
// until the list fits, and those of removals first.
func CoverPaths(jobPaths [][]byte) [][]byte {
	for jobPaths = slices.Clone(jobPaths); ; {
		slices.SortFunc(jobPaths, bytes.Compare)
		jobPaths = slices.CompactFunc(jobPaths, bytes.Equal)
		isRemoval := func(jobPath []byte) bool { return bytes.HasPrefix(jobPath, []byte(GetRemovalPath(""))) }
		hasRemovals := slices.ContainsFunc(jobPaths, isRemoval)
		getDepth := func(jobPath []byte) int {
			if hasRemovals && !isRemoval(jobPath) {
				return 0
			}
			return bytes.Count(jobPath, []byte("/"))
		}
		byteCount, maxDepth := 0, 0
		for _, jobPath := range jobPaths {
			byteCount, maxDepth = byteCount+len(jobPath)+1, max(maxDepth, getDepth(jobPath))
		}
		if byteCount <= maxCoverBytes {
			return jobPaths
		} else if maxDepth == 0 {
			return [][]byte{[]byte(".")}
		}
		for index, jobPath := range jobPaths {
			if getDepth(jobPath) == maxDepth {
				jobPaths[index] = jobPath[:bytes.LastIndexByte(jobPath, '/')]
			}
		}
	}
}

// IsCovered reports whether jobPath is at or below a path of cover. "." covers the other roots too.
func IsCovered(cover [][]byte, jobPath string) bool {
	return slices.ContainsFunc(cover, func(top []byte) bool {
		_, isBelow := ReplacePathPrefix(jobPath, string(top), "")
		return isBelow || string(top) == "."
	})
}
