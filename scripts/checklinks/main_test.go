package main

import (
	"testing"
	"testing/fstest"
)

func TestCheckFiles(t *testing.T) {
	for page, expectedCount := range map[string]int{
		"[a](other.md#p1-the-gang-run-command), [b](other.md#limits-1), [c](../main.go), [d](..)": 0,
		"# Title\n[a](#title), [b](https://example.invalid/missing), `[c](code.md)`":              0,
		"[a](missing.md)":                   1,
		"![a](missing.png)":                 1,
		"[a](#limits)":                      1,
		"[a](other.md#limits-2)":            1,
		"[a](other.md#comment)":             1,
		"| A |\n|---|\n| [a](other.md#b) |": 1,
	} {
		root := fstest.MapFS{
			"main.go":       {},
			"docs/page.md":  {Data: []byte(page)},
			"docs/other.md": {Data: []byte("# P1: the `gang run` command\n## Limits\n## Limits\n```sh\n# comment\n```\n")},
		}
		if problems := checkFiles(root, []string{"./docs/page.md"}); len(problems) != expectedCount {
			t.Errorf("the problems of %q are %q, expected %d", page, problems, expectedCount)
		}
	}
}
