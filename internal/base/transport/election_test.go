package transport

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestCallWaitsForAnElectionOnlyWhileMostManagersAnswer(t *testing.T) {
	const retryTimeout, electionTimeout = 10 * time.Second, 2 * time.Minute
	errDown, errBusy := status.Error(codes.Unavailable, "connection refused"), status.Error(codes.Unavailable, "too few hosts have connected")
	for _, test := range []struct {
		answers  []error
		expected time.Duration
	}{
		{[]error{ErrNotLeader}, electionTimeout},
		{[]error{ErrNotLeader, errDown, ErrNotLeader}, electionTimeout},
		{[]error{ErrNotLeader, errDown, errDown}, retryTimeout},
		{[]error{ErrNotLeader, errBusy, ErrNotLeader}, retryTimeout},
	} {
		conn, err := DialJoin([]string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}[:len(test.answers)], "")
		if err != nil {
			t.Fatal(err)
		}
		conn.SetRetryTimeout(retryTimeout)
		conn.SetElectionTimeout(electionTimeout)
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			// The function answers in place of the managers, so nothing is dialed.
			_ = conn.repeatCall(t.Context(), 0, func(index int) (bool, error) { return !errors.Is(test.answers[index], errDown), test.answers[index] })
			if duration := time.Since(startTime).Truncate(time.Second); duration != test.expected {
				t.Errorf("the call with the answers %v failed after %v, expected %v", test.answers, duration, test.expected)
			}
		})
		_ = conn.Close()
	}
}
