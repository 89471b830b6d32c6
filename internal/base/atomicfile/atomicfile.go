// Package atomicfile replaces small private files so that a crash leaves the old or the new contents.
package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
)

// Write durably replaces path with contents. The file, and any parent directory that Write
// creates, is accessible only to the calling user.
func Write(path string, contents []byte) error {
	directoryPath := filepath.Dir(path)
	if err := os.MkdirAll(directoryPath, 0o700); err != nil {
		return err
	}
	temporary, err := os.CreateTemp(directoryPath, "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	_, err = temporary.Write(contents)
	if err = errors.Join(err, temporary.Sync(), temporary.Close()); err == nil {
		err = os.Rename(temporary.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporary.Name()))
	}
	directory, err := os.Open(directoryPath)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
