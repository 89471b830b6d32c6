package jobfs

import (
	"bytes"
	"os"
	"path"
	"slices"
	"syscall"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

// StartCopiedLinkJob starts a job as the third release did: with a copy in place of each link that has an
// absolute target. followedPaths has the values of Entry.FollowedPath.
func StartCopiedLinkJob(t *testing.T, directory string, followedPaths map[string]string) *TestJob {
	t.Helper()
	listing, firstPaths := &transfer.Listing{}, map[uint64]string{}
	var addPath func(name string)
	addPath = func(name string) {
		source := path.Join(directory, name)
		target, _ := os.Readlink(source)
		info := Must(os.Lstat(source))
		entry := &jobfspb.Entry{Path: []byte(name), SymlinkTarget: []byte(target), SourceSymlinkTarget: []byte(target), FollowedPath: []byte(followedPaths[name])}
		if path.IsAbs(target) {
			info, entry.SymlinkTarget = Must(os.Stat(source)), nil
		}
		status := info.Sys().(*syscall.Stat_t)
		entry.Mode, entry.ModificationTime = status.Mode, info.ModTime().UnixNano()
		listing.Entries = append(listing.Entries, entry)
		if info.IsDir() {
			for _, child := range Must(os.ReadDir(source)) {
				addPath(path.Join(name, child.Name()))
			}
		} else if info.Mode().IsRegular() {
			entry.Size, entry.HardLinkTarget = uint64(info.Size()), []byte(firstPaths[status.Ino])
			firstPaths[status.Ino] = name
		}
	}
	addPath(".")
	var stream bytes.Buffer
	Check(transfer.WriteStream(t.Context(), &stream, listing, func(entry *jobfspb.Entry, handler transfer.DataHandler) error {
		return handler(Must(os.ReadFile(path.Join(directory, string(entry.Path)))), 0)
	}))
	writer := sparsetest.NewWriter(nil)
	Check(ImportInput(t.Context(), &stream, writer, 0))
	job := StartJob(t, t.TempDir())
	job.Image, job.WorkingDirectory = writer.Finish(), directory
	job.Restart()
	return job
}

func TestOutputFollowsOnlyUnchangedInputLinksToDirectories(t *testing.T) {
	outside := CreateFiles(t.TempDir(), map[string]string{
		"grid": "grid", "results/old": "old", "results/restart": "old", "forcing/wind": "wind", "private/key": "key",
	})
	directory := CreateFiles(t.TempDir(), map[string]string{
		"grid": "-> " + outside + "/grid", "results": "-> " + outside + "/results", "forcing": "-> " + outside + "/forcing",
		"file": "old", "alias": "-> file",
	})
	job := StartCopiedLinkJob(t, directory, nil)
	mount := job.Mount(0, 0)
	job.RunScript(t, mount, "printf 1 >results/temporary; ln -s "+outside+"/private link")
	ExportAndApply(job.MergeImages(), directory)
	job.RunScript(t, mount, `printf + >>grid; printf new >alias; printf new | tee results/new >results/restart; ln results/new copy
		rm -r results/old results/temporary forcing link; mkdir forcing link foreign; printf new | tee forcing/wind foreign/key >link/key`)
	CreateFiles(directory, map[string]string{"foreign": "-> " + outside + "/private"})
	for range 2 {
		ExportAndApply(job.MergeImages(), directory)
		ExpectTree(t, outside, map[string]string{
			"grid": `644 "grid"`, "forcing": "directory 755", "forcing/wind": `644 "wind"`, "private": "directory 755", "private/key": `644 "key"`,
			"results": "directory 755", "results/old": `644 "old"`, "results/new": `644 "new"`, "results/restart": `644 "new"`,
		})
		ExpectTree(t, directory, map[string]string{
			"grid": `644 "grid+"`, "results": "-> " + outside + "/results", "file": `644 "new"`, "alias": "-> file", "copy": `644 "new"`,
			"forcing": "directory 755", "forcing/wind": `644 "new"`,
			"link": "directory 755", "link/key": `644 "new"`,
			"foreign": "-> " + outside + "/private", "foreign.job-output": "directory 755", "foreign.job-output/key": `644 "new"`,
		})
	}
}

func TestOutputFollowsOnlyTheLinksThatTheSubmitterListed(t *testing.T) {
	outside := t.TempDir()
	directory := CreateFiles(t.TempDir(), map[string]string{"scratch": "-> " + outside})
	job := StartCopiedLinkJob(t, directory, nil)
	job.RunScript(t, job.Mount(0, 0), "umask 022; printf 1 >scratch/result")
	var hashes []uint64
	options := transfer.ApplyOptions{IsFinal: true, IsInputLink: func(hash uint64) bool { return slices.Contains(hashes, hash) }}
	Must(ApplyWithLease(job.MergeImages(), directory, options, nil))
	ExpectTree(t, outside, map[string]string{})
	hashes = []uint64{xxh3.HashString("scratch\x00" + outside)}
	Must(ApplyWithLease(job.MergeImages(), directory, options, nil))
	ExpectTree(t, outside, map[string]string{"result": `644 "1"`})
}
