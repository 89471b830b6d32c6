// Command regression runs the reproducers below a directory side by side, on separate sets of CPUs, and
// checks their results. See README.md.
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/host/machine"
)

const scriptTimeout = "900s"

func main() {
	directory := flag.String("directory", "test/regression", "holds the scripts AREA/NAME/check")
	pattern := flag.String("run", "", "regular expression that selects scripts by AREA/NAME")
	cpuCount := flag.Int("cpu-count", 4, "CPUs for each script")
	selectsIdleMachine := flag.Bool("idle-machine", false, "select the scripts of idle-machine.txt instead of the others")
	flag.Parse()
	names, err := listScripts(*directory, *pattern, *selectsIdleMachine)
	if err == nil {
		err = runScripts(*directory, names, *cpuCount, !*selectsIdleMachine)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "FAIL", err)
		os.Exit(1)
	}
}

// readNames returns the lines of a list of scripts.
func readNames(directory, fileName string) ([]string, error) {
	contents, err := os.ReadFile(filepath.Join(directory, fileName))
	return strings.Fields(string(contents)), err
}

func listScripts(directory, pattern string, selectsIdleMachine bool) (names []string, err error) {
	selection, patternErr := regexp.Compile(pattern)
	idleMachineNames, listErr := readNames(directory, "idle-machine.txt")
	paths, globErr := filepath.Glob(filepath.Join(directory, "*/*/check"))
	if err := errors.Join(patternErr, listErr, globErr); err != nil {
		return nil, err
	}
	for _, path := range paths {
		name, _ := filepath.Rel(directory, filepath.Dir(path))
		if selection.MatchString(name) && slices.Contains(idleMachineNames, name) == selectsIdleMachine {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("no script in %s matches %q", directory, pattern)
	}
	// Scripts of one area load the same resource, such as the disk, so a fixed order that mixes the areas keeps them apart.
	slices.SortFunc(names, func(a, b string) int {
		return cmp.Compare(crc32.ChecksumIEEE([]byte(a)), crc32.ChecksumIEEE([]byte(b)))
	})
	return names, nil
}

func runScripts(directory string, names []string, cpuCount int, sharesCPUs bool) error {
	cpus, cpusErr := machine.ListCPUs()
	absolute, pathErr := filepath.Abs(directory)
	if err := errors.Join(cpusErr, pathErr); err != nil {
		return err
	}
	// Most scripts of open bugs wait for something that never happens, so each set of CPUs runs one of those beside one of the others.
	queues, expectedMessages := map[bool]chan string{false: make(chan string, len(names)), true: make(chan string, len(names))}, map[string]string{}
	for _, name := range names {
		// A script without a readable file must pass.
		expectedMessage, _ := os.ReadFile(filepath.Join(absolute, name, "expected-failure"))
		expectedMessages[name] = strings.TrimSpace(string(expectedMessage))
		queues[sharesCPUs && expectedMessages[name] != ""] <- name
	}
	var mu sync.Mutex
	var workers sync.WaitGroup
	results := summary{}
	cpuCount = min(max(cpuCount, 1), len(cpus))
	for _, pending := range queues {
		close(pending)
		for ownCPUs := range slices.Chunk(cpus[:len(cpus)/cpuCount*cpuCount], cpuCount) {
			workers.Go(func() {
				for name := range pending {
					startTime := time.Now()
					exitCode, output := runScript(filepath.Join(absolute, name, "check"), ownCPUs)
					result := classifyResult(exitCode, output, expectedMessages[name])
					mu.Lock()
					results[result] = append(results[result], name)
					fmt.Printf("--- %s: %s (exit code %d, %.0f s)\n", result, name, exitCode, time.Since(startTime).Seconds())
					if exitCode != 0 {
						fmt.Println(strings.TrimSpace(output))
					}
					mu.Unlock()
				}
			})
		}
	}
	workers.Wait()
	return results.check()
}

// runScript collects the output in a file, because a process that the script leaves behind would keep a pipe open.
func runScript(path string, cpus config.CPUList) (exitCode int, output string) {
	log, err := os.CreateTemp("", "gang-regression-")
	if err != nil {
		return -1, err.Error()
	}
	defer os.Remove(log.Name())
	defer log.Close()
	command := exec.Command("env", "--default-signal", "taskset", "--cpu-list", cpus.String(), "timeout", "--kill-after", "30s", scriptTimeout, path)
	command.Stdout, command.Stderr = log, log
	if err := command.Run(); command.ProcessState == nil {
		return -1, err.Error()
	}
	contents, _ := os.ReadFile(log.Name())
	return command.ProcessState.ExitCode(), string(contents)
}
