package store

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/gang-cluster/gang/internal/storage/store/vfs"
)

const (
	identityFileName   = "identity"
	identityMagic      = "GANGsid\x01"
	jobsDirectoryName  = "jobs"
	trashDirectoryName = "trash"
	maxRecordSize      = 64 << 20
)

var errDamagedRecord = errors.New("record is damaged")

// checkIdentity returns the current ID. If the directory no longer holds the previous one, it
// fails all open images and writers, starts over with a new ID and returns ErrWiped.
func (s *Store) checkIdentity() (string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.checkIdentityLocked()
	return s.id, err
}

func (s *Store) checkIdentityLocked() error {
	if s.ctx.Err() != nil {
		return fmt.Errorf("store is %w", ErrClosed)
	}
	id, err := s.readIdentity()
	if err != nil || (id == s.id && id != "") {
		return err
	}
	s.logger.Error("store directory was wiped", "directory", s.config.Directory, "previous_id", s.id)
	s.closeJobsLocked(ErrWiped)
	if err := s.loadLocked(); err != nil {
		return fmt.Errorf("initialize wiped store %s: %w", s.config.Directory, err)
	}
	return ErrWiped
}

// readIdentity returns the stored ID, or an empty string if it is missing or damaged.
func (s *Store) readIdentity() (string, error) {
	id, err := readRecord(s.fs, s.getPath(identityFileName), identityMagic)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamagedRecord) {
		return "", nil
	}
	if err == nil {
		if _, err = s.fs.Stat(s.getPath(jobsDirectoryName)); errors.Is(err, fs.ErrNotExist) {
			return "", nil
		}
	}
	return string(id), err
}

// loadLocked replaces the ID and the jobs with those of the directory, which it initializes if necessary.
func (s *Store) loadLocked() error {
	s.id, s.jobs = "", nil
	id, err := s.readIdentity()
	if err == nil && id == "" {
		id, err = s.createIdentity()
	}
	if err != nil {
		return err
	}
	if err := s.emptyTrash(); err != nil {
		s.logger.Warn("cannot remove the files of removed jobs", "error", err)
	}
	jobIDs, err := s.fs.ListDirectory(s.getPath(jobsDirectoryName))
	if err != nil {
		return err
	}
	jobs := map[string]*job{}
	for _, jobID := range jobIDs {
		if !jobIDPattern.MatchString(jobID) {
			continue
		}
		if jobs[jobID], err = loadJob(s, jobID); err != nil {
			return fmt.Errorf("load job %s: %w", jobID, err)
		}
	}
	s.id, s.jobs = id, jobs
	s.wakeCollector()
	return nil
}

func (s *Store) createIdentity() (string, error) {
	// The old ID must be gone before an empty jobs directory can appear beside it.
	if err := s.fs.RemoveAll(s.getPath(identityFileName)); err != nil {
		return "", err
	}
	if err := makeDirectories(s.fs, s.getPath()); err != nil {
		return "", err
	}
	if err := s.fs.SyncDirectory(s.getPath()); err != nil {
		return "", err
	}
	if err := makeDirectories(s.fs, s.getPath(jobsDirectoryName)); err != nil {
		return "", err
	}
	id := rand.Text()
	return id, writeRecord(s.fs, s.getPath(identityFileName), identityMagic, []byte(id))
}

func (s *Store) emptyTrash() error {
	return errors.Join(s.fs.RemoveAll(s.getPath(trashDirectoryName)), s.fs.MakeDirectory(s.getPath(trashDirectoryName)))
}

// makeDirectories durably creates path and its missing ancestors.
func makeDirectories(fileSystem vfs.FS, path string) error {
	parent := filepath.Dir(path)
	err := fileSystem.MakeDirectory(path)
	if errors.Is(err, fs.ErrNotExist) && parent != path {
		if err = makeDirectories(fileSystem, parent); err == nil {
			err = fileSystem.MakeDirectory(path)
		}
	}
	if err != nil {
		return classifyWriteError(err)
	}
	return fileSystem.SyncDirectory(parent)
}

// writeRecord atomically and durably replaces the file at path with magic, contents and a checksum.
func writeRecord(fileSystem vfs.FS, path, magic string, contents []byte) (err error) {
	defer func() { err = classifyWriteError(err) }()
	temporaryPath := path + ".new"
	if err := fileSystem.RemoveAll(temporaryPath); err != nil {
		return err
	}
	file, err := fileSystem.Create(temporaryPath)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt(appendChecksum(append([]byte(magic), contents...)), 0); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

// readRecord returns the contents that writeRecord stored with the same magic.
func readRecord(fileSystem vfs.FS, path, magic string) ([]byte, error) {
	info, err := fileSystem.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.Size > maxRecordSize {
		return nil, fmt.Errorf("read %s: size %d exceeds the limit of %d bytes: %w", path, info.Size, maxRecordSize, errDamagedRecord)
	}
	file, err := fileSystem.OpenForReading(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, info.Size)
	if _, err := file.ReadAt(data, 0); isDataMissing(err) {
		return nil, fmt.Errorf("%w: %w", errDamagedRecord, err)
	} else if err != nil {
		return nil, err
	}
	data, isIntact := cutChecksum(data)
	if !isIntact {
		return nil, fmt.Errorf("read %s: checksum mismatch: %w", path, errDamagedRecord)
	}
	contents, hasMagic := bytes.CutPrefix(data, []byte(magic))
	if !hasMagic {
		return nil, fmt.Errorf("read %s: magic number and version %.8q, expected %q: %w", path, data, magic, ErrInvalid)
	}
	return contents, nil
}
