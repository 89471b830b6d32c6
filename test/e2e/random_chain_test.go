package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/api/gangpb"
	tc "github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

const (
	chainJobCount = 8
	// chainPrefixCount is the number of disjoint sets of paths. The jobs that change one set run one after another.
	chainPrefixCount = 3
	// describeScript prints each path with its attributes and contents. A time before 2001 was set explicitly.
	describeScript = `{ find . -mindepth 1 \( -type d -printf '%p directory %m\n' -o -type l -printf '%p -> %l\n' -o -printf '%p %y %m %n\n' \)
		find . -type f ! -newermt 2001-01-01 -printf '%p time %Ts\n'; find . -type f -exec grep -H '' {} +; } | LC_ALL=C sort`
)

// chainJob is a job or ensemble of a random chain. localScript has the effect of its script on a local directory.
type chainJob struct {
	name, script, localScript string
	after                     []string
	isAncestor                map[string]bool
	isEnsemble                bool
}

// generateCommands returns commands, some of which fail, that change only paths with prefix.
func generateCommands(random *rand.Rand, prefix string, commandCount int) string {
	templates := []string{
		"echo N >A", "echo N >A", "echo N >>A", "echo N >>A", "echo same >A", "mkdir -p A", "mkdir -p A", "rm A", "rm -r A", "mv -T A B", "mv -T A B", "cp -PT A B", "ln -T A B",
		"ln -sT missing/N A", "chmod 750 A", "chmod o= A", "chmod +t A", "touch -c -d @N A", "rm -rf A; echo N >A", "rm -rf A; mkdir A; echo N >A/y",
	}
	selectPath := func() string { return prefix + []string{"a", "b", "c", "a/x", "a/y", "b/y", "a/x/y"}[random.IntN(7)] }
	var commands strings.Builder
	for range commandCount {
		replacer := strings.NewReplacer("A", selectPath(), "B", selectPath(), "N", fmt.Sprint(1000+random.IntN(9000)))
		fmt.Fprintf(&commands, "(%s) 2>/dev/null\n", replacer.Replace(templates[random.IntN(len(templates))]))
	}
	return commands.String()
}

func generateChain(random *rand.Rand) (jobs []*chainJob) {
	lastWriters := map[string]*chainJob{}
	for index := range chainJobCount {
		job := &chainJob{name: fmt.Sprint("job", index), isAncestor: map[string]bool{}, isEnsemble: random.IntN(5) == 0}
		prefix := fmt.Sprint("p", random.IntN(chainPrefixCount))
		for _, earlierIndex := range random.Perm(index) {
			if earlier := jobs[earlierIndex]; random.IntN(3) == 0 || earlier == lastWriters[prefix] && !job.isAncestor[earlier.name] {
				job.after, job.isAncestor[earlier.name] = append(job.after, earlier.name), true
				maps.Copy(job.isAncestor, earlier.isAncestor)
			}
		}
		if job.isEnsemble {
			// A member's changes go to its own directory, and its removals have no effect.
			loop := fmt.Sprintf("for file in $(find . -path './%s*' -type f -links 1); do", prefix)
			job.script = fmt.Sprintf("%s echo member >>$file; done; find . -mindepth 1 ! -path './%s*' -delete; echo done >index\n", loop, prefix)
			job.localScript = fmt.Sprintf(`for member in %s-0 %[1]s-1; do echo done >$member/index
				%s cp --preserve=mode --parents $file $member; echo member >>$member/$file; done; done`+"\n", job.name, loop)
		} else {
			job.script, lastWriters[prefix] = generateCommands(random, prefix, 10), job
			job.localScript = job.script
		}
		jobs = append(jobs, job)
	}
	return jobs
}

func runLocalScript(t *testing.T, directory, script string) string {
	t.Helper()
	command := exec.Command("sh", "-c", "umask 022\n"+script+describeScript)
	command.Dir = directory
	return string(tc.Must(command.Output())(t))
}

// Each job must see what its ancestors leave if they run in order in a local directory, and the output directory must
// have what all jobs leave there. GANG_TEST_CHAIN_COUNT sets the number of seeds.
func TestRandomChainsMatchALocalDirectory(t *testing.T) {
	t.Parallel()
	seedCount, err := strconv.ParseUint(os.Getenv("GANG_TEST_CHAIN_COUNT"), 10, 64)
	if err != nil {
		seedCount = 6
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) { checkRandomChain(t, rand.New(rand.NewPCG(seed, 0)), seed%2 == 1) })
	}
}

func checkRandomChain(t *testing.T, random *rand.Rand, isWrittenByClient bool) {
	f, g, parent := newFixture(t, defaultOptions), gates(t.TempDir()), t.TempDir()
	directory, setup := filepath.Join(parent, "run"), ""
	for index := range chainPrefixCount {
		setup += generateCommands(random, fmt.Sprint("p", index), 25)
	}
	jobs := generateChain(random)
	var specs []map[string]any
	var names []string
	expectedLogs, allScripts := map[string]string{}, ""
	for _, job := range jobs {
		if job.isEnsemble {
			// A submission creates these, at a time at which only some jobs have uploaded their input.
			setup += fmt.Sprintf("mkdir %s-0 %[1]s-1\n", job.name)
		}
	}
	for _, job := range jobs {
		script := fmt.Sprintf("umask 022; until [ -e %s/start ]; do sleep 0.05; done\n%s\n%strue", g, describeScript, job.script)
		spec := map[string]any{"name": job.name, "batch": random.IntN(2) == 0, "input": "run", "output": "run", "mount": []gates{g}, "command": []string{"sh", "-c", script}}
		if len(job.after) > 0 {
			spec["after"] = job.after
		}
		members, ancestorScripts := []string{job.name}, ""
		if job.isEnsemble {
			spec["ensemble"], members = 2, []string{job.name + "-0", job.name + "-1"}
		}
		for _, earlier := range jobs {
			if job.isAncestor[earlier.name] {
				ancestorScripts += earlier.localScript
			}
		}
		expectedLogs[members[0]] = runLocalScript(t, t.TempDir(), setup+ancestorScripts)
		specs, names, allScripts = append(specs, spec), append(names, members...), allScripts+job.localScript
		t.Logf("%s after %v:\n%s", job.name, job.after, job.script)
	}
	f.check(os.Mkdir(directory, 0o755))
	t.Log("input:\n" + runLocalScript(t, directory, setup))
	f.check(os.WriteFile(filepath.Join(parent, "chain.yaml"), tc.Must(json.Marshal(specs))(t), 0o644))
	f.runIn(parent, "submit", "chain.yaml")
	if isWrittenByClient {
		// Hosts do not write into a directory that lacks the submission's token.
		f.check(unix.Removexattr(directory, "user.gang.directory"))
		for _, job := range jobs {
			for index := 0; job.isEnsemble && index < 2; index++ {
				f.check(unix.Removexattr(filepath.Join(directory, fmt.Sprint(job.name, "-", index)), "user.gang.directory"))
			}
		}
	}
	g.open(t, "start")
	random.Shuffle(len(names), func(first, second int) { names[first], names[second] = names[second], names[first] })
	f.run("wait", names[0])
	f.run(append([]string{"wait"}, names...)...)
	if written := f.listEvents("", gangpb.EventOutputWritten); isWrittenByClient && len(written) > 0 {
		t.Errorf("hosts wrote %+v, expected the client to write every output", written)
	}
	for name, expected := range expectedLogs {
		if actual := f.run("logs", name); actual != expected {
			t.Errorf("the input of %s (-expected +actual):\n%s", name, diffLines(expected, actual))
		}
	}
	if actual, expected := runLocalScript(t, directory, ""), runLocalScript(t, t.TempDir(), setup+allScripts); actual != expected {
		t.Errorf("the output directory (-expected +actual):\n%s", diffLines(expected, actual))
	}
}

func diffLines(expected, actual string) string {
	return cmp.Diff(strings.Split(expected, "\n"), strings.Split(actual, "\n"))
}
