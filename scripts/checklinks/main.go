// Command checklinks reports the links in Markdown files whose file or anchor does not exist. It does
// not follow links to other sites.
//
//	checklinks FILE...
package main

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

func main() {
	problems := checkFiles(os.DirFS("."), os.Args[1:])
	for _, problem := range problems {
		fmt.Fprintln(os.Stderr, problem)
	}
	if len(problems) > 0 {
		os.Exit(1)
	}
}

type document struct {
	anchors, links []string
}

func checkFiles(root fs.FS, paths []string) (problems []string) {
	for _, name := range paths {
		source, err := fs.ReadFile(root, path.Clean(name))
		if err != nil {
			problems = append(problems, err.Error())
		}
		for _, link := range parseDocument(source).links {
			if err := checkLink(root, name, link); err != nil {
				problems = append(problems, fmt.Sprintf("%s: link %s: %v", name, link, err))
			}
		}
	}
	return problems
}

func checkLink(root fs.FS, name, link string) error {
	target, err := url.Parse(link)
	if err != nil || target.Scheme != "" {
		return err
	}
	if name = path.Clean(name); target.Path != "" {
		name = path.Join(path.Dir(name), target.Path)
	}
	if _, err := fs.Stat(root, name); err != nil || target.Fragment == "" || path.Ext(name) != ".md" {
		return err
	}
	source, err := fs.ReadFile(root, name)
	if err == nil && !slices.Contains(parseDocument(source).anchors, target.Fragment) {
		return fmt.Errorf("%s has no heading with the anchor %q", name, target.Fragment)
	}
	return err
}

func parseDocument(source []byte) (d document) {
	tree := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	anchorCounts := map[string]int{}
	// The walk returns only the errors of its function.
	_ = ast.Walk(tree, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if !isEntering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Link:
			d.links = append(d.links, string(node.Destination))
		case *ast.Image:
			d.links = append(d.links, string(node.Destination))
		case *ast.Heading:
			anchor := formatAnchor(extractText(node, source))
			if anchorCounts[anchor]++; anchorCounts[anchor] > 1 {
				anchor = fmt.Sprintf("%s-%d", anchor, anchorCounts[anchor]-1)
			}
			d.anchors = append(d.anchors, anchor)
		}
		return ast.WalkContinue, nil
	})
	return d
}

func extractText(node ast.Node, source []byte) (contents string) {
	if leaf, isText := node.(*ast.Text); isText {
		return string(leaf.Value(source))
	}
	for child := node.FirstChild(); child != nil; child = child.NextSibling() {
		contents += extractText(child, source)
	}
	return contents
}

var punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)

// formatAnchor returns the anchor that GitHub gives a heading.
func formatAnchor(heading string) string {
	return strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
}
