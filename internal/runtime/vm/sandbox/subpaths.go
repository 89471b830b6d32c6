package sandbox

import (
	"path/filepath"

	"golang.org/x/sys/unix"
)

// sourceOpener keeps the parent of the last Mount.Subpath open, because each component is a request to
// the job directory, and linked files come in hundreds from one directory. The zero value is ready.
type sourceOpener struct {
	// source and directory are "" unless parent is open.
	source, directory string
	parent            int
}

func (o *sourceOpener) openSource(mount Mount) (descriptor int, err error) {
	if mount.Subpath == "" {
		return unix.Open(mount.Source, unix.O_PATH|unix.O_CLOEXEC, 0)
	}
	if directory := filepath.Dir(mount.Subpath); o.source != mount.Source || o.directory != directory {
		o.close()
		source, err := unix.Open(mount.Source, unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return -1, err
		}
		defer unix.Close(source)
		if o.parent, err = openBeneath(source, directory); err != nil {
			return -1, err
		}
		o.source, o.directory = mount.Source, directory
	}
	return openBeneath(o.parent, filepath.Base(mount.Subpath))
}

func (o *sourceOpener) close() {
	if o.source != "" {
		unix.Close(o.parent)
	}
	*o = sourceOpener{}
}

func openBeneath(directory int, path string) (descriptor int, err error) {
	return unix.Openat2(directory, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS})
}
