package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize/english"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// timeLayout is RFC 3339 to the millisecond.
const timeLayout = "2006-01-02T15:04:05.000Z07:00"

// table aligns rows of cells in columns.
type table struct {
	writer *tabwriter.Writer
	// buffer saves a system call for each cell.
	buffer *bufio.Writer
}

func newTable(output io.Writer) table {
	buffer := bufio.NewWriter(output)
	return table{tabwriter.NewWriter(buffer, 0, 0, 2, ' ', 0), buffer}
}

// addRow shows an empty cell as "-", so that every row has the same number of fields.
func (t table) addRow(cells ...string) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = cmp.Or(replaceControlCharacters(cell), "-")
	}
	fmt.Fprintln(t.writer, strings.Join(texts, "\t"))
}

// addField adds the row "name: value", unless value is empty.
func (t table) addField(name, value string) {
	if value != "" {
		t.addRow(name+":", value)
	}
}

func (t table) flush() error {
	return cmp.Or(t.writer.Flush(), t.buffer.Flush())
}

// replaceControlCharacters keeps users' text from breaking a table or commanding the terminal.
func replaceControlCharacters(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return ' '
		}
		return character
	}, text)
}

func writeJSON[Value any](output io.Writer, value Value, indent string) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", indent)
	return encoder.Encode(value)
}

// formatTime returns nil for an unset time.
func formatTime(timestamp *timestamppb.Timestamp) *string {
	if timestamp == nil {
		return nil
	}
	return new(timestamp.AsTime().Format(timeLayout))
}

// formatDuration keeps two or three significant digits below a minute, and seconds above.
func formatDuration(duration time.Duration) string {
	switch {
	case duration >= 10*time.Second:
		return duration.Round(time.Second).String()
	case duration >= time.Second:
		return duration.Round(100 * time.Millisecond).String()
	case duration >= 100*time.Millisecond:
		return duration.Round(time.Millisecond).String()
	}
	return duration.Round(100 * time.Microsecond).String()
}

func formatPercent(share float64) string {
	return fmt.Sprintf("%.0f%%", 100*share)
}

func countNoun(count int, noun string) string {
	return english.Plural(count, noun, "")
}
