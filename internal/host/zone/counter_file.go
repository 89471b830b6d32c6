package zone

import (
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

const minCounterBufferBytes = 512

// counterFile is a file of kernel counters that is read many times a second. It stays open, because
// os.ReadFile takes nine system calls and a path lookup where one pread is enough. Its zero value is
// ready for use.
type counterFile struct {
	mu       sync.Mutex
	file     *os.File
	isClosed bool
	buffer   []byte
}

// read returns the trimmed contents of path, which is the same in each call, or "" after an error.
func (c *counterFile) read(path string) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.file == nil && !c.isClosed {
		c.file, _ = os.Open(path) // A later call tries again.
	}
	for c.file != nil {
		size, err := unix.Pread(int(c.file.Fd()), c.buffer, 0)
		if err != nil {
			_ = c.file.Close() // Another scheduler may create its cgroup again.
			c.file = nil
			break
		}
		if size < len(c.buffer) {
			return strings.TrimSpace(string(c.buffer[:size]))
		}
		c.buffer = make([]byte, max(2*len(c.buffer), minCounterBufferBytes))
	}
	return ""
}

// close makes all later reads return "".
func (c *counterFile) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = c.file.Close() // The file is read-only, or nil.
	c.file, c.isClosed = nil, true
}
