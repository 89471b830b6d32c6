// Package crossroot executes a guest's rename and link calls between two roots. Each root is a mount of its own
// in a VM, so Linux would refuse them with EXDEV, although they succeed on the submitter's file system.
package crossroot

import (
	"bytes"
	"path"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/runtime/vnet"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
)

// ListSyscalls returns the system calls that a Server must get. It is empty unless two roots share a file system.
func ListSyscalls(spec *gangpb.JobSpec) (numbers []int) {
	directoryCounts := map[uint32]int{0: 1}
	for _, root := range spec.GetRoots() {
		if !root.IsFile {
			directoryCounts[root.FileSystem]++
		}
	}
	for _, root := range spec.GetRoots() {
		switch count := directoryCounts[root.FileSystem]; {
		case count > 1:
			return []int{unix.SYS_LINK, unix.SYS_LINKAT, unix.SYS_RENAME, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2}
		case count > 0 && root.IsFile:
			numbers = []int{unix.SYS_LINK, unix.SYS_LINKAT}
		}
	}
	return numbers
}

// Server serves the calls of one VM.
type Server struct {
	mount            *fsclient.Mount
	workingDirectory string
	// roots is indexed by path, and includes the working directory.
	roots map[string]*gangpb.Root
	// mu bounds the number of threads that wait for the mount.
	mu sync.Mutex
}

// NewServer returns the server of a VM whose roots are on mount.
func NewServer(spec *gangpb.JobSpec, mount *fsclient.Mount) *Server {
	workingDirectory := path.Clean(spec.GetWorkingDirectory())
	s := &Server{mount: mount, workingDirectory: workingDirectory, roots: map[string]*gangpb.Root{workingDirectory: {Path: workingDirectory}}}
	for _, root := range spec.GetRoots() {
		s.roots[root.Path] = root
	}
	return s
}

// operand is a path argument with the directory descriptor at which it starts.
type operand struct {
	directory int
	path      string
}

// split returns the directory part and the last component, with its trailing slashes.
func (o operand) split() (parent operand, name string) {
	directory, _ := path.Split(strings.TrimRight(o.path, "/"))
	return operand{o.directory, directory}, o.path[len(directory):]
}

type request struct {
	threadID       int
	source, target operand
	isLink         bool
	flags          uint32
}

// ServeCall answers one of ListSyscalls. The kernel executes every call that is not between two roots, and so reports its errors.
func (s *Server) ServeCall(call vnet.DelegatedCall) {
	r, isValid := decodeRequest(call)
	sourceParent, _ := r.source.split()
	targetParent, _ := r.target.split()
	if !isValid || !r.isLink && sourceParent == targetParent {
		call.RunNatively()
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var isExecuted bool
	var errno unix.Errno
	// If the mount has failed, the kernel reports that.
	_ = s.mount.RunAtTop(func(top int) error {
		isExecuted, errno = s.executeRequest(top, r)
		return nil
	})
	if isExecuted && errno == 0 && !r.isLink {
		s.mount.ReportRename(r.threadID)
	}
	if isExecuted {
		call.Respond(0, errno)
	} else {
		call.RunNatively()
	}
}

func decodeRequest(call vnet.DelegatedCall) (r request, isValid bool) {
	threadID, number, arguments := call.GetRequest()
	r = request{threadID: threadID, isLink: number == unix.SYS_LINK || number == unix.SYS_LINKAT}
	addresses := [2]uint64{arguments[1], arguments[3]}
	r.source.directory, r.target.directory = int(int32(arguments[0])), int(int32(arguments[2]))
	switch number {
	case unix.SYS_RENAME, unix.SYS_LINK:
		r.source.directory, r.target.directory, addresses = unix.AT_FDCWD, unix.AT_FDCWD, [2]uint64{arguments[0], arguments[1]}
	case unix.SYS_RENAMEAT2, unix.SYS_LINKAT:
		r.flags = uint32(arguments[4])
	}
	r.source.path, r.target.path = readPath(call, addresses[0]), readPath(call, addresses[1])
	return r, r.source.path != "" && r.target.path != "" && (!r.isLink || r.flags&^unix.AT_SYMLINK_FOLLOW == 0)
}

// readPath returns "" for a path that is unreadable or too long.
func readPath(call vnet.DelegatedCall, address uint64) string {
	const pageSize = 4096
	var text []byte
	for len(text) < unix.PathMax {
		// The page after the path may be unmapped.
		part, err := call.ReadMemory(address, int(pageSize-address%pageSize))
		if err != nil {
			break
		}
		before, _, isComplete := bytes.Cut(part, []byte{0})
		if text, address = append(text, before...), address+uint64(len(part)); isComplete && len(text) < unix.PathMax {
			return string(text)
		}
	}
	return ""
}

// executeRequest runs on the thread of Mount.RunAtTop.
func (s *Server) executeRequest(top int, r request) (isExecuted bool, errno unix.Errno) {
	sourceParent, sourceName := r.source.split()
	targetParent, targetName := r.target.split()
	var source, targetDirectory string
	err := useGuestView(r.threadID, s.mount.GetDeviceNumber(), func(view guestView) {
		if targetDirectory = view.findJobFile(targetParent, unix.O_DIRECTORY); !r.isLink {
			source = view.findJobFile(sourceParent, unix.O_DIRECTORY)
		} else if r.flags&unix.AT_SYMLINK_FOLLOW != 0 {
			source = view.findJobFile(r.source, 0)
		} else {
			source = view.findJobFile(r.source, unix.O_NOFOLLOW)
		}
	})
	sourceRoot, targetRoot := s.findRoot(source), s.findRoot(targetDirectory)
	if err != nil || sourceRoot == nil || targetRoot == nil || sourceRoot == targetRoot || sourceRoot.FileSystem != targetRoot.FileSystem {
		return false, 0
	}
	if r.isLink {
		source, sourceName = path.Split(source)
	}
	// A root may contain the mount point of the working directory, which only the guest's kernel would protect.
	if pathname.IsWithin(s.workingDirectory, path.Join(source, sourceName)) || pathname.IsWithin(s.workingDirectory, path.Join(targetDirectory, targetName)) {
		return false, 0
	}
	err = s.useDirectory(top, source, func(sourceDescriptor int) error {
		return s.useDirectory(top, targetDirectory, func(targetDescriptor int) error {
			if r.isLink {
				return unix.Linkat(sourceDescriptor, sourceName, targetDescriptor, targetName, 0)
			}
			return unix.Renameat2(sourceDescriptor, sourceName, targetDescriptor, targetName, uint(r.flags))
		})
	})
	errno, _ = err.(unix.Errno) //nolint:errorlint // Package unix does not wrap.
	return true, errno
}

// findRoot returns the innermost root that contains guestPath, or nil.
func (s *Server) findRoot(guestPath string) *gangpb.Root {
	for len(guestPath) > 1 && s.roots[guestPath] == nil {
		guestPath = path.Dir(guestPath)
	}
	return s.roots[guestPath]
}

// useDirectory follows no symbolic link, which the guest could point at the host's files.
func (s *Server) useDirectory(top int, guestPath string, use func(descriptor int) error) error {
	how := &unix.OpenHow{Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS}
	descriptor, err := unix.Openat2(top, dirformat.GetJobPath(s.workingDirectory, path.Clean(guestPath)), how)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	return use(descriptor)
}
