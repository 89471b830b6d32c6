package leader_test

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"
)

func TestSubmissionIsRepeatedWhileAgentsFindTheLeader(t *testing.T) {
	h := newHarness(t, 2)
	h.failOver()
	_, err := h.trySubmit(newSpec(1))
	h.expectCode(err, codes.Unavailable)
}

func TestRestartMarksTheFailedHolderAsSuspect(t *testing.T) {
	h := newHarness(t, 4)
	job := h.commit(h.run(newSpec(1)))
	failedHost := job.GetRanks()[0].GetHost()
	h.crash(failedHost)
	h.advance(5 * time.Second)
	addresses := h.getJob(job.GetId()).GetAddresses()
	if len(addresses) < 2 {
		t.Fatalf("the addresses are %v, expected those of both holders", addresses)
	}
	for name, address := range addresses {
		if address.GetIsSuspect() != (name == failedHost) {
			t.Errorf("is_suspect of %s is %t after the crash of %s", name, address.GetIsSuspect(), failedHost)
		}
	}
}
