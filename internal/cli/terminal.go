package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"
)

const (
	foregroundPollInterval = 200 * time.Millisecond
	progressInterval       = 500 * time.Millisecond

	eraseLine   = "\r\x1b[K"
	eraseScreen = "\x1b[H\x1b[2J"
)

func isTerminal(writer io.Writer) bool {
	file, ok := writer.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

func isNullDevice(file *os.File) bool {
	actual, actualErr := file.Stat()
	null, nullErr := os.Stat(os.DevNull)
	return errors.Join(actualErr, nullErr) == nil && os.SameFile(actual, null)
}

func isFileWithData(file *os.File) bool {
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular() && info.Size() > 0
}

// foregroundReader reads a terminal only while the process is in its foreground.
type foregroundReader struct{ terminal *os.File }

func newForegroundReader(file *os.File) io.Reader {
	if !isTerminal(file) {
		return file
	}
	// A read in the background then fails with EIO instead of stopping the process.
	signal.Ignore(syscall.SIGTTIN)
	return foregroundReader{file}
}

func (r foregroundReader) Read(buffer []byte) (int, error) {
	for {
		byteCount, err := r.terminal.Read(buffer)
		if !errors.Is(err, syscall.EIO) {
			return byteCount, err
		}
		time.Sleep(foregroundPollInterval)
	}
}

// progress shows the bytes of a transfer that takes longer than progressInterval, on a terminal.
type progress struct {
	byteCount atomic.Int64
	stop      func()
}

func (a *application) startProgress(activity string) *progress {
	p := &progress{stop: func() {}}
	if !isTerminal(a.stderr) {
		return p
	}
	stopping, stopped := make(chan struct{}), make(chan struct{})
	p.stop = func() { close(stopping); <-stopped }
	go func() {
		defer close(stopped)
		for cleanup := ""; ; cleanup = eraseLine {
			select {
			case <-stopping:
				fmt.Fprint(a.stderr, cleanup)
				return
			case <-time.After(progressInterval):
				fmt.Fprintf(a.stderr, "%sgang: %s: %s", eraseLine, activity, humanize.IBytes(uint64(p.byteCount.Load())))
			}
		}
	}()
	return p
}

func (p *progress) setByteCount(byteCount int64) {
	p.byteCount.Store(byteCount)
}
