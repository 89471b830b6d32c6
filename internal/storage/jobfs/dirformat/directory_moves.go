package dirformat

import (
	"slices"
	"strings"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// ReplacePathPrefix returns name with newTop in place of oldTop. isBelow is false, and name unchanged, unless name is at or below oldTop.
func ReplacePathPrefix(name, oldTop, newTop string) (_ string, isBelow bool) {
	if rest, hasPrefix := strings.CutPrefix(name, oldTop); hasPrefix && (rest == "" || rest[0] == '/') {
		return newTop + rest, true
	}
	return name, false
}

// ListLaterPaths returns jobPath, and each path to which some of moves may have taken its file.
func ListLaterPaths(moves []*jobfspb.DirectoryMove, jobPath string) []string {
	jobPaths := []string{jobPath}
	for _, move := range moves {
		jobPaths = appendMovedPaths(jobPaths, move.OldPath, move.NewPath)
	}
	return jobPaths
}

// ListFormerPaths returns jobPath, and each path that its file may have had before some of moves.
func ListFormerPaths(moves []*jobfspb.DirectoryMove, jobPath string) []string {
	jobPaths := []string{jobPath}
	for _, move := range slices.Backward(moves) {
		jobPaths = appendMovedPaths(jobPaths, move.NewPath, move.OldPath)
	}
	return jobPaths
}

func appendMovedPaths(jobPaths []string, oldTop, newTop []byte) []string {
	for _, jobPath := range jobPaths {
		if moved, isBelow := ReplacePathPrefix(jobPath, string(oldTop), string(newTop)); isBelow && !slices.Contains(jobPaths, moved) {
			jobPaths = append(jobPaths, moved)
		}
	}
	return jobPaths
}
