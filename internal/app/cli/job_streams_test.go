package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// failingWriter accepts one byte with each of its errors, and then everything.
type failingWriter struct {
	strings.Builder
	errs []error
}

func (w *failingWriter) Write(data []byte) (int, error) {
	if len(w.errs) == 0 {
		return w.Builder.Write(data)
	}
	err := w.errs[0]
	w.errs = w.errs[1:]
	w.WriteByte(data[0])
	return 1, err
}

func TestJobOutputWriterWaitsOnlyForSpace(t *testing.T) {
	for _, test := range []struct {
		errs          []error
		hasJobEnded   bool
		expected      string
		expectedError error
	}{
		{errs: []error{syscall.ENOSPC, syscall.EDQUOT}, expected: "first second"},
		{errs: []error{syscall.ENOSPC}, hasJobEnded: true, expected: "f", expectedError: syscall.ENOSPC},
		{errs: []error{syscall.EIO}, expected: "f", expectedError: syscall.EIO},
	} {
		jobEnded, file := make(chan struct{}), &failingWriter{errs: test.errs}
		if test.hasJobEnded {
			close(jobEnded)
		}
		writer := &jobOutputWriter{writer: file, jobEnded: jobEnded, printMessage: t.Logf}
		for _, text := range []string{"first ", "second"} {
			if _, err := io.WriteString(writer, text); err != nil {
				t.Errorf("errors %v: Write returned %v", test.errs, err)
			}
		}
		if file.String() != test.expected || !errors.Is(writer.err, test.expectedError) {
			t.Errorf("errors %v: output %q and error %v, expected %q and %v", test.errs, file.String(), writer.err, test.expected, test.expectedError)
		}
	}
}

func TestOnlyCompleteInputIsUploaded(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	expectInput := func(name string, file *os.File, mayConsume bool, expected string) {
		t.Helper()
		input, err := openCompleteInput(file, mayConsume)
		check(err)
		actual := []byte("none")
		if input != nil {
			actual, err = io.ReadAll(input)
			check(err)
		}
		if string(actual) != expected {
			t.Errorf("%s: input %q, expected %q", name, actual, expected)
		}
	}
	file, err := os.Create(filepath.Join(t.TempDir(), "input"))
	check(err)
	defer file.Close()
	expectInput("empty file", file, false, "")
	_, err = file.WriteString("header\n")
	check(err)
	_, err = file.WriteAt([]byte("rest\n"), 7)
	check(err)
	expectInput("file", file, true, "rest\n")
	expectInput("file again", file, true, "rest\n")

	generated, err := os.Open("/proc/self/status")
	check(err)
	defer generated.Close()
	expectInput("file without a size", generated, true, "none")

	reader, writer, err := os.Pipe()
	check(err)
	defer reader.Close()
	_, err = writer.WriteString("piped\n")
	check(err)
	expectInput("open pipe", reader, true, "none")
	check(writer.Close())
	expectInput("closed pipe of a detached job", reader, false, "none")
	expectInput("closed pipe", reader, true, "piped\n")
}
