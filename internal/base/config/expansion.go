package config

import (
	"errors"
	"fmt"
	"os/user"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
	"mvdan.cc/sh/v3/expand"
	"mvdan.cc/sh/v3/syntax"
)

const (
	// maxShellTextBytes is Linux's limit for one argument or variable.
	maxShellTextBytes = 128 << 10
	// maxExpandedBytes bounds the values that one expander substitutes, which could otherwise double on each line.
	maxExpandedBytes = 1 << 20
)

var (
	variableReference = regexp.MustCompile(`\$[A-Za-z_{(]`)
	leadingTilde      = regexp.MustCompile(`^()~([A-Za-z_][\w.-]*)?(/|$)`)
	// listedTilde also matches within NAME=~/first:~/second.
	listedTilde = regexp.MustCompile(`(^|[=:])~([A-Za-z_][\w.-]*)?(/|$)`)
)

// expander substitutes ~ and variables as a shell would. An unset variable is an error.
type expander struct {
	lookupInherited func(name string) (string, bool)
	// variables are those that the file has set so far.
	variables     map[string]string
	expandedBytes int
}

func newExpander(lookupInherited func(name string) (string, bool)) *expander {
	return &expander{lookupInherited: lookupInherited, variables: map[string]string{}}
}

// Get implements expand.Environ.
func (x *expander) Get(name string) expand.Variable {
	value, isSet := x.variables[name]
	if !isSet {
		value, isSet = x.lookupInherited(name)
	}
	if x.expandedBytes += len(value); !isSet || name == "IFS" || x.expandedBytes > maxExpandedBytes {
		return expand.Variable{}
	}
	return expand.Variable{Set: true, Kind: expand.String, Str: value}
}

// Each implements expand.Environ. Only forms that checkWord refuses list variables.
func (*expander) Each(func(string, expand.Variable) bool) {}

func (x *expander) newConfig() *expand.Config { return &expand.Config{Env: x, NoUnset: true} }

func (x *expander) explainError(err error) error {
	if x.expandedBytes > maxExpandedBytes {
		return fmt.Errorf("the variables expand to more than %v", Size(maxExpandedBytes))
	}
	if unset, isUnset := errors.AsType[expand.UnsetParameterError](err); isUnset {
		return fmt.Errorf(`variable %s is not set; set it, or write \$%[1]s for the text itself`, unset.Node.Param.Value)
	}
	return err
}

func checkTextSize(text string) error {
	if len(text) > maxShellTextBytes {
		return fmt.Errorf("the value has %d bytes, above the limit of %v", len(text), Size(maxShellTextBytes))
	}
	return nil
}

func getSource(text string, node syntax.Node) string {
	end := min(int(node.End().Offset()), len(text))
	return text[min(int(node.Pos().Offset()), end):end]
}

// checkWord refuses the parts of a word of text that need a running shell.
func checkWord(text string, word *syntax.Word) (err error) {
	syntax.Walk(word, func(node syntax.Node) bool {
		isSupported := true
		switch part := node.(type) {
		case *syntax.CmdSubst, *syntax.ArithmExp:
			isSupported = false
		case *syntax.ParamExp:
			isSupported = part.Param != nil && syntax.ValidName(part.Param.Value)
		}
		if !isSupported && err == nil {
			err = newShellSyntaxError(getSource(text, node))
		}
		return err == nil
	})
	return err
}

func newShellSyntaxError(source string) error {
	return fmt.Errorf("%.60q is shell or mpirun syntax, and no shell runs; use `sh -c '...'`, a list of quoted arguments, or the key programs", source)
}

func newShellParser() *syntax.Parser { return syntax.NewParser(syntax.Variant(syntax.LangPOSIX)) }

// expandText substitutes the matches of tilde, and the variables. Quotes and spaces are ordinary characters.
func (x *expander) expandText(text string, tilde *regexp.Regexp) (string, error) {
	if !variableReference.MatchString(text) {
		return x.expandTildes(text, tilde)
	}
	if err := checkTextSize(text); err != nil {
		return "", err
	}
	word, err := newShellParser().Document(strings.NewReader(text))
	if err == nil {
		err = checkWord(text, word)
	}
	if err == nil {
		text, err = expand.Document(x.newConfig(), word)
	}
	if err = x.explainError(err); err != nil {
		return "", err
	}
	return x.expandTildes(text, tilde)
}

func (x *expander) expandTildes(text string, tilde *regexp.Regexp) (string, error) {
	var firstErr error
	text = tilde.ReplaceAllStringFunc(text, func(match string) string {
		groups := tilde.FindStringSubmatch(match)
		if firstErr != nil {
			return match
		}
		var home string
		home, firstErr = x.findHome(groups[2])
		return groups[1] + home + groups[3]
	})
	return text, x.explainError(firstErr)
}

// findHome returns the home directory of userName, or of the current user if that is empty.
func (x *expander) findHome(userName string) (string, error) {
	if userName == "" {
		if home := x.Get("HOME").Str; home != "" {
			return home, nil
		}
		return "", errors.New("~ needs the variable HOME, which is not set")
	}
	account, err := user.Lookup(userName)
	if err != nil {
		return "", fmt.Errorf("~%s: %w", userName, err)
	}
	return account.HomeDir, nil
}

// isVerbatim reports whether the YAML style of node asks for its text as it is.
func isVerbatim(node *yaml.Node) bool {
	return node.Style&(yaml.SingleQuotedStyle|yaml.LiteralStyle|yaml.FoldedStyle) != 0
}

// expandEntry returns setting with its scalar, or the scalars of its list, expanded.
func (x *expander) expandEntry(setting entry) (entry, error) {
	expandNode := func(node *yaml.Node) (_ *yaml.Node, err error) {
		expanded := *resolveAlias(node)
		if expanded.Kind == yaml.ScalarNode {
			original := expanded.Value
			if expanded.Value, err = x.expandText(original, leadingTilde); expanded.Value != original {
				// YAML reads ~ alone as null.
				expanded.Tag = "!!str"
			}
			if err == nil && expanded.Value == "" && original != "" {
				err = fmt.Errorf("%q expands to nothing", original)
			}
		}
		return &expanded, err
	}
	var err error
	setting.value, err = expandNode(setting.value)
	if elements := setting.value.Content; setting.value.Kind == yaml.SequenceNode && len(elements) <= maxValueCount {
		setting.value.Content = make([]*yaml.Node, len(elements))
		for index := 0; index < len(elements) && err == nil; index++ {
			setting.value.Content[index], err = expandNode(elements[index])
		}
	}
	return setting, setting.wrapError(err)
}

// expandVariables returns the entries of the key env. Each can refer to those before it.
func (x *expander) expandVariables(setting entry) ([]string, error) {
	texts, nodes, err := listValues(setting.value)
	for index := 0; index < len(texts) && err == nil; index++ {
		name, value, hasValue := strings.Cut(texts[index], "=")
		if !hasValue {
			continue
		}
		// In a mapping, ~ alone is YAML's null as often as a directory.
		if isNull(nodes[index]) && value != "" {
			err = fmt.Errorf(`the value %s of %s is YAML's null; write "%[1]s", or "" for an empty value`, value, name)
		} else if !isVerbatim(nodes[index]) {
			value, err = x.expandText(value, listedTilde)
		}
		x.variables[name], texts[index] = value, name+"="+value
	}
	return texts, setting.wrapError(err)
}
