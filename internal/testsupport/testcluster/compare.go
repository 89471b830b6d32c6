package testcluster

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// CompareText returns an error that quotes the first line that differs.
func CompareText(actual, expected string) error {
	if actual == expected {
		return nil
	}
	actualLines, expectedLines := append(strings.SplitAfter(actual, "\n"), "<end>"), append(strings.SplitAfter(expected, "\n"), "<end>")
	index := 0
	for index < min(len(actualLines), len(expectedLines))-1 && actualLines[index] == expectedLines[index] {
		index++
	}
	return fmt.Errorf("line %d is %q, expected %q", index+1, actualLines[index], expectedLines[index])
}

// CompareDirectories returns an error that names each path whose existence, type or contents differ.
func CompareDirectories(actualDirectory, expectedDirectory string) error {
	actual, actualErr := DescribeDirectory(actualDirectory)
	expected, expectedErr := DescribeDirectory(expectedDirectory)
	if err := errors.Join(actualErr, expectedErr); err != nil {
		return err
	}
	union := maps.Clone(actual)
	maps.Copy(union, expected)
	var differences []error
	for _, path := range slices.Sorted(maps.Keys(union)) {
		if actual[path] != expected[path] {
			differences = append(differences, fmt.Errorf("%s is %s, expected %s", path, cmp.Or(actual[path], "absent"), cmp.Or(expected[path], "absent")))
		}
	}
	return errors.Join(differences...)
}

// DescribeDirectory maps each relative path below directory to its type, size and SHA-256 digest.
func DescribeDirectory(directory string) (map[string]string, error) {
	descriptions := map[string]string{}
	err := fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && path != "." {
			descriptions[path], err = describeEntry(filepath.Join(directory, path), entry.Type())
		}
		return err
	})
	return descriptions, err
}

func describeEntry(path string, fileType fs.FileMode) (string, error) {
	if fileType&fs.ModeSymlink != 0 {
		target, err := os.Readlink(path)
		return "a link to " + target, err
	}
	if !fileType.IsRegular() {
		return "of type " + fileType.String(), nil
	}
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	digest := sha256.New()
	byteCount, err := io.Copy(digest, file)
	return fmt.Sprintf("%d bytes with SHA-256 %x", byteCount, digest.Sum(nil)), err
}
