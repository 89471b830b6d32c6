package delivery

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

// commitMarker follows the contents on the standard input of the child, which renames the file only then.
const commitMarker = "\n"

// PutFile atomically creates or replaces the file that header describes below mountPath. A child process
// does so, because the process that serves a job directory must not access it. The file appears only if beginCommit,
// which follows the last read of contents, succeeds, and the directory has not received one with the same file ID.
func PutFile(ctx context.Context, mountPath string, spec *gangpb.JobSpec, header *gangpb.PutFileRequest, contents io.Reader, beginCommit func() error) error {
	argument, err := encodeArgument(&gangpb.PutFileRequest{Incarnation: header.GetIncarnation(), Path: header.GetPath(), Mode: header.GetMode(), SizeBytes: header.GetSizeBytes(), FileId: header.GetFileId()})
	if err != nil {
		return err
	}
	_, err = runChild(ctx, []string{fileWriterName, argument, mountPath}, nil, func(w io.Writer) error {
		if _, err := protodelim.MarshalTo(w, &gangpb.JobSpec{WorkingDirectory: spec.GetWorkingDirectory(), Roots: spec.GetRoots(), PathEntries: spec.GetPathEntries()}); err != nil {
			return err
		}
		if _, err := io.CopyN(w, contents, int64(header.GetSizeBytes())); err != nil {
			return err
		}
		if err := beginCommit(); err != nil {
			return err
		}
		_, err := io.WriteString(w, commitMarker)
		return err
	})
	return err
}

func runFileWriter(arguments []string) error {
	header := &gangpb.PutFileRequest{}
	if err := decodeArgument(arguments[0], header); err != nil {
		return err
	}
	stdin, spec := bufio.NewReader(os.Stdin), &gangpb.JobSpec{}
	if err := unlimitedMessages.UnmarshalFrom(stdin, spec); err != nil {
		return err
	}
	// The root keeps the job's symbolic links from leading to the host's files.
	root, err := os.OpenRoot(arguments[1])
	if err != nil {
		return err
	}
	defer root.Close()
	prefix := fmt.Sprint(dirformat.PartialPutPrefix, header.GetIncarnation(), "-")
	// A checkpoint may have caught an unfinished file of an earlier incarnation.
	leftovers, _ := fs.Glob(root.FS(), dirformat.PartialPutPrefix+"*")
	for _, name := range leftovers {
		if !strings.HasPrefix(name, prefix) {
			_ = root.Remove(name)
		}
	}
	name, err := resolveDestination(root, spec, string(header.GetPath()))
	if err != nil {
		return err
	}
	temporaryName := prefix + rand.Text() + dirformat.FormatPutFileID(header.GetFileId())
	file, err := root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, syscall.EALREADY) {
		_, err = io.CopyN(io.Discard, stdin, int64(header.GetSizeBytes())+int64(len(commitMarker)))
		return err
	} else if err != nil {
		return err
	}
	if _, err = io.CopyN(file, stdin, int64(header.GetSizeBytes())); err == nil {
		_, err = io.CopyN(io.Discard, stdin, int64(len(commitMarker)))
	}
	if err = errors.Join(err, file.Chmod(fs.FileMode(header.GetMode()).Perm()), file.Close()); err == nil {
		err = root.MkdirAll(path.Dir(name), 0o755)
	}
	if err == nil {
		err = root.Rename(temporaryName, name)
	}
	if err != nil {
		_ = root.Remove(temporaryName)
	}
	if errors.Is(err, syscall.EALREADY) {
		return nil
	}
	return err
}

// resolveDestination returns the job path of name, with the links in its directory resolved as a guest resolves them.
func resolveDestination(root *os.Root, spec *gangpb.JobSpec, name string) (string, error) {
	workingDirectory := path.Clean(spec.GetWorkingDirectory())
	directory := pathname.Resolver{ReadLink: func(link string) (string, error) {
		for _, entry := range spec.GetPathEntries() {
			if entry.GetPath() == link && entry.GetSymlinkTarget() != "" {
				return entry.GetSymlinkTarget(), nil
			}
		}
		return root.Readlink(dirformat.GetJobPath(workingDirectory, link))
	}}.Resolve(workingDirectory + "/" + path.Dir(name))
	if !pathname.IsWithin(directory, workingDirectory) &&
		!slices.ContainsFunc(spec.GetRoots(), func(other *gangpb.Root) bool {
			return !other.GetIsFile() && pathname.IsWithin(directory, other.GetPath())
		}) {
		return "", fmt.Errorf("%s leads to a directory that the job cannot change", path.Dir(name))
	}
	return path.Join(dirformat.GetJobPath(workingDirectory, directory), path.Base(name)), nil
}
