// Package mutation makes deliberately broken builds, with which tests show that their checks can
// fail. It changes no file of the module: the go command reads the changed copies through -overlay.
package mutation

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Substitution replaces the only occurrence of Old in File, which is relative to the module's root.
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
	root, replacements := filepath.Dir(strings.TrimSpace(string(moduleFile))), map[string]string{}
	for index, substitution := range substitutions {
		original := filepath.Join(root, substitution.File)
		source, isChanged := replacements[original]
		if !isChanged {
			source = original
		}
		replacements[original] = filepath.Join(directory, fmt.Sprintf("%d_%s", index, filepath.Base(original)))
		if err := substitution.writeCopy(source, replacements[original]); err != nil {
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

func (s Substitution) writeCopy(source, destination string) error {
	contents, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	if count := strings.Count(string(contents), s.Old); count != 1 {
		return fmt.Errorf("%s has %d occurrences of %q, expected 1", s.File, count, s.Old)
	}
	return os.WriteFile(destination, []byte(strings.Replace(string(contents), s.Old, s.New, 1)), 0o600)
}
