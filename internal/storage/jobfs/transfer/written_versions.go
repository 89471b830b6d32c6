package transfer

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

const (
	// versionAttribute holds the Entry.VersionKey of a file that a transfer wrote, and a hash of its path, size and modification time then.
	versionAttribute = "user.gang.version"
	versionFormat    = "%016x %016x"
	// maxListedVersionCount keeps a request small. Further files are transferred again.
	maxListedVersionCount = 250_000
)

func hashLocalVersion(localPath string, info fs.FileInfo) uint64 {
	return xxh3.Hash(fmt.Appendf(nil, "%x %x %s", info.Size(), info.ModTime().UnixNano(), localPath))
}

// markVersion lets ListWrittenVersions find the file at temporaryPath, once it is at localPath.
func (a *applier) markVersion(entry *jobfspb.Entry, temporaryPath, localPath string) {
	if entry.VersionKey == 0 || a.options.IsFinal || localPath != string(entry.Path) {
		return
	}
	if info, err := a.root.Lstat(temporaryPath); err == nil {
		// Without the attribute, the file is only transferred again.
		_ = a.root.setAttribute(temporaryPath, versionAttribute, fmt.Appendf(nil, versionFormat, entry.VersionKey, hashLocalVersion(localPath, info)))
	}
}

// ListWrittenVersions returns the Entry.VersionKey of the files that earlier transfers have written, and that have not changed since.
// A transfer need not write those again.
func (l *Lease) ListWrittenVersions() (keys []uint64, err error) {
	record, err := l.loadRecord()
	if err != nil {
		return nil, err
	}
	var visit func(hostPath, localPath string)
	visit = func(hostPath, localPath string) {
		info, err := os.Lstat(hostPath)
		value := make([]byte, maxMarkOverheadBytes)
		switch l.onProgress(); {
		case err != nil || len(keys) == maxListedVersionCount:
		case info.Mode().IsRegular():
			var key, localVersion uint64
			length, _ := unix.Lgetxattr(hostPath, versionAttribute, value)
			if _, err := fmt.Sscanf(string(value[:max(length, 0)]), versionFormat, &key, &localVersion); err == nil && localVersion == hashLocalVersion(localPath, info) {
				keys = append(keys, key)
			}
		case info.IsDir():
			// Only the directories that such a transfer has written to have this attribute.
			if _, err := unix.Lgetxattr(hostPath, provisionalAttribute, value); err == nil {
				children, _ := os.ReadDir(hostPath) // What cannot be listed is transferred again.
				for _, child := range children {
					visit(path.Join(hostPath, child.Name()), path.Join(localPath, child.Name()))
				}
			}
		}
	}
	visit(l.root.top.Name()+"/.", ".")
	for _, root := range slices.Sorted(maps.Keys(record.writtenRoots)) {
		visit(root, root)
	}
	return keys, nil
}
