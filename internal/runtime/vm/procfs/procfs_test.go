package procfs

import (
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/sys/unix"
)

const (
	mappingsSample = "7f00a000-7f00c000 rw-s 00001000 00:1a 42      /dev/shm/a b\\012c (deleted)\n" +
		"Size:  8 kB\nProtectionKey:  3\nVmFlags: rd wr sh \nffff0000-ffff1000 --xp 00000000 00:00 0 \n"
	descriptorSample = "pos:\t7\nflags:\t02004002\nino:\t11\nlock:\t1: POSIX  ADVISORY  WRITE 359 00:13:11691 5 9\n" +
		"lock:\t2: FLOCK  ADVISORY  READ 359 00:13:11691 0 EOF\ntfd:        5 events:       19 data:  ff00000000000001  pos:0 ino:61af sdev:7\n"
	timersSample = "ID: 3\nsignal: 34/0000000000000064\nnotify: signal/tid.77\nClockID: -6\n"
	statusSample = "Umask:\t0027\nState:\tZ (zombie)\nTracerPid:\t9\nNSpid:\t4000\t301\nNSpgid:\t3999\t300\nNSsid:\t3999\t300\nThreads:\t2\n"
	clocksSample = "monotonic          -2 500000000\nboottime            1         0\n"
)

func expectParsed[T any](t *testing.T, parse func(string) (T, error), text string, expected T) {
	t.Helper()
	actual, err := parse(text)
	if difference := cmp.Diff(expected, actual); err != nil || difference != "" {
		t.Errorf("parse %q: error %v, difference (-expected +actual):\n%s", text, err, difference)
	}
}

func TestParseSamples(t *testing.T) {
	expectParsed(t, parseMappings, mappingsSample, []Mapping{
		{
			Start: 0x7f00a000, End: 0x7f00c000, Protection: unix.PROT_READ | unix.PROT_WRITE, IsShared: true, Offset: 0x1000,
			Device: unix.Mkdev(0, 0x1a), Inode: 42, Path: "/dev/shm/a b\nc (deleted)", Flags: []string{"rd", "wr", "sh"}, ProtectionKey: 3,
		},
		{Start: 0xffff0000, End: 0xffff1000, Protection: unix.PROT_EXEC},
	})
	expectParsed(t, parseDescriptorInfo, descriptorSample, DescriptorInfo{
		Offset: 7, Flags: 0o2004002, Inode: 11,
		Locks:        []Lock{{Kind: "POSIX", IsExclusive: true, Start: 5, Length: 5}, {Kind: "FLOCK"}},
		EpollEntries: []EpollEntry{{Descriptor: 5, Events: 0x19, Data: 0xff00000000000001, Inode: 0x61af}},
	})
	expectParsed(t, parseTimers, timersSample, []Timer{{ID: 3, ClockID: -6, Signal: 34, SignalValue: 100, Notify: notifyThreadID, TID: 77}})
	expectParsed(t, parseStatus, statusSample, Status{
		IsZombie: true, TracerTID: 9, ThreadCount: 2, GuestTID: 301, GuestGroupID: 300, GuestSessionID: 300, Umask: 0o27,
	})
	expectParsed(t, parseClockOffsets, clocksSample, ClockOffsets{Monotonic: -1500 * time.Millisecond, Boottime: time.Second})
}

// A guest chooses names and paths that appear in these files, so no input may cause a panic.
func FuzzParsers(f *testing.F) {
	for _, sample := range []string{mappingsSample, descriptorSample, timersSample, statusSample, clocksSample} {
		f.Add(sample)
	}
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = parseDescriptorInfo(text)
		_, _ = parseStatus(text)
		_, _ = parseClockOffsets(text)
		mappings, _ := parseMappings(text)
		timers, _ := parseTimers(text)
		if lineCount := strings.Count(text, "\n") + 1; len(mappings) > lineCount || len(timers) > lineCount {
			t.Errorf("%d lines gave %d mappings and %d timers", lineCount, len(mappings), len(timers))
		}
	})
}

func FuzzParseMounts(f *testing.F) {
	const table = "1 0 8:1 / / rw,relatime shared:1 - ext4 /dev/sda1 rw\n2 1 0:40 /a /data\\040set ro - nfs4 server:/a rw\ninvalid\n"
	if mount := FindMount(ParseMounts(table), "/data set/grid"); mount.Device != "0:40" || mount.Root != "/a" || mount.FileSystemType != "nfs4" || mount.Options[0] != "ro" {
		f.Errorf("the mount of a path is %+v, expected the second one", mount)
	}
	f.Add(table)
	f.Fuzz(func(t *testing.T, table string) {
		if mounts := ParseMounts(table); len(mounts) > strings.Count(table, " - ") {
			t.Errorf("the mounts are %+v, expected at most one for each separator", mounts)
		}
	})
}

func TestIsCovered(t *testing.T) {
	mounts := ParseMounts(`1 1 0:1 / / ro - tmpfs none rw
2 1 8:1 /data /data ro - ext4 /dev/a rw
3 2 8:1 /data/store/vms /data/store/vms ro - ext4 /dev/a rw
4 3 0:2 / /data/store/vms/job ro - fuse none rw
5 2 0:3 / /data/store ro - tmpfs none rw
6 5 8:1 /input /data/store/input ro - ext4 /dev/a rw
7 2 8:2 / /data/stores ro - ext4 /dev/b rw
`)
	for _, mount := range mounts {
		if expected := mount.ID == "3" || mount.ID == "4"; IsCovered(mounts, mount) != expected {
			t.Errorf("IsCovered is %v for %s, expected %v", !expected, mount.Path, expected)
		}
	}
}
