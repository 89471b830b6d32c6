package programs

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	. "github.com/gang-cluster/gang/internal/testsupport/testcluster" //nolint:staticcheck // Must is in most lines.
)

// tree creates files below a directory. Its methods take relative paths, and create their parents.
type tree struct {
	t         *testing.T
	directory string
}

func (r tree) getPath(name string) string { return filepath.Join(r.directory, name) }

func (r tree) expandRoot(text string) string { return strings.ReplaceAll(text, "$ROOT", r.directory) }

func (r tree) createParent(name string) string {
	MustSucceed(r.t, os.MkdirAll(filepath.Dir(r.getPath(name)), 0o755))
	return r.getPath(name)
}

// writeText makes a text that starts with "#!" executable.
func (r tree) writeText(name, text string) {
	mode := os.FileMode(0o644)
	if strings.HasPrefix(text, "#!") {
		mode = 0o755
	}
	MustSucceed(r.t, os.WriteFile(r.createParent(name), []byte(r.expandRoot(text)), mode))
}

// copyFile copies in another process: a descriptor that a concurrent fork inherits would cause ETXTBSY.
func (r tree) copyFile(name, sourcePath string) {
	MustSucceed(r.t, exec.CommandContext(r.t.Context(), "cp", sourcePath, r.createParent(name)).Run())
}

func (r tree) createSymlink(name, target string) {
	MustSucceed(r.t, os.Symlink(r.expandRoot(target), r.createParent(name)))
}

// configureCommand makes command start as from the user's shell in root/run.
func (s scenario) configureCommand(command *exec.Cmd, root tree) {
	command.Dir = root.getPath("run")
	for _, entry := range s.environment {
		command.Env = append(command.Env, root.expandRoot(entry))
	}
	for index, argument := range command.Args {
		command.Args[index] = root.expandRoot(argument)
	}
	if s.shellSetup != "" {
		command.Args = slices.Concat([]string{"sh", "-c", s.shellSetup + ` && exec "$@"`, "sh", command.Path}, command.Args[1:])
		command.Path = "/bin/sh"
	}
}

// stepCounter counts the lines that start with "step".
type stepCounter struct {
	count       atomic.Int64
	partialLine []byte
}

func (c *stepCounter) Write(data []byte) (int, error) {
	c.partialLine = append(c.partialLine, data...)
	for {
		line, rest, isComplete := bytes.Cut(c.partialLine, []byte("\n"))
		if !isComplete {
			return len(data), nil
		}
		if c.partialLine = rest; bytes.HasPrefix(line, []byte("step")) {
			c.count.Add(1)
		}
	}
}
