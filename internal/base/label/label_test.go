package label

import (
	"slices"
	"strings"
	"testing"
)

func TestConstraintSelectsHostsByLabels(t *testing.T) {
	labels := []string{"cpu=genoa", "ib", "nvme"}
	for constraint, expected := range map[Constraint]bool{
		"": true, "ib": true, "i": false, "IB": false, "cpu=genoa": true, "ib&nvme": true, "ib,nvme": true, "ib&hdd": false, "hdd&ib": false,
		"hdd|ib": true, "ib|hdd": true, "hdd|ssd": false, " ib & ( hdd | nvme ) ": true, "(ib&hdd)|ssd": false, "(hdd&ib)|((nvme))": true,
	} {
		if err := constraint.Validate(); err != nil || constraint.IsMetBy(labels) != expected {
			t.Errorf("constraint %q: error %v, met %t; expected %t", constraint, err, !expected, expected)
		}
	}
}

func TestMalformedConstraintNamesItsCause(t *testing.T) {
	for constraint, expected := range map[Constraint]string{
		"a&": "a label at its end", " ": "a label at its end", "a&&b": `a label at "&b"`, "a b": `& or | at "b"`, "(a": "closing parenthesis", "a)": `at ")"`,
		"a&b|c": "without parentheses", "[a|b]": "brackets", "a*2": "counts", Constraint(strings.Repeat("(", 600)): "above the limit",
	} {
		if err := constraint.Validate(); err == nil || !strings.Contains(err.Error(), expected) || constraint.IsMetBy([]string{"a", "b", "c"}) {
			t.Errorf("constraint %q: error %v, expected %q and no match", constraint, err, expected)
		}
	}
}

func TestLabelsAreNormalized(t *testing.T) {
	if labels, err := Normalize([]string{"nvme", " ib", "nvme"}); err != nil || !slices.Equal(labels, []string{"ib", "nvme"}) {
		t.Errorf("labels are %q with error %v, expected ib and nvme", labels, err)
	}
	for _, invalid := range []string{"", "a b", "a|b", "é", strings.Repeat("a", 65)} {
		if _, err := Normalize([]string{invalid}); err == nil {
			t.Errorf("label %q is accepted", invalid)
		}
	}
}

// Without negation, a host with all of a valid constraint's labels meets it, and one with none does not.
func FuzzConstraint(f *testing.F) {
	f.Add("a&(b|c=1)")
	f.Fuzz(func(t *testing.T, text string) {
		constraint, labels := Constraint(text), strings.FieldsFunc(text, func(character rune) bool { return !isLabelCharacter(character) })
		if text != "" && constraint.Validate() == nil && (!constraint.IsMetBy(labels) || constraint.IsMetBy(nil)) {
			t.Errorf("constraint %q is not met by %q, or is met by no labels", text, labels)
		}
	})
}
