package compatibility

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	tc "github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

const (
	// treeScript creates the owner's files. The input directory is run, and all its links but "inner" lead out of it.
	treeScript = `set -e
mkdir -p archive com/day1 gates grid home library run tables
echo forcing >archive/forcing.txt; echo cold >archive/restart.txt; echo initial >com/day1/state.txt
echo grid >grid/grid.txt; echo table >tables/table.txt; echo old >home/notes.txt; echo input >run/input.txt
echo 'setting=sourced' >library/settings.sh
ln -s "$PWD/com" "$PWD/archive/forcing.txt" "$PWD/archive/restart.txt" ../grid run
ln -s com/day1/state.txt run/state.txt; ln -s input.txt run/inner
`
	prepareScript = `echo prepared >prepared.txt; echo prepared >com/prepared.txt`
	// suspendedScript uses each kind of path before and after the suspension. The release mounts library and tables, because it names them.
	suspendedScript = `set -e
. ROOT/library/settings.sh
exec 7>>com/day1/open.log 8<forcing.txt 9>>"$HOME/open.log"
echo before >&7; echo before >&9; echo before >>com/day1/state.txt; echo before >>"$HOME/notes.txt"; echo warm >restart.txt
mkdir com/day2; ln -s day2 com/latest; echo before >com/latest/state.txt
echo ready
until [ -e "$1/resume" ]; do sleep 0.1; done
. ROOT/library/settings.sh
echo after >&7; echo after >&9; echo after >>state.txt; echo after >>"$HOME/notes.txt"; echo after >>com/latest/state.txt
echo "$setting"
cat - ROOT/tables/table.txt grid/grid.txt inner restart.txt prepared.txt com/prepared.txt com/day1/state.txt "$HOME/notes.txt" <&8
`
	suspendedOutput = "ready\nsourced\nforcing\ntable\ngrid\ninput\nwarm\nprepared\nprepared\ninitial\nbefore\nafter\nold\nbefore\nafter\n"
	successorScript = `cat prepared.txt restart.txt state.txt com/day1/open.log com/latest/state.txt && echo successor >>com/day2/state.txt`
	successorOutput = "prepared\nwarm\ninitial\nbefore\nafter\nbefore\nafter\nbefore\nafter\n"
	unfetchedScript = `until [ -e "$1/finish" ]; do sleep 0.1; done
echo appended >>state.txt; echo new >com/new.txt; echo warm >restart.txt; echo home >"$HOME/result.txt"; cat forcing.txt grid/grid.txt`
)

// ownerTree is the absolute path of a directory that treeScript has filled.
type ownerTree string

func newOwnerTree(ctx context.Context, t *testing.T) ownerTree {
	directory := t.TempDir()
	runCommand(ctx, t, directory, "sh", "-c", treeScript)
	return ownerTree(directory)
}

func (o ownerTree) getPath(relativePath string) string { return filepath.Join(string(o), relativePath) }

func (o ownerTree) writeFile(t *testing.T, relativePath, contents string) {
	tc.MustSucceed(t, os.WriteFile(o.getPath(relativePath), []byte(contents), 0o644))
}

// submitJob runs script in run, with the directory gates as $1 and with ROOT replaced by the tree's path.
func (o ownerTree) submitJob(ctx context.Context, t *testing.T, c *tc.Cluster, name, script string, flags ...string) {
	o.writeFile(t, "run/"+name+".sh", strings.ReplaceAll(script, "ROOT", string(o)))
	words := append([]string{"run", "--detach", "--name", name, "--mitigation", "off", "--memory-per-rank", "256MiB", "--mount", o.getPath("gates")}, flags...)
	command := c.NewCommand(ctx, append(words, "sh", name+".sh", o.getPath("gates"))...)
	command.Dir, command.Env = o.getPath("run"), append(command.Env, "HOME="+o.getPath("home"))
	tc.Must(tc.Must(tc.StartProcess(command))(t).WaitForSuccess())(t)
}

// checkFiles compares the contents of files, by relative path, and checks that the input's links to directories remain.
func (o ownerTree) checkFiles(t *testing.T, expectedContents map[string]string) {
	t.Helper()
	for path, expected := range expectedContents {
		if actual, err := os.ReadFile(o.getPath(path)); string(actual) != expected {
			t.Errorf("%s has contents %q (error: %v), expected %q", path, actual, err, expected)
		}
	}
	for path, expected := range map[string]string{"run/com": o.getPath("com"), "run/grid": "../grid", "run/state.txt": "com/day1/state.txt"} {
		if actual, err := os.Readlink(o.getPath(path)); actual != expected {
			t.Errorf("%s has link target %q (error: %v), expected %q", path, actual, err, expected)
		}
	}
	for path := range tc.Must(tc.DescribeDirectory(string(o)))(t) {
		if strings.Contains(path, ".job-output") {
			t.Errorf("%s exists, expected no write-back conflict", path)
		}
	}
}

func checkLog(ctx context.Context, t *testing.T, c *tc.Cluster, job, expectedOutput string) {
	t.Helper()
	tc.Must(c.Run(ctx, "wait", job))(t)
	tc.MustSucceed(t, tc.CompareText(tc.Must(c.Run(ctx, "logs", job))(t), expectedOutput))
}

// storeChain leaves the job "prepare" succeeded, "suspended" suspended, and "successor" waiting for it.
func storeChain(ctx context.Context, t *testing.T, c *tc.Cluster) ownerTree {
	tree := newOwnerTree(ctx, t)
	tree.submitJob(ctx, t, c, "prepare", `until [ -e "$1/start" ]; do sleep 0.1; done; `+prepareScript)
	tree.submitJob(ctx, t, c, "suspended", suspendedScript, "--after", "prepare")
	tree.submitJob(ctx, t, c, "successor", successorScript, "--after", "suspended")
	tree.writeFile(t, "gates/start", "")
	tc.MustSucceed(t, tc.WaitUntil(ctx, "job suspended has printed a line", func() (bool, error) {
		output, _ := c.Run(ctx, "logs", "suspended") // The job may not run yet.
		return output != "", nil
	}))
	tc.Must(c.Run(ctx, "suspend", "suspended"))(t)
	return tree
}

func checkChain(ctx context.Context, t *testing.T, c *tc.Cluster, tree ownerTree) {
	// A restore also suspends the jobs that were queued.
	if tc.Must(c.GetStatus(ctx, "successor"))(t).State == "suspended" {
		tc.Must(c.Run(ctx, "resume", "successor"))(t)
	}
	tc.Must(c.Run(ctx, "resume", "suspended"))(t)
	tc.Must(c.WaitForState(ctx, "suspended", "running"))(t)
	tc.Must(c.Run(ctx, "migrate", "suspended", "0"))(t)
	tc.Must(c.Run(ctx, "checkpoint", "suspended"))(t)
	tc.Must(c.Run(ctx, "restart", "suspended"))(t)
	tree.writeFile(t, "gates/resume", "")
	checkLog(ctx, t, c, "prepare", "")
	checkLog(ctx, t, c, "suspended", suspendedOutput)
	checkLog(ctx, t, c, "successor", successorOutput)
	tree.checkFiles(t, map[string]string{
		"run/prepared.txt": "prepared\n", "com/prepared.txt": "prepared\n",
		"com/day1/open.log": "before\nafter\n", "com/day1/state.txt": "initial\nbefore\nafter\n", "com/latest/state.txt": "before\nafter\nsuccessor\n",
		"run/restart.txt": "warm\n", "archive/restart.txt": "cold\n",
		"run/gang-home/rank-0/notes.txt": "old\nbefore\nafter\n", "run/gang-home/rank-0/open.log": "before\nafter\n", "home/notes.txt": "old\n",
	})
}

// storeUnfetchedOutput leaves the job "unfetched" succeeded. Its output directory is absent at its end, so no host writes it.
func storeUnfetchedOutput(ctx context.Context, t *testing.T, c *tc.Cluster) ownerTree {
	tree := newOwnerTree(ctx, t)
	tree.submitJob(ctx, t, c, "unfetched", unfetchedScript)
	tc.Must(c.WaitForState(ctx, "unfetched", "running"))(t)
	tc.MustSucceed(t, os.Rename(tree.getPath("run"), tree.getPath("renamed")))
	tree.writeFile(t, "gates/finish", "")
	tc.MustSucceed(t, tc.WaitUntil(ctx, "the delivery of job unfetched has failed", func() (bool, error) {
		var status struct {
			OutputDelivery string `json:"output_delivery"`
		}
		err := json.Unmarshal([]byte(tc.Must(c.Run(ctx, "status", "--json", "unfetched"))(t)), &status)
		return status.OutputDelivery == "failed", err
	}))
	tc.MustSucceed(t, os.Rename(tree.getPath("renamed"), tree.getPath("run")))
	tree.checkFiles(t, map[string]string{"com/day1/state.txt": "initial\n", "run/restart.txt": "cold\n"})
	return tree
}

func checkUnfetchedOutput(ctx context.Context, t *testing.T, c *tc.Cluster, tree ownerTree) {
	checkLog(ctx, t, c, "unfetched", "forcing\ngrid\n")
	tree.checkFiles(t, map[string]string{
		"com/day1/state.txt": "initial\nappended\n", "com/new.txt": "new\n", "run/restart.txt": "warm\n", "archive/restart.txt": "cold\n",
		"run/gang-home/rank-0/result.txt": "home\n",
	})
}

// These jobs keep the file view of their release: links to outside paths are copies, mounts are listed in the spec, and $HOME is private.
func TestJobsWithLinksMountsAndHomeFilesOpen(t *testing.T) {
	skipIfShort(t)
	runUpgrades(t, []string{"b55ae3e"}, func(ctx context.Context, t *testing.T, c *tc.Cluster, upgradeCluster func()) {
		unfetchedTree, chainTree := storeUnfetchedOutput(ctx, t, c), storeChain(ctx, t, c)
		upgradeCluster()
		checkUnfetchedOutput(ctx, t, c, unfetchedTree)
		checkChain(ctx, t, c, chainTree)
	})
}
