package store

import (
	"testing"

	"golang.org/x/time/rate"
)

func TestOnlyReplicationAndPacedReadsAreCharged(t *testing.T) {
	const budgetBytes, length = 100 * mebibyte, mebibyte
	primary, replica := startHost(t), startHost(t)
	// A limiter without a rate counts what it grants.
	limiter := rate.NewLimiter(rate.Limit(1e-9), budgetBytes)
	primary.pacer.limiter = limiter
	checkCharged := func(expectedCount int) {
		t.Helper()
		if count := int(budgetBytes-limiter.Tokens()) / length; count != expectedCount {
			t.Errorf("%d images were charged, expected %d", count, expectedCount)
		}
	}
	v := primary.write(t, version{}, replica.address, change{data: generateData(newRandom(1), length)})
	checkCharged(1)
	checkNoError(t, startHost(t).open(t, v.GetReference(), primary.address).Fetch(t.Context()))
	checkCharged(1)
	paced := startHost(t).open(t, v.GetReference(), primary.address)
	paced.PaceReads()
	checkNoError(t, paced.Fetch(t.Context()))
	checkCharged(2)
}
