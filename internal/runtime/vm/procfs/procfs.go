// Package procfs reads and parses the files below /proc that describe a process.
//
// None of its functions accesses a file that the process has open or mapped, so they are safe to
// call from the process that serves that file's FUSE mount.
package procfs

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// FormatPath returns /proc/<pid>/<name>.
func FormatPath(pid int, name string) string {
	return "/proc/" + strconv.Itoa(pid) + "/" + name
}

// ReadFile returns the contents of /proc/<pid>/<name>. Unlike os.ReadFile it makes no system calls
// besides open, read and close.
func ReadFile(pid int, name string) (string, error) {
	path := FormatPath(pid, name)
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", &os.PathError{Op: "open", Path: path, Err: err}
	}
	defer unix.Close(descriptor)
	var contents []byte
	for {
		contents = slices.Grow(contents, unix.Getpagesize())
		count, err := unix.Read(descriptor, contents[len(contents):cap(contents)])
		if err != nil {
			return "", &os.PathError{Op: "read", Path: path, Err: err}
		}
		if count == 0 {
			return string(contents), nil
		}
		contents = contents[:len(contents)+count]
	}
}

// IsProcessGone reports whether err means that the process or thread no longer exists.
func IsProcessGone(err error) bool {
	return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ESRCH)
}

// ListThreads returns the sorted thread IDs of a process.
func ListThreads(pid int) ([]int, error) { return listNumberedEntries(pid, "task") }

// ListDescriptorNumbers returns the sorted descriptors of a process, which may be running.
func ListDescriptorNumbers(pid int) ([]int, error) { return listNumberedEntries(pid, "fd") }

func listNumberedEntries(pid int, name string) ([]int, error) {
	directory, err := os.Open(FormatPath(pid, name))
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return listNumbers(directory)
}

func listNumbers(directory *os.File) ([]int, error) {
	names, err := directory.Readdirnames(-1)
	if err != nil {
		return nil, err
	}
	return parseNumbers(names)
}

func parseNumbers(words []string) ([]int, error) {
	var parser numberParser
	numbers := make([]int, len(words))
	for index, word := range words {
		numbers[index] = int(parser.parseSigned(word))
	}
	slices.Sort(numbers)
	return numbers, parser.err
}

// ListChildren returns the sorted child processes of all threads of a process. The list is
// complete only if the process is stopped.
func ListChildren(pid int) ([]int, error) {
	tids, err := ListThreads(pid)
	if err != nil {
		return nil, err
	}
	var words []string
	for _, tid := range tids {
		text, err := ReadFile(pid, fmt.Sprintf("task/%d/children", tid))
		if err != nil && !IsProcessGone(err) {
			return nil, err
		}
		words = append(words, strings.Fields(text)...)
	}
	return parseNumbers(words)
}

// DescriptorLink is one entry of /proc/<pid>/fd.
type DescriptorLink struct {
	Number int
	Target string
}

// ListDescriptors returns the open descriptors of a stopped process, sorted by number.
func ListDescriptors(pid int) ([]DescriptorLink, error) {
	directory, err := os.Open(FormatPath(pid, "fd"))
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	numbers, err := listNumbers(directory)
	if err != nil {
		return nil, err
	}
	links := make([]DescriptorLink, len(numbers))
	buffer, directoryDescriptor := make([]byte, unix.PathMax), int(directory.Fd())
	for index, number := range numbers {
		length, err := unix.Readlinkat(directoryDescriptor, strconv.Itoa(number), buffer)
		if err != nil {
			return nil, fmt.Errorf("read link of descriptor %d of process %d: %w", number, pid, err)
		}
		links[index] = DescriptorLink{Number: number, Target: string(buffer[:length])}
	}
	return links, nil
}

// numberParser parses numbers and keeps the first error.
type numberParser struct{ err error }

func (p *numberParser) parseUnsigned(word string, base int) uint64 {
	value, err := strconv.ParseUint(word, base, 64)
	if p.err == nil {
		p.err = err
	}
	return value
}

func (p *numberParser) parseSigned(word string) int64 {
	value, err := strconv.ParseInt(word, 10, 64)
	if p.err == nil {
		p.err = err
	}
	return value
}

// cutField splits a line of the form "key: value".
func cutField(line string) (key, value string) {
	key, value, _ = strings.Cut(line, ":")
	return key, strings.TrimSpace(value)
}

func readAndParse[T any](pid int, name string, parse func(string) (T, error)) (result T, err error) {
	text, err := ReadFile(pid, name)
	if err != nil {
		return result, err
	}
	if result, err = parse(text); err != nil {
		return result, fmt.Errorf("parse %s: %w", FormatPath(pid, name), err)
	}
	return result, nil
}
