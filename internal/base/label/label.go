// Package label checks the labels of hosts, and evaluates the constraints of jobs on them.
package label

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

const (
	maxLabelCount       = 64
	maxLabelLength      = 64
	maxConstraintLength = 512
)

func isLabelCharacter(character rune) bool {
	return 'a' <= character && character <= 'z' || 'A' <= character && character <= 'Z' || '0' <= character && character <= '9' || strings.ContainsRune("._-=", character)
}

// cutLabel splits text after its leading label, which may be empty.
func cutLabel(text string) (label, rest string) {
	rest = strings.TrimLeftFunc(text, isLabelCharacter)
	return text[:len(text)-len(rest)], rest
}

// Normalize returns the labels of one host sorted, without duplicates and surrounding spaces.
func Normalize(labels []string) (normalized []string, err error) {
	for _, text := range labels {
		label, rest := cutLabel(strings.TrimSpace(text))
		if label == "" || rest != "" || len(label) > maxLabelLength {
			return nil, fmt.Errorf("label %q does not consist of 1 to %d letters, digits and the characters . _ - =", text, maxLabelLength)
		}
		normalized = append(normalized, label)
	}
	if slices.Sort(normalized); len(normalized) > maxLabelCount {
		return nil, fmt.Errorf("%d labels are above the limit of %d", len(normalized), maxLabelCount)
	}
	return slices.Compact(normalized), nil
}

// Constraint is labels joined by & or a comma (and) or by | (or), with parentheses. All hosts meet the empty one.
type Constraint string

// Validate returns an error that quotes a malformed constraint.
func (c Constraint) Validate() error {
	if len(c) > maxConstraintLength {
		return fmt.Errorf("constraint has %d bytes, above the limit of %d", len(c), maxConstraintLength)
	}
	if _, err := c.evaluate(nil); err != nil {
		return fmt.Errorf("constraint %q: %w", c, err)
	}
	return nil
}

// IsMetBy reports whether a host with labels meets the constraint. None meets a malformed one.
func (c Constraint) IsMetBy(labels []string) bool {
	isMet, err := c.evaluate(labels)
	return isMet && err == nil
}

func (c Constraint) evaluate(labels []string) (isMet bool, err error) {
	if c == "" {
		return true, nil
	}
	isMet, rest, err := evaluateExpression(string(c), labels)
	if err == nil && rest != "" {
		err = newSyntaxError(rest, "& or |")
	}
	return isMet, err
}

// evaluateExpression consumes operands that one kind of operator joins.
func evaluateExpression(text string, labels []string) (isMet bool, rest string, err error) {
	hasAnd, hasOr := false, false
	isMet, rest, err = evaluateOperand(text, labels)
	for err == nil && rest != "" && strings.Contains("&,|", rest[:1]) {
		if hasAnd, hasOr = hasAnd || rest[0] != '|', hasOr || rest[0] == '|'; hasAnd && hasOr {
			return false, "", errors.New("it mixes & and | without parentheses; write a&(b|c) or (a&b)|c")
		}
		var isOperandMet bool
		if isOperandMet, rest, err = evaluateOperand(rest[1:], labels); hasAnd {
			isMet = isMet && isOperandMet
		} else {
			isMet = isMet || isOperandMet
		}
	}
	return isMet, rest, err
}

// evaluateOperand consumes a label or an expression in parentheses, and the spaces around it.
func evaluateOperand(text string, labels []string) (isMet bool, rest string, err error) {
	text = strings.TrimLeft(text, " ")
	if label, rest := cutLabel(text); label != "" {
		return slices.Contains(labels, label), strings.TrimLeft(rest, " "), nil
	}
	if !strings.HasPrefix(text, "(") {
		return false, "", newSyntaxError(text, "a label")
	}
	if isMet, rest, err = evaluateExpression(text[1:], labels); err != nil {
		return false, "", err
	}
	if !strings.HasPrefix(rest, ")") {
		return false, "", newSyntaxError(rest, "a closing parenthesis")
	}
	return isMet, strings.TrimLeft(rest[1:], " "), nil
}

func newSyntaxError(rest, expected string) error {
	switch {
	case rest == "":
		return fmt.Errorf("expected %s at its end", expected)
	case rest[0] == '[' || rest[0] == '*':
		return errors.New("brackets and counts are not supported, because a constraint applies to each host alone")
	}
	return fmt.Errorf("expected %s at %q", expected, rest)
}
