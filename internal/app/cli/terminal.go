package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"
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

func isPipeWithData(file *os.File) bool {
	info, err := file.Stat()
	if err != nil || info.Mode().Type() != os.ModeNamedPipe {
		return false
	}
	byteCount, err := unix.IoctlGetInt(int(file.Fd()), unix.TIOCINQ)
	return err == nil && byteCount > 0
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

// watchQuitKey calls quit when q is pressed on terminal. The caller must call restore before it exits.
func watchQuitKey(terminal *os.File, quit func()) (restore func()) {
	descriptor := int(terminal.Fd())
	original, err := unix.IoctlGetTermios(descriptor, unix.TCGETS)
	if group, groupErr := unix.IoctlGetInt(descriptor, unix.TIOCGPGRP); err != nil || groupErr != nil || group != unix.Getpgrp() {
		return func() {}
	}
	// Unlike raw mode, this keeps signals and output processing. A failure only disables the key.
	unbuffered := *original
	unbuffered.Lflag &^= unix.ICANON | unix.ECHO
	_ = unix.IoctlSetTermios(descriptor, unix.TCSETS, &unbuffered)
	go func() {
		if _, err := bufio.NewReader(terminal).ReadString('q'); err == nil {
			quit()
		}
	}()
	return func() { _ = unix.IoctlSetTermios(descriptor, unix.TCSETS, original) }
}

// progress shows the elapsed time of work that takes longer than progressInterval, and the bytes of a
// transfer, on a terminal.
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
		startTime := time.Now()
		for cleanup := ""; ; cleanup = eraseLine {
			select {
			case <-stopping:
				fmt.Fprint(a.stderr, cleanup)
				return
			case <-time.After(progressInterval):
				state := time.Since(startTime).Round(time.Second).String()
				if byteCount := p.byteCount.Load(); byteCount > 0 {
					state = humanize.IBytes(uint64(byteCount)) + " in " + state
				}
				fmt.Fprintf(a.stderr, "%sgang: %s: %s", eraseLine, activity, state)
			}
		}
	}()
	return p
}

func (p *progress) setByteCount(byteCount int64) {
	p.byteCount.Store(byteCount)
}
