package leader_test

import (
	"testing"

	"google.golang.org/grpc/codes"
)

func TestSubmissionIsRepeatedWhileAgentsFindTheLeader(t *testing.T) {
	h := newHarness(t, 2)
	h.failOver()
	_, err := h.trySubmit(newSpec(1))
	h.expectCode(err, codes.Unavailable)
}
