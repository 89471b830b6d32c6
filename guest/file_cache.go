package guest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
)

// fileCacheBytes is the length that the library of the second release maps.
const fileCacheBytes = 128<<10 + 64*(1<<20+64<<10)

// NeedsFileCache reports whether the libraries are those of a saved rank of the second or third release, which use FileCachePath.
func (l Libraries) NeedsFileCache() bool { return bytes.Contains(l.Preload, []byte(FileCachePath)) }

// CreateFileCache creates the file for FileCachePath. Every user can write to it, so its directory must be private.
// It begins with the device number of the job directory. Zeros in the rest make a library pass every call to the kernel.
func CreateFileCache(path string, jobDevice uint64) error {
	// Guests run as other users, so the mode must not depend on the umask.
	return errors.Join(os.WriteFile(path, binary.NativeEndian.AppendUint64(nil, jobDevice), 0o600), os.Chmod(path, 0o666), os.Truncate(path, fileCacheBytes))
}
