package gangpb

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
)

// maxNumberWidth is the widest padding of a number in Slurm's filename patterns.
const maxNumberWidth = 10

var numberPattern = regexp.MustCompile(`%%|%\d*[jA]`)

// ExpandJobNumbers replaces %j with number, %A with arrayNumber or else number, and %% with %. Digits after
// the % select a zero-padded width. The leader applies it to the arguments and published_logs of a job with a SlurmJob.
func ExpandJobNumbers(pattern string, number, arrayNumber uint64) string {
	return numberPattern.ReplaceAllStringFunc(pattern, func(match string) string {
		width := match[1 : len(match)-1]
		switch match[len(match)-1] {
		case 'j':
			return FormatPaddedNumber(number, width)
		case 'A':
			return FormatPaddedNumber(cmp.Or(arrayNumber, number), width)
		}
		return "%"
	})
}

// FormatPaddedNumber pads number with zeros to the decimal width, which may be empty.
func FormatPaddedNumber(number uint64, width string) string {
	digitCount, _ := strconv.Atoi(width) // It is 0 for "", and the maximum for an overflow.
	return fmt.Sprintf("%0*d", min(digitCount, maxNumberWidth), number)
}
