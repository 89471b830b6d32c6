package store

import (
	"bytes"
	"slices"
	"testing"
)

func TestReadDifferencesReadsOnlyChangedPages(t *testing.T) {
	const pageCount, holeIndex, unreadIndex = 600, 7, 9
	h := startHost(t)
	expected := generateData(newRandom(1), pageCount*pageSize)
	for index := range pageCount {
		getPage(expected, index)[0] = 1
	}
	clear(getPage(expected, holeIndex))
	writer, err := h.NewWriter(t.Context(), testJob, nil, WriterOptions{})
	checkNoError(t, err)
	checkNoError(t, writer.WriteAt(t.Context(), expected, 0))
	image, err := writer.Finish(t.Context())
	checkNoError(t, err)
	defer image.Close()
	h.corrupt(t, image, span{firstPage: unreadIndex})

	buffer, changedIndexes := slices.Clone(expected), []int{0, holeIndex, 255, 256, 257, pageCount - 1}
	for _, index := range changedIndexes {
		getPage(buffer, index)[pageSize-1] ^= 0x80
	}
	for index, isExpected := range map[int]bool{0: false, 1: true, holeIndex: false, unreadIndex: true} {
		if actual := image.MatchesPage(t.Context(), getPage(buffer, index), uint64(index)*pageSize); actual != isExpected {
			t.Errorf("page %d matches: %t, expected %t", index, actual, isExpected)
		}
	}
	keptBytes, err := image.ReadDifferences(t.Context(), buffer, 0)
	checkNoError(t, err)
	if expectedBytes := uint64(pageCount-len(changedIndexes)) * pageSize; keptBytes != expectedBytes || !bytes.Equal(buffer, expected) {
		t.Errorf("kept %d bytes, expected %d; the contents are right: %t", keptBytes, expectedBytes, bytes.Equal(buffer, expected))
	}
	getPage(buffer, unreadIndex)[0]++
	_, err = image.ReadDifferences(t.Context(), buffer, 0)
	checkError(t, err, ErrLost)
}
