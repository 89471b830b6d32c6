package joblog

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"testing"

	"pgregory.net/rapid"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

func printTo(printer *Printer) SendFunc {
	return func(batch *gangpb.LogBatch) error {
		for _, record := range batch.Records {
			if err := printer.Print(record); err != nil {
				return err
			}
		}
		return nil
	}
}

// TestOutputSurvivesRollbacks writes one stream in random, partly repeated pieces between cuts and
// restarts. Both the live stream and the saved log must equal the original.
func TestOutputSurvivesRollbacks(t *testing.T) {
	directory := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		ctx := context.Background()
		check := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		var expected []byte
		for index, length := range rapid.SliceOfN(rapid.SampledFrom([]int{0, 1, 80, 5000, 3 * maxLineLength}), 1, 12).Draw(t, "lines") {
			expected = append(append(expected, '\n'), bytes.Repeat([]byte{byte('a' + index)}, length)...)
		}
		var live, saved bytes.Buffer
		printer := NewPrinter(PrinterConfig{Stdout: &live, OnDivergence: func(int) { t.Error("divergence reported for an identical replay") }})
		log, err := Open(ctx, nil, directory, nil)
		check(err)
		var image *sparsetest.Image
		offset, savedOffset := 0, 0
		saveLog := func() {
			snapshot, writer := log.Snapshot(), sparsetest.NewWriter(image)
			check(snapshot.WriteTo(ctx, writer))
			snapshot.Accept()
			image, savedOffset = writer.Finish(), offset
		}
		saveLog()
		for offset < len(expected) {
			start := rapid.IntRange(max(0, offset-10), offset).Draw(t, "start")
			offset = min(len(expected), offset+rapid.SampledFrom([]int{7, 3000, maxLineLength}).Draw(t, "length"))
			check(log.Append(&gangpb.LogRecord{Offset: uint64(start), Data: expected[start:offset]}, offset == len(expected)))
			log.Publish(log.GetSize())
			check(log.Read(ctx, false, printTo(printer)))
			switch rapid.IntRange(0, 5).Draw(t, "action") {
			case 3, 4:
				saveLog()
			case 5:
				check(log.Close())
				log, err = Open(ctx, nil, directory, image)
				check(err)
				offset = savedOffset
			}
		}
		saveLog()
		check(log.Close())
		savedPrinter := NewPrinter(PrinterConfig{Stdout: &saved})
		check(ReadImage(ctx, image, printTo(savedPrinter)))
		check(savedPrinter.Flush())
		check(printer.Flush())
		if !bytes.Equal(live.Bytes(), expected) || !bytes.Equal(saved.Bytes(), expected) {
			t.Fatalf("live output has %d bytes and saved output %d, expected the %d written bytes", live.Len(), saved.Len(), len(expected))
		}
	})
}

func openEmptyLog(t *testing.T) *Log {
	log, err := Open(t.Context(), nil, t.TempDir(), nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = log.Close() })
	return log
}

func TestFollowerSeesOnlyPublishedRecords(t *testing.T) {
	log := openEmptyLog(t)
	if err := log.Append(&gangpb.LogRecord{Data: []byte("result\n")}, false); err != nil {
		t.Fatal(err)
	}
	log.Publish(log.GetSize())
	if err := log.Append(&gangpb.LogRecord{Offset: 7, Data: []byte("connection reset\n")}, false); err != nil {
		t.Fatal(err)
	}
	var output string
	err := log.Read(t.Context(), true, func(batch *gangpb.LogBatch) error {
		for _, record := range batch.Records {
			output += string(record.Data)
		}
		return log.Close()
	})
	if !errors.Is(err, ErrClosed) || output != "result\n" {
		t.Errorf("Read returned %v with output %q, expected ErrClosed and only the published line", err, output)
	}
}

func TestAppendRejectsGap(t *testing.T) {
	if err := openEmptyLog(t).Append(&gangpb.LogRecord{Offset: 1, Data: []byte("x")}, false); err == nil {
		t.Error("Append accepted offset 1 of an empty stream")
	}
}

func TestStdinSkipsRepeatsAndIgnoresGaps(t *testing.T) {
	log := openEmptyLog(t)
	for _, request := range []*gangpb.WriteStdinRequest{
		{Data: []byte("abc")},
		{Offset: 9, Data: []byte("z"), EndOfFile: true},
		{Offset: 1, Data: []byte("bcde"), EndOfFile: true},
	} {
		if _, err := log.WriteStdin(request); err != nil {
			t.Fatal(err)
		}
	}
	for offset, expected := range map[uint64]string{0: "abcde", 4: "e", 5: ""} {
		if data, err := log.ReadStdin(t.Context(), offset); err != nil || string(data) != expected {
			t.Errorf("ReadStdin(%d) = %q, %v; expected %q", offset, data, err, expected)
		}
	}
}

func TestStdinHasAClientOnlyWhileItIsHeld(t *testing.T) {
	log := openEmptyLog(t)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- log.HoldStdin(ctx) }()
	for !log.HasStdinClient() {
		runtime.Gosched()
	}
	cancel()
	if err := <-result; !errors.Is(err, context.Canceled) || log.HasStdinClient() {
		t.Errorf("HoldStdin returned %v, and HasStdinClient %t; expected a cancellation and false", err, log.HasStdinClient())
	}
}
