package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

// redirectedLog is a regular file that receives this command's standard output, error, or both. Unlike a pipe, it can give
// up the lines of a run that was rolled back.
type redirectedLog struct {
	file        *os.File
	startOffset int64

	mu           sync.Mutex
	writtenBytes int64
	// messages are this command's own.
	messages bytes.Buffer
}

// openRedirectedLog returns nil unless writer is a regular file that is written at its end.
func openRedirectedLog(writer io.Writer) *redirectedLog {
	file, isFile := writer.(*os.File)
	if !isFile {
		return nil
	}
	info, statErr := file.Stat()
	offset, seekErr := file.Seek(0, io.SeekCurrent)
	flags, flagsErr := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	if errors.Join(statErr, seekErr, flagsErr) != nil || !info.Mode().IsRegular() || flags&unix.O_APPEND == 0 && offset != info.Size() {
		return nil
	}
	return &redirectedLog{file: file, startOffset: info.Size()}
}

// listLogFiles returns the value of JobSpec.LogFiles.
func listLogFiles(workingDirectory string, streams ...io.Writer) []string {
	directory, err := filepath.EvalSymlinks(workingDirectory)
	if err != nil {
		return nil
	}
	jobPaths := make([]string, len(streams))
	for index, stream := range streams {
		if log := openRedirectedLog(stream); log != nil {
			if path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", log.file.Fd())); err == nil {
				jobPaths[index] = dirformat.GetJobPath(directory, path)
			}
		}
	}
	return jobPaths
}

func (l *redirectedLog) isSameFile(other *redirectedLog) bool {
	if l == nil || other == nil {
		return false
	}
	info, err := l.file.Stat()
	otherInfo, otherErr := other.file.Stat()
	return errors.Join(err, otherErr) == nil && os.SameFile(info, otherInfo)
}

func (l *redirectedLog) Write(data []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	byteCount, err := l.file.Write(data)
	l.writtenBytes += int64(byteCount)
	return byteCount, err
}

// messageWriter writes this command's messages, which a replacement keeps.
type messageWriter struct{ log *redirectedLog }

func (w messageWriter) Write(data []byte) (int, error) {
	w.log.mu.Lock()
	w.log.messages.Write(data)
	w.log.mu.Unlock()
	return w.log.Write(data)
}

// replaceContents replaces what was written with the messages and replacement, unless another process has written too.
func (l *redirectedLog) replaceContents(replacement *os.File) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if info, err := l.file.Stat(); err != nil || info.Size() != l.startOffset+l.writtenBytes {
		return err
	}
	_, rewindErr := replacement.Seek(0, io.SeekStart)
	_, seekErr := l.file.Seek(l.startOffset, io.SeekStart)
	if err := errors.Join(rewindErr, seekErr, l.file.Truncate(l.startOffset)); err != nil {
		return err
	}
	var err error
	l.writtenBytes, err = io.Copy(l.file, io.MultiReader(bytes.NewReader(l.messages.Bytes()), replacement))
	return err
}

// jobLogPrinter prints a job's log while the job runs, and afterward corrects the streams that are files.
type jobLogPrinter struct {
	options client.LogOptions
	// stdoutLog and stderrLog are nil for other streams, and equal for one file.
	stdoutLog, stderrLog *redirectedLog
	hasOutdatedLines     bool
	// heldStreams print a line only once a checkpoint includes it.
	heldStreams []gangpb.LogStream
}

// newJobLogPrinter replaces a.stderr, so it precedes the command's goroutines.
func (a *application) newJobLogPrinter(label bool, heldStreams []gangpb.LogStream) *jobLogPrinter {
	p := &jobLogPrinter{options: a.getLogOptions(label), heldStreams: heldStreams, stdoutLog: openRedirectedLog(a.stdout), stderrLog: openRedirectedLog(a.stderr)}
	if p.stdoutLog.isSameFile(p.stderrLog) {
		p.stderrLog = p.stdoutLog
	}
	if p.stdoutLog != nil {
		p.options.Stdout = p.stdoutLog
	}
	if p.stderrLog != nil {
		p.options.Stderr, a.stderr = p.stderrLog, messageWriter{p.stderrLog}
	}
	reportDivergence, reportRevision := p.options.OnDivergence, p.options.OnRevision
	p.options.OnDivergence = func(rank int) { p.hasOutdatedLines = true; reportDivergence(rank) }
	p.options.OnRevision = func(rank int, lines []byte) { p.hasOutdatedLines = true; reportRevision(rank, lines) }
	return p
}

// followLogs is client.Client.FollowSavedLogs.
func (p *jobLogPrinter) followLogs(ctx context.Context, cluster *client.Client, idOrName string) (*gangpb.Job, error) {
	job, err := cluster.FollowSavedLogs(ctx, idOrName, p.options, p.heldStreams)
	if err != nil || !p.hasOutdatedLines || !job.GetCheckpoint().IsOutput() || p.stdoutLog == nil && p.stderrLog == nil {
		return job, err
	}
	return job, p.correctFiles(func(options client.LogOptions) error { return cluster.ReadLogs(ctx, job.GetId(), options) })
}

// correctFiles changes no file until readLogs has printed the whole log.
func (p *jobLogPrinter) correctFiles(readLogs func(client.LogOptions) error) error {
	options := client.LogOptions{Stdout: io.Discard, Stderr: io.Discard, Label: p.options.Label}
	replacements := map[*redirectedLog]*os.File{}
	for writer, log := range map[*io.Writer]*redirectedLog{&options.Stdout: p.stdoutLog, &options.Stderr: p.stderrLog} {
		if log == nil {
			continue
		}
		if replacements[log] == nil {
			file, err := os.CreateTemp("", "gang-log-")
			if err != nil {
				return err
			}
			defer file.Close()
			if err := os.Remove(file.Name()); err != nil {
				return err
			}
			replacements[log] = file
		}
		*writer = replacements[log]
	}
	if err := readLogs(options); err != nil {
		return err
	}
	for log, replacement := range replacements {
		if err := log.replaceContents(replacement); err != nil {
			return err
		}
	}
	return nil
}
