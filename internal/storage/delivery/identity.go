// Package delivery writes files on behalf of a job, in a child process of the agent: its output to
// its output directory, and a user's file into its job directory.
package delivery

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

const (
	// A directory's token is in tokenAttribute or, if it cannot have that, in the file tokenFileName.
	// It is never removed, because all jobs that write there share it.
	tokenAttribute     = "user.gang.directory"
	tokenFileName      = ".gang-directory"
	maxTokenLength     = 64
	maxMarkedRootCount = 64
)

// MarkOutputDirectory creates the output directory of spec, and returns the value for its OutputIdentities. That
// includes the directories of the roots on other file systems.
func MarkOutputDirectory(spec *gangpb.JobSpec) ([]*gangpb.DirectoryIdentity, error) {
	outputDirectory := spec.GetOutputDirectory()
	if err := os.MkdirAll(outputDirectory, 0o777); err != nil {
		return nil, err
	}
	identity, err := markDirectory(outputDirectory)
	if err != nil {
		return nil, fmt.Errorf("mark output directory %s: %w", outputDirectory, err)
	}
	identity.RealPath, _ = filepath.EvalSymlinks(outputDirectory) // Without it, outputs are ordered by their given paths.
	identities := []*gangpb.DirectoryIdentity{identity}
	isSeen := map[string]bool{}
	for _, root := range ListRoots(spec) {
		directory := root.GetDirectory()
		if !needsToken(spec, root) || isSeen[directory] || len(identities) > maxMarkedRootCount || unix.Access(root.Path, unix.W_OK) != nil || isSameFileSystem(directory, outputDirectory) {
			continue
		}
		isSeen[directory] = true
		// A root that stays unmarked only leaves the output to a client.
		if identity, err := markDirectory(directory); err == nil {
			identity.RealPath = directory
			identities = append(identities, identity)
		}
	}
	return identities, nil
}

// needsToken is false for a live base, which the job has seen as the host does. The job did not list an output-only one.
func needsToken(spec *gangpb.JobSpec, root transfer.Root) bool {
	return !root.HasLiveBase || slices.Contains(spec.GetOutputOnlyPaths(), root.Path)
}

// HasMarkedDirectory reports whether the job's output directory on this machine is still the one that hosts write.
func HasMarkedDirectory(job *gangpb.Job) bool {
	return checkIdentity(job.GetSpec().GetOutputDirectory(), job.GetSpec().GetOutputIdentities()) == nil
}

// IdentifyDirectory returns a text that is the same on all machines that share directory, or "". It adds no file to it.
func IdentifyDirectory(directory string) string {
	_ = unix.Setxattr(directory, tokenAttribute, []byte(rand.Text()), unix.XATTR_CREATE)
	if identity, err := readIdentity(directory); err == nil {
		return fmt.Sprint(identity.GetToken(), " ", identity.GetInode())
	}
	var fileSystem unix.Statfs_t
	var status unix.Stat_t
	if unix.Statfs(directory, &fileSystem) == nil && fileSystem.Type == unix.NFS_SUPER_MAGIC && unix.Stat(directory, &status) == nil {
		return fmt.Sprint("NFS ", status.Ino)
	}
	return ""
}

func isSameFileSystem(first, second string) bool {
	var firstStatus, secondStatus unix.Stat_t
	return unix.Stat(first, &firstStatus) == nil && unix.Stat(second, &secondStatus) == nil && firstStatus.Dev == secondStatus.Dev
}

func markDirectory(directory string) (*gangpb.DirectoryIdentity, error) {
	if identity, err := readIdentity(directory); !errors.Is(err, errUnmarked) {
		return identity, err
	}
	token := rand.Text()
	err := unix.Setxattr(directory, tokenAttribute, []byte(token), unix.XATTR_CREATE)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		// A symbolic link is created with its contents in one step, and every user can read it.
		err = os.Symlink(token, filepath.Join(directory, tokenFileName))
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return readIdentity(directory)
}

var errUnmarked = errors.New("the directory has no token")

// readIdentity includes the inode number, because a copy of a directory may have its token.
func readIdentity(directory string) (*gangpb.DirectoryIdentity, error) {
	var status unix.Stat_t
	if err := unix.Stat(directory+"/.", &status); err != nil {
		return nil, err
	}
	if token, err := os.Readlink(filepath.Join(directory, tokenFileName)); err == nil {
		return &gangpb.DirectoryIdentity{Token: fmt.Sprintf("%.*x", maxTokenLength, token), Inode: status.Ino}, nil
	}
	buffer := make([]byte, maxTokenLength)
	length, err := unix.Getxattr(directory, tokenAttribute, buffer)
	if err != nil {
		return nil, errUnmarked
	}
	return &gangpb.DirectoryIdentity{Token: fmt.Sprintf("%x", buffer[:length]), Inode: status.Ino}, nil
}

// checkIdentity returns an error unless directory has one of the expected identities. One without a token is that of a live base, and has only its path.
func checkIdentity(directory string, expected []*gangpb.DirectoryIdentity) error {
	actual, err := readIdentity(directory)
	if err != nil && !errors.Is(err, errUnmarked) {
		return fmt.Errorf("directory %s: %w", directory, err)
	}
	for _, identity := range expected {
		if identity.GetToken() == "" && identity.GetRealPath() == directory {
			if realPath, _ := filepath.EvalSymlinks(directory); realPath == directory {
				return nil
			}
		} else if err == nil && identity.GetToken() == actual.GetToken() && identity.GetInode() == actual.GetInode() {
			return nil
		}
	}
	return fmt.Errorf("%s is not the directory that had this path at the submission", directory)
}
