package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// MaxFileBytes limits the size of a YAML file.
const MaxFileBytes = 4 << 20

// maxValueCount limits the values of one key, which aliases could otherwise multiply.
const maxValueCount = 4096

// ApplyFile sets the flags that the YAML file at path names, except those already set on the
// command line. It expands ~ and variables.
func ApplyFile(path string, flags *pflag.FlagSet) error {
	variables := newExpander(os.LookupEnv)
	return visitEntries(path, func(e entry) error {
		if flags.Changed(e.getFlagName()) {
			return nil
		}
		return e.expandAndApply(flags, variables)
	})
}

// ReadSettings returns the values in the YAML file at path as written, by the name of their flag.
// It rejects keys that flags lacks, and sets no flag.
func ReadSettings(path string, flags *pflag.FlagSet) (map[string][]string, error) {
	settings := map[string][]string{}
	return settings, visitEntries(path, func(e entry) (err error) {
		settings[e.getFlagName()], err = e.listTexts(flags)
		return err
	})
}

func visitEntries(path string, visit func(entry) error) error {
	return parseFile(path, func(contents []byte) error {
		document, err := parseDocument(contents)
		if err != nil {
			return err
		}
		entries, err := listEntries(document)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if err := visit(entry); err != nil {
				return err
			}
		}
		return nil
	})
}

func parseFile(path string, parse func(contents []byte) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	contents, err := io.ReadAll(io.LimitReader(file, MaxFileBytes+1))
	if err != nil {
		return err
	}
	if len(contents) > MaxFileBytes {
		return fmt.Errorf("%s exceeds the size limit of %v", path, Size(MaxFileBytes))
	}
	if err := parse(contents); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// parseDocument returns the root of the only document in contents.
func parseDocument(contents []byte) (*yaml.Node, error) {
	var root *yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(markContinuations(contents))); ; {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF) && root == nil:
			return nil, errors.New("the file is empty")
		case errors.Is(err, io.EOF):
			return root, nil
		case err != nil:
			return nil, explainSyntaxError(err, contents)
		case isNull(document.Content[0]):
		case root != nil:
			return nil, fmt.Errorf("line %d: second YAML document, expected one", document.Line)
		default:
			root = document.Content[0]
			restoreContinuations(root, false)
		}
	}
}

// explainSyntaxError names the causes that the YAML parser's messages do not.
func explainSyntaxError(err error, contents []byte) error {
	isUTF16 := bytes.HasPrefix(contents, []byte{0xff, 0xfe}) || bytes.HasPrefix(contents, []byte{0xfe, 0xff})
	for offset := 0; offset < len(contents) && !isUTF16; {
		character, size := utf8.DecodeRune(contents[offset:])
		if character == utf8.RuneError && size == 1 || unicode.IsControl(character) && !unicode.IsSpace(character) {
			line := 1 + bytes.Count(contents[:offset], []byte{'\n'})
			return fmt.Errorf("line %d: byte %#02x is not UTF-8 text; save the file with the encoding UTF-8", line, contents[offset])
		}
		offset += size
	}
	switch {
	case bytes.Contains(contents, []byte("```")):
		return fmt.Errorf("%w (the file has a Markdown fence, ```; remove those lines)", err)
	case bytes.Contains(contents, []byte("\n\t")):
		return fmt.Errorf("%w (a line is indented with a tab; YAML needs spaces)", err)
	case bytes.ContainsRune(contents, '\u00a0'):
		return fmt.Errorf("%w (the file has a no-break space, U+00A0; YAML needs plain spaces)", err)
	}
	return err
}

func isNull(node *yaml.Node) bool {
	return node.ShortTag() == "!!null"
}

func resolveAlias(node *yaml.Node) *yaml.Node {
	return cmp.Or(node.Alias, node)
}

// entry is one key of a mapping with its value.
type entry struct {
	key   string
	line  int
	value *yaml.Node
}

// listEntries returns the entries of a mapping in file order, with merge keys expanded.
func listEntries(node *yaml.Node) ([]entry, error) {
	node = resolveAlias(node)
	if node.Kind != yaml.MappingNode || len(node.Content) > 2*maxValueCount {
		return nil, fmt.Errorf("line %d: expected up to %d entries of the form `key: value`", node.Line, maxValueCount)
	}
	var values map[string]yaml.Node
	if err := node.Decode(&values); err != nil {
		return nil, err
	}
	keyLines := map[string]int{}
	for pair := range slices.Chunk(node.Content, 2) {
		keyLines[pair[0].Value] = pair[0].Line
	}
	entries := make([]entry, 0, len(values))
	for key, value := range values {
		entries = append(entries, entry{key: key, line: cmp.Or(keyLines[key], value.Line), value: resolveAlias(&value)})
	}
	slices.SortFunc(entries, func(a, b entry) int {
		return cmp.Or(a.line-b.line, a.value.Column-b.value.Column, strings.Compare(a.key, b.key))
	})
	return entries, nil
}

func (e entry) getFlagName() string {
	return strings.ReplaceAll(e.key, "_", "-")
}

func (e entry) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("line %d: %s: %w", e.line, e.key, err)
}

func (e entry) expandAndApply(flags *pflag.FlagSet, variables *expander) error {
	expanded, err := variables.expandEntry(e)
	if err != nil {
		return err
	}
	return expanded.apply(flags)
}

// apply sets the entry's flag. A list or a mapping sets a repeatable flag once for each element.
func (e entry) apply(flags *pflag.FlagSet) error {
	texts, err := e.listTexts(flags)
	if err != nil {
		return err
	}
	flag := flags.Lookup(e.getFlagName())
	var boolean bool
	if flag.Value.Type() == "bool" && e.value.Decode(&boolean) == nil {
		texts = []string{strconv.FormatBool(boolean)}
	}
	for _, text := range texts {
		if err := flag.Value.Set(text); err != nil {
			return e.wrapError(err)
		}
	}
	return e.wrapError(trimElements(flag.Value))
}

// trimElements removes the spaces that pflag keeps when it splits a value such as "ada, bob".
func trimElements(value pflag.Value) error {
	list, isList := value.(pflag.SliceValue)
	if !isList || value.Type() != "stringSlice" {
		return nil
	}
	elements := list.GetSlice()
	for index, element := range elements {
		elements[index] = strings.TrimSpace(element)
	}
	return list.Replace(elements)
}

// listTexts returns the entry's values, if flags has a flag that takes as many.
func (e entry) listTexts(flags *pflag.FlagSet) ([]string, error) {
	flag := flags.Lookup(e.getFlagName())
	if flag == nil {
		return nil, fmt.Errorf("line %d: unknown key %q", e.line, e.key)
	}
	texts, _, err := listValues(e.value)
	if err == nil && e.value.Kind != yaml.ScalarNode && !isRepeatable(flag) {
		err = errors.New("expected a single value")
	}
	return texts, e.wrapError(err)
}

func isRepeatable(flag *pflag.Flag) bool {
	switch flag.Value.(type) {
	case pflag.SliceValue, *CPUList:
		return true
	}
	return false
}

// listValues returns a scalar, the elements of a list, or the entries of a mapping as KEY=VALUE,
// all exactly as written, and the scalar node of each.
func listValues(node *yaml.Node) (texts []string, scalars []*yaml.Node, err error) {
	switch {
	case isNull(node):
		return nil, nil, errors.New("the value is missing")
	case node.Kind == yaml.ScalarNode:
		return []string{node.Value}, []*yaml.Node{node}, nil
	case len(node.Content) > maxValueCount:
		return nil, nil, fmt.Errorf("more than %d elements", maxValueCount)
	case node.Kind == yaml.SequenceNode:
		for _, element := range node.Content {
			if element = resolveAlias(element); element.Kind != yaml.ScalarNode {
				return nil, nil, fmt.Errorf("the element on line %d is not a single value; quote it if it contains ': '", element.Line)
			}
			texts, scalars = append(texts, element.Value), append(scalars, element)
		}
		return texts, scalars, nil
	}
	entries, err := listEntries(node)
	for _, entry := range entries {
		if entry.value.Kind != yaml.ScalarNode {
			return nil, nil, fmt.Errorf("%s on line %d is not a single value", entry.key, entry.line)
		}
		texts, scalars = append(texts, entry.key+"="+entry.value.Value), append(scalars, entry.value)
	}
	return texts, scalars, err
}
