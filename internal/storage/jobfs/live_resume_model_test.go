package jobfs

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

var resumeSeedCount = flag.Uint64("resume-seed-count", 24, "the number of seeds of each test of random resumes")

const (
	resumeModelInput = `mkdir -p d/s e; n=0; for f in a b d/a d/b e/a d/s/a; do echo old-$f >$f; touch -d @$((1600000000 + n)) $f; n=$((n + 1)); done; ln -s a l`
	resumeModelView  = `find . -mindepth 1 -printf '%p %y %m %l\n' | sort; grep -r '' . | sort -s -t: -k1,1`
)

// generateFileScript returns commands that print which of them fail.
func generateFileScript(random *rand.Rand) string {
	pick := func(names ...string) string { return names[random.IntN(len(names))] }
	var commands []string
	for index := range 1 + random.IntN(5) {
		pickFile := func() string { return pick("a", "a", "b", "c", "d/a", "d/b", "e/a", "d/s/a", "f/a", "l") }
		pickDirectory := func() string { return pick("d", "e", "f", "d/s") }
		file, directory, text := pickFile(), pickDirectory(), fmt.Sprint(random.IntN(1000))
		command := pick(
			"echo w"+text+" >"+file, "echo p"+text+" >>"+file, "echo p"+text+" >>"+file, "echo same >>"+file, "touch "+file, "chmod 600 "+file, "rm "+file,
			"mv -T "+file+" "+pickFile(), "mv -T "+directory+" "+pickDirectory(), "rm -r "+directory, "mkdir -p "+directory, "sed -i s/o/O"+text+"/ "+file,
			"ln -sfT "+pick("a", "b")+" l", "printf X | dd of="+file+" conv=notrunc status=none",
			"rm -rf "+directory+"; echo f"+text+" >"+directory, "rm -rf "+file+"; mkdir "+file+" && echo n"+text+" >"+file+"/a",
		)
		if strings.HasPrefix(command, "chmod") {
			command = "test -f " + file + " && " + command
		}
		commands = append(commands, fmt.Sprintf("{ %s; } 2>/dev/null || echo failed-%d", command, index))
	}
	return strings.Join(commands, "\n")
}

// pausedTransfer is a transfer of the job's last saved cut that waits at one of its steps, unless it has fewer.
type pausedTransfer struct {
	directory string
	release   func()
	done      chan struct{}
	warnings  []string
	err       error
}

func (j *TestJob) startPausedTransfer(stepIndex int64, additions Additions) *pausedTransfer {
	paused, released := make(chan struct{}), make(chan struct{})
	p := &pausedTransfer{directory: j.WorkingDirectory, release: sync.OnceFunc(func() { close(released) }), done: make(chan struct{})}
	var stepCount atomic.Int64
	var isStarted atomic.Bool
	reportPause := sync.OnceFunc(func() { close(paused) })
	lease := Must(transfer.AcquireLease(context.Background(), j.WorkingDirectory, filepath.Base(j.directory), func() {
		if isStarted.Load() && stepCount.Add(1) > stepIndex {
			reportPause()
			<-released
		}
	}))
	var stream bytes.Buffer
	Check(ExportChangesWith(context.Background(), j.MergeImages(), additions, &stream, Must(lease.ListDisplacedInputs())...))
	isStarted.Store(true)
	go func() {
		defer close(p.done)
		defer lease.Release()
		summary, err := lease.ApplyChanges(context.Background(), &stream, transfer.ApplyOptions{WorkingDirectory: p.directory, HasLiveWorkingDirectory: true, KeepsOriginalsAfter: time.Unix(0, 0)})
		p.warnings, p.err = summary.Warnings, err
	}()
	select {
	case <-paused:
	case <-p.done:
	}
	return p
}

// finish lets the transfer continue. With isCrash it can change nothing more, as after a crash of its host.
func (p *pausedTransfer) finish(t *testing.T, isCrash bool) {
	t.Helper()
	if isCrash {
		for _, name := range Must(filepath.Glob(filepath.Join(p.directory, dirformat.TemporaryPrefix+"lease-*"))) {
			Check(os.Rename(name, name+"-revoked"))
		}
	}
	p.release()
	if <-p.done; !errors.Is(p.err, transfer.ErrLeaseRevoked) && (p.err != nil || len(p.warnings) > 0) {
		t.Fatalf("transfer: error %v, warnings %q", p.err, p.warnings)
	}
}

// resumeModel runs the same scripts in a job and in a plain directory.
type resumeModel struct {
	*testing.T
	job    *TestJob
	random *rand.Rand
	mount  TestMount
	plain  string
	// directory is where the job runs the scripts, relative to its working directory.
	directory string
	// committedScripts lead to the job's resume point.
	committedScripts []string
}

func (m *resumeModel) runScript(script string) {
	m.Helper()
	expected := TestMount{Config: fsclient.MountConfig{Path: m.plain}}.RunScript(m.T, script)
	if difference := cmp.Diff(expected, m.mount.RunScript(m.T, "cd ./"+m.directory+"\n"+script)); difference != "" {
		m.Fatalf("output of %s (-expected +actual):\n%s", script, difference)
	}
}

func (m *resumeModel) runRandomScript() string {
	m.Helper()
	script := generateFileScript(m.random)
	m.Log("script:\n" + script)
	m.runScript(script)
	// A listing leaves base links in the checkpoint, so a resume meets both states.
	if m.random.IntN(2) == 0 {
		m.runScript(resumeModelView)
	}
	m.job.Checkpoint(m.mount)
	return script
}

// startTransfer returns a function that ends the transfer, if that is still necessary.
func (m *resumeModel) startTransfer(additions Additions) (finish func()) {
	stepIndex, outcome := m.random.Int64N(120), []string{"none", "complete", "crash", "crash", "late completion", "late crash"}[m.random.IntN(6)]
	m.Logf("transfer: %s at step %d", outcome, stepIndex)
	if outcome == "none" {
		return func() {}
	}
	paused := m.job.startPausedTransfer(stepIndex, additions)
	finish = sync.OnceFunc(func() { paused.finish(m.T, strings.HasSuffix(outcome, "crash")) })
	m.Cleanup(func() {
		paused.release()
		<-paused.done
	})
	if !strings.HasPrefix(outcome, "late") {
		finish()
	}
	return finish
}

// TestRandomResumesMatchAPlainDirectory fails and resumes a job repeatedly. Each output and publication is written wholly, partly,
// not at all, or while the job is running again.
func TestRandomResumesMatchAPlainDirectory(t *testing.T) {
	for seed := range *resumeSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			base, isPublishing := t.TempDir(), seed%2 == 1
			m := &resumeModel{T: t, random: rand.New(rand.NewPCG(seed, 0)), plain: t.TempDir(), committedScripts: []string{resumeModelInput}}
			RunOnHost(base, resumeModelInput)
			RunOnHost(m.plain, resumeModelInput)
			m.job = StartLiveJob(t, base)
			m.job.publishedPaths = PublishedPaths{All: isPublishing}
			m.job.Restart()
			m.mount = m.job.Mount(0, 0)
			resume := m.job.saveResumePoint()
			for range 2 + m.random.IntN(3) {
				if m.random.IntN(3) == 0 {
					m.committedScripts, resume = append(m.committedScripts, m.runRandomScript()), m.job.saveResumePoint()
					if m.Log("commit"); isPublishing {
						m.startTransfer(Additions{Publication: &Publication{Paths: m.job.publishedPaths}})()
					}
				}
				m.runRandomScript()
				finishTransfer := m.startTransfer(Additions{})
				m.Log("resume")
				resume()
				m.mount, m.plain = m.job.Mount(0, 0), t.TempDir()
				RunOnHost(m.plain, strings.Join(m.committedScripts, "\n"))
				if m.random.IntN(2) == 0 {
					m.runScript(resumeModelView)
				}
				finishTransfer()
			}
			m.runRandomScript()
			m.runScript(resumeModelView)
			ExpectEqual(t, "the warnings of the last output", strings.Join(m.job.WriteLiveOutput(true).Warnings, "; "), "")
			ExpectTree(t, base, describeTree(m.plain))
		})
	}
}

// renameOnHost renames the model's directory.
func (m *resumeModel) renameOnHost(newPath string) {
	m.Logf("rename: %s to %s", m.directory, newPath)
	Check(os.Rename(filepath.Join(m.job.WorkingDirectory, m.directory), filepath.Join(m.job.WorkingDirectory, newPath)))
	m.directory = newPath
}

// TestRandomResumesFollowTheHostsRenames runs the scripts in a directory that the host renames between them. Before a resume,
// the host may give it the name that the resume point knows again.
func TestRandomResumesFollowTheHostsRenames(t *testing.T) {
	for seed := range *resumeSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			base, renameCount := t.TempDir(), 0
			m := &resumeModel{T: t, random: rand.New(rand.NewPCG(seed, 1)), plain: t.TempDir(), directory: "active", committedScripts: []string{resumeModelInput}}
			RunOnHost(base, "mkdir active archive; cd active; "+resumeModelInput)
			RunOnHost(m.plain, resumeModelInput)
			m.job = StartLiveJob(t, base)
			m.job.publishedPaths = PublishedPaths{All: seed%2 == 1}
			m.job.Restart()
			m.mount = m.job.Mount(0, 0)
			runScripts := func() (scripts []string) {
				for range 1 + m.random.IntN(2) {
					if m.random.IntN(2) == 0 {
						renameCount++
						parent := filepath.Dir(m.directory)
						m.renameOnHost(fmt.Sprint([]string{"", "archive/"}[m.random.IntN(2)], "name", renameCount))
						m.mount.RunScript(t, "ls "+parent) // The job notices the rename.
					}
					scripts = append(scripts, m.runRandomScript())
				}
				return scripts
			}
			m.runScript("true")
			m.job.Checkpoint(m.mount)
			resume, committedDirectory := m.job.saveResumePoint(), m.directory
			for range 2 + m.random.IntN(3) {
				if m.random.IntN(3) == 0 {
					m.committedScripts = append(m.committedScripts, runScripts()...)
					resume, committedDirectory = m.job.saveResumePoint(), m.directory
					if m.Log("commit"); m.job.publishedPaths.All {
						m.startTransfer(Additions{Publication: &Publication{Paths: m.job.publishedPaths}})()
					}
				}
				runScripts()
				m.startTransfer(Additions{})()
				if m.directory != committedDirectory && m.random.IntN(2) == 0 {
					m.renameOnHost(committedDirectory)
				}
				m.Log("resume")
				resume()
				m.mount, m.plain = m.job.Mount(0, 0), t.TempDir()
				RunOnHost(m.plain, strings.Join(m.committedScripts, "\n"))
				if m.random.IntN(2) == 0 {
					m.runScript(resumeModelView)
				}
			}
			m.runRandomScript()
			m.runScript(resumeModelView)
			ExpectEqual(t, "the warnings of the last output", strings.Join(m.job.WriteLiveOutput(true).Warnings, "; "), "")
			ExpectTree(t, filepath.Join(base, m.directory), describeTree(m.plain))
		})
	}
}
