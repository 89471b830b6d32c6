package jobfs

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
)

// openPair is one file, open in a mount and in the reference directory.
type openPair struct {
	rank, flags       int
	actual, reference int
}

// model applies the same random operations to a job directory and to a plain directory.
type model struct {
	t         *testing.T
	random    *rand.Rand
	job       *TestJob
	mounts    []TestMount
	reference string
	files     []openPair
	snapshot  *testCut
	// snapshotTree is the reference directory at the time of snapshot.
	snapshotTree map[string]string
	output       string
}

func TestRandomOperationsMatchPlainDirectory(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			inputs := map[string]string{"a": string(createRandomBytes(seed, 1_300_000)), "b/a": "input", "b/c/b": string(createRandomBytes(seed, 9000))}
			m := &model{
				t: t, random: rand.New(rand.NewPCG(seed, 0)),
				reference: CreateFiles(t.TempDir(), inputs), output: CreateFiles(t.TempDir(), inputs),
			}
			m.job = StartJob(t, m.output)
			m.mountRanks(false)
			for range 700 {
				m.runStep()
			}
			m.restoreFromNewSnapshot()
			for _, file := range m.files {
				Check(unix.Close(file.actual))
				Check(unix.Close(file.reference))
			}
			m.job.Checkpoint(m.mounts...)
			waitUntil(t, "no scratch chunk is in use after the last snapshot", func() bool { return m.job.countScratchChunks() == 0 })
			for _, node := range Must(first(ReadTree(context.Background(), m.job.Image))).Inodes {
				ExpectEqual(t, "a closed inode is unlinked", node.isUnlinked(), false)
			}
		})
	}
}

func (j *TestJob) countScratchChunks() int {
	chunkCount := j.server.storage.scratch.CountChunks()
	for _, volume := range j.volumes {
		for _, scratch := range volume.Scratches {
			chunkCount += scratch.CountChunks()
		}
	}
	return chunkCount
}

func first[A, B any](a A, _ B, err error) (A, error) { return a, err }

func createRandomBytes(seed uint64, length int) []byte {
	data := make([]byte, length)
	Must(rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(data))
	return data
}

// mountRanks puts ranks 0 and 1 on one host, and rank 2 on another.
func (m *model) mountRanks(isRestoring bool) {
	m.mounts = nil
	for rank := range 3 {
		m.mounts = append(m.mounts, m.job.MountWithConfig(rank/2, fsclient.MountConfig{Rank: rank, Restoring: isRestoring}))
	}
}

func (m *model) selectName() string {
	name := ""
	for range 1 + m.random.IntN(5)/3 + m.random.IntN(8)/7 {
		name = filepath.Join(name, string(rune('a'+m.random.IntN(4))))
	}
	return name
}

// selectSize favors the boundaries of pages and chunks.
func (m *model) selectSize() int {
	unit := []int{1, 1, 100, 4096, 4096, 1 << 18, 1 << 20}[m.random.IntN(7)]
	return max(0, unit*m.random.IntN(3)+m.random.IntN(3)-1)
}

func (m *model) runStep() {
	switch choice := m.random.IntN(200); {
	case choice == 0:
		m.restoreFromNewSnapshot()
	case choice < 8:
		m.advanceSnapshot()
	case choice < 20:
		expireContention(m.job)
	case choice < 45 && len(m.files) < 8:
		m.openFile()
	case choice < 120 && len(m.files) > 0:
		m.useFile()
	default:
		m.usePath()
	}
}

func describeStatus(status unix.Stat_t, err error) string {
	if dirformat.IsDirectory(status.Mode) {
		status.Size, status.Nlink = 0, 0
	}
	return fmt.Sprint(status.Mode, status.Size, status.Nlink, err)
}

func (m *model) usePath() {
	name, otherName, size, permissions := m.selectName(), m.selectName(), m.selectSize(), 0o700|m.random.Uint32N(0o100)
	renameFlags := []uint{0, 0, unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE}[m.random.IntN(4)]
	choice := m.random.IntN(12)
	operate := func(root string) string {
		name, otherName := filepath.Join(root, name), filepath.Join(root, otherName)
		switch choice {
		case 0:
			return fmt.Sprint("mkdir ", unix.Mkdir(name, permissions))
		case 1:
			return fmt.Sprint("rmdir ", unix.Rmdir(name))
		case 2, 3:
			return fmt.Sprint("unlink ", unix.Unlink(name))
		case 4, 5:
			return fmt.Sprint("rename ", unix.Renameat2(unix.AT_FDCWD, name, unix.AT_FDCWD, otherName, renameFlags))
		case 6:
			return fmt.Sprint("link ", unix.Link(name, otherName))
		case 7:
			return fmt.Sprint("truncate ", unix.Truncate(name, int64(size)))
		case 8:
			return fmt.Sprint("chmod ", unix.Chmod(name, permissions))
		case 9:
			contents, err := ReadPath(name)
			return fmt.Sprint("read ", summarizeBytes(contents), err)
		case 10:
			entries, err := os.ReadDir(name)
			return fmt.Sprint("readdir ", entries, err == nil)
		}
		var status unix.Stat_t
		err := unix.Lstat(name, &status)
		return "lstat " + describeStatus(status, err)
	}
	mount := m.mounts[m.random.IntN(len(m.mounts))]
	ExpectEqual(m.t, fmt.Sprintf("operation on %s and %s", name, otherName), operate(mount.Config.Path), operate(m.reference))
}

func (m *model) openFile() {
	name, file := m.selectName(), openPair{rank: m.random.IntN(len(m.mounts)), flags: unix.O_RDWR | unix.O_CLOEXEC}
	file.flags |= []int{0, 0, unix.O_APPEND}[m.random.IntN(3)]
	flags := file.flags | []int{0, unix.O_CREAT, unix.O_CREAT, unix.O_CREAT | unix.O_EXCL, unix.O_CREAT | unix.O_TRUNC}[m.random.IntN(5)]
	var actualErr, referenceErr error
	file.actual, actualErr = unix.Open(m.mounts[file.rank].GetPath(name), flags, 0o640)
	file.reference, referenceErr = unix.Open(filepath.Join(m.reference, name), flags, 0o640)
	ExpectEqual(m.t, fmt.Sprintf("open of %s with flags %#x", name, flags), actualErr, referenceErr)
	if actualErr == nil {
		m.files = append(m.files, file)
	}
}

func (m *model) useFile() {
	index, choice := m.random.IntN(len(m.files)), m.random.IntN(10)
	file, offset, data := m.files[index], int64(m.selectSize()), createRandomBytes(m.random.Uint64(), m.selectSize())
	operate := func(descriptor int) string {
		switch choice {
		case 0, 1, 2:
			length, err := unix.Pwrite(descriptor, data, offset)
			return fmt.Sprint("pwrite ", length, err)
		case 3, 4:
			buffer := make([]byte, len(data))
			length := Must(unix.Pread(descriptor, buffer, offset))
			return "pread " + summarizeBytes(buffer[:length])
		case 5:
			return fmt.Sprint("ftruncate ", unix.Ftruncate(descriptor, offset))
		case 6:
			return fmt.Sprint("fallocate ", unix.Fallocate(descriptor, 0, offset, int64(len(data))))
		case 7:
			var status unix.Stat_t
			err := unix.Fstat(descriptor, &status)
			return "fstat " + describeStatus(status, err)
		}
		return fmt.Sprint("close ", summarizeBytes(Must(readDescriptor(descriptor))), unix.Close(descriptor))
	}
	ExpectEqual(m.t, fmt.Sprintf("operation on %d bytes at offset %d", len(data), offset), operate(file.actual), operate(file.reference))
	if choice > 7 {
		m.files = slices.Delete(m.files, index, index+1)
	}
}

// advanceSnapshot takes a snapshot or ends the outstanding one, so that operations run in between.
func (m *model) advanceSnapshot() {
	switch {
	case m.snapshot == nil:
		m.snapshot, m.snapshotTree = m.job.takeCut(m.mounts...), describeTree(m.reference)
		return
	case m.random.IntN(3) == 0:
		m.snapshot.discard()
	default:
		m.job.saveCut(m.snapshot)
		ExportAndApply(m.job.MergeImages(), m.output)
		ExpectTree(m.t, m.output, m.snapshotTree)
	}
	m.snapshot = nil
}

func (m *model) restoreFromNewSnapshot() {
	if m.snapshot != nil {
		m.snapshot.discard()
		m.snapshot = nil
	}
	var inodes []uint64
	for _, file := range m.files {
		inodes = append(inodes, getInodeNumber(file.actual))
	}
	m.job.Checkpoint(m.mounts...)
	m.job.Restart()
	m.mountRanks(true)
	for index := range m.files {
		file := &m.files[index]
		_ = unix.Close(file.actual) // Its mount is aborted.
		file.actual = m.mounts[file.rank].open(dirformat.GetReopenPath(inodes[index]), file.flags)
	}
	for _, mount := range m.mounts {
		Check(mount.FinishRestore(context.Background()))
		ExpectTree(m.t, mount.Config.Path, describeTree(m.reference))
	}
}
