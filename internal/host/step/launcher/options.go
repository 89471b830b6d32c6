package launcher

import (
	"errors"
	"slices"
	"strings"
)

var (
	errUnsupported  = errors.New("it is not supported")
	errMissingValue = errors.New("its value is missing")
	errNoProgram    = errors.New("no program was given")
)

// optionalValue is the valueCount of an option whose value can only be attached to its name.
const optionalValue = -1

type option struct {
	// names is separated by spaces, and has no dashes in front.
	names      string
	valueCount int
	// apply is nil for an option that cannot change a step's result.
	apply func(values []string) error
}

func findOption(options []option, name string) (option, bool) {
	index := slices.IndexFunc(options, func(o option) bool { return slices.Contains(strings.Fields(o.names), name) })
	if index < 0 {
		return option{}, false
	}
	return options[index], true
}

// consume applies the option to the attached value, if there is one, and to as many of the following
// arguments as it needs. It returns the others.
func (o option) consume(attached, following []string) (rest []string, err error) {
	count := max(o.valueCount-len(attached), 0)
	switch {
	case count > len(following):
		return nil, errMissingValue
	case o.valueCount == 0 && len(attached) > 0:
		return nil, errors.New("it takes no value")
	case o.apply == nil:
		return following[count:], nil
	}
	return following[count:], o.apply(slices.Concat(attached, following[:count]))
}

// splitAttachedValue splits NAME=VALUE.
func splitAttachedValue(text string) (name string, attached []string) {
	parts := strings.SplitN(text, "=", 2)
	return parts[0], parts[1:]
}

func newCountOption(names string, count *int) option {
	return option{names, 1, func(values []string) (err error) {
		*count, err = parseCount(values[0])
		return err
	}}
}

func newTextOption(names string, text *string) option {
	return newValueOption(names, func(value string) error {
		*text = value
		return nil
	})
}

func newValueOption(names string, apply func(value string) error) option {
	return option{names, 1, func(values []string) error { return apply(values[0]) }}
}

func newSwitch(names string, apply func()) option {
	return option{names, 0, func([]string) error {
		apply()
		return nil
	}}
}

// splitPrograms splits arguments at each ":".
func splitPrograms(arguments []string) (parts [][]string) {
	for {
		index := slices.Index(arguments, ":")
		if index < 0 {
			return append(parts, arguments)
		}
		parts, arguments = append(parts, arguments[:index]), arguments[index+1:]
	}
}
