package delivery

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

// commitMarker follows the contents on the standard input of the child, which renames the file only then.
const commitMarker = "\n"

// PutFile atomically creates or replaces the file that header describes below mountPath. A child process
// does so, because the process that serves a job directory must not access it. The file appears only if beginCommit,
// which follows the last read of contents, succeeds.
func PutFile(ctx context.Context, mountPath string, header *gangpb.PutFileRequest, contents io.Reader, beginCommit func() error) error {
	argument, err := encodeArgument(&gangpb.PutFileRequest{Incarnation: header.GetIncarnation(), Path: header.GetPath(), Mode: header.GetMode(), SizeBytes: header.GetSizeBytes()})
	if err != nil {
		return err
	}
	_, err = runChild(ctx, []string{fileWriterName, argument, mountPath}, nil, func(w io.Writer) error {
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
	name, temporaryName := string(header.GetPath()), prefix+rand.Text()
	file, err := root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if _, err = io.CopyN(file, os.Stdin, int64(header.GetSizeBytes())); err == nil {
		_, err = io.CopyN(io.Discard, os.Stdin, int64(len(commitMarker)))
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
	return err
}
