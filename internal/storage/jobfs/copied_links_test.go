package jobfs

import (
	"bytes"
	"os"
	"path"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

// startCopiedLinkJob starts a job as the third release did: with a copy in place of each link that has an
// absolute target. followedPaths has the values of Entry.FollowedPath.
func startCopiedLinkJob(t *testing.T, directory string, followedPaths map[string]string) *testJob {
	t.Helper()
	listing, firstPaths := &transfer.Listing{}, map[uint64]string{}
	var addPath func(name string)
	addPath = func(name string) {
		source := path.Join(directory, name)
		target, _ := os.Readlink(source)
		info := must(os.Lstat(source))
		entry := &jobfspb.Entry{Path: []byte(name), SymlinkTarget: []byte(target), SourceSymlinkTarget: []byte(target), FollowedPath: []byte(followedPaths[name])}
		if path.IsAbs(target) {
			info, entry.SymlinkTarget = must(os.Stat(source)), nil
		}
		status := info.Sys().(*syscall.Stat_t)
		entry.Mode, entry.ModificationTime = status.Mode, info.ModTime().UnixNano()
		listing.Entries = append(listing.Entries, entry)
		if info.IsDir() {
			for _, child := range must(os.ReadDir(source)) {
				addPath(path.Join(name, child.Name()))
			}
		} else if info.Mode().IsRegular() {
			entry.Size, entry.HardLinkTarget = uint64(info.Size()), []byte(firstPaths[status.Ino])
			firstPaths[status.Ino] = name
		}
	}
	addPath(".")
	var stream bytes.Buffer
	check(transfer.WriteStream(t.Context(), &stream, listing, func(entry *jobfspb.Entry, handler transfer.DataHandler) error {
		return handler(must(os.ReadFile(path.Join(directory, string(entry.Path)))), 0)
	}))
	writer := sparsetest.NewWriter(nil)
	check(ImportInput(t.Context(), &stream, writer, 0))
	job := startJob(t, t.TempDir())
	job.image, job.workingDirectory = writer.Finish(), directory
	job.restart()
	return job
}

func TestOutputFollowsOnlyUnchangedInputLinksToDirectories(t *testing.T) {
	outside := createFiles(t.TempDir(), map[string]string{
		"grid": "grid", "results/old": "old", "results/restart": "old", "forcing/wind": "wind", "private/key": "key",
	})
	directory := createFiles(t.TempDir(), map[string]string{
		"grid": "-> " + outside + "/grid", "results": "-> " + outside + "/results", "forcing": "-> " + outside + "/forcing",
		"file": "old", "alias": "-> file",
	})
	job := startCopiedLinkJob(t, directory, nil)
	mount := job.mount(0, 0)
	job.runScript(t, mount, "printf 1 >results/temporary; ln -s "+outside+"/private link")
	exportAndApply(job.mergeImages(), directory)
	job.runScript(t, mount, `printf + >>grid; printf new >alias; printf new | tee results/new >results/restart; ln results/new copy
		rm -r results/old results/temporary forcing link; mkdir forcing link foreign; printf new | tee forcing/wind foreign/key >link/key`)
	createFiles(directory, map[string]string{"foreign": "-> " + outside + "/private"})
	for range 2 {
		exportAndApply(job.mergeImages(), directory)
		expectTree(t, outside, map[string]string{
			"grid": `644 "grid"`, "forcing": "directory 755", "forcing/wind": `644 "wind"`, "private": "directory 755", "private/key": `644 "key"`,
			"results": "directory 755", "results/old": `644 "old"`, "results/new": `644 "new"`, "results/restart": `644 "new"`,
		})
		expectTree(t, directory, map[string]string{
			"grid": `644 "grid+"`, "results": "-> " + outside + "/results", "file": `644 "new"`, "alias": "-> file", "copy": `644 "new"`,
			"forcing": "directory 755", "forcing/wind": `644 "new"`,
			"link": "directory 755", "link/key": `644 "new"`,
			"foreign": "-> " + outside + "/private", "foreign.job-output": "directory 755", "foreign.job-output/key": `644 "new"`,
		})
	}
}

func TestLinkToAFileInALinkedDirectoryFollowsItsReplacements(t *testing.T) {
	outside := createFiles(t.TempDir(), map[string]string{"restart": "0"})
	links := map[string]string{"scratch": "-> " + outside, "restart": "-> " + outside + "/restart"}
	directory := createFiles(t.TempDir(), links)
	job := startCopiedLinkJob(t, directory, map[string]string{"restart": "scratch/restart"})
	for index, script := range []string{
		"printf 1 >new; mv new scratch/restart", "rm scratch/restart; printf 2 >scratch/restart", "printf 3 >new; rm scratch/restart; ln new scratch/restart; rm new",
		"printf 4 >restart",
	} {
		writer, reader := job.mount(0, 0), job.mount(1, 1)
		for _, mount := range []testMount{writer, reader} {
			expectEqual(t, "contents before "+script, string(must(readPath(mount.getPath("restart")))), strconv.Itoa(index))
		}
		check(writer.runShell("umask 022; " + script).Run())
		for _, mount := range []testMount{writer, reader} {
			expectEqual(t, "contents after "+script, string(must(readPath(mount.getPath("restart")))), strconv.Itoa(index+1))
		}
		job.checkpoint(writer, reader)
		job.restart()
	}
	successor, _ := runAfter(t, directory, "printf 5 >>restart", job.getOverlay(""))
	for _, finished := range []*testJob{job, successor} {
		expectEqual(t, "warning count", len(finished.applyOutput(directory).Warnings), 0)
	}
	expectTree(t, directory, links)
	expectTree(t, outside, map[string]string{"restart": `644 "45"`})
	// A link that the job replaces follows nothing.
	job.runScript(t, job.mount(0, 0), "printf own >new; mv new restart; printf 6 >new; mv new scratch/restart; grep own restart")
}

func TestOutputFollowsOnlyTheLinksThatTheSubmitterListed(t *testing.T) {
	outside := t.TempDir()
	directory := createFiles(t.TempDir(), map[string]string{"scratch": "-> " + outside})
	job := startCopiedLinkJob(t, directory, nil)
	job.runScript(t, job.mount(0, 0), "umask 022; printf 1 >scratch/result")
	var hashes []uint64
	options := transfer.ApplyOptions{IsFinal: true, IsInputLink: func(hash uint64) bool { return slices.Contains(hashes, hash) }}
	must(applyWithLease(job.mergeImages(), directory, options, nil))
	expectTree(t, outside, map[string]string{})
	hashes = []uint64{xxh3.HashString("scratch\x00" + outside)}
	must(applyWithLease(job.mergeImages(), directory, options, nil))
	expectTree(t, outside, map[string]string{"result": `644 "1"`})
}
