package sandbox

import (
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// maxSearchedEntryCount bounds the time that findNamedPipes adds to a start.
const maxSearchedEntryCount = 4096

// pipeListMaxAge lets the sandboxes of one job that start together share a search.
const pipeListMaxAge = 2 * time.Second

// pipeList is a result of findNamedPipes.
type pipeList struct{ Paths []string }

// recentPipeLists maps a Config.ViewKey to a *pipeList.
var recentPipeLists sync.Map

func findRecentPipeList(viewKey string) *pipeList {
	value, _ := recentPipeLists.Load(viewKey)
	list, _ := value.(*pipeList)
	return list
}

func rememberPipeList(viewKey string, list *pipeList) {
	if viewKey != "" && list != nil {
		recentPipeLists.Store(viewKey, list)
		time.AfterFunc(pipeListMaxAge, func() { recentPipeLists.CompareAndDelete(viewKey, list) })
	}
}

func isNamedPipe(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode().Type() == fs.ModeNamedPipe
}

// findNamedPipes searches directories breadth-first, without entering mounts. Landlock cannot protect
// the pipes of a mount below a writable directory, because that directory's rule applies to them.
func findNamedPipes(directories, writableTargets, hostTrees []string) (pipes []string) {
	directories = slices.DeleteFunc(slices.Clone(directories), func(path string) bool { return isWithinAny(path, writableTargets) && !slices.Contains(hostTrees, path) })
	roots := map[string]string{}
	for _, directory := range directories {
		roots[directory] = directory
	}
	for remainingCount := maxSearchedEntryCount; len(directories) > 0 && remainingCount > 0; directories = directories[1:] {
		directory := directories[0]
		entries := listEntriesInMount(roots[directory], directory, remainingCount)
		remainingCount -= len(entries) + 1
		for _, entry := range entries {
			if path := directory + "/" + entry.Name(); entry.IsDir() && roots[path] == "" {
				directories, roots[path] = append(directories, path), roots[directory]
			} else if entry.Type() == fs.ModeNamedPipe {
				pipes = append(pipes, path)
			}
		}
	}
	return pipes
}

// listEntriesInMount returns up to maxCount entries of directory, or none unless the mount at root provides it.
func listEntriesInMount(root, directory string, maxCount int) []fs.DirEntry {
	rootDescriptor, err := unix.Open(root, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(rootDescriptor)
	descriptor, err := unix.Openat2(rootDescriptor, "."+directory[len(root):], &unix.OpenHow{
		Flags: unix.O_RDONLY | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_XDEV | unix.RESOLVE_NO_SYMLINKS,
	})
	if err != nil {
		return nil
	}
	file := os.NewFile(uintptr(descriptor), directory)
	defer file.Close()
	entries, _ := file.ReadDir(maxCount) // The guest could not list the rest either.
	return entries
}
