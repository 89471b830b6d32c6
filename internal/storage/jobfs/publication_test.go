package jobfs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

// publishingJob has a live working directory, to which it publishes.
type publishingJob struct {
	*TestJob
	t                    *testing.T
	mounts               []TestMount
	sequence             uint64
	result               PublicationResult
	keepsOutputBefore    time.Time
	unwritten            UnwrittenVersions
	expectedWarningCount int
	// streamBytes is the size of the newest publication.
	streamBytes int
}

func startPublishingJob(t *testing.T, files map[string]string, paths PublishedPaths) *publishingJob {
	j := &publishingJob{TestJob: StartLiveJob(t, CreateFiles(t.TempDir(), files)), t: t}
	j.publishedPaths = paths
	j.restartMounts()
	return j
}

func (j *publishingJob) restartMounts() {
	j.Restart()
	j.server.RecordPublication(j.sequence, j.unwritten)
	j.mounts = []TestMount{j.Mount(0, 0), j.Mount(1, 1)}
}

// publish takes a checkpoint and applies it. It returns the paths that were written, other than directories, in order.
func (j *publishingJob) publish(publication Publication) string {
	j.t.Helper()
	j.Checkpoint(j.mounts...)
	publication.Paths, publication.Sequence, publication.Unwritten = j.publishedPaths, j.sequence, j.unwritten
	lease := Must(transfer.AcquireLease(context.Background(), j.WorkingDirectory, "job", nil))
	defer lease.Release()
	var stream bytes.Buffer
	publication.LogSizes = Must(lease.ListPublishedLogs())
	Check(ExportChangesWith(context.Background(), j.MergeImages(), Additions{Publication: &publication}, &stream, Must(lease.ListDisplacedInputs())...))
	j.streamBytes = stream.Len()
	var names []string
	for _, entry := range Must(transfer.NewStreamReader(context.Background(), bytes.NewReader(stream.Bytes())).ReadListing(1 << 20)).Entries {
		if !entry.IsOmitted && !dirformat.IsDirectory(entry.Mode) {
			names = append(names, string(entry.Path))
		}
	}
	options := transfer.ApplyOptions{WorkingDirectory: j.WorkingDirectory, HasLiveWorkingDirectory: true, IsFinal: publication.IsFinal, KeepsOutputBefore: j.keepsOutputBefore}
	summary := Must(lease.ApplyChanges(context.Background(), &stream, options))
	if len(summary.Warnings) != j.expectedWarningCount {
		j.t.Errorf("warnings %q, expected %d", summary.Warnings, j.expectedWarningCount)
	}
	if len(summary.UnwrittenPaths) > 0 {
		j.unwritten = UnwrittenVersions{summary.UnwrittenPaths, publication.Result.Sequence}
	}
	j.sequence, j.result = publication.Result.Sequence, publication.Result
	j.server.RecordPublication(j.sequence, j.unwritten)
	return strings.Join(names, " ")
}

func (j *publishingJob) expectPublished(expected string) {
	j.t.Helper()
	ExpectEqual(j.t, "the published files", j.publish(Publication{}), expected)
}

// readPublished returns "absent" for a file that does not exist.
func (j *publishingJob) readPublished(name string) string {
	contents, err := os.ReadFile(filepath.Join(j.WorkingDirectory, name))
	if os.IsNotExist(err) {
		return "absent"
	}
	return string(Must(contents, err))
}

func (j *publishingJob) openAndWrite(name string, flags int, text string) int {
	descriptor := j.mounts[0].open(name, unix.O_RDWR|flags)
	Must(unix.Write(descriptor, []byte(text)))
	return descriptor
}

func TestClosedFilesArePublishedOnceInTheOrderOfTheirCloses(t *testing.T) {
	j := startPublishingJob(t, map[string]string{"products/old": "old", "grid": "grid"}, PublishedPaths{Trees: []string{"products"}})
	open := j.openAndWrite("products/open", unix.O_CREAT, "part")
	late := j.openAndWrite("products/late", unix.O_CREAT, "late")
	j.mounts[0].RunScript(t, "mkdir staging; echo 1 >staging/z; echo 2 >staging/a; echo scratch >scratch; rm grid")
	ExpectEqual(t, "the demand before a published path has changed", j.server.GetPublicationDemand(), DemandNone)
	j.mounts[1].WriteText("products/y", "y")
	Check(unix.Close(late))
	j.mounts[1].RunScript(t, "mv staging products/hour; ln -s y products/link; rm products/old; : >products/done")
	ExpectEqual(t, "the demand", j.server.GetPublicationDemand(), DemandChanged)
	j.expectPublished("products/y products/late products/hour/z products/hour/a products/link products/done")
	ExpectEqual(t, "the demand after the cut", j.server.GetPublicationDemand(), DemandNone)
	ExpectEqual(t, "the other files", fmt.Sprint(j.readPublished("products/old"), j.readPublished("products/open"), j.readPublished("scratch"), j.readPublished("grid")), "absentabsentabsentgrid")

	Check(os.Remove(filepath.Join(j.WorkingDirectory, "products/late")))
	j.expectPublished("")
	Check(unix.Close(open))
	j.mounts[1].RunScript(t, "chmod 600 products/y; rm -r products/hour")
	j.expectPublished("products/open products/y")
	ExpectEqual(t, "the final output", j.publish(Publication{IsFinal: true}), "scratch")
	ExpectEqual(t, "the files", fmt.Sprint(j.readPublished("products/hour/a"), j.readPublished("products/late"), j.readPublished("grid"), j.readPublished("products/open")), "absentabsentabsentpart")
}

func TestReopenedFileKeepsItsPositionInTheOrder(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	for _, name := range []string{"appended", "first", "overwritten", "marker"} {
		j.mounts[0].WriteText(name, "closed")
	}
	j.mounts[0].WriteText("created", "")
	descriptors := []int{j.openAndWrite("appended", unix.O_APPEND, " open"), j.openAndWrite("overwritten", unix.O_TRUNC, "open"), j.openAndWrite("created", 0, "open")}
	j.expectPublished("appended first")
	ExpectEqual(t, "the blocking path", j.result.BlockingPath, "overwritten")
	ExpectEqual(t, "the file that was only appended to", j.readPublished("appended"), "closed")
	j.expectPublished("")
	ExpectEqual(t, "the files after the timeout", j.publish(Publication{PublishesOpenFiles: true}), "overwritten marker")
	j.mounts[1].WriteText("next", "next")
	j.expectPublished("next")
	for _, descriptor := range descriptors {
		Check(unix.Close(descriptor))
	}
	j.expectPublished("appended overwritten created")
	ExpectEqual(t, "the file after its close", j.readPublished("appended"), "closed open")
}

func TestOverwrittenFileForWhichNothingWaitsStaysUnpublished(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	j.mounts[0].WriteText("restart", "one")
	j.expectPublished("restart")
	j.mounts[0].WriteText("restart", "two")
	descriptor := j.openAndWrite("restart", unix.O_TRUNC, "th")
	ExpectEqual(t, "the published files", j.publish(Publication{PublishesOpenFiles: true})+j.result.BlockingPath+j.readPublished("restart"), "one")
	Check(unix.Close(descriptor))
	j.expectPublished("restart")
}

func TestOpenFileStaysOpenThroughARestartAndAMove(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	descriptor := j.openAndWrite("history", unix.O_CREAT, "part")
	j.expectPublished("")
	reopen := func(host int) (TestMount, int) {
		mount := j.MountWithConfig(host, fsclient.MountConfig{Rank: 0, Restoring: true})
		return mount, mount.open("history", unix.O_RDWR)
	}
	j.Restart()
	_ = unix.Close(descriptor) // Its mount is gone.
	source, descriptor := reopen(0)
	Check(source.FinishRestore(context.Background()))
	j.mounts = []TestMount{source}
	j.expectPublished("")

	destination, movedDescriptor := reopen(1)
	source.Disconnect()
	_ = unix.Close(descriptor)
	Check(destination.FinishRestore(context.Background()))
	j.mounts = []TestMount{destination}
	j.expectPublished("")

	// The destination of a move that has not committed does not keep the file open.
	abandoned, abandonedDescriptor := reopen(0)
	abandoned.flush()
	Check(unix.Close(movedDescriptor))
	j.expectPublished("history")
	Check(unix.Close(abandonedDescriptor))
}

func TestLogIsExtendedInPlace(t *testing.T) {
	j := startPublishingJob(t, map[string]string{"log": "an earlier job's"}, PublishedPaths{Logs: []string{"log"}})
	descriptor := j.openAndWrite("log", unix.O_TRUNC|unix.O_APPEND, "one ")
	j.expectPublished("log")
	follower := Must(os.Open(filepath.Join(j.WorkingDirectory, "log")))
	defer follower.Close()
	j.expectPublished("")
	Must(unix.Write(descriptor, []byte("two ")))
	j.mounts[0].flush()
	ExpectEqual(t, "the demand", j.server.GetPublicationDemand(), DemandChanged)
	j.expectPublished("log")
	Must(unix.Write(descriptor, []byte("three")))
	Check(unix.Close(descriptor))
	j.publish(Publication{IsFinal: true})
	ExpectEqual(t, "the log that a reader follows", string(Must(readDescriptor(int(follower.Fd())))), "one two three")
}

func TestLargeLogIsSentWholeOnlyAfterARewriteOrAnEdit(t *testing.T) {
	const initialBytes = 1<<20 + 5
	j := startPublishingJob(t, nil, PublishedPaths{Logs: []string{"log"}})
	descriptor := j.openAndWrite("log", unix.O_CREAT, strings.Repeat("x", initialBytes))
	defer unix.Close(descriptor)
	j.expectPublished("log")
	for _, step := range []struct {
		jobScript, hostScript string
		isWhole               bool
	}{
		{"echo first >>log", "true", false},
		{"seq 2000 >>log", "true", false},
		{"printf y | dd of=log conv=notrunc status=none; echo rewritten >>log", "true", true},
		{"echo second >>log", "true", false},
		{"truncate -s -3 log; echo shortened >>log", "true", true},
		{"echo third >>log", "truncate -s 10 log", true},
		{"echo fourth >>log", "rm log", true},
		{"sed -i s/y/z/ log; echo replaced >>log", "true", true},
	} {
		j.mounts[1].RunScript(t, step.jobScript)
		RunOnHost(j.WorkingDirectory, step.hostScript)
		j.expectPublished("log")
		ExpectEqual(t, "whether the whole log is sent after "+step.jobScript, j.streamBytes > initialBytes, step.isWhole)
		ExpectEqual(t, "whether the published log is the job's after "+step.jobScript, j.readPublished("log") == j.mounts[0].ReadText("log"), true)
	}
}

func TestLogThatIsEditedDuringItsPublicationIsNotReplacedByItsEnd(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{Logs: []string{"log"}})
	descriptor := j.openAndWrite("log", unix.O_CREAT, strings.Repeat("x", 1<<20))
	defer unix.Close(descriptor)
	j.expectPublished("log")
	Must(unix.Write(descriptor, []byte("end")))
	j.Checkpoint(j.mounts...)
	lease := Must(transfer.AcquireLease(t.Context(), j.WorkingDirectory, "job", nil))
	var stream bytes.Buffer
	publication := &Publication{Paths: j.publishedPaths, Sequence: j.sequence, LogSizes: Must(lease.ListPublishedLogs())}
	Check(ExportChangesWith(t.Context(), j.MergeImages(), Additions{Publication: publication}, &stream))
	RunOnHost(j.WorkingDirectory, "rm log")
	_, err := lease.ApplyChanges(t.Context(), &stream, transfer.ApplyOptions{WorkingDirectory: j.WorkingDirectory, HasLiveWorkingDirectory: true})
	if lease.Release(); err == nil || j.readPublished("log") != "absent" {
		t.Fatalf("error %v and %d bytes at the path, expected an error and no file", err, len(j.readPublished("log")))
	}
	j.expectPublished("log")
	ExpectEqual(t, "whether the next publication has the whole log", j.readPublished("log") == strings.Repeat("x", 1<<20)+"end", true)
}

func TestPublishedRemovalIsNotRepeated(t *testing.T) {
	j := startPublishingJob(t, map[string]string{"inbox/order": "first", "data/grid": "grid"}, PublishedPaths{All: true})
	j.mounts[0].RunScript(t, "mv inbox/order done-1; mv data data-2; ln -s data-2 data")
	j.expectPublished("done-1 data-2/grid data")
	RunOnHost(j.WorkingDirectory, "printf second >inbox/order")
	j.expectPublished("")
	j.mounts[0].RunScript(t, "mv inbox/order done-2")
	j.expectPublished("done-2")
	ExpectEqual(t, "the second order", j.readPublished("inbox/order")+j.readPublished("done-2"), "absentsecond")
	RunOnHost(j.WorkingDirectory, "printf third >inbox/order")
	j.publish(Publication{IsFinal: true})
	ExpectEqual(t, "the files", j.readPublished("inbox/order")+j.readPublished("data/grid"), "thirdgrid")
}

func TestJobOverwritesTheUnconfirmedOutputOfAnEarlierJobInALiveBase(t *testing.T) {
	first := startPublishingJob(t, nil, PublishedPaths{All: true})
	first.mounts[0].WriteText("forecast", "first night")
	first.publish(Publication{IsFinal: true})
	second := &publishingJob{TestJob: StartLiveJob(t, first.WorkingDirectory), t: t, keepsOutputBefore: time.Now().Add(time.Minute)}
	second.restartMounts()
	second.mounts[0].WriteText("forecast", "second night")
	second.publish(Publication{IsFinal: true})
	ExpectTree(t, first.WorkingDirectory, describeTree(CreateFiles(t.TempDir(), map[string]string{"forecast": "second night"})))
}

func TestRepeatedTransferHasOnlyChangedAndMissingFiles(t *testing.T) {
	j, output := StartJob(t, t.TempDir()), t.TempDir()
	mount := j.Mount(0, 0)
	fetch := func() int {
		j.Checkpoint(mount)
		lease := Must(transfer.AcquireLease(context.Background(), output, "job", nil))
		defer lease.Release()
		var stream bytes.Buffer
		Check(ExportChangesWith(context.Background(), j.MergeImages(), Additions{WrittenVersions: Must(lease.ListWrittenVersions())}, &stream))
		return Must(lease.ApplyChanges(context.Background(), &stream, transfer.ApplyOptions{})).WrittenFileCount
	}
	mount.RunScript(t, "mkdir d; for name in kept same-time moved d/kept; do echo 1 >$name; touch -d @1000 $name; done")
	ExpectEqual(t, "the files of the first transfer", fetch(), 4)
	ExpectEqual(t, "the files of the second transfer", fetch(), 0)
	mount.RunScript(t, "echo 2 >same-time; touch -d @1000 same-time")
	RunOnHost(output, "mv moved mine")
	ExpectEqual(t, "the files of the third transfer", fetch(), 2)
	RunOnHost(output, "rm mine; test $(cat kept same-time moved d/kept | tr -d '\\n') = 1211")
}

func TestMessageWaitsForTheFilesOfAllPaths(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{Trees: []string{"products"}})
	j.mounts[1].WriteText("early", "early")
	j.expectPublished("")
	for _, expected := range []string{"early late", "late"} {
		j.mounts[1].WriteText("late", "late")
		demanded, result := make(chan struct{}, 8), make(chan error)
		go func() { result <- j.server.WaitForPublication(t.Context(), func() { demanded <- struct{}{} }) }()
		select {
		case <-demanded:
		case err := <-result:
			t.Fatalf("the wait ended before the publication, with error %v", err)
		}
		ExpectEqual(t, "the demand", j.server.GetPublicationDemand(), DemandAwaited)
		j.expectPublished(expected)
		Check(<-result)
		Check(j.server.WaitForPublication(t.Context(), func() { t.Error("a second message needs a cut") }))
	}
}

// Whatever was published in between, the result is that of the same commands on a local directory.
func TestPublicationsEndWithTheJobsFiles(t *testing.T) {
	commands := []string{
		"echo $N >$A", "echo $N >>$A", "rm -rf $A", "mv -T $A $B", "mkdir -p $A", "ln $A $B", "ln -s missing $A", "chmod 700 $A", "truncate -s 1 $A", "{ cp -T $A $B && touch -d @1000 $B; }",
	}
	names := []string{"p/a", "p/b", "p/a/c", "p/b/c", "p/input", "q", "q/a", "p"}
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inputs := map[string]string{"p/input": "input", "q/a": "input"}
			paths := PublishedPaths{All: seed%2 == 0, Trees: []string{"p"}}
			j, reference, random := startPublishingJob(t, inputs, paths), CreateFiles(t.TempDir(), inputs), rand.New(rand.NewPCG(seed, 0))
			selectOne := func(choices []string) string { return choices[random.IntN(len(choices))] }
			for round := range 6 {
				script := "set +e; exec 2>/dev/null"
				for step := range 8 {
					replacer := strings.NewReplacer("$N", fmt.Sprint(round, ".", step), "$A", selectOne(names), "$B", selectOne(names))
					script += replacer.Replace("\n[ -L $A -o -L $B ] || " + selectOne(commands))
				}
				t.Log(script)
				j.mounts[random.IntN(2)].RunScript(t, script+"\ntrue")
				RunOnHost(reference, script+"\ntrue")
				j.publish(Publication{IsFinal: round == 5})
				if round == 5 || paths.All {
					ExpectTree(t, j.WorkingDirectory, describeTree(reference))
				} else if round == 2 {
					j.restartMounts()
				}
			}
		})
	}
}

func TestSyncedFileIsPublishedWhileItIsOpen(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	history, journal := j.openAndWrite("history", unix.O_CREAT, "1"), j.openAndWrite("gauges.db-journal", unix.O_CREAT, "page")
	Check(errors.Join(unix.Fsync(history), unix.Fsync(journal)))
	j.mounts[1].WriteText("done-1", "")
	Must(unix.Write(history, []byte("2")))
	j.expectPublished("history done-1")
	ExpectEqual(t, "the history at the first marker", j.readPublished("history"), "1")

	// The header of the next record has overwritten the synced version.
	j.mounts[1].RunScript(t, "sync history; touch done-2")
	Must(unix.Pwrite(history, []byte("H"), 0))
	j.expectPublished("")
	Check(unix.Fsync(history))
	j.expectPublished("done-2 history")
	ExpectEqual(t, "the history at the second marker", j.readPublished("history"), "H2")
	Check(errors.Join(unix.Close(history), unix.Close(journal)))
	j.expectPublished("gauges.db-journal")
}

func TestRestartedJobRefusesAFileOfPutThatItHasReceived(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{})
	putFile := func(fileID uint64) error {
		mount := j.MountWithConfig(2, fsclient.MountConfig{RunsDuringCuts: true})
		name := mount.GetPath(dirformat.PartialPutPrefix + "1-A" + dirformat.FormatPutFileID(fileID))
		if err := unix.Mknod(name, unix.S_IFREG|0o644, 0); err != nil {
			return err
		}
		return errors.Join(unix.Rename(name, mount.GetPath("observation")), unix.Unlink(mount.GetPath("observation")))
	}
	Check(putFile(7))
	j.Checkpoint(j.mounts...)
	Check(putFile(8))
	j.restartMounts()
	ExpectEqual(t, "the repetition of the saved file", putFile(7), error(unix.EALREADY))
	ExpectEqual(t, "the repetition of the rolled-back file", putFile(8), nil)
}

func TestDatabaseIsNeverPublishedInsideATransaction(t *testing.T) {
	j := startPublishingJob(t, nil, PublishedPaths{All: true})
	database := j.openAndWrite("gauges.db", unix.O_CREAT, "committed")
	defer unix.Close(database)
	Check(unix.Fsync(database))
	j.mounts[0].WriteText("product", "")
	Check(unix.FcntlFlock(uintptr(database), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: dirformat.SQLitePendingByte, Len: 512}))
	Must(unix.Pwrite(database, []byte("un"), 0))
	ExpectEqual(t, "the files that are published after the wait", j.publish(Publication{PublishesOpenFiles: true}), "product")
	Check(unix.Fsync(database))
	j.expectPublished("gauges.db")
}
