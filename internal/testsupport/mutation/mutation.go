// Package mutation makes deliberately broken builds, with which tests show that their checks can
// fail. It changes no file of the module: the go command reads the changed copies through -overlay.
package mutation

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// Substitution replaces the only occurrence of Old in File, which is relative to the module's root. If File
// has none, the code may have moved, and all production code in and below File's directory is searched.
//
// Old is Go code, in which white space does not matter and $name matches any identifier. In New, $name
// stands for that identifier. When the code changes beyond that, copy the new expression into Old, and
// write in New how it would be wrong.
type Substitution struct {
	File, Old, New string
}

// WriteOverlay writes the changed files to directory, and returns the argument for the -overlay flag
// of go build or go test. The working directory must be inside the module.
func WriteOverlay(directory string, substitutions []Substitution) (overlayPath string, err error) {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find the module's root: %w", err)
	}
	root, changed := filepath.Dir(strings.TrimSpace(string(moduleFile))), map[string]string{}
	for _, substitution := range substitutions {
		sources, err := readSources(filepath.Join(root, filepath.Dir(substitution.File)), changed)
		if err != nil {
			return "", err
		}
		path, source, err := substitution.apply(root, sources)
		if err != nil {
			return "", err
		}
		changed[path] = source
	}
	replacements := map[string]string{}
	for path, source := range changed {
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d_%s", len(replacements), filepath.Base(path)))
		if err := os.WriteFile(replacements[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(struct{ Replace map[string]string }{replacements})
	if err != nil {
		return "", err
	}
	overlayPath = filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}

// readSources returns the production code below directory by path. Files in changed take precedence.
func readSources(directory string, changed map[string]string) (map[string]string, error) {
	sources := map[string]string{}
	return sources, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		if source, isChanged := changed[path]; isChanged {
			sources[path] = source
			return nil
		}
		contents, err := os.ReadFile(path)
		sources[path] = string(contents)
		return err
	})
}

// apply returns the file of sources that contains Old, after the replacement.
func (s Substitution) apply(root string, sources map[string]string) (path, source string, err error) {
	pattern := compilePattern(s.Old)
	if path := filepath.Join(root, s.File); pattern.MatchString(sources[path]) {
		sources = map[string]string{path: sources[path]}
	}
	var matchingPaths []string
	for _, path := range slices.Sorted(maps.Keys(sources)) {
		matchingPaths = append(matchingPaths, slices.Repeat([]string{path}, len(pattern.FindAllStringIndex(sources[path], -1)))...)
	}
	if len(matchingPaths) != 1 {
		return "", "", fmt.Errorf("%s has %d occurrences of %q, expected 1; update the substitution to match the code %v",
			filepath.Dir(s.File), len(matchingPaths), s.Old, matchingPaths)
	}
	return matchingPaths[0], pattern.ReplaceAllString(sources[matchingPaths[0]], s.New), nil
}

var tokenPattern = regexp.MustCompile(`(\$?)(\w+)|\S`)

func compilePattern(code string) *regexp.Regexp {
	var parts []string
	for _, token := range tokenPattern.FindAllStringSubmatch(code, -1) {
		switch isVariable, word := token[1] != "", token[2]; {
		case isVariable:
			parts = append(parts, `\b(?P<`+word+`>\w+)\b`)
		case word != "":
			parts = append(parts, `\b`+word+`\b`)
		default:
			parts = append(parts, regexp.QuoteMeta(strings.ToValidUTF8(token[0], "?")))
		}
	}
	return regexp.MustCompile(strings.Join(parts, `\s*`))
}
