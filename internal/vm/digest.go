package vm

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// fileDigest is the hash of a host file, which is computed in the background.
type fileDigest struct {
	done  chan struct{}
	value []byte
	err   error
}

// fileVersion changes whenever the contents of a file do.
type fileVersion struct {
	key        inodeKey
	size       int64
	changeTime unix.Timespec
}

// digestCache lets all VMs of a host share the digests of their libraries.
var digestCache = struct {
	sync.Mutex
	digests map[fileVersion]*fileDigest
}{digests: map[fileVersion]*fileDigest{}}

// startFileDigest returns the digest of file, without waiting for it. The caller may close file at once.
func startFileDigest(file *os.File) (digest *fileDigest, err error) {
	err = useHandle(file, func(h handle) error {
		digest, err = startDigest(h, file.Name())
		return err
	})
	return digest, err
}

func startDigest(file handle, path string) (*fileDigest, error) {
	stat, err := file.stat()
	if err != nil {
		return nil, err
	}
	version := fileVersion{key: inodeKey{stat.Dev, stat.Ino}, size: stat.Size, changeTime: stat.Ctim}
	digestCache.Lock()
	defer digestCache.Unlock()
	if digest := digestCache.digests[version]; digest != nil {
		return digest, nil
	}
	if file, err = file.reopen(unix.O_RDONLY); err != nil {
		return nil, err
	}
	digest := &fileDigest{done: make(chan struct{})}
	digestCache.digests[version] = digest
	go digest.compute(os.NewFile(uintptr(file), path), version)
	return digest, nil
}

func (d *fileDigest) compute(file *os.File, version fileVersion) {
	defer close(d.done)
	defer file.Close()
	hasher := xxh3.New()
	if _, err := io.Copy(hasher, file); err != nil {
		d.err = fmt.Errorf("hash a mapped file: %w", err)
		digestCache.Lock()
		defer digestCache.Unlock()
		delete(digestCache.digests, version)
		return
	}
	value := hasher.Sum128().Bytes()
	d.value = value[:]
}

func (d *fileDigest) hasFailed() bool {
	select {
	case <-d.done:
		return d.err != nil
	default:
		return false
	}
}

func (d *fileDigest) waitForValue(ctx context.Context) ([]byte, error) {
	select {
	case <-d.done:
		return d.value, d.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
