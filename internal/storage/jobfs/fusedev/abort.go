package fusedev

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
)

const (
	fileSystemType = "fuse.gang"
	// controlDirectory is where systems mount fusectl. A connection's files belong to its user_id.
	controlDirectory = "/sys/fs/fuse/connections"
	exitingFlag      = 0x4 // PF_EXITING
)

// mountPathEscaper encodes a path as /proc/PID/mountinfo does.
var mountPathEscaper = strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`)

// AbortMountsOfExitingServer aborts the connections of the mounts below directory that process pid
// sees, if that process is exiting. isExiting is false if it runs or is gone.
//
// The kernel aborts a connection when the server's last thread releases /dev/fuse. A thread of the
// server that waits for one of its own mounts, as when it closes a guest's file at exit, prevents
// that. The process then keeps its sockets and locks until another process aborts the connection.
func AbortMountsOfExitingServer(pid int, directory string) (isExiting bool, err error) {
	if !isProcessExiting(pid) {
		return false, nil
	}
	if directory, err = filepath.Abs(directory); err == nil {
		directory, err = filepath.EvalSymlinks(directory)
	}
	if err != nil {
		return true, err
	}
	// A thread that has exited, which the leader may have, has no mount namespace.
	mountTables, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/mountinfo", pid))
	for _, mountTable := range mountTables {
		if file, openErr := os.Open(mountTable); openErr == nil {
			// The open file keeps the namespace alive, so no other mount gets these connections' numbers.
			text, err := io.ReadAll(file)
			return true, errors.Join(err, abortConnections(listConnections(string(text), directory)), file.Close())
		}
	}
	return true, nil
}

// isProcessExiting examines the leader, because other threads also exit in a live process.
func isProcessExiting(pid int) bool {
	stat, _ := proctree.ReadStat(pid) // A process that is gone has no flag.
	return stat.Flags&exitingFlag != 0 || stat.PendingSignals&(1<<(unix.SIGKILL-1)) != 0
}

// listConnections returns the fusectl names of this package's mounts below directory.
func listConnections(mountTable, directory string) (names []string) {
	const deviceIndex, pathIndex = 2, 4
	prefix := mountPathEscaper.Replace(directory) + "/"
	for line := range strings.Lines(mountTable) {
		fields := strings.Fields(line)
		if !strings.Contains(line, " - "+fileSystemType+" ") || len(fields) <= pathIndex || !strings.HasPrefix(fields[pathIndex], prefix) {
			continue
		}
		if minor, isAnonymous := strings.CutPrefix(fields[deviceIndex], "0:"); isAnonymous && !slices.Contains(names, minor) {
			names = append(names, minor)
		}
	}
	return names
}

func abortConnections(names []string) error {
	if len(names) == 0 {
		return nil
	}
	control, err := openControlDirectory()
	if err != nil {
		return fmt.Errorf("open %s: %w", controlDirectory, err)
	}
	defer unix.Close(control)
	var errs []error
	for _, name := range names {
		file, err := unix.Openat(control, name+"/abort", unix.O_WRONLY|unix.O_CLOEXEC, 0)
		if err == nil {
			_, err = unix.Write(file, []byte("1"))
			unix.Close(file)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("abort FUSE connection %s: %w", name, err))
		}
	}
	return errors.Join(errs...)
}

// openControlDirectory prefers a detached mount, which needs root but no mounted fusectl.
func openControlDirectory() (int, error) {
	if context, err := unix.Fsopen("fusectl", unix.FSOPEN_CLOEXEC); err == nil {
		defer unix.Close(context)
		if unix.FsconfigCreate(context) == nil {
			return unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, 0)
		}
	}
	return unix.Open(controlDirectory, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
}
