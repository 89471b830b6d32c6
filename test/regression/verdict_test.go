package main

import "testing"

func TestOnlyAPassOrTheExpectedFailureIsAccepted(t *testing.T) {
	const output = "FAIL case: expected [1], got [2]"
	for _, test := range []struct {
		exitCode        int
		expectedMessage string
		expected        verdict
		isAccepted      bool
	}{
		{0, "", verdictPassed, true},
		{1, "", verdictFailed, false},
		{2, "", verdictNotRun, false},
		{1, "got [2]", verdictExpectedFailure, true},
		{1, "got [3]", verdictFailed, false},
		{124, "got [2]", verdictFailed, false},
		{2, "got [2]", verdictNotRun, false},
		{0, "got [2]", verdictUnexpectedPass, false},
	} {
		actual := classifyResult(test.exitCode, output, test.expectedMessage)
		err := summary{actual: {"area/case"}}.check()
		if actual != test.expected || (err == nil) != test.isAccepted {
			t.Errorf("%+v: verdict %s and error %v", test, actual, err)
		}
	}
}
