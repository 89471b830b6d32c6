package vm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/fileview"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/hostfile"
)

// An open data set is too large to copy into every checkpoint. Its fingerprint keeps a restored guest from
// reading on in another file of the same name. See journal/replaced-host-files.md.
const (
	// maxDigestBytes bounds what a host reads for one version of a file. A save waits for a digest of
	// up to maxAwaitedDigestBytes, and includes that of a larger file once it is complete.
	maxDigestBytes        = 64 << 30
	maxAwaitedDigestBytes = 8 << 30
	// firstDataSetID is above the IDs of hostfile.Set.
	firstDataSetID = 1 << 63
)

// addFingerprint describes an open host file that is too large for a copy, or is being modified.
func (c *fileCapture) addFingerprint(reference fileReference, saved *vmpb.File) error {
	class, _ := c.classifyFile(reference)
	if class != classHost || saved.GetKind() != vmpb.File_KIND_HOST || saved.Inode != 0 ||
		reference.isPathOnly || reference.mode&unix.S_IFMT != unix.S_IFREG {
		return nil
	}
	opened, err := c.openHostFile(reference)
	if err != nil {
		return nil // An agent without root cannot read every file that the guest can.
	}
	defer opened.close()
	stat, err := opened.stat()
	_, isModified := c.snapshot.hostFiles[hostFileKey{reference.key, reference.path}]
	if err != nil || stat.Size <= maxOpenCopyBytes && !isModified {
		return err
	}
	source, err := fileview.ReadIdentity(int(opened), "")
	if err != nil {
		return err
	}
	saved.Fingerprint = &vmpb.Fingerprint{Size: stat.Size, Source: source.Encode()}
	if stat.Size <= maxAwaitedDigestBytes || stat.Size <= maxDigestBytes && !hostfile.IsHashingOtherVersion(&stat) {
		c.snapshot.fingerprintDigests[saved.Fingerprint], err = hostfile.StartPrefixDigest(opened.getProcPath(), stat.Size)
	}
	if err != nil || isModified || stat.Size > hostfile.MaxDataSetBytes || c.snapshot.state.IsMigration {
		return err
	}
	return c.offerDataSet(opened, reference.path)
}

// offerDataSet lets the archive of a suspension hold the contents of an open file.
func (c *fileCapture) offerDataSet(opened handle, path string) error {
	reopened, err := opened.reopen(unix.O_PATH)
	if err != nil {
		return err
	}
	file, err := c.vm.config.HostFiles.Add(os.NewFile(uintptr(reopened), path))
	if err == nil {
		file.OfferCopy()
		c.snapshot.dataSets = append(c.snapshot.dataSets, file)
	}
	return err
}

// verifyFingerprints returns ErrIncompatibleHost if an open data set has been replaced, and the checkpoint has no copy.
func (r *Restoration) verifyFingerprints(ctx context.Context, state *vmpb.State) error {
	for _, description := range state.Descriptions {
		saved := description.GetFile()
		if saved.GetFingerprint() == nil {
			continue
		}
		mismatch := r.verifyFingerprint(ctx, saved)
		if mismatch == nil {
			continue
		}
		if err := r.substituteDataSet(ctx, state, description); errors.Is(err, hostfile.ErrNoCopy) {
			return fmt.Errorf("open file %s, of which the checkpoint has no copy: %w: %w", saved.Path, mismatch, ErrIncompatibleHost)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// reverifyFingerprints verifies that no data set was replaced between verifyFingerprints and its opening.
func (r *Restoration) reverifyFingerprints(ctx context.Context) error {
	for _, description := range r.state.Descriptions {
		if saved := description.GetFile(); saved.GetFingerprint() != nil {
			if err := r.verifyFingerprint(ctx, saved); err != nil {
				return fmt.Errorf("open file %s was replaced during the restore: %w: %w", saved.Path, err, ErrIncompatibleHost)
			}
		}
	}
	return nil
}

// substituteDataSet makes the file of description an entry of state.HostFiles, with the checkpoint's copy.
func (r *Restoration) substituteDataSet(ctx context.Context, state *vmpb.State, description *vmpb.Description) error {
	saved := description.GetFile()
	digest, err := hostfile.ParseDigest(saved.Fingerprint.Digest)
	if err != nil || state.IsMigration {
		return hostfile.ErrNoCopy // A migration would send it during the blackout.
	}
	substitute, err := r.vm.config.HostFiles.FetchSubstitute(ctx, digest, string(saved.Path))
	if err != nil {
		return err
	}
	saved.Inode, saved.Fingerprint = firstDataSetID+substitute.ID, nil
	r.substitutes[saved.Inode] = substitute
	state.HostFiles = append(state.HostFiles, &vmpb.HostFile{Id: saved.Inode, Path: saved.Path, Digest: digest[:], HasCopy: true, Identity: description.Identity})
	return nil
}

func (r *Restoration) verifyFingerprint(ctx context.Context, saved *vmpb.File) error {
	file, err := r.root.openBelow(string(saved.Path), hostFileFlags, 0)
	if err != nil {
		return err
	}
	defer file.close()
	expected := saved.Fingerprint
	if expected.Source == nil {
		if err := r.checkGuestMayRead(saved.Path, file); err != nil {
			return err
		}
		return verifySamples(file, expected)
	}
	actual, err := fileview.ReadIdentity(int(file), "")
	isSameFile := actual.Inode == expected.Source.Inode && actual.BirthTime == expected.Source.BirthTimeNanoseconds
	switch {
	case err != nil:
		return err
	case isSameFile && actual.ChangeTime == expected.Source.ChangeTimeNanoseconds:
		return nil
	case isSameFile && expected.Size <= maxOpenCopyBytes:
		// A small file has a fingerprint because it changes in place, which a guest that had not stopped would see too.
		return nil
	}
	// The result of a comparison tells something of the contents.
	if err := r.checkGuestMayRead(saved.Path, file); err != nil {
		return err
	}
	if len(expected.Digest) == 0 {
		return fmt.Errorf("it has inode %d and change time %s, expected %d and %s; with %d bytes it was too large for a digest",
			actual.Inode, formatFileTime(actual.ChangeTime), expected.Source.Inode, formatFileTime(expected.Source.ChangeTimeNanoseconds), expected.Size)
	}
	pending, err := hostfile.StartPrefixDigest(file.getProcPath(), expected.Size)
	if err != nil {
		return err
	}
	digest, err := pending.Wait(ctx)
	if err == nil && !bytes.Equal(digest[:], expected.Digest) {
		err = fmt.Errorf("its first %d bytes differ from those at the checkpoint", expected.Size)
	}
	return err
}

func formatFileTime(nanoseconds int64) string {
	return time.Unix(0, nanoseconds).UTC().Format(time.RFC3339Nano)
}

// verifySamples compares all that an image of the first release knows of a file.
func verifySamples(file handle, expected *vmpb.Fingerprint) error {
	const sampleCount, sampleBytes = 8, 4096
	hasher, sample := xxh3.New(), make([]byte, max(0, min(expected.Size, sampleBytes)))
	for index := range int64(sampleCount) {
		count, err := unix.Pread(int(file), sample, (expected.Size-int64(len(sample)))*index/(sampleCount-1))
		if err != nil {
			return os.NewSyscallError("pread", err)
		}
		_, _ = hasher.Write(sample[:count]) // It never fails.
	}
	if hasher.Sum64() != expected.Hash {
		return fmt.Errorf("its first %d bytes differ from those at the checkpoint", expected.Size)
	}
	return nil
}

// completeFingerprints waits for the digests.
func (s *Snapshot) completeFingerprints(ctx context.Context) error {
	for fingerprint, pending := range s.fingerprintDigests {
		if fingerprint.Size > maxAwaitedDigestBytes && !pending.IsDone() {
			continue
		}
		digest, err := pending.Wait(ctx)
		if err != nil {
			return fmt.Errorf("hash an open file of %d bytes: %w", fingerprint.Size, err)
		}
		fingerprint.Digest = digest[:]
	}
	return nil
}
