package sandbox

import (
	"path/filepath"
	"slices"
	"sync"

	"github.com/gang-cluster/gang/internal/base/pathname"
)

// HiddenSet decides for a path what a sandbox's covers do, for host files that a guest reads through the job directory.
type HiddenSet struct {
	mountedPaths []string

	mu sync.Mutex
	// isMountable has each hidden path, and whether it is only one of Config.SecretPaths.
	isMountable map[string]bool
}

// NewHiddenSet returns the set for the HiddenPaths, SecretPaths and MountedPaths of config, as the calling thread resolves them.
func NewHiddenSet(config Config) *HiddenSet {
	set := &HiddenSet{mountedPaths: config.MountedPaths, isMountable: map[string]bool{}}
	set.AddConfig(config)
	return set
}

// AddConfig adds the paths again, as the calling thread resolves them. Another identity may reach others.
func (h *HiddenSet) AddConfig(config Config) {
	h.addPaths(config.SecretPaths, true)
	h.addPaths(slices.Concat(config.HiddenPaths, hostSecrets), false)
}

// AddPaths adds further Config.HiddenPaths.
func (h *HiddenSet) AddPaths(paths []string) {
	h.mu.Lock()
	paths = slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		isMountable, isListed := h.isMountable[path]
		return isListed && !isMountable
	})
	h.mu.Unlock()
	if len(paths) > 0 {
		h.addPaths(paths, false)
	}
}

func (h *HiddenSet) addPaths(paths []string, isMountable bool) {
	mounts, _ := readOwnMounts() // Without them, no path has an alias.
	var hidden []string
	for _, path := range paths {
		// A path that does not exist yet is hidden too.
		resolved := pathname.ResolveOutside(path, "/proc")
		if hidden = append(hidden, filepath.Clean(path)); resolved != "" && len(mounts) > 0 {
			hidden = append(hidden, listAliases(resolved, mounts)...)
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, path := range hidden {
		wasMountable, isListed := h.isMountable[path]
		h.isMountable[path] = isMountable && (wasMountable || !isListed)
	}
}

// Contains reports whether the canonical path is hidden. The directories on the way to a mounted secret are not.
func (h *HiddenSet) Contains(path string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for ancestor := path; len(ancestor) > 1; ancestor = filepath.Dir(ancestor) {
		isRequested := func(mounted string) bool {
			return pathname.IsWithin(mounted, ancestor) && (pathname.IsWithin(path, mounted) || pathname.IsWithin(mounted, path))
		}
		if isMountable, isListed := h.isMountable[ancestor]; isListed && (!isMountable || !slices.ContainsFunc(h.mountedPaths, isRequested)) {
			return true
		}
	}
	return false
}
