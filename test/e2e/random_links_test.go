package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	tc "github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

const (
	// linkSetupScript makes each directory of $TOP a root in another way: data and nested by links, archive by a
	// dangling link, and extra by --write. files/grid is a root of one file.
	linkSetupScript = `mkdir run data nested archive extra files; echo grid >files/grid; ln -s data alias
		ln -s "$TOP/alias" run/d; ln -s ../nested data/n; ln -s ../archive/a run/h; ln -s ../files/grid run/g
		ln -s d/a run/l; ln -s "$TOP/run/b" data/l; echo run >run/a; echo data >data/a; echo nested >nested/b
`
	// linkFunctions keep a script within the roots, outside which only a job cannot write. They
	// exclude loops first, because readlink -f never ends on one that makes the path longer.
	linkFunctions = `umask 022
		is_in_root() { case $(LC_ALL=C stat -L "$1" 2>&1) in *"Too many levels"*) return 8;; esac
			case $(readlink -f "$1")$2 in "$TOP"/run/*|"$TOP"/data/*|"$TOP"/nested/*|"$TOP"/archive/*|"$TOP"/extra/*|"$TOP"/files/grid) ;; *) return 9;; esac; }
		has_root_parent() { is_in_root "${1%/*}" /; }
		describe_roots() { for root in run data nested archive extra; do (cd "$TOP/$root" && echo "$root:" && ` + describeScript + `); done; cat "$TOP/files/grid"; }
`
)

var (
	linkDirectories = []string{".", ".", ".", "$TOP/run", "../run", "./d", "./d", "../data", "$TOP/alias", "./d/n", "./d/../extra", "$TOP/extra", "../archive", "./d/n/../run"}
	linkNames       = []string{"a", "a", "b", "b", "l", "l", "m", "a/b", "b/l", "l/a", "m/b", "d", "g", "h"}
	// In a template, A and B are paths, T is a link's text and N is a number.
	linkTemplates = []string{
		"is_in_root A && echo N >A", "is_in_root A && echo N >A", "is_in_root A && echo N >>A", "is_in_root A && cat A", "is_in_root A && realpath -e A",
		"has_root_parent A && ln -sT T A", "has_root_parent A && ln -sfT T A", "has_root_parent A && ln -sfT T A", "has_root_parent A && readlink A",
		"has_root_parent A && mkdir A", "has_root_parent A && mkdir A", "has_root_parent A && rm A", "has_root_parent A && rm -r A",
		"has_root_parent A && rm -rf A && mkdir A && echo N >A/a", "is_in_root A && chmod 750 A", "is_in_root A && touch -c -d @N A",
		"has_root_parent A && has_root_parent B && mv -T A B", "has_root_parent A && has_root_parent B && mv -T A B",
		"has_root_parent A && has_root_parent B && test -f A && ln -PT A B", "is_in_root A && has_root_parent B && ln -LT A B",
		"has_root_parent A && has_root_parent B && test -h A && cp -PT A B",
	}
)

func selectLinkPath(random *rand.Rand) string {
	return linkDirectories[random.IntN(len(linkDirectories))] + "/" + linkNames[random.IntN(len(linkNames))]
}

// generateLinkCommands returns commands that print their results. Many of them fail.
func generateLinkCommands(random *rand.Rand, commandCount int) string {
	var commands strings.Builder
	for range commandCount {
		target, number := selectLinkPath(random), fmt.Sprint(1000+random.IntN(9000))
		if random.IntN(3) == 0 {
			target = linkDirectories[random.IntN(len(linkDirectories))]
		}
		words := strings.Fields(linkTemplates[random.IntN(len(linkTemplates))])
		replacer := strings.NewReplacer("A", selectLinkPath(random), "B", selectLinkPath(random), "N", number)
		for index, word := range words {
			if words[index] = replacer.Replace(word); word == "T" {
				words[index] = target
			}
		}
		fmt.Fprintf(&commands, "(%s) 2>/dev/null; echo %s: $?\n", strings.Join(words, " "), number)
	}
	return commands.String()
}

// generateLinkScript returns a script that waits at each gate with a working directory and two open files in the roots.
func generateLinkScript(random *rand.Rand, gateNames ...string) string {
	script := ""
	for _, name := range gateNames {
		script += fmt.Sprintf("exec 7>>%s/open 8>>../data/open\n", []string{".", "../extra", "../nested"}[random.IntN(3)]) + generateLinkCommands(random, 25)
		script += fmt.Sprintf(`mv -T ../data/open %[1]s/moved 2>/dev/null; mv -T open ../archive/moved 2>/dev/null
			cd -P %[2]s 2>/dev/null && is_in_root . / || cd "$TOP/data"; pass_gate %[3]s
			echo %[3]s >&7; echo %[3]s >&8; env pwd -P; ls; cd "$TOP/run"`+"\n",
			[]string{".", "../extra"}[random.IntN(2)], selectLinkPath(random), name)
	}
	return script + generateLinkCommands(random, 25) + "describe_roots\n"
}

// Two jobs in a chain create, replace, follow and write through links. Their output and files must be those of a
// plain directory, although the first is moved, restarted, canceled and resumed, with uploaded roots and with live bases. GANG_TEST_LINK_SEED_COUNT sets the number of seeds.
func TestRandomLinkScriptsMatchAPlainDirectory(t *testing.T) {
	t.Parallel()
	seedCount, err := strconv.ParseUint(os.Getenv("GANG_TEST_LINK_SEED_COUNT"), 10, 64)
	if err != nil {
		seedCount = 4
	}
	for seed := range seedCount {
		for _, base := range []string{[]string{"live", "live", "home", "home"}[seed%4], "uploaded"} {
			t.Run(fmt.Sprint("seed-", seed, "-", base), func(t *testing.T) { checkRandomLinks(t, rand.New(rand.NewPCG(seed, 1)), seed%2 == 1, base) })
		}
	}
}

func checkRandomLinks(t *testing.T, random *rand.Rand, isSuccessorBatch bool, base string) {
	f, g, top := newFixture(t, defaultOptions), gates(t.TempDir()), tc.Must(filepath.EvalSymlinks(t.TempDir()))(t)
	switch base {
	case "uploaded":
		f.Environment = append(f.Environment, "GANG_UPLOAD_ROOTS=1")
	case "home": // One live base has all directories, and the working directory is mounted in it.
		f.Environment = append(f.Environment, "HOME="+top, "XDG_STATE_HOME="+t.TempDir())
	}
	header := fmt.Sprintf("TOP=%s\n%s", top, linkFunctions)
	runLocally := func(script string) string { return runLocalScript(t, top, header+script+"\nexit 0\n") }
	// The commands of the setup may remove the links that make a directory a root.
	setup := "rm -rf ./*\n" + linkSetupScript + "cd run\n" + generateLinkCommands(random, 15) +
		`ln -s ../data root0; ln -s ../nested root1; ln -s ../archive/missing root2; ln -s ../files/grid root3; ln -s ../alias root4`
	gateNames := []string{"move", "checkpoint", "restart", "cancel"}
	first, second, undone := generateLinkScript(random, gateNames...), generateLinkScript(random), generateLinkCommands(random, 30)
	t.Logf("setup:\n%s\nfirst:\n%s\non SIGTERM:\n%s\nsecond:\n%s", setup, first, undone, second)

	runLocally(setup)
	expectedFirst := runLocally("pass_gate() { echo at $1; }; cd run\n" + first)
	expectedSecond, expectedFiles := runLocally("cd run\n"+second), runLocally("describe_roots; ls -A . files")

	runLocally(setup)
	// What the job does when it is canceled reaches the directories, and must be undone after the resume.
	header += fmt.Sprintf(`stop() { cd "$TOP/run"; { %s } >/dev/null; exit 1; }; trap stop TERM
		pass_gate() { echo at $1; until [ -e %s/$1 ]; do sleep 0.05; done; }`+"\n", undone, g)
	directory := filepath.Join(top, "run")
	f.runIn(directory, "run", "-d", "-J", "first", "--mitigation", "off", "--write", "../extra", "--mount", string(g), "sh", "-c", header+first)
	f.runIn(directory, map[bool]string{false: "run", true: "batch"}[isSuccessorBatch], "-d", "-J", "second", "--after", "first", "sh", "-c", header+second)
	for _, name := range gateNames {
		f.check(tc.WaitUntil(f.ctx, "the job is at the gate "+name, func() (bool, error) {
			return strings.Contains(f.run("logs", "first"), "at "+name+"\n"), nil
		}))
		switch name {
		case "move":
			f.run("migrate", "first", "0")
		case "cancel":
			f.run("cancel", "first")
			f.waitForEvent("first", "output_written")
			f.run("resume", "first")
		default:
			f.run(name, "first")
		}
		g.open(t, name)
	}
	f.run("wait", "first", "second")
	for name, expected := range map[string]string{"first": expectedFirst, "second": expectedSecond} {
		if actual := f.run("logs", name); actual != expected {
			t.Errorf("the output of %s (-expected +actual):\n%s", name, diffLines(expected, actual))
		}
	}
	if actual := runLocally("describe_roots; ls -A . files"); actual != expectedFiles {
		t.Errorf("the files (-expected +actual):\n%s", diffLines(expectedFiles, actual))
	}
}
