package daemon

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestLogRecordIsWrittenBeforeWriteReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		writer := NewLogWriter(&output, nil)
		for _, expected := range []string{"a\n", "a\nb\n"} {
			if _, _ = io.WriteString(writer, expected[len(expected)-2:]); output.String() != expected {
				t.Errorf("the log is %q, expected %q", output.String(), expected)
			}
		}
	})
}

func TestStalledLogDelaysOneRecordAndReportsItsGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordBytes, expectedDroppedCount = 1 << 20, 3
		reader, output := io.Pipe()
		var droppedCount int
		writer, startTime := NewLogWriter(output, func(count int) { droppedCount = count; output.Close() }), time.Now()
		var expected strings.Builder
		for index := range 1 + maxPendingLogBytes/recordBytes + expectedDroppedCount {
			record := bytes.Repeat([]byte{byte('a' + index)}, recordBytes)
			if _, _ = writer.Write(record); index <= maxPendingLogBytes/recordBytes {
				expected.Write(record)
			}
		}
		if actual := time.Since(startTime); actual != logWriteTimeout {
			t.Errorf("the writes took %v, expected %v", actual, logWriteTimeout)
		}
		if actual, _ := io.ReadAll(reader); string(actual) != expected.String() || droppedCount != expectedDroppedCount {
			t.Errorf("the log has %d bytes and a gap of %d records, expected the first %d and %d", len(actual), droppedCount, expected.Len(), expectedDroppedCount)
		}
	})
}
