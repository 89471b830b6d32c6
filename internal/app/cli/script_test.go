package cli

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/app/daemon"
	"github.com/gang-cluster/gang/internal/app/localcluster"
	"github.com/gang-cluster/gang/internal/host/machine"
)

const scriptWaitTimeout = time.Minute

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"gang": func() { os.Exit(Main(os.Args[1:])) }})
}

// TestScripts runs testdata/*.txtar. In each, the default data directory is $DATA, and $ADDRESS is
// a loopback address of its own. The condition [cluster] holds if agents can run.
func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir:                 "testdata",
		RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			dataDirectory := filepath.Join(env.WorkDir, "state", "gang", "cluster")
			env.Setenv("XDG_STATE_HOME", filepath.Join(env.WorkDir, "state"))
			env.Setenv("DATA", dataDirectory)
			env.Setenv("ADDRESS", fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254)))
			env.Defer(func() {
				if err := localcluster.Down(context.Background(), dataDirectory); err != nil && !errors.Is(err, localcluster.ErrNoCluster) {
					t.Error(err)
				}
			})
			return nil
		},
		Condition: func(name string) (bool, error) {
			if name != "cluster" {
				return false, fmt.Errorf("unknown condition %q", name)
			}
			return !testing.Short() && machine.IsPrivileged() && machine.CheckRequirements() == nil, nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"expect-exit":         expectExit,
			"wait-until":          waitUntil,
			"set-from-stdout":     setFromStdout,
			"signal-node":         signalNode,
			"expect-no-processes": expectNoProcesses,
		},
	})
}

// expectExit implements "expect-exit CODE PROGRAM ARGUMENT...".
func expectExit(script *testscript.TestScript, _ bool, arguments []string) {
	actual := 0
	var exitErr *exec.ExitError
	if err := script.Exec(arguments[1], arguments[2:]...); errors.As(err, &exitErr) {
		actual = exitErr.ExitCode()
	} else {
		script.Check(err)
	}
	if strconv.Itoa(actual) != arguments[0] {
		script.Fatalf("exit code %d, expected %s", actual, arguments[0])
	}
}

// waitUntil implements "wait-until PATTERN PROGRAM ARGUMENT...", which repeats the program until
// its standard output matches.
func waitUntil(script *testscript.TestScript, _ bool, arguments []string) {
	pattern := regexp.MustCompile("(?m)" + arguments[0])
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if script.Exec(arguments[1], arguments[2:]...) == nil && pattern.MatchString(script.ReadFile("stdout")) {
			return
		}
		if time.Since(start) > scriptWaitTimeout {
			script.Fatalf("no match for %q after %v", pattern, scriptWaitTimeout)
		}
	}
}

// setFromStdout implements "set-from-stdout VARIABLE".
func setFromStdout(script *testscript.TestScript, _ bool, arguments []string) {
	script.Setenv(arguments[0], strings.TrimSpace(script.ReadFile("stdout")))
}

// signalNode implements "signal-node NAME SIGNAL" for the cluster in $DATA.
func signalNode(script *testscript.TestScript, _ bool, arguments []string) {
	pid, _, err := daemon.FindLockHolder(filepath.Join(script.Getenv("DATA"), arguments[0]))
	if err != nil || pid <= 0 {
		script.Fatalf("find %s: process %d, error %v", arguments[0], pid, err)
	}
	script.Check(unix.Kill(pid, unix.SignalNum(arguments[1])))
}

// expectNoProcesses fails if a process has the script's directory in its arguments.
func expectNoProcesses(script *testscript.TestScript, _ bool, _ []string) {
	paths, err := filepath.Glob("/proc/[0-9]*/cmdline")
	script.Check(err)
	for _, path := range paths {
		if arguments, _ := os.ReadFile(path); strings.Contains(string(arguments), script.Getenv("WORK")+"/") {
			script.Fatalf("%s: %q", path, arguments)
		}
	}
}
