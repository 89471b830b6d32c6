package jobspec

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pathname"
)

const (
	// The kernel reads this much of a script's first line, and follows this many interpreters.
	shebangBytes        = 256
	maxInterpreterDepth = 4
	defaultSearchPath   = "/usr/local/bin:/usr/bin:/bin"
)

var errNoSuchFile = errors.New("no such file")

// resolver finds the programs of one job, and adds them to hostPaths with their interpreters and libraries.
type resolver struct {
	// baseDirectories are tried in order for a relative path. The first is the guest's working directory.
	baseDirectories []string
	searchPath      []string
	libraryPath     []string
	hostPaths       *hostPaths
	// visited holds the ELF objects whose libraries have been added.
	visited map[string]bool
}

func newResolver(workingDirectory, inputDirectory string, environment environment) *resolver {
	return &resolver{
		baseDirectories: []string{inputDirectory, workingDirectory},
		searchPath:      filepath.SplitList(cmp.Or(environment["PATH"], defaultSearchPath)),
		libraryPath:     filepath.SplitList(environment["LD_LIBRARY_PATH"]),
		hostPaths:       newHostPaths(inputDirectory),
		visited:         map[string]bool{},
	}
}

// resolveProgram returns the path at which a guest executes name.
func (r *resolver) resolveProgram(name string) (string, error) {
	path, err := r.findExecutable(name)
	if err == nil {
		err = r.addExecutable(path, 0)
	}
	if err != nil {
		return "", fmt.Errorf("program %q: %w", name, err)
	}
	if relative, isInput := strings.CutPrefix(path, r.hostPaths.inputDirectory+"/"); isInput {
		return "./" + relative, nil
	}
	return path, nil
}

// findInheritedProgram returns the path by which a guest executes name, if that is a missing file of the input directory.
func (r *resolver) findInheritedProgram(name string) (path string, isMissingInput bool) {
	_, err := r.findExecutable(name)
	relative, isInput := strings.CutPrefix(r.resolveName(".", name), r.hostPaths.inputDirectory+"/")
	return "./" + relative, isInput && errors.Is(err, errNoSuchFile)
}

// findExecutable searches PATH for a name without a slash and then, like srun, the base directories.
func (r *resolver) findExecutable(name string) (string, error) {
	directories, failure := r.baseDirectories, errNoSuchFile
	if !strings.Contains(name, "/") {
		directories, failure = slices.Concat(r.searchPath, directories), errors.New("not found in PATH")
	}
	for _, directory := range directories {
		path := r.resolveName(directory, name)
		err := checkExecutable(path)
		if err == nil {
			return path, nil
		}
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.ENOTDIR) {
			if failure = err; strings.Contains(name, "/") {
				break
			}
		}
	}
	return "", failure
}

// resolveName returns a clean, absolute path of what name denotes in directory, which may be relative to the
// guest's working directory. It keeps links, which may select an environment, unless they lead to the input directory.
func (r *resolver) resolveName(directory, name string) string {
	inputDirectory := r.hostPaths.inputDirectory
	path := joinUncleaned(joinUncleaned(r.baseDirectories[0], directory), name)
	if resolved := pathname.ResolveOutside(path, inputDirectory); pathname.IsWithin(resolved, inputDirectory) {
		return resolved
	}
	// After a symbolic link, ".." is the parent of the link's target.
	if index := strings.LastIndex(path, "/../"); index >= 0 {
		path = pathname.ResolveOutside(path[:index+len("/..")], inputDirectory) + path[index+len("/.."):]
	}
	return filepath.Clean(path)
}

func checkExecutable(path string) error {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is not a regular file", path)
	case unix.Access(path, unix.X_OK) != nil:
		return fmt.Errorf("%s is not executable (mode %v)", path, info.Mode())
	}
	return nil
}

// addExecutable adds path and what the kernel and the loader need to execute it.
func (r *resolver) addExecutable(path string, depth int) error {
	realPath, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	r.addUsed(path)
	interpreter, err := readShebang(realPath)
	if len(interpreter) > 0 {
		return r.addInterpreter(interpreter, depth+1)
	}
	r.addLibraries(realPath, nil)
	return err
}

func (r *resolver) addUsed(path string) { r.hostPaths.add(r.hostPaths.used, path) }

func (r *resolver) addInterpreter(words []string, depth int) error {
	if depth > maxInterpreterDepth {
		return fmt.Errorf("more than %d nested interpreters", maxInterpreterDepth)
	}
	names := []string{r.resolveName(".", words[0])}
	if filepath.Base(words[0]) == "env" {
		isCommand := func(word string) bool { return !strings.HasPrefix(word, "-") && !strings.Contains(word, "=") }
		if index := slices.IndexFunc(words[1:], isCommand); index >= 0 {
			names = append(names, words[1+index])
		}
	}
	for _, name := range names {
		if strings.HasSuffix(name, "\r") {
			return fmt.Errorf("interpreter %q ends in a carriage return; convert the script's line ends from CRLF to LF", name)
		}
		path, err := r.findExecutable(name)
		if err == nil {
			err = r.addExecutable(path, depth)
		}
		if err != nil {
			return fmt.Errorf("interpreter %q: %w", name, err)
		}
	}
	return nil
}

// readShebang returns the words after "#!", or nil if path is not a script.
func readShebang(path string) ([]string, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	head, err := io.ReadAll(io.LimitReader(file, shebangBytes))
	line, isScript := strings.CutPrefix(string(head), "#!")
	if !isScript {
		return nil, err
	}
	line, _, _ = strings.Cut(line, "\n")
	return strings.FieldsFunc(line, func(character rune) bool { return character == ' ' || character == '\t' }), err
}
