package hostfile

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"sync"
	"syscall"

	"github.com/zeebo/xxh3"
)

// Digest is the XXH3-128 hash of a file's contents.
type Digest [16]byte

// ParseDigest accepts the bytes of a Digest.
func ParseDigest(data []byte) (Digest, error) {
	if len(data) != len(Digest{}) {
		return Digest{}, fmt.Errorf("digest %x has %d bytes, expected %d", data, len(data), len(Digest{}))
	}
	return Digest(data), nil
}

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// copyAndHash returns the digest of the bytes that it copied.
func copyAndHash(destination io.Writer, source io.Reader) (Digest, error) {
	hasher := xxh3.New()
	_, err := io.Copy(io.MultiWriter(hasher, destination), source)
	return hasher.Sum128().Bytes(), err
}

// pendingDigest is a digest that is computed in the background.
type pendingDigest struct {
	done  chan struct{}
	value Digest
	err   error
}

// cacheKey changes whenever the contents of a file do.
type cacheKey struct {
	device, inode uint64
	size          int64
	changeTime    syscall.Timespec
}

// digestCache lets all jobs of a host share the digests of their libraries.
var digestCache = struct {
	sync.Mutex
	digests map[cacheKey]*pendingDigest
}{digests: map[cacheKey]*pendingDigest{}}

// startDigest returns the digest of file without waiting for it. The caller may close file at once.
func startDigest(file *os.File, stat *syscall.Stat_t) (*pendingDigest, error) {
	key := cacheKey{stat.Dev, stat.Ino, stat.Size, stat.Ctim}
	digestCache.Lock()
	defer digestCache.Unlock()
	if digest := digestCache.digests[key]; digest != nil {
		return digest, nil
	}
	file, err := os.Open(formatProcPath(file))
	if err != nil {
		return nil, err
	}
	digest := &pendingDigest{done: make(chan struct{})}
	digestCache.digests[key] = digest
	go digest.compute(file, key)
	return digest, nil
}

func (d *pendingDigest) compute(file *os.File, key cacheKey) {
	defer close(d.done)
	defer file.Close()
	if d.value, d.err = copyAndHash(io.Discard, io.LimitReader(file, key.size)); d.err != nil {
		digestCache.Lock()
		defer digestCache.Unlock()
		delete(digestCache.digests, key)
	}
}

// getResult returns false while the digest is being computed.
func (d *pendingDigest) getResult() (value Digest, isDone bool, err error) {
	select {
	case <-d.done:
		return d.value, true, d.err
	default:
		return Digest{}, false, nil
	}
}

func (d *pendingDigest) waitForValue(ctx context.Context) (Digest, error) {
	select {
	case <-d.done:
		return d.value, d.err
	case <-ctx.Done():
		return Digest{}, ctx.Err()
	}
}
