package main

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/term"
)

// narrator prints the demo's sections.
type narrator struct {
	output       *os.File
	sectionCount int
	// referenceTime is the time from which events are counted.
	referenceTime time.Time
}

func newNarrator(output *os.File) *narrator {
	return &narrator{output: output}
}

func (n *narrator) beginSection(title string) {
	n.sectionCount++
	heading := fmt.Sprintf("%d. %s", n.sectionCount, title)
	if term.IsTerminal(int(n.output.Fd())) && os.Getenv("NO_COLOR") == "" {
		heading = "\x1b[1m" + heading + "\x1b[0m"
	}
	fmt.Fprintf(n.output, "\n%s\n", heading)
}

func (n *narrator) printLine(format string, arguments ...any) {
	fmt.Fprintf(n.output, "   "+format+"\n", arguments...)
}

// printCommand shows a command that starts now. Later events are timed from it.
func (n *narrator) printCommand(format string, arguments ...any) {
	n.referenceTime = time.Now()
	n.printLine("$ "+format, arguments...)
}

func (n *narrator) printEvent(eventTime time.Time, eventType, message string) {
	n.printLine("%+5.1f s  %-20s  %s", max(0, eventTime.Sub(n.referenceTime).Seconds()), eventType, message)
}
