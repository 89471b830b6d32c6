package slurm

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/lestrrat-go/strftime"

	"github.com/gang-cluster/gang/internal/base/hostlist"
)

const (
	maxColumnWidth     = 4096
	defaultColumnWidth = 20
)

// field is something that squeue or sinfo can print of a Row.
type field[Row any] struct {
	// letter selects it in --format, and name in --Format.
	letter       byte
	name, header string
	format       func(Row) string
}

// column is a field with its layout. A value is cut to a width above 0.
type column[Row any] struct {
	field[Row]
	prefix, suffix string
	width          int
	isRightAligned bool
	// fitsValues makes the width that of the longest value.
	fitsValues bool
}

var (
	letterFormatPattern = regexp.MustCompile(`(?s)^(\.?)(\d*|#)([A-Za-z])(.*)$`)
	nameFormatPattern   = regexp.MustCompile(`(?s)^([^:]+)(?::(\.?)(\d*)(.*))?$`)
)

// parseLetterFormat parses a series of %[[.]WIDTH]LETTER[SUFFIX].
func parseLetterFormat[Row any](format string, fields []field[Row]) (columns []column[Row], err error) {
	parts := strings.Split(format, "%")
	for _, part := range parts[1:] {
		match := letterFormatPattern.FindStringSubmatch(part)
		index := slices.IndexFunc(fields, func(f field[Row]) bool { return match != nil && f.letter == match[3][0] })
		if index < 0 || strings.HasPrefix(part, "all") {
			return nil, fmt.Errorf("the field %%%s of the format is unknown or not supported", part)
		}
		columns = append(columns, column[Row]{field: fields[index], suffix: match[4], width: parseWidth(match[2]), isRightAligned: match[1] != "", fitsValues: match[2] == "#"})
	}
	if len(columns) == 0 {
		return nil, fmt.Errorf("the format %q has no field", format)
	}
	columns[0].prefix = parts[0]
	return columns, nil
}

// parseNameFormat parses a comma-separated list of NAME[:[.][WIDTH][SUFFIX]].
func parseNameFormat[Row any](format string, fields []field[Row]) (columns []column[Row], err error) {
	for item := range strings.SplitSeq(format, ",") {
		match := nameFormatPattern.FindStringSubmatch(item)
		index := slices.IndexFunc(fields, func(f field[Row]) bool { return match != nil && strings.EqualFold(f.name, match[1]) })
		if index < 0 {
			return nil, fmt.Errorf("the field %q of the format is unknown or not supported", item)
		}
		width := defaultColumnWidth
		if strings.Contains(item, ":") {
			width = parseWidth(match[3])
		}
		columns = append(columns, column[Row]{field: fields[index], suffix: match[4], width: width, isRightAligned: match[2] != ""})
	}
	return columns, nil
}

// parseColumns parses the last of the options format and Format, or else defaultFormat.
func parseColumns[Row any](line commandLine, defaultFormat string, fields []field[Row]) ([]column[Row], error) {
	name, format := line.findLast("format", "Format")
	if name == "Format" {
		return parseNameFormat(format, fields)
	}
	return parseLetterFormat(cmp.Or(format, defaultFormat), fields)
}

// parseWidth returns 0 unless text is a number.
func parseWidth(text string) int {
	width, _ := strconv.Atoi(text)
	return min(max(width, -maxColumnWidth), maxColumnWidth)
}

func writeColumns[Row any](output io.Writer, columns []column[Row], rows []Row, hasHeader bool) error {
	for index := range columns {
		if c := &columns[index]; c.fitsValues {
			c.width = len(c.header)
			for _, row := range rows {
				c.width = max(c.width, len(c.format(row)))
			}
		}
	}
	buffered := bufio.NewWriter(output)
	writeLine := func(getText func(*column[Row]) string) {
		for index := range columns {
			c := &columns[index]
			_, _ = buffered.WriteString(c.prefix + padText(getText(c), c.width, c.isRightAligned) + c.suffix) // Flush reports an error.
		}
		_ = buffered.WriteByte('\n')
	}
	if hasHeader {
		writeLine(func(c *column[Row]) string { return c.header })
	}
	for _, row := range rows {
		writeLine(func(c *column[Row]) string { return replaceControlCharacters(c.format(row)) })
	}
	return buffered.Flush()
}

// padText counts bytes, because clients read columns by their offsets.
func padText(text string, width int, isRightAligned bool) string {
	switch {
	case width == 0:
		return text
	case len(text) >= width:
		return text[:width]
	case isRightAligned:
		return strings.Repeat(" ", width-len(text)) + text
	}
	return text + strings.Repeat(" ", width-len(text))
}

// replaceControlCharacters keeps one user's text from adding lines to another's listing.
func replaceControlCharacters(text string) string {
	if !strings.ContainsFunc(text, unicode.IsControl) {
		return text
	}
	return strings.Join(strings.FieldsFunc(text, unicode.IsControl), " ")
}

// formatTime returns the local time of unixSeconds, or unset for 0.
func (s *Session) formatTime(unixSeconds int64, unset string) string {
	if unixSeconds == 0 {
		return unset
	}
	return s.timeFormat.FormatString(time.Unix(unixSeconds, 0).In(s.Now.Location()))
}

const timeFormatVariable = "SLURM_TIME_FORMAT"

// parseTimeFormat takes the value of timeFormatVariable.
func parseTimeFormat(pattern string) (*strftime.Strftime, error) {
	if pattern == "" || pattern == "standard" {
		pattern = "%Y-%m-%dT%H:%M:%S"
	}
	format, err := strftime.New(pattern, strftime.WithUnixSeconds('s'))
	if err != nil || !strings.Contains(pattern, "%") {
		return nil, fmt.Errorf("%s is %q, expected \"standard\" or a format of strftime(3) without flags, such as %%s", timeFormatVariable, pattern)
	}
	return format, nil
}

// formatClock returns [DAYS-]HH:MM:SS.
func formatClock(seconds int64) string {
	clock := fmt.Sprintf("%02d:%02d:%02d", seconds/3600%24, seconds/60%60, seconds%60)
	if days := seconds / 86400; days > 0 {
		return formatNumber(days) + "-" + clock
	}
	return clock
}

// formatShortClock returns [[DAYS-]HOURS:]MINUTES:SS.
func formatShortClock(seconds int64) string {
	return strings.TrimPrefix(strings.TrimPrefix(formatClock(seconds), "00:"), "0")
}

// formatMemory returns whole MiB or, if that is exact, GiB.
func formatMemory(byteCount uint64) string {
	if byteCount > 0 && byteCount%(1<<30) == 0 {
		return formatNumber(byteCount>>30) + "G"
	}
	return formatNumber(byteCount>>20) + "M"
}

// memoryUnits has the values of --units, of which each is 1024 times the one before.
const memoryUnits = "KMGTP"

// getMemoryUnit returns "" unless the options units or noconvert select one.
func getMemoryUnit(line commandLine) string {
	if !line.has("units") && line.has("noconvert") {
		return "M"
	}
	return strings.ToUpper(line.getValue("units"))
}

// formatMemoryIn takes one of memoryUnits, or "" for formatMemory.
func formatMemoryIn(byteCount uint64, unit string) string {
	if unit == "" {
		return formatMemory(byteCount)
	}
	// Slurm counts whole MiB.
	byteCount, unitBytes := byteCount>>20<<20, uint64(1024)<<(10*strings.Index(memoryUnits, unit))
	if byteCount%unitBytes == 0 {
		return formatNumber(byteCount/unitBytes) + unit
	}
	return fmt.Sprintf("%.2f%s", float64(byteCount)/float64(unitBytes), unit)
}

// printLongHeader prints the line that precedes the columns' header with the option long.
func (s *Session) printLongHeader(line commandLine) {
	if line.has("long") && !line.has("noheader") {
		fmt.Fprintln(s.Stdout, s.Now.Format("Mon Jan 02 15:04:05 2006"))
	}
}

func expandHostLists(lists []string) ([]string, error) {
	return hostlist.Expand(strings.Join(lists, ","))
}

// compareNaturally orders host-2 before host-10, and 9 before 10.
func compareNaturally(first, second string) int {
	firstPrefix, secondPrefix := strings.TrimRight(first, "0123456789"), strings.TrimRight(second, "0123456789")
	return cmp.Or(strings.Compare(firstPrefix, secondPrefix), cmp.Compare(len(first), len(second)), strings.Compare(first, second))
}

func formatHostSet(names []string) string {
	return hostlist.Compress(slices.SortedFunc(slices.Values(names), compareNaturally))
}
