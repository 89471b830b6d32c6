package launcher

import (
	"regexp"
	"strconv"
	"strings"
)

var specifier = regexp.MustCompile(`%(-?)([0-9]{0,2})(.)`)

// ExpandPattern replaces each specifier %LETTER that values has. A width after the percent sign
// pads a number with zeros, or after "%-" with spaces.
func ExpandPattern(pattern string, values map[string]string) string {
	return specifier.ReplaceAllStringFunc(pattern, func(match string) string {
		parts := specifier.FindStringSubmatch(match)
		value, found := values[parts[3]]
		if match == "%%" {
			return "%"
		} else if !found {
			return match
		}
		if _, err := strconv.Atoi(value); err != nil {
			return value
		}
		width, _ := strconv.Atoi(parts[2]) // It may be empty.
		padding := "0"
		if parts[1] != "" {
			padding = " "
		}
		return strings.Repeat(padding, max(width-len(value), 0)) + value
	})
}
