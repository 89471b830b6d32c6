// Command checkskips reads the output of go test -json, and prints what go test prints without -v. It
// also names each skipped test that allowedSkips does not cover on this machine. With -strict, such a
// skip makes it fail.
package main

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
)

const modulePrefix = "github.com/gang-cluster/gang/"

func main() {
	isStrict := flag.Bool("strict", false, "fail if a test is skipped unexpectedly")
	flag.Parse()
	skipCount, err := printEvents(os.Stdin, os.Stdout, allowedSkips)
	if err == nil && skipCount > 0 && *isStrict {
		err = fmt.Errorf("%d tests were skipped unexpectedly; scripts/checkskips/allowed.go lists the allowed skips", skipCount)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "FAIL:", err)
		os.Exit(1)
	}
}

// event is described in go doc test2json.
type event struct {
	Action, Package, Test, Output string
}

// printEvents returns the number of unexpected skips.
func printEvents(input io.Reader, output io.Writer, allowed []allowedSkip) (skipCount int, err error) {
	// pending has the output of each test and package that has not ended, by package and test.
	pending := map[string]map[string][]string{}
	for decoder := json.NewDecoder(bufio.NewReader(input)); decoder.More(); {
		var e event
		if err := decoder.Decode(&e); err != nil {
			return skipCount, fmt.Errorf("read the output of go test -json: %w", err)
		}
		if pending[e.Package] == nil {
			pending[e.Package] = map[string][]string{}
		}
		tests := pending[e.Package]
		lines, name := tests[e.Test], strings.TrimPrefix(e.Package, modulePrefix)+" "+e.Test
		switch e.Action {
		case "build-output":
			fmt.Fprint(output, e.Output)
		case "output":
			if !strings.HasPrefix(e.Output, "=== ") {
				tests[e.Test] = append(lines, e.Output)
			}
		case "pass", "fail", "skip":
			delete(tests, e.Test)
			if e.Test == "" {
				printPackageEnd(output, e, lines, tests)
			} else if e.Action == "fail" {
				printFailure(output, lines)
			} else if e.Action == "skip" && !isAllowed(allowed, name, strings.Join(lines, "")) {
				skipCount++
				fmt.Fprintf(output, "unexpected skip: %s\n%s", name, strings.Join(lines, ""))
			}
		}
	}
	return skipCount, nil
}

// printFailure prints the heading of a failed test, which go test -json has last, before its messages.
func printFailure(output io.Writer, lines []string) {
	index := max(slices.IndexFunc(lines, func(line string) bool { return strings.HasPrefix(line, "--- FAIL") }), 0)
	fmt.Fprint(output, strings.Join(slices.Concat(lines[index:], lines[:index]), ""))
}

// printPackageEnd prints the closing line of a package. After a failure, it first prints the package's other
// output, and that of the tests that a panic or timeout left unfinished.
func printPackageEnd(output io.Writer, e event, lines []string, unfinishedTests map[string][]string) {
	if e.Action != "fail" {
		fmt.Fprint(output, strings.Join(lines[max(len(lines)-1, 0):], ""))
		return
	}
	for test, testLines := range unfinishedTests {
		fmt.Fprintf(output, "--- FAIL: %s (unfinished)\n%s", test, strings.Join(testLines, ""))
	}
	fmt.Fprint(output, strings.Join(lines, ""))
}
