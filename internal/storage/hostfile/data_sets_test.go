package hostfile

import (
	"io"
	"os"
	"slices"
	"testing"
	"time"
)

func TestSmallestDataSetsAreSelectedUpToTheLimit(t *testing.T) {
	sizes := map[Digest]int64{{1}: MaxDataSetBytes/2 + 1, {2}: MaxDataSetBytes / 4, {3}: MaxDataSetBytes / 2}
	if actual, expected := SelectDataSets(sizes), []Digest{{2}, {3}}; !slices.Equal(actual, expected) {
		t.Errorf("selected %v, expected %v", actual, expected)
	}
}

func TestDataSetThatChangesDuringItsCopyIsNotOfferedAgain(t *testing.T) {
	set := newSet(t)
	path := t.TempDir() + "/data"
	must(0, os.WriteFile(path, []byte("old"), 0o600))
	file := must(set.Add(must(os.Open(path))))
	file.OfferCopy()
	digest := must(file.WaitForDigest(t.Context()))
	if sizes := must(set.ListDataSets(t.Context())); sizes[digest] != 3 {
		t.Fatalf("data sets are %v, expected one of 3 bytes", sizes)
	}
	must(0, os.WriteFile(path, []byte("new"), 0o600))
	must(0, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
	if err := set.ReadFile(t.Context(), digest, io.Discard); err == nil {
		t.Error("ReadFile succeeded with other contents, expected an error")
	}
	must(set.Add(must(os.Open(path)))).OfferCopy()
	if sizes := must(set.ListDataSets(t.Context())); len(sizes) > 0 {
		t.Errorf("data sets are %v, expected none", sizes)
	}
}
