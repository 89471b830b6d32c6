package jobfs

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
)

var sharedSeedCount = flag.Uint64("shared-seed-count", 8, "the number of seeds of each test of a shared directory")

// sharedModelInput has times that no file system rounds to the same value.
const sharedModelInput = `mkdir -p d/s e; n=0; for f in a b d/a d/b e/a d/s/a; do echo old-$f >$f; touch -d @16000000$((n += 1))0 $f; done; ln -s a l`

// sharedScripts are the operations of jobs and of the user. F and G are files, D and E directories, N is unique, and OUT is outside the live base.
var sharedScripts = map[string]string{
	"write":            `echo w$N >$F`,
	"append":           `echo p$N >>$F`,
	"overwrite":        `test -f $F && printf $N | dd of=$F conv=notrunc status=none`,
	"edit":             `test ! -L $F && sed -i "1s/^.../$N/" $F`,
	"create":           `(set -C; echo x$N >$F)`,
	"touch":            `touch $F`,
	"chmod":            `test -f $F && chmod 6$(($N % 2 * 4))0 $F`,
	"remove":           `rm $F`,
	"rename":           `test -f $F && mv -T $F $G`,
	"symlink":          `ln -sfT a l`,
	"remove-symlink":   `rm l`,
	"hard-link":        `test ! -L $F && ln $F $G`,
	"deliver":          `echo template >$F.new && touch -d @150000$N0 $F.new && mv -T $F.new $F`,
	"redeliver":        `echo template >$F.new && touch -d @1500000000 $F.new && mv -T $F.new $F`,
	"mkdir":            `mkdir $D`,
	"remove-directory": `rm -r $D`,
	"rename-directory": `mv -T $D $E`,
}

// separateLinks keeps hard links from leaving the live base, where no job's write reaches them.
const separateLinks = `find $OUT -type f -links +1 -exec sh -c 'cp -p $0 $0.copy && mv $0.copy $0' {} \;`

// userScripts are the further or different operations of the user.
var userScripts = map[string]string{
	"consume":           `mv -T $F $OUT/file && ` + separateLinks,
	"restore":           `mv -T $OUT/file $F`,
	"consume-directory": `rm -rf $OUT/directory; mv -T $D $OUT/directory && ` + separateLinks,
	"restore-directory": `test ! -e $D && mv -T $OUT/directory $D`,
	// A directory that looks empty may hold the files of transfers.
	"rename-directory": `test ! -e $E && mv -T $D $E`,
}

// sharedJob is a job that publishes all its paths.
type sharedJob struct {
	*TestJob
	name     string
	mount    TestMount
	sequence uint64
	claims   *testArbiter
}

// sharedModel has two jobs and a user in one directory.
type sharedModel struct {
	*testing.T
	random   *rand.Rand
	base     string
	jobs     []*sharedJob
	warnings []string
}

func startSharedModel(t *testing.T, seed uint64, input string) *sharedModel {
	m := &sharedModel{T: t, random: rand.New(rand.NewPCG(seed, 2)), base: t.TempDir()}
	RunOnHost(m.base, input)
	claims := &testClaims{holders: map[uint64]*testArbiter{}, sequences: map[uint64]uint64{}}
	for _, name := range []string{"north", "south"} {
		j := &sharedJob{TestJob: StartLiveJob(t, m.base), name: name, claims: &testArbiter{testClaims: claims}}
		j.publishedPaths, j.arbiter = PublishedPaths{All: true}, j.claims
		j.restart()
		m.jobs = append(m.jobs, j)
	}
	return m
}

func (j *sharedJob) restart() {
	j.Restart()
	j.server.RecordPublication(j.sequence, UnwrittenVersions{})
	j.mount = j.Mount(0, 0)
}

// waitForCaches returns once the job's host has forgotten the names of directories, as it does after fsclient.BaseDirectoryLifetime.
func (j *sharedJob) waitForCaches() {
	inspectServer(j.TestJob, func(s *Server) bool {
		return recallLeases(&s.namespace, func(*session, heldLease) bool { return true })
	})
	Check(unix.Statfs(j.mount.Config.Path, &unix.Statfs_t{})) // Its response follows the recalls.
}

// pickOperation does not depend on the order of names.
func (m *sharedModel) pickOperation(names ...string) string {
	return m.pick(slices.Sorted(slices.Values(names))...)
}

func (m *sharedModel) pick(values ...string) string { return values[m.random.IntN(len(values))] }

// publish takes a checkpoint of j and writes it.
func (m *sharedModel) publish(j *sharedJob, isFinal bool) {
	j.Checkpoint(j.mount)
	publication := &Publication{Paths: j.publishedPaths, Sequence: j.sequence, IsFinal: isFinal}
	written := j.startPausedTransfer(math.MaxInt64, Additions{Publication: publication})
	Check(written.err)
	m.warnings, j.sequence = append(m.warnings, written.warnings...), publication.Result.Sequence
	j.server.RecordPublication(j.sequence, UnwrittenVersions{})
	j.recordPublication(m.jobs)
	j.waitForCaches()
}

// describeUserFiles is describeTree without the files of transfers.
func describeUserFiles(root string) map[string]string {
	descriptions := describeTree(root)
	maps.DeleteFunc(descriptions, func(name, _ string) bool { return dirformat.IsTransferName(filepath.Base(name)) })
	return descriptions
}

func runInDirectory(t *testing.T, directory, script string) string {
	return TestMount{Config: fsclient.MountConfig{Path: directory}}.RunScript(t, script)
}

// TestRandomSharedDirectoryMatchesAPlainDirectory lets two jobs and a user take turns. A job's turn ends with a publication, so
// each result and the tree must equal those of a plain directory, with no warning.
func TestRandomSharedDirectoryMatchesAPlainDirectory(t *testing.T) {
	for seed := range *sharedSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := startSharedModel(t, seed, sharedModelInput)
			m.runTurns(m.generateTurns())
		})
	}
}

// TestShortHistoriesMatchAPlainDirectory has the shrunk forms of seeds that have failed.
func TestShortHistoriesMatchAPlainDirectory(t *testing.T) {
	const deliver = "echo same >%[1]s.new && touch -d @1500000000 %[1]s.new && mv -T %[1]s.new %[1]s"
	for name, turns := range map[string][]string{
		"equal file under another name":  {"south: " + fmt.Sprintf(deliver, "d/a") + " ;; " + fmt.Sprintf(deliver, "d/b"), "user: mv d/a d/b", "south: rm d/b"},
		"touched input that is copied":   {"south: true => resume b", "south: touch b", "north: true => resume b", "south: sed -i s/old/new/ b"},
		"touched input that is edited":   {"north: echo 1 >>e/b", "user: rm e/b; echo 2 >e/b", "north: touch e/b", "user: echo 3 >e/b", "north: view"},
		"mode of a restored input":       {"north: true => resume-unseen b", "north: touch b ;; chmod 600 b", "north: view"},
		"mode in a renamed directory":    {"south: echo 1 >d/b", "north: chmod 600 d/b", "south: rm -r e ;; mv -T d e"},
		"mode before a rolled-back run":  {"south: echo 1 >b", "user: chmod 640 b", "south: true => resume-unseen b"},
		"later link of a product":        {"north: mv e/a a", "north: ln a e/a", "south: chmod 640 a"},
		"resume with hard links":         {"north: rm b", "north: ln d/a b", "south: view => resume b"},
		"write to a renamed link":        {"user: ln a e/c", "south: mv e/c c", "south: echo 1 >c", "north: mv e f ;; ln a f/c", "north: mv f e", "south: echo 2 >a"},
		"chain of renamed links":         {"user: ln a e/c ;; ln b e/d", "south: mv b c ;; mv a b ;; mkdir a ;; chmod 600 c ;; touch b", "north: echo 1 >e/c ;; echo 2 >e/d"},
		"link that is found late":        {"user: ln a d/c ;; ln a e/c", "south: mv e f", "south: view", "south: echo 1 >f/c"},
		"resume with a published link":   {"south: ln b c => resume b"},
		"link that the host has removed": {"user: ln a c ;; ln b e/c", "north: view", "south: rm a b", "north: echo 1 >c ;; chmod 600 e/c ;; echo 2 >e/c"},
		"equal version that is removed":  {"south: " + fmt.Sprintf(deliver, "a"), "north: echo 1 >a", "south: " + fmt.Sprintf(deliver, "a"), "south: rm a"},
		"replacement of one link":        {"user: ln a e/c", "south: cat e/c a", "user: echo 1 >new; mv new a", "south: view"},
		"link in a renamed directory":    {"user: ln d/a c", "south: view ;; mv d f", "north: echo 1 >c", "south: view"},
		"link to a restored input":       {"south: true => resume b", "north: ln b d/c", "south: echo 1 >>b"},
	} {
		t.Run(name, func(t *testing.T) { startSharedModel(t, 0, sharedModelInput).runTurns(turns) })
	}
}

// generateTurns returns 30 turns for runTurns.
func (m *sharedModel) generateTurns() (turns []string) {
	for step := range 30 {
		index, scripts := m.random.IntN(3), maps.Clone(sharedScripts)
		if index == len(m.jobs) {
			maps.Copy(scripts, userScripts)
			turns = append(turns, "user: "+strings.Join(m.generateCommands(scripts, 100+3*step), " ;; "))
			continue
		}
		commands := m.generateCommands(scripts, 100+3*step)
		if m.random.IntN(2) == 0 {
			commands = slices.Insert(commands, m.random.IntN(len(commands)+1), "view")
		}
		event := m.pickOperation("publish", "publish", "publish", "publish", "kill-writer", "restart", "resume", "resume-unseen")
		switch event {
		case "kill-writer":
			event += fmt.Sprint(" ", m.random.Int64N(60))
		case "resume", "resume-unseen":
			event += " " + m.pick("stopped", "b")
		}
		turns = append(turns, m.jobs[index].name+": "+strings.Join(commands, " ;; ")+" => "+event)
	}
	return turns
}

// runTurns takes lines of the form "ACTOR: COMMAND ;; COMMAND => EVENT". A job's event is "publish" by default.
func (m *sharedModel) runTurns(turns []string) {
	const view = `find . -mindepth 1 -name '.gang-*' -prune -o -printf '%p %y %m %l\n' | sort; grep -r --exclude='.gang-*' '' . | sort -s -t: -k1,1`
	plain, outside, plainOutside := m.TempDir(), m.TempDir(), m.TempDir()
	RunOnHost(plain, sharedModelInput)
	for _, turn := range turns {
		m.Log(turn)
		actor, rest, _ := strings.Cut(turn, ": ")
		commands, event, _ := strings.Cut(rest, " => ")
		directory, index := m.base, slices.IndexFunc(m.jobs, func(j *sharedJob) bool { return j.name == actor })
		if index >= 0 {
			directory = m.jobs[index].mount.Config.Path
			m.jobs[index].waitForCaches()
		}
		script := "view() { " + view + "; }\n"
		for index, command := range strings.Split(commands, " ;; ") {
			script += fmt.Sprintf("{ %s; } 2>/dev/null || echo failed-%d\n", command, index)
		}
		if difference := cmp.Diff(runInDirectory(m.T, plain, "OUT="+plainOutside+"\n"+script), runInDirectory(m.T, directory, "OUT="+outside+"\n"+script)); difference != "" {
			m.Fatalf("the output (-expected +actual):\n%s", difference)
		}
		if index >= 0 {
			m.endTurn(m.jobs[index], event)
		}
		m.expectFiles(plain)
	}
	for _, j := range m.jobs {
		m.publish(j, true)
		m.expectFiles(plain)
	}
}

// generateCommands returns up to three of scripts, with consecutive values of N.
func (m *sharedModel) generateCommands(scripts map[string]string, firstNumber int) (commands []string) {
	files, directories := []string{"a", "a", "b", "d/a", "d/a", "d/b", "e/a", "d/s/a", "f/a"}, []string{"d", "d", "e", "f", "d/s"}
	for index := range 1 + m.random.IntN(3) {
		replacer := strings.NewReplacer("$F", m.pick(files...), "$G", m.pick(files...), "$D", m.pick(directories...), "$E", m.pick(directories...), "$N", fmt.Sprint(firstNumber+index))
		commands = append(commands, replacer.Replace(scripts[m.pickOperation(slices.Collect(maps.Keys(scripts))...)]))
	}
	return commands
}

func (m *sharedModel) endTurn(j *sharedJob, event string) {
	event, argument, _ := strings.Cut(event, " ")
	switch event {
	case "resume":
		j.mount.RunScript(m.T, "test -e b || true")
	case "kill-writer":
		// A first writer stops at that step.
		j.Checkpoint(j.mount)
		j.startPausedTransfer(Must(strconv.ParseInt(argument, 10, 64)), Additions{Publication: &Publication{Paths: j.publishedPaths, Sequence: j.sequence}}).finish(m.T, true)
	}
	m.publish(j, false)
	switch event {
	case "restart":
		j.restart()
	case "resume", "resume-unseen":
		// The job writes a file as it stops.
		resume := j.saveResumePoint()
		j.mount.RunScript(m.T, "echo undone >"+argument)
		m.publish(j, true)
		j.earlierPublication, j.sequence = EarlierPublication{Sequence: math.MaxUint64}, 0
		resume()
		j.mount = j.Mount(0, 0)
		m.publish(j, false)
		j.LaterOutput, j.earlierPublication = nil, EarlierPublication{}
	}
}

func (m *sharedModel) expectFiles(plain string) {
	m.Helper()
	ExpectEqual(m.T, "the warnings", strings.Join(m.warnings, "; "), "")
	if difference := cmp.Diff(describeTree(plain), describeUserFiles(m.base)); difference != "" {
		m.Fatalf("the shared directory (-expected +actual):\n%s", difference)
	}
}

// recordWriter is a job's state between the steps of TestRandomRacesLoseNoRecord.
type recordWriter struct {
	// descriptor is open for writing, or 0.
	descriptor int
	// lock is held, or 0. The job has read contents from lockedName under it.
	lock                 int
	lockedName, contents string
}

// TestRandomRacesLoseNoRecord lets two jobs and a user add unique records to the same files, with publications at random times.
// Nobody removes a record, so each must be in some file. A file with a name that nobody has used needs a warning.
func TestRandomRacesLoseNoRecord(t *testing.T) {
	for seed := range *sharedSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := startSharedModel(t, seed, "mkdir d; touch lock; echo old | tee a b d/a")
			// Without an arbiter, as for the jobs of two users, a lock excludes no other job.
			for _, j := range m.jobs {
				j.arbiter = nil
				j.restart()
			}
			var records []string
			writers := map[*sharedJob]*recordWriter{m.jobs[0]: {}, m.jobs[1]: {}}
			closeDescriptors := func(w *recordWriter) {
				for _, descriptor := range []*int{&w.descriptor, &w.lock} {
					if *descriptor != 0 {
						Check(unix.Close(*descriptor))
					}
					*descriptor = 0
				}
			}
			for _, w := range writers {
				defer closeDescriptors(w)
			}
			for step := range 50 {
				j, name, record := m.jobs[m.random.IntN(2)], m.pick("a", "a", "b", "d/a"), fmt.Sprintf("record-%d\n", 100+step)
				operation := m.pickOperation("append", "descriptor", "descriptor", "update", "update", "publish", "publish", "list", "user-append", "user-edit", "user-rotate")
				t.Log(j.name, operation, name, record)
				if m.runRaceStep(j, writers[j], operation, name, record) {
					records = append(records, record)
				}
			}
			for _, j := range m.jobs {
				closeDescriptors(writers[j])
				m.publish(j, true)
			}
			var contents string
			for name, description := range describeUserFiles(m.base) {
				if strings.HasPrefix(description, "directory") {
					continue
				}
				contents += string(Must(os.ReadFile(filepath.Join(m.base, name))))
				if isBackup := strings.Contains(name, ".replaced") || strings.Contains(name, ".job-output"); isBackup && !strings.Contains(strings.Join(m.warnings, ""), `"`+name+`"`) {
					t.Errorf("no warning names %s: %q", name, m.warnings)
				}
			}
			for _, record := range records {
				if !strings.Contains(contents, record) {
					t.Errorf("no file has %q; the warnings are %q", record, m.warnings)
				}
			}
		})
	}
}

// runRaceStep reports whether it has written record.
func (m *sharedModel) runRaceStep(j *sharedJob, w *recordWriter, operation, name, record string) (isWritten bool) {
	const createFlags = unix.O_RDWR | unix.O_CREAT
	// The job's own processes respect its lock.
	isBlocked := w.lock != 0 || operation == "update" && w.descriptor != 0
	switch userScript := "F=" + name + " R=" + strings.TrimSpace(record) + "; "; {
	case operation == "publish":
		m.publish(j, false)
	case operation == "list":
		j.mount.RunScript(m.T, "ls -lR")
	case operation == "user-append":
		RunOnHost(m.base, userScript+"echo $R >>$F")
		return true
	case operation == "user-edit":
		RunOnHost(m.base, userScript+"{ cat $F || true; echo $R; } >new; mv new $F")
		return true
	case operation == "user-rotate":
		RunOnHost(m.base, userScript+"mv $F $F.$R || true")
	case operation == "update" && w.lock != 0:
		j.mount.WriteText(w.lockedName, w.contents+record)
		Check(unix.Close(w.lock))
		w.lock = 0
		return true
	case isBlocked:
	case operation == "update":
		w.lock, w.lockedName = j.mount.open("lock", unix.O_RDONLY), name
		Check(unix.Flock(w.lock, unix.LOCK_EX))
		contents, _ := ReadPath(j.mount.GetPath(name)) // A missing file has no records.
		w.contents = string(contents)
	case operation == "append":
		j.mount.RunScript(m.T, userScript+"echo $R >>$F")
		return true
	case w.descriptor == 0:
		w.descriptor = j.mount.open(name, createFlags|unix.O_APPEND*m.random.IntN(2))
	default:
		Must(unix.Seek(w.descriptor, 0, unix.SEEK_END))
		Must(unix.Write(w.descriptor, []byte(record)))
		Check(unix.Close(w.descriptor))
		w.descriptor = 0
		return true
	}
	return false
}

// TestRandomOpenFileLosesNoRecord lets a job write through one descriptor across publications and restarts, while the user changes the file.
func TestRandomOpenFileLosesNoRecord(t *testing.T) {
	for seed := range *sharedSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := startSharedModel(t, seed, "echo old >file")
			j, flags, records := m.jobs[0], unix.O_RDWR|unix.O_APPEND*int(seed%2), []string{"old\n"}
			descriptor := j.mount.open("file", flags)
			for step := range 40 {
				record, operation := fmt.Sprintf("record-%d\n", 100+step), m.pick("write", "sync", "sync", "publish", "publish", "list", "restart", "user-append", "user-edit", "user-rotate")
				switch t.Log(operation, record); operation {
				case "write", "sync":
					Must(unix.Seek(descriptor, 0, unix.SEEK_END))
					Must(unix.Write(descriptor, []byte(record)))
					if records = append(records, record); operation == "sync" {
						Check(unix.Fsync(descriptor))
					}
				case "restart":
					// A restore looks up the names before it opens the files.
					j.mount, descriptor = j.reopenAfterRestart(j.mount, descriptor, flags, func() { j.restart(); j.mount.RunScript(t, "ls -l") })
				default:
					if m.runRaceStep(j, &recordWriter{}, operation, "file", record) {
						records = append(records, record)
					}
				}
			}
			Check(unix.Close(descriptor))
			m.publish(j, true)
			contents := listFileContents(t, m.base) + " "
			for _, record := range records {
				if !strings.Contains(contents, ":"+strings.TrimSpace(record)+" ") {
					t.Errorf("no file has %q; the warnings are %q", record, m.warnings)
				}
			}
		})
	}
}
