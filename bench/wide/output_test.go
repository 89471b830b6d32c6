package main

import "testing"

func TestVerifyLog(t *testing.T) {
	const first, second = "step 0 time 1.5 sum 6\nrank 0 main 1.0 initialized 1.2\n", "step 1 time 1.7 sum 22\n"
	if stepCount, err := verifyLog(first+second, 4); stepCount != 2 || err != nil {
		t.Errorf("verifyLog returned %d and %v, expected 2 steps", stepCount, err)
	}
	for name, log := range map[string]string{"missing step": second, "repeated step": first + first, "wrong sum": first + "step 1 time 1.7 sum 21\n", "other text": first + "abort\n"} {
		if _, err := verifyLog(log, 4); err == nil {
			t.Errorf("verifyLog accepts a log with a %s", name)
		}
	}
}
