package cli

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pathname"
)

// pipelineStartTimeout bounds the wait for the later commands of a pipeline, which start at the same time as this one, to open their files.
const (
	pipelineStartTimeout = time.Second
	pipelinePollPeriod   = 2 * time.Millisecond
)

// listPipelineFiles asks for a live base for each file in directory that is written by a process that reads one of streams,
// directly or not, as tee does. Under mpirun, ranks see their output arrive there.
func listPipelineFiles(directory string, streams ...io.Writer) (roots []*gangpb.Root) {
	var pipes []string
	for _, stream := range streams {
		if file, isFile := stream.(*os.File); isFile {
			if target, err := os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd())); err == nil && strings.HasPrefix(target, "pipe:") {
				pipes = append(pipes, target)
			}
		}
	}
	if len(pipes) == 0 {
		return nil
	}
	paths, isStarting := followPipes(pipes)
	for deadline := time.Now().Add(pipelineStartTimeout); isStarting && time.Now().Before(deadline); paths, isStarting = followPipes(pipes) {
		time.Sleep(pipelinePollPeriod)
	}
	for _, path := range slices.Compact(slices.Sorted(slices.Values(paths))) {
		if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && pathname.IsWithin(path, directory) {
			roots = append(roots, &gangpb.Root{Path: path, IsFile: true, HasLiveBase: true})
		}
	}
	return roots
}

// openFiles are the targets of a process's descriptors.
type openFiles struct {
	read, written []string
	isSleeping    bool
}

// followPipes returns the files that the readers of pipes write. isStarting means that one of them is not waiting for input yet.
func followPipes(pipes []string) (paths []string, isStarting bool) {
	processes := listSessionFiles()
	for pipes = slices.Clone(pipes); len(pipes) > 0; pipes = pipes[1:] {
		for pid, process := range processes {
			if !slices.Contains(process.read, pipes[0]) {
				continue
			}
			delete(processes, pid)
			isStarting = isStarting || !process.isSleeping
			for _, target := range process.written {
				if filepath.IsAbs(target) {
					paths = append(paths, target)
				} else {
					pipes = append(pipes, target)
				}
			}
		}
	}
	return paths, isStarting
}

// listSessionFiles covers the commands of this one's pipeline.
func listSessionFiles() map[int]openFiles {
	processes := map[int]openFiles{}
	ownSession, _ := unix.Getsid(0)   // It cannot fail.
	entries, _ := os.ReadDir("/proc") // Without it, the files are uploaded.
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil || pid == os.Getpid() {
			continue
		}
		if session, err := unix.Getsid(pid); err != nil || session != ownSession {
			continue
		}
		// The state is read first, so that a process that sleeps has opened its files.
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		state := string(stat[strings.LastIndexByte(string(stat), ')')+1:])
		process := openFiles{isSleeping: !strings.HasPrefix(state, " R") && !strings.HasPrefix(state, " D")}
		descriptors, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
		for _, descriptor := range descriptors {
			target, linkErr := os.Readlink(fmt.Sprintf("/proc/%d/fd/%s", pid, descriptor.Name()))
			switch info, err := descriptor.Info(); {
			case err != nil || linkErr != nil:
			case info.Mode()&fs.FileMode(unix.S_IWUSR) != 0: // The link's mode is the descriptor's.
				process.written = append(process.written, target)
			default:
				process.read = append(process.read, target)
			}
		}
		processes[pid] = process
	}
	return processes
}
