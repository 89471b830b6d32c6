package hostfile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// maxMemfdNameLength is the limit of memfd_create.
	maxMemfdNameLength = 249
	substituteSeals    = unix.F_SEAL_WRITE | unix.F_SEAL_GROW | unix.F_SEAL_SHRINK | unix.F_SEAL_SEAL
)

// createSubstitute returns a sealed memfd, whose Name is the name that /proc shows.
func createSubstitute(ctx context.Context, source Source, digest Digest, path string) (*os.File, error) {
	name := filepath.Base(path)
	name = name[:min(len(name), maxMemfdNameLength)]
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	memfd := os.NewFile(uintptr(descriptor), name)
	err = decompressFile(ctx, source, digest, memfd)
	if err == nil {
		_, err = unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, substituteSeals)
	}
	if err != nil {
		return nil, errors.Join(err, memfd.Close())
	}
	return memfd, nil
}

func decompressFile(ctx context.Context, source Source, expected Digest, destination io.Writer) error {
	reader, writer := io.Pipe()
	var fetch errgroup.Group
	fetch.Go(func() error {
		err := source(ctx, expected, writer)
		writer.CloseWithError(err)
		return err
	})
	actual, err := decompressStream(destination, reader)
	reader.CloseWithError(err)
	if fetchError := fetch.Wait(); fetchError != nil {
		return fetchError
	}
	if err == nil && !actual.matches(expected) {
		err = fmt.Errorf("the contents have digest %s, expected %s", actual.digest, expected)
	}
	return err
}

func decompressStream(destination io.Writer, compressed io.Reader) (contentHashes, error) {
	decoder, err := zstd.NewReader(compressed, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return contentHashes{}, err
	}
	defer decoder.Close()
	return copyAndHash(destination, decoder)
}
