package transfer

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// The first three releases uploaded a link to an outside directory as a copy. This file serves their stored jobs.

// IsCopiedLink reports whether entry is a directory that stands for a symbolic link.
func IsCopiedLink(entry *jobfspb.Entry) bool {
	return dirformat.IsDirectory(entry.GetMode()) && len(entry.SourceSymlinkTarget) > 0
}

// attachLink follows the local link at the path of entry from now on, if the job's input had a copy of its target.
func (a *applier) attachLink(entry *jobfspb.Entry) error {
	name := string(entry.Path)
	if !IsCopiedLink(entry) || !a.hasLinkTarget(name, entry.SourceSymlinkTarget) ||
		a.options.IsInputLink != nil && !a.options.IsInputLink(xxh3.Hash(slices.Concat(entry.Path, []byte{0}, entry.SourceSymlinkTarget))) {
		return nil
	}
	if a.options.CheckDirectory != nil {
		if err := a.options.CheckDirectory(a.root.getHostPath(name)); err != nil {
			return err
		}
	}
	a.root.attachLink(name)
	a.record.followedLinks[name] = &jobfspb.Entry{Path: entry.Path, Mode: entry.Mode, SourceSymlinkTarget: entry.SourceSymlinkTarget}
	return nil
}

// isRestoredLink reports whether entry is a copied link, which an earlier transfer has removed.
func (a *applier) isRestoredLink(entry *jobfspb.Entry) bool {
	target := a.record.displacedInputs[string(entry.Path)].GetSourceSymlinkTarget()
	return len(target) > 0 && string(target) == string(entry.SourceSymlinkTarget) && !a.root.isBelowLink(string(entry.Path))
}
