package client_test

import (
	"bytes"
	"errors"
	"os"
	"regexp"
	"testing"
)

func TestDocumentedExampleIsTheCompiledOne(t *testing.T) {
	source, sourceErr := os.ReadFile("example_test.go")
	page, pageErr := os.ReadFile("../../docs/api.md")
	if err := errors.Join(sourceErr, pageErr); err != nil {
		t.Fatal(err)
	}
	if example := regexp.MustCompile(`(?s)func Example\(\).*?\n}`).Find(source); example == nil || !bytes.Contains(page, example) {
		t.Errorf("docs/api.md does not contain:\n%s", example)
	}
}
