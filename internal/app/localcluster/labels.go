package localcluster

import (
	"fmt"
	"regexp"
	"strconv"

	"github.com/gang-cluster/gang/internal/base/label"
)

var labelEntryPattern = regexp.MustCompile(`(?s)^\s*(?:host-(\d+):)?(.*)$`)

// parseLabelEntry parses an element of Options.Labels. hostNumber is "" for a label of all hosts.
func parseLabelEntry(entry string) (hostNumber, name string, err error) {
	match := labelEntryPattern.FindStringSubmatch(entry)
	_, err = label.Normalize(match[2:])
	return match[1], match[2], err
}

// listPlacementArguments returns the flags for the rack and the labels of the host with this index.
func (o Options) listPlacementArguments(index int) (arguments []string) {
	if o.RackCount > 0 {
		arguments = []string{"--rack", fmt.Sprint("rack-", index%int(o.RackCount))}
	}
	for _, entry := range o.Labels {
		if hostNumber, name, _ := parseLabelEntry(entry); hostNumber == "" || hostNumber == strconv.Itoa(index) {
			arguments = append(arguments, "--labels", name)
		}
	}
	return arguments
}
