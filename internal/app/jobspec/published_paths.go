package jobspec

import (
	"path/filepath"
)

// listPublishedPaths returns the true paths of names, which need not exist yet. A relative one starts at inputDirectory.
func listPublishedPaths(inputDirectory string, names []string) (paths []string) {
	for _, name := range names {
		existing, rest := makeAbsolute(inputDirectory, name), ""
		for {
			if resolved, err := filepath.EvalSymlinks(existing); err == nil || existing == "/" {
				paths = append(paths, filepath.Join("/", resolved, rest))
				break
			}
			existing, rest = filepath.Dir(existing), filepath.Join(filepath.Base(existing), rest)
		}
	}
	return paths
}
