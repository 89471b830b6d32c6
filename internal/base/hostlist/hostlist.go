// Package hostlist converts between host names and Slurm's notation for them, such as "rank-[0-3,8]".
package hostlist

import (
	"fmt"
	"strconv"
	"strings"
)

// MaxHostCount bounds the result of Expand.
const MaxHostCount = 1 << 16

// Expand returns the names in list, in order. Commas and white space separate its items.
func Expand(list string) (names []string, err error) {
	isInBrackets := false
	items := strings.FieldsFunc(list, func(character rune) bool {
		isInBrackets = character == '[' || isInBrackets && character != ']'
		return !isInBrackets && strings.ContainsRune(", \t\r\n", character)
	})
	for _, item := range items {
		expanded, err := expandItem(item, MaxHostCount-len(names))
		if err != nil {
			return nil, fmt.Errorf("host list %q: %w", list, err)
		}
		names = append(names, expanded...)
	}
	return names, nil
}

var errTooManyHosts = fmt.Errorf("it has more than %d hosts", MaxHostCount)

func expandItem(item string, maxCount int) ([]string, error) {
	names := []string{""}
	for rest := item; rest != ""; {
		literal, bracketed, hasBracket := strings.Cut(rest, "[")
		ranges, following, isClosed := strings.Cut(bracketed, "]")
		if hasBracket != isClosed || strings.Contains(literal, "]") {
			return nil, fmt.Errorf("%q has unbalanced brackets", item)
		}
		numbers := []string{""}
		if hasBracket {
			var err error
			if numbers, err = expandRanges(ranges); err != nil {
				return nil, err
			}
		}
		if len(names)*len(numbers) > maxCount {
			return nil, errTooManyHosts
		}
		var extended []string
		for _, name := range names {
			for _, number := range numbers {
				extended = append(extended, name+literal+number)
			}
		}
		names, rest = extended, following
	}
	return names, nil
}

// expandRanges pads each number to the width of the first of its range.
func expandRanges(ranges string) (numbers []string, err error) {
	for item := range strings.SplitSeq(ranges, ",") {
		firstText, lastText, isRange := strings.Cut(item, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstError := strconv.ParseUint(firstText, 10, 32)
		last, lastError := strconv.ParseUint(lastText, 10, 32)
		if firstError != nil || lastError != nil || last < first {
			return nil, fmt.Errorf("%q is not a number or an ascending range", item)
		}
		if uint64(len(numbers))+last-first >= MaxHostCount {
			return nil, errTooManyHosts
		}
		for number := first; number <= last; number++ {
			numbers = append(numbers, fmt.Sprintf("%0*d", len(firstText), number))
		}
	}
	return numbers, nil
}

// Format returns the list of the names that consist of prefix and one of numbers, in their order.
func Format(prefix string, numbers []int) string {
	if len(numbers) == 1 {
		return prefix + strconv.Itoa(numbers[0])
	}
	var ranges []string
	for index := 0; index < len(numbers); index++ {
		first := numbers[index]
		for index+1 < len(numbers) && numbers[index+1] == numbers[index]+1 {
			index++
		}
		if numbers[index] == first {
			ranges = append(ranges, strconv.Itoa(first))
		} else {
			ranges = append(ranges, fmt.Sprintf("%d-%d", first, numbers[index]))
		}
	}
	return prefix + "[" + strings.Join(ranges, ",") + "]"
}

// Compress joins names, with ranges for consecutive ones that differ only in a trailing number without leading zeros.
func Compress(names []string) string {
	var items []string
	for len(names) > 0 {
		prefix := strings.TrimRight(names[0], "0123456789")
		var numbers []int
		for _, name := range names {
			number, err := strconv.Atoi(strings.TrimPrefix(name, prefix))
			if err != nil || number < 0 || name != prefix+strconv.Itoa(number) {
				break
			}
			numbers = append(numbers, number)
		}
		if len(numbers) > 1 {
			items = append(items, Format(prefix, numbers))
		} else {
			items = append(items, names[0])
		}
		names = names[max(len(numbers), 1):]
	}
	return strings.Join(items, ",")
}
