package vm

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/vm/fileview"
	"github.com/gang-cluster/gang/internal/vm/vmpb"
)

// An open data set is too large to copy or to hash at every cut. Samples of it keep a restored guest
// from reading on in another file of the same name. They stay valid while the file only grows.
const (
	fingerprintSampleCount = 8
	fingerprintSampleBytes = 4096
)

// computeFingerprint samples the first size bytes of file, including both ends.
func computeFingerprint(file handle, size int64) (*vmpb.Fingerprint, error) {
	hasher, sample := xxh3.New(), make([]byte, fingerprintSampleBytes)
	for index := range int64(fingerprintSampleCount) {
		count, err := unix.Pread(int(file), sample, (size-fingerprintSampleBytes)*index/(fingerprintSampleCount-1))
		if err != nil {
			return nil, os.NewSyscallError("pread", err)
		}
		_, _ = hasher.Write(sample[:count]) // It never fails.
	}
	source, err := fileview.ReadIdentity(int(file), "")
	return &vmpb.Fingerprint{Size: size, Hash: hasher.Sum64(), SampleTimeNanoseconds: time.Now().UnixNano(), Source: source.Encode()}, err
}

// addFingerprint samples an open host file that is too large for a copy.
func (c *fileCapture) addFingerprint(reference fileReference, saved *vmpb.File) error {
	class, _ := c.vm.paths.classify(reference.path)
	if class != classHost || saved.GetKind() != vmpb.File_KIND_HOST || saved.Inode != 0 ||
		reference.isPathOnly || reference.mode&unix.S_IFMT != unix.S_IFREG {
		return nil
	}
	file, err := c.openHostFile(reference)
	if err != nil {
		return nil // An agent without root cannot read every file that the guest can.
	}
	defer file.close()
	stat, err := file.stat()
	if err == nil && stat.Size > maxOpenCopyBytes {
		saved.Fingerprint, err = computeFingerprint(file, stat.Size)
	}
	return err
}

// verifyFingerprints returns ErrIncompatibleHost if an open data set has been replaced.
func (r *Restoration) verifyFingerprints(state *vmpb.State) error {
	for _, description := range state.Descriptions {
		if saved := description.GetFile(); saved.GetFingerprint() != nil {
			if err := r.verifyFingerprint(saved); err != nil {
				return fmt.Errorf("open file %s: %w: %w", saved.Path, err, ErrIncompatibleHost)
			}
		}
	}
	return nil
}

func (r *Restoration) verifyFingerprint(saved *vmpb.File) error {
	file, err := r.root.openBelow(string(saved.Path), hostFileFlags, 0)
	if err != nil {
		return err
	}
	defer file.close()
	actual, err := computeFingerprint(file, saved.Fingerprint.Size)
	if err != nil {
		return err
	}
	if actual.Hash != saved.Fingerprint.Hash {
		return fmt.Errorf("its first %d bytes differ from those at the checkpoint", actual.Size)
	}
	// A newer file may differ between the samples. An older one is this host's copy of the data set.
	stat, err := file.stat()
	if source := saved.Fingerprint.Source; err == nil && source != nil && stat.Mtim.Nano() > saved.Fingerprint.SampleTimeNanoseconds &&
		(actual.Source.Inode != source.Inode || actual.Source.BirthTimeNanoseconds != source.BirthTimeNanoseconds) {
		err = errors.New("it is another file, written after the checkpoint")
	}
	return err
}
