package jobspec

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/pathname"
)

const (
	// maxScriptBytes is how much of a script is searched, and maxWordCount bounds the search for one program.
	maxScriptBytes = 256 << 10
	maxWordCount   = 100_000
)

var (
	shellComment  = regexp.MustCompile(`(?m)(^|\s)#.*$`)
	shellWord     = regexp.MustCompile("[^\\s;&|<>()`]+")
	shellQuotes   = strings.NewReplacer(`"`, "", `'`, "")
	shellVariable = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]*$`)
	shellShebang  = regexp.MustCompile(`^#!.*\b(ba|da|k|z|t?c)?sh\b`)
	kernelPaths   = regexp.MustCompile(`^/(proc|sys|dev|run)(/|$)`)
)

// The command substitutions by which scripts find directories, after quotes are removed.
var (
	ownPath          = regexp.MustCompile(`\$\((readlink -f|realpath) (\$0|\$\{BASH_SOURCE(\[0\])?\})\)|\$\{BASH_SOURCE(\[0\])?\}|\$BASH_SOURCE`)
	ownDirectory     = regexp.MustCompile("(\\$\\(|`) *dirname (-- )?\\$0 *[)`]|\\$\\{0%/\\*\\}")
	absolutePath     = regexp.MustCompile(`\$\( *cd (-- )?([^\s;&)]+)[^)]*pwd[^)]*\)|\$\((readlink -f|realpath) ([^\s)]+)\)`)
	currentDirectory = regexp.MustCompile("\\$\\(pwd\\)|`pwd`")
)

// wordUse is where a word appears.
type wordUse int

const (
	asArgument wordUse = iota
	asScriptWord
	asSourcedFile
)

// referenceFinder mounts what a command line or a wrapper script names: files, programs with their
// libraries, and library directories. It follows assignments but executes nothing, so it is a
// heuristic. It adds only paths that exist, and --mount supplies what it misses.
type referenceFinder struct {
	*resolver
	variables environment
	wordCount int
}

// addReferences mounts what the command of the resolved program at path refers to.
func (r *resolver) addReferences(path string, arguments []string, variables environment) {
	finder := &referenceFinder{resolver: r, variables: maps.Clone(variables)}
	finder.variables["PWD"] = r.baseDirectories[0]
	finder.addPath(makeAbsolute(r.baseDirectories[0], path), asArgument)
	finder.addWord(strings.ReplaceAll(variables["LD_PRELOAD"], " ", ":"), r.baseDirectories[0], asArgument)
	finder.addArguments(arguments)
}

// addArguments mounts the files that a program's arguments name, as in "env A=1 /path/model" or
// "python ../model.py".
func (f *referenceFinder) addArguments(arguments []string) {
	for index, argument := range arguments {
		if index > 0 && arguments[index-1] == "-c" {
			f.addScript(argument, f.baseDirectories[0])
		} else {
			f.addWord(argument, f.baseDirectories[0], asArgument)
		}
	}
}

// addScript searches the text of a shell script, whose file is in scriptDirectory.
func (f *referenceFinder) addScript(text, scriptDirectory string) {
	text = shellQuotes.Replace(shellComment.ReplaceAllString(text, ""))
	text = ownPath.ReplaceAllLiteralString(text, "$0")
	text = ownDirectory.ReplaceAllLiteralString(text, scriptDirectory)
	text = absolutePath.ReplaceAllString(text, "$2$4")
	text = currentDirectory.ReplaceAllLiteralString(text, "${PWD}")
	previousWord := ""
	for _, word := range shellWord.FindAllString(text, -1) {
		if strings.HasPrefix(word, "~/") {
			word = "$HOME" + word[1:]
		}
		word = os.Expand(word, f.getVariable)
		switch previousWord {
		case "cd":
			f.variables["PWD"] = makeAbsolute(f.variables["PWD"], word)
		case ".", "source":
			f.addWord(word, scriptDirectory, asSourcedFile)
		default:
			f.addWord(word, scriptDirectory, asScriptWord)
		}
		previousWord = word
	}
}

// getVariable expands NAME, NAME:-DEFAULT and, to nothing, the other forms of ${...}.
func (f *referenceFinder) getVariable(expression string) string {
	name, defaultValue, _ := strings.Cut(expression, ":-")
	if value := f.variables[name]; value != "" {
		return value
	}
	return defaultValue
}

func (f *referenceFinder) addWord(word, scriptDirectory string, use wordUse) {
	if f.wordCount++; f.wordCount > maxWordCount || len(word) > 16*unix.PathMax {
		return
	}
	if name, value, isAssignment := strings.Cut(word, "="); isAssignment {
		if word = value; shellVariable.MatchString(name) {
			f.variables[name] = value
		}
	}
	for _, name := range filepath.SplitList(word) {
		directories := []string{f.baseDirectories[0], f.variables["PWD"], scriptDirectory}
		if !strings.Contains(name, "/") {
			directories = append(directories, filepath.SplitList(f.variables["PATH"])...)
		}
		for _, directory := range slices.Compact(directories) {
			f.addPath(makeAbsolute(makeAbsolute(f.baseDirectories[0], directory), name), use)
		}
	}
}

func (f *referenceFinder) addPath(path string, use wordUse) {
	if f.referencedPaths[path] || kernelPaths.MatchString(path) {
		return
	}
	f.referencedPaths[path] = true
	realPath, err := filepath.EvalSymlinks(path)
	if err != nil || kernelPaths.MatchString(realPath) {
		return
	}
	if isDirectory(realPath) {
		f.addLibraryDirectory(path)
		return
	}
	if info, err := os.Stat(realPath); err != nil || !info.Mode().IsRegular() {
		return
	}
	isExecutable := checkExecutable(realPath) == nil
	if use == asScriptWord && !isExecutable && f.isScratchPath(path) {
		return
	}
	f.mounts.add(path)
	if filepath.Ext(path) == ".py" && !pathname.IsWithin(f.baseDirectories[0], filepath.Dir(path)) && filepath.Dir(path) != "/tmp" {
		f.mounts.add(filepath.Dir(path)) // Python imports modules from the script's directory.
	}
	if strings.HasPrefix(filepath.Base(realPath), "python") {
		f.addUserPackages()
	}
	// The programs of the distribution need nothing outside the system directories.
	if strings.HasPrefix(realPath, "/usr/bin/") || strings.HasPrefix(realPath, "/usr/sbin/") {
		return
	}
	if isExecutable {
		// A script may name a program that it never runs, so a broken one is no error.
		_, _ = f.addExecutable(path, 1)
		if pathname.IsWithin(path, f.mounts.inputDirectory) && !pathname.IsWithin(realPath, f.mounts.inputDirectory) && f.readDynamicSection(realPath).usesOrigin {
			// The upload keeps a link to a mounted program, because a copy would have another $ORIGIN.
			f.mounts.addExplicit(findPrefix(realPath))
		}
	}
	if use == asSourcedFile || filepath.Ext(path) == ".sh" || shellShebang.MatchString(readText(realPath, shebangBytes)) {
		f.addScript(readText(realPath, maxScriptBytes), filepath.Dir(path))
	}
}

// addUserPackages mounts what "pip install --user" installed.
func (f *referenceFinder) addUserPackages() {
	directories, _ := fs.Glob(os.DirFS(f.variables["HOME"]), ".local/lib/python3*")
	for _, directory := range directories {
		f.mounts.add(filepath.Join(f.variables["HOME"], directory))
	}
}

// isScratchPath reports whether a rank can write path in its private /tmp. Such a file may be left
// from an earlier run.
func (f *referenceFinder) isScratchPath(path string) bool {
	relative, isTemporary := strings.CutPrefix(path, "/tmp/")
	name, _, _ := strings.Cut(relative, "/")
	return isTemporary && !pathname.IsWithin(f.baseDirectories[0], "/tmp/"+name)
}

// addLibraryDirectory mounts a directory that a script has put in a search path. Other directories
// may be meant for writing, and a read-only mount would hide the private /tmp.
func (f *referenceFinder) addLibraryDirectory(directory string) {
	for _, name := range searchPathVariables {
		for _, entry := range filepath.SplitList(f.variables[name]) {
			if makeAbsolute(f.baseDirectories[0], entry) == directory {
				f.addSearchDirectory(name, directory)
				return
			}
		}
	}
	// A later assignment may still put it in a search path.
	delete(f.referencedPaths, directory)
}

// readText returns the start of a file, or "" if it is not text.
func readText(path string, maxBytes int64) string {
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	contents, _ := io.ReadAll(io.LimitReader(file, maxBytes))
	if bytes.IndexByte(contents, 0) >= 0 {
		return ""
	}
	return string(contents)
}
