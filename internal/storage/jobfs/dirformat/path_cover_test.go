package dirformat

import (
	"fmt"
	"testing"
)

func TestCoverShortensOnlyTheDeepestPaths(t *testing.T) {
	jobPaths := [][]byte{[]byte("run/log")}
	for index := range 1000 {
		jobPaths = append(jobPaths, fmt.Appendf(nil, "run/tiles/%d", index))
	}
	cover := CoverPaths(jobPaths)
	for jobPath, expected := range map[string]bool{"run/log": true, "run/tiles/999": true, "run/tiles2": false, "run/status": false} {
		if IsCovered(cover, jobPath) != expected {
			t.Errorf("cover %q has %s: %t, expected %t", cover, jobPath, !expected, expected)
		}
	}
	for index := range 1000 {
		jobPaths = append(jobPaths, fmt.Appendf(nil, "tile-%d", index))
	}
	if cover = CoverPaths(jobPaths); len(cover) != 1 || !IsCovered(cover, RootsDirectory+"/data") {
		t.Errorf("cover %q, expected one path that covers all roots", cover)
	}
}
