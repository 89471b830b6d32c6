package launcher

import (
	"strconv"
	"strings"
)

// SplitExport splits a value of --export at the commas that are not between quotes. As in Slurm, quotes around a whole item
// are removed, and all others belong to the value.
func SplitExport(text string) (items []string) {
	var quote byte
	start := 0
	for index := range len(text) + 1 {
		switch {
		case index == len(text) || quote == 0 && text[index] == ',':
			item := text[start:index]
			if last := len(item) - 1; last > 0 && (item[0] == '"' || item[0] == '\'') && item[last] == item[0] {
				item = item[1:last]
			}
			if start = index + 1; item != "" {
				items = append(items, item)
			}
		case text[index] == quote:
			quote = 0
		case quote == 0 && (text[index] == '"' || text[index] == '\''):
			quote = text[index]
		}
	}
	return items
}

// IsEnabled interprets the variable for an option of Slurm without a value: "", "yes" and any number but 0 set the option.
func IsEnabled(value string) bool {
	number, _ := strconv.Atoi(value) // Other text counts as 0.
	return value == "" || strings.EqualFold(value, "yes") || number != 0
}

// maxPatternWidth bounds the padding of a number in a filename pattern.
const maxPatternWidth = 10

// convertFilename returns a filename pattern of Slurm in the syntax of ExpandPattern. A backslash turns all its specifiers off.
func convertFilename(pattern string) string {
	if strings.Contains(pattern, `\`) {
		return escapePercent(strings.ReplaceAll(pattern, `\`, ""))
	}
	return specifier.ReplaceAllStringFunc(pattern, func(match string) string {
		parts := specifier.FindStringSubmatch(match)
		if width, _ := strconv.Atoi(parts[2]); parts[1] != "" {
			return escapePercent(match)
		} else if width > maxPatternWidth {
			return "%" + strconv.Itoa(maxPatternWidth) + parts[3]
		}
		return match
	})
}

func escapePercent(text string) string { return strings.ReplaceAll(text, "%", "%%") }

// namesSeveralFiles reports whether pattern depends on the task or its node.
func namesSeveralFiles(pattern string) bool {
	return ExpandPattern(pattern, map[string]string{"t": "", "n": "", "N": ""}) != ExpandPattern(pattern, nil)
}
