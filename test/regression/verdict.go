package main

import (
	"fmt"
	"strings"
)

type verdict string

const (
	verdictPassed          verdict = "PASS"
	verdictFailed          verdict = "FAIL"
	verdictExpectedFailure verdict = "EXPECTED FAILURE"
	// verdictUnexpectedPass fails the run, because the README then lists a bug that no test shows.
	verdictUnexpectedPass verdict = "UNEXPECTED PASS"
	// verdictNotRun fails the run, because a script that lacks a prerequisite has tested nothing.
	verdictNotRun verdict = "NOT RUN"

	exitCodeBugShown            = 1
	exitCodeMissingPrerequisite = 2
)

// classifyResult takes the text of the script's expected-failure file as expectedMessage, which is empty if the script must pass.
func classifyResult(exitCode int, output, expectedMessage string) verdict {
	switch {
	case exitCode == 0 && expectedMessage == "":
		return verdictPassed
	case exitCode == 0:
		return verdictUnexpectedPass
	case exitCode == exitCodeMissingPrerequisite:
		return verdictNotRun
	case exitCode == exitCodeBugShown && expectedMessage != "" && strings.Contains(output, expectedMessage):
		return verdictExpectedFailure
	default:
		return verdictFailed
	}
}

// summary holds the names of the scripts that have run.
type summary map[verdict][]string

func (s summary) check() error {
	if len(s[verdictFailed])+len(s[verdictNotRun])+len(s[verdictUnexpectedPass]) > 0 {
		return fmt.Errorf("%v failed, %v did not run, and %v passed unexpectedly", s[verdictFailed], s[verdictNotRun], s[verdictUnexpectedPass])
	}
	return nil
}
