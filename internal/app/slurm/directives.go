package slurm

import (
	"errors"
	"fmt"
	"iter"
	"strings"
	"unicode"
)

const directivePrefix = "#SBATCH"

// iterateHeader yields the number and text of each line of script before its first command.
func iterateHeader(script string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		lineNumber := 0
		for line := range strings.Lines(script) {
			lineNumber++
			if text := strings.TrimSpace(line); text != "" && text[0] != '#' || !yield(lineNumber, line) {
				return
			}
		}
	}
}

func hasHeaderLine(script, prefix string) bool {
	for _, line := range iterateHeader(script) {
		if strings.HasPrefix(line, prefix) {
			return true
		}
	}
	return false
}

// HasDirectives reports whether script has a line that sbatch would read.
func HasDirectives(script string) bool { return hasHeaderLine(script, directivePrefix) }

// checkScript refuses a script that would not start.
func checkScript(script string) error {
	switch {
	case strings.TrimSpace(script) == "":
		return errors.New("the script is empty")
	case strings.HasPrefix(script, "\ufeff"):
		return errors.New("the script begins with a byte-order mark; save it without one")
	case !strings.HasPrefix(script, "#!"):
		return errors.New("the first line of the script must be #! and an interpreter, such as #!/bin/bash")
	case strings.Contains(script, "\x00"):
		return errors.New("the script contains a NUL byte")
	case strings.Contains(script, "\r\n"):
		return errors.New("the script has DOS line ends; convert them from CRLF to LF")
	case strings.Contains(strings.SplitN(script, "\n", 2)[0], "\r"):
		return errors.New("the script's lines end with CR; convert them to LF")
	}
	return nil
}

// parseDirectives returns the options in the script's #SBATCH lines.
func parseDirectives(table optionTable, script string) (directives commandLine, err error) {
	for lineNumber, text := range iterateHeader(script) {
		text, isDirective := strings.CutPrefix(text, directivePrefix)
		if !isDirective {
			continue
		}
		line, err := parseDirective(table, text)
		if err != nil {
			return directives, fmt.Errorf("line %d of the script: %w", lineNumber, err)
		}
		directives.settings = append(directives.settings, line.settings...)
	}
	return directives, nil
}

func parseDirective(table optionTable, text string) (commandLine, error) {
	words, err := splitDirective(text)
	if err != nil {
		return commandLine{}, err
	}
	line, err := table.parse(words, false)
	switch {
	case err != nil || len(line.operands) == 0:
		return line, err
	case strings.EqualFold(line.operands[0], "hetjob") || strings.EqualFold(line.operands[0], "packjob"):
		return line, errHeterogeneous
	}
	return line, fmt.Errorf("%q is not an option", line.operands[0])
}

var errHeterogeneous = errors.New("heterogeneous jobs (hetjob) are not supported; request all tasks at once, and start them with `srun ... : ...`")

// splitDirective splits text at white space, up to a # that begins a comment. Quotes and backslashes keep those characters, and
// nothing is expanded.
func splitDirective(text string) (words []string, err error) {
	var word []byte
	var quote byte
	isInWord, isEscaped := false, false
	for _, character := range []byte(strings.TrimSuffix(text, "\n")) {
		switch {
		case isEscaped:
			word, isEscaped = append(word, character), false
		case character == '\\':
			isInWord, isEscaped = true, true
		case quote != 0 && character == quote:
			quote = 0
		case quote != 0:
			word = append(word, character)
		case character == '"' || character == '\'':
			isInWord, quote = true, character
		case character == '#' || character < unicode.MaxASCII && unicode.IsSpace(rune(character)):
			if isInWord {
				words, word, isInWord = append(words, string(word)), nil, false
			}
			if character == '#' {
				return words, nil
			}
		default:
			isInWord, word = true, append(word, character)
		}
	}
	if quote != 0 {
		return nil, fmt.Errorf("the quote %c is not closed", quote)
	}
	if isInWord {
		words = append(words, string(word))
	}
	return words, nil
}
