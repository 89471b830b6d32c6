package jobfs

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestChangeOfAFileThatHasChangedUnderALockIsAConflict(t *testing.T) {
	const lock, replace = "exec 4<lock; flock 4; ", "echo other >$BASE/new; mv $BASE/new $BASE/catalog; "
	for name, test := range map[string]struct{ script, expectedFiles string }{
		"overwrite":       {lock + "cat catalog; " + replace + "echo job >catalog", "catalog:job catalog.replaced:other"},
		"rename":          {lock + "cat catalog; " + replace + "echo job >new; mv new catalog", "catalog:job catalog.replaced:other"},
		"removal":         {lock + "cat catalog; " + replace + "rm catalog", "catalog:other"},
		"second read":     {lock + "cat catalog; " + replace + "cat catalog; echo job >catalog", "catalog:job catalog.replaced:other"},
		"missing file":    {lock + "rm $BASE/catalog; test ! -e catalog; " + replace + "echo job >catalog", "catalog:job catalog.replaced:other"},
		"open descriptor": {"exec 3<>catalog; flock 3; cat <&3; echo other >>$BASE/catalog; echo job >catalog", "catalog:job catalog.replaced:old catalog.replaced:other"},
		"earlier open":    {"exec 3<catalog; " + lock + "cat <&3; " + replace + "echo job >catalog", "catalog:job catalog.replaced:other"},
	} {
		t.Run(name, func(t *testing.T) {
			base := CreateFiles(t.TempDir(), map[string]string{"catalog": "old\n", "lock": ""})
			j := StartLiveJob(t, base)
			mount := j.Mount(0, 0)
			mount.RunScript(t, "BASE="+base+"; "+test.script)
			j.Checkpoint(mount)
			if warnings := j.WriteLiveOutput(true).Warnings; len(warnings) != 1 || !strings.Contains(warnings[0], `"catalog"`) {
				t.Errorf("warnings %q, expected one that names catalog", warnings)
			}
			ExpectEqual(t, "the files", listFileContents(t, base), test.expectedFiles)
		})
	}
}

func TestChangeBeforeALockedReadIsNoConflict(t *testing.T) {
	const lock, edit = "exec 4<lock; flock 4; ", "echo other >$BASE/catalog; "
	for name, script := range map[string]string{
		"no lock":         "cat catalog; " + edit,
		"change first":    lock + edit + "cat catalog; ",
		"second lock":     lock + "cat catalog; flock -u 4; " + edit + "flock 4; cat catalog; ",
		"open descriptor": "exec 3<>catalog; " + edit + "flock 3; cat <&3; ",
		"arrival":         lock + "test ! -e stop; echo 1 >$BASE/stop; rm stop; ",
		"empty lock file": lock + "touch -d @1600000000 $BASE/lock; rm lock; ",
		"locked data":     "exec 4>history; head -c 5000 /dev/zero >&4; sync history; flock 4; cat catalog; " + edit + "cat catalog; rm history; ",
	} {
		t.Run(name, func(t *testing.T) {
			base := CreateFiles(t.TempDir(), map[string]string{"catalog": "old\n", "lock": ""})
			StartLiveJob(t, base).runAndWriteOutput(t, "BASE="+base+"; "+script+"echo job >catalog", true)
			ExpectEqual(t, "the files", listFileContents(t, base), "catalog:job")
		})
	}
}

func TestLockedReadOfAPublishedFileOutlastsARestart(t *testing.T) {
	j := startPublishingJob(t, map[string]string{"lock": ""}, PublishedPaths{All: true})
	j.mounts[0].WriteText("catalog", "first\n")
	j.publish(Publication{})
	j.waitForRecalls()
	lock := j.mounts[0].open("lock", unix.O_RDONLY)
	Check(unix.Flock(lock, unix.LOCK_EX))
	j.mounts[0].ReadText("catalog")
	mount, lock := j.reopenAfterRestart(j.mounts[0], lock, unix.O_RDONLY, j.Restart)
	defer unix.Close(lock)
	j.mounts = []TestMount{mount}
	j.server.RecordPublication(j.sequence, j.unwritten)
	RunOnHost(j.WorkingDirectory, "echo other >catalog")
	mount.WriteText("catalog", "second\n")
	j.expectedWarningCount = 1
	j.publish(Publication{})
	ExpectEqual(t, "the files", listFileContents(t, j.WorkingDirectory), "catalog:second catalog.replaced:other")
}
