package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/gang-cluster/gang/api/client"
)

func TestRedirectedLogGivesUpOnlyItsOwnRolledBackLines(t *testing.T) {
	for name, test := range map[string]struct {
		flags          int
		hasOtherWriter bool
		expected       string
	}{
		"offset":       {expected: "header\ngang: restarted\nlevel 222\nerror\nfooter\n"},
		"append":       {flags: os.O_APPEND, expected: "header\ngang: restarted\nlevel 222\nerror\nfooter\n"},
		"other writer": {flags: os.O_APPEND, hasOtherWriter: true, expected: "header\nlevel 111 of a longer run\ngang: restarted\nother\nfooter\n"},
	} {
		path := filepath.Join(t.TempDir(), "log")
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|test.flags, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		fmt.Fprintln(file, "header")
		a := &application{stdout: file, stderr: file}
		printer := a.newJobLogPrinter(false, nil)
		fmt.Fprintln(printer.options.Stdout, "level 111 of a longer run")
		a.printMessage("restarted")
		if test.hasOtherWriter {
			fmt.Fprintln(file, "other")
		}
		err = printer.correctFiles(func(options client.LogOptions) error {
			fmt.Fprintln(options.Stdout, "level 222")
			fmt.Fprintln(options.Stderr, "error")
			return nil
		})
		fmt.Fprintln(file, "footer")
		actual, readErr := os.ReadFile(path)
		if err := errors.Join(err, readErr, file.Close()); err != nil || string(actual) != test.expected {
			t.Errorf("%s: the file has %q (error: %v), expected %q", name, actual, err, test.expected)
		}
	}
}
