package slurm

import (
	"fmt"
	"slices"
	"strings"
)

// argumentKind says whether an option takes a value, as for getopt_long(3).
type argumentKind int

const (
	argumentNone argumentKind = iota
	argumentRequired
	// argumentOptional takes only a value that is attached to the option.
	argumentOptional
)

// optionEffect is what a command does with an option of Slurm.
type optionEffect int

const (
	optionApplied optionEffect = iota
	optionIgnored
	// optionRefused would change the result, and has no equivalent.
	optionRefused
)

type option struct {
	// letter is 0 if the option has no short form.
	letter byte
	// names has the long forms. The first identifies the option.
	names    []string
	argument argumentKind
	effect   optionEffect
	// refusal says why the option is refused.
	refusal string
}

type optionTable []option

// newOptionTable parses declarations of the form [LETTER|]NAME[|ALIAS...], followed by = for a required value or ? for an optional one.
func newOptionTable(effect optionEffect, declarations string) (table optionTable) {
	for declaration := range strings.FieldsSeq(declarations) {
		added := option{effect: effect, names: strings.Split(strings.TrimRight(declaration, "=?"), "|")}
		added.argument = map[byte]argumentKind{'=': argumentRequired, '?': argumentOptional}[declaration[len(declaration)-1]]
		if len(added.names[0]) == 1 {
			added.letter, added.names = added.names[0][0], added.names[1:]
		}
		table = append(table, added)
	}
	return table
}

func newRefusedOptions(refusal, declarations string) optionTable {
	table := newOptionTable(optionRefused, declarations)
	for index := range table {
		table[index].refusal = refusal
	}
	return table
}

func (t optionTable) join(others ...optionTable) optionTable {
	return slices.Concat(append([]optionTable{t}, others...)...)
}

// setting is one occurrence of an option.
type setting struct{ name, value string }

// commandLine is parsed words. A later setting of an option overrides an earlier one.
type commandLine struct {
	settings []setting
	operands []string
}

func (l commandLine) has(name string) bool { return len(l.listValues(name)) > 0 }

// getValue returns the last value of the option, or "".
func (l commandLine) getValue(name string) string {
	_, value := l.findLast(name)
	return value
}

// findLast returns the last setting of any of the options, or two empty strings.
func (l commandLine) findLast(names ...string) (name, value string) {
	for _, entry := range slices.Backward(l.settings) {
		if slices.Contains(names, entry.name) {
			return entry.name, entry.value
		}
	}
	return "", ""
}

func (l commandLine) listValues(name string) (values []string) {
	for _, entry := range l.settings {
		if entry.name == name {
			values = append(values, entry.value)
		}
	}
	return values
}

// listItems returns the comma-separated items of all values of the option.
func (l commandLine) listItems(name string) []string {
	return splitItems(l.listValues(name))
}

func splitItems(lists []string) []string {
	return strings.FieldsFunc(strings.Join(lists, ","), func(character rune) bool { return character == ',' })
}

// prepend returns l with the settings of earlier before its own.
func (l commandLine) prepend(earlier commandLine) commandLine {
	l.settings = slices.Concat(earlier.settings, l.settings)
	return l
}

// parse reads words as getopt_long(3) does. With endsAtOperand, no word after the first operand is an option.
func (t optionTable) parse(words []string, endsAtOperand bool) (line commandLine, err error) {
	for len(words) > 0 && err == nil {
		word := words[0]
		switch words = words[1:]; {
		case word == "--":
			line.operands, words = append(line.operands, words...), nil
		case strings.HasPrefix(word, "--"):
			words, err = t.parseLong(&line, word[2:], words)
		case strings.HasPrefix(word, "-") && word != "-":
			words, err = t.parseLetters(&line, word[1:], words)
		case endsAtOperand:
			line.operands, words = append([]string{word}, words...), nil
		default:
			line.operands = append(line.operands, word)
		}
	}
	return line, err
}

func (t optionTable) parseLong(line *commandLine, word string, rest []string) ([]string, error) {
	prefix, value, hasValue := strings.Cut(word, "=")
	found, err := t.findLong(prefix)
	if err != nil {
		return nil, err
	}
	if hasValue && found.argument == argumentNone {
		return nil, fmt.Errorf("option --%s takes no value", found.names[0])
	}
	return found.addSetting(line, value, hasValue, rest)
}

// findLong returns the option with this name, or else the only one whose name begins with it.
func (t optionTable) findLong(prefix string) (option, error) {
	var matches optionTable
	var names []string
	for _, candidate := range t {
		if slices.Contains(candidate.names, prefix) {
			return candidate, nil
		}
		if slices.ContainsFunc(candidate.names, func(name string) bool { return strings.HasPrefix(name, prefix) }) {
			matches, names = append(matches, candidate), append(names, "--"+candidate.names[0])
		}
	}
	switch {
	case len(matches) == 0 || prefix == "":
		return option{}, fmt.Errorf("option --%s is unknown or not supported", prefix)
	case len(matches) > 1:
		return option{}, fmt.Errorf("option --%s is ambiguous: %s", prefix, strings.Join(names, ", "))
	}
	return matches[0], nil
}

func (t optionTable) parseLetters(line *commandLine, letters string, rest []string) (_ []string, err error) {
	for letters != "" && err == nil {
		index := slices.IndexFunc(t, func(candidate option) bool { return candidate.letter == letters[0] && letters[0] != 0 })
		if index < 0 {
			return nil, fmt.Errorf("option -%.1s is unknown or not supported", letters)
		}
		if letters = letters[1:]; t[index].argument != argumentNone {
			return t[index].addSetting(line, letters, letters != "", rest)
		}
		_, err = t[index].addSetting(line, "", false, nil)
	}
	return rest, err
}

// addSetting takes a required value from rest unless hasValue is set, and returns the remaining words.
func (o option) addSetting(line *commandLine, value string, hasValue bool, rest []string) ([]string, error) {
	if o.effect == optionRefused {
		return nil, fmt.Errorf("option --%s is not supported: %s", o.names[0], o.refusal)
	}
	if o.argument == argumentRequired && !hasValue {
		if len(rest) == 0 {
			return nil, fmt.Errorf("option --%s needs a value", o.names[0])
		}
		value, rest = rest[0], rest[1:]
	}
	line.settings = append(line.settings, setting{o.names[0], value})
	return rest, nil
}

// formatList returns the options with this effect, in indented lines.
func (t optionTable) formatList(effect optionEffect) string {
	const maxLineLength = 100
	lines := []string{" "}
	for _, listed := range t {
		if listed.effect != effect {
			continue
		}
		text := "--" + listed.names[0] + map[argumentKind]string{argumentRequired: "=VALUE", argumentOptional: "[=VALUE]"}[listed.argument]
		if listed.letter != 0 {
			text = fmt.Sprintf("-%c|%s", listed.letter, text)
		}
		if len(lines[len(lines)-1])+len(text) >= maxLineLength {
			lines = append(lines, " ")
		}
		lines[len(lines)-1] += " " + text
	}
	return strings.Join(lines, "\n") + "\n"
}

func parseVariables(entries []string) map[string]string {
	variables := map[string]string{}
	for _, entry := range entries {
		name, value, _ := strings.Cut(entry, "=")
		variables[name] = value
	}
	return variables
}
