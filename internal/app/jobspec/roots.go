package jobspec

import (
	"path/filepath"

	"github.com/gang-cluster/gang/api/gangpb"
)

// listRoots leaves symbolic links and ".." to the client library, which also makes a guest get there by that way.
func (s Submitter) listRoots(names []string) (roots []*gangpb.Root) {
	for _, name := range names {
		if !filepath.IsAbs(name) {
			name = s.WorkingDirectory + "/" + name
		}
		roots = append(roots, &gangpb.Root{Path: name})
	}
	return roots
}
