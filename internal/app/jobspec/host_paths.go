package jobspec

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/nodepaths"
	"github.com/gang-cluster/gang/internal/base/pathname"
)

// maxPathCount bounds each list of paths in a spec, and with it the work of every checkpoint.
const maxPathCount = 256

// providedPaths matches what every host has, and what no job sees of the host.
var providedPaths = regexp.MustCompile(`^/((usr|lib[^/]*|bin|sbin|etc|proc|sys|dev)(/|$)|(tmp|var/tmp)?$)`)

// temporaryEntry matches the entry of a temporary directory at the start of a path.
var temporaryEntry = regexp.MustCompile(`^(/var)?/tmp/[^/]+`)

// hostPaths collects the existing paths that a submission names. A job sees the host's files without them. They
// select the parts of the temporary directories that it sees too, and what a host must have to continue it.
type hostPaths struct {
	inputDirectory string
	used, named    map[string]bool
	// values are the paths in variables other than search paths. Such a variable may name a scratch directory.
	values map[string]bool
	// entries holds the targets of the links, and "" for the directories, that a host may lack on the way to a path.
	entries map[string]string
}

func newHostPaths(inputDirectory string) *hostPaths {
	return &hostPaths{inputDirectory: inputDirectory, used: map[string]bool{}, named: map[string]bool{}, values: map[string]bool{}, entries: map[string]string{}}
}

// resolve returns the absolute path without the links outside the input directory, and what it passes on the way.
func (h *hostPaths) resolve(path string) (resolved string, entries map[string]string) {
	entries = map[string]string{}
	resolver := pathname.Resolver{
		StopDirectory: h.inputDirectory,
		OnParent:      func(directory string) { entries[directory] = "" },
		ReadLink: func(path string) (string, error) {
			target, err := os.Readlink(path)
			if err == nil {
				entries[path] = target
			}
			return target, err
		},
	}
	resolved = resolver.Resolve(path)
	maps.DeleteFunc(entries, func(path, _ string) bool { return !h.isHostPath(path) || pathname.IsWithin(h.inputDirectory, path) })
	return resolved, entries
}

func (h *hostPaths) isHostPath(path string) bool {
	return path != "" && !providedPaths.MatchString(path) && !pathname.IsWithin(path, h.inputDirectory)
}

// add puts the absolute path into set, which is used, named or values.
func (h *hostPaths) add(set map[string]bool, path string) {
	resolved, entries := h.resolve(path)
	if pathname.IsWithin(resolved, h.inputDirectory) {
		maps.Copy(h.entries, entries)
	}
	realPath, err := filepath.EvalSymlinks(path)
	if err != nil {
		return
	}
	if h.isHostPath(realPath) {
		set[realPath] = true
	}
	for entry := range entries {
		h.named[entry] = true
	}
}

// addReachable returns the canonical form of the absolute path, to which it then leads on every host.
func (h *hostPaths) addReachable(path string) string {
	resolved, entries := h.resolve(path)
	maps.Copy(h.entries, entries)
	return resolved
}

// addEnvironment adds the absolute paths in the values of variables.
func (h *hostPaths) addEnvironment(variables environment) {
	for name, value := range variables {
		set := h.values
		switch {
		case name == "LD_PRELOAD":
			set, value = h.used, strings.ReplaceAll(value, " ", ":")
		case name == "LD_LIBRARY_PATH" || name == "PYTHONPATH":
			set = h.used
		case strings.HasSuffix(name, "PATH"):
			set = h.named
		}
		for _, path := range filepath.SplitList(value) {
			if filepath.IsAbs(path) {
				h.add(set, path)
			}
		}
	}
}

// addArguments adds the arguments that are paths from directory, alone or after an equals sign.
func (h *hostPaths) addArguments(directory string, arguments []string) {
	for _, argument := range arguments {
		_, value, _ := strings.Cut(argument, "=")
		for _, name := range []string{argument, value} {
			if strings.Contains(name, "/") {
				h.add(h.used, joinUncleaned(directory, name))
			}
		}
	}
}

// addMounts sets the mounts of spec to names, which are relative to directory.
func (h *hostPaths) addMounts(spec *gangpb.JobSpec, directory string, names []string) error {
	for _, name := range names {
		path := joinUncleaned(directory, name)
		realPath, err := filepath.EvalSymlinks(path)
		if err == nil {
			err = pathname.CheckMountable(realPath)
		}
		if err != nil {
			return fmt.Errorf("mount %q: %w", name, err)
		}
		h.add(h.used, path)
		// A mount in the input directory asks for a secret, which the upload otherwise omits, or for a live base.
		isSecret := slices.ContainsFunc(nodepaths.ListHomeSecrets(spec.HomeDirectory), func(secret string) bool { return pathname.IsWithin(realPath, secret) })
		if !isSecret && pathname.IsWithin(realPath, h.inputDirectory) && realPath != h.inputDirectory {
			spec.Roots = append(spec.Roots, &gangpb.Root{Path: realPath, IsFile: !isDirectory(realPath), HasLiveBase: true})
		}
		if h.addReachable(path); (isSecret || !pathname.IsWithin(realPath, h.inputDirectory)) && !slices.Contains(spec.Mounts, realPath) {
			spec.Mounts = append(spec.Mounts, realPath)
			if isDirectory(realPath) {
				spec.DataDirectories = append(spec.DataDirectories, realPath)
			}
		}
	}
	slices.Sort(spec.Mounts)
	return nil
}

// completeSpec sets the fields of spec that hold the collected paths.
func (h *hostPaths) completeSpec(spec *gangpb.JobSpec) {
	// A value does not make an entry of a temporary directory visible, which would take it from the job's own files.
	isVisible := map[string]bool{"": true, temporaryEntry.FindString(h.inputDirectory): true, temporaryEntry.FindString(spec.HomeDirectory): true}
	for _, set := range []map[string]bool{h.used, h.named} {
		for path := range set {
			isVisible[temporaryEntry.FindString(path)] = true
		}
	}
	for path := range h.values {
		if isVisible[temporaryEntry.FindString(path)] {
			h.named[path] = true
		}
	}
	maps.DeleteFunc(h.named, func(path string, _ bool) bool { return h.used[path] })
	spec.UsedPaths, spec.NamedPaths = shortenPathList(h.used), shortenPathList(h.named)
	for _, path := range slices.Sorted(maps.Keys(h.entries)) {
		spec.PathEntries = append(spec.PathEntries, &gangpb.PathEntry{Path: path, SymlinkTarget: h.entries[path]})
	}
}

// shortenPathList replaces the deepest paths by their directories until at most maxPathCount remain, or all are near the root.
func shortenPathList(set map[string]bool) []string {
	const minDepth = 2 // That of an entry of /tmp.
	paths, depth := slices.Sorted(maps.Keys(set)), 0
	for _, path := range paths {
		depth = max(depth, strings.Count(path, "/"))
	}
	for ; len(paths) > maxPathCount && depth > minDepth; depth-- {
		for index, path := range paths {
			if strings.Count(path, "/") == depth && !providedPaths.MatchString(filepath.Dir(path)) {
				paths[index] = filepath.Dir(path)
			}
		}
		slices.Sort(paths)
		paths = slices.Compact(paths)
	}
	return paths
}
