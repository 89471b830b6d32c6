package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/pki/pkitest"
)

func TestOnlyAStartedCallWaitsLongForAReachableManager(t *testing.T) {
	const retryTimeout, resumeTimeout = 10 * time.Second, 2 * time.Minute
	conn := dialTestLeader(t, pkitest.IssueCredentials(t, pkitest.NewAuthority(t), pki.RoleUser, "ada"), "127.0.0.1:1")
	conn.SetRetryTimeout(retryTimeout)
	for name, test := range map[string]struct {
		heldDuration, resumeTimeout, expectedWait time.Duration
		isReachable                               bool
	}{
		"started":      {5 * time.Second, resumeTimeout, resumeTimeout, true},
		"not started":  {0, resumeTimeout, retryTimeout, true},
		"unreachable":  {5 * time.Second, resumeTimeout, retryTimeout, false},
		"other method": {5 * time.Second, 0, retryTimeout, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime, isFirst := time.Now(), true
			err := conn.repeatCall(t.Context(), test.resumeTimeout, func(int) (wasConnected bool, _ error) {
				if wasConnected = isFirst || test.isReachable; isFirst {
					time.Sleep(test.heldDuration)
				}
				isFirst = false
				return wasConnected, ErrNotLeader
			})
			if wait := (time.Since(startTime) - test.heldDuration).Truncate(time.Second); err == nil || wait != test.expectedWait {
				t.Errorf("%s: the call returned %v after %v without a leader, expected an error after %v", name, err, wait, test.expectedWait)
			}
		})
	}
}
