package hostfile

import (
	"context"
	"os"
)

// PrefixDigest is the digest of the first bytes of a file that is in no Set.
type PrefixDigest struct{ pending *pendingDigest }

// StartPrefixDigest hashes the first size bytes of the file at path in the background, unless this
// host has done so since the file last changed.
func StartPrefixDigest(path string, size int64) (PrefixDigest, error) {
	file, err := os.Open(path)
	if err != nil {
		return PrefixDigest{}, err
	}
	defer file.Close()
	stat, err := statRegularFile(file)
	if err != nil {
		return PrefixDigest{}, err
	}
	stat.Size = size
	pending, err := startDigest(file, stat)
	return PrefixDigest{pending}, err
}

// Wait returns the digest.
func (d PrefixDigest) Wait(ctx context.Context) (Digest, error) {
	hashes, err := d.pending.waitForValue(ctx)
	return hashes.digest, err
}
