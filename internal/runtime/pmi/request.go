package pmi

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

var (
	// lineField is one field of a line. As in MPICH, a backslash escapes the next byte, which may be a
	// space. Values keep their backslashes, because the client that gets a value removes them.
	lineField = regexp.MustCompile(`(?:\\.|[^ ])+`)
	// spawnField is one field of a spawn request.
	spawnField = regexp.MustCompile(`.+`)
)

// request is one PMI-1 command: a line of NAME=VALUE fields, or for spawn one field on each line
// from "mcmd=spawn" to "endcmd".
type request struct {
	command string
	fields  map[string]string
	size    int // The number of input bytes that the request occupies.
}

// parseRequest parses the first request in input. It returns false if that request is incomplete.
func parseRequest(input []byte) (request, bool) {
	terminator, fieldPattern, commandField := "\n", lineField, "cmd"
	if bytes.HasPrefix(input, []byte("mcmd=")) {
		terminator, fieldPattern, commandField = "\nendcmd\n", spawnField, "mcmd"
	}
	text, _, isComplete := bytes.Cut(input, []byte(terminator))
	if !isComplete {
		return request{}, false
	}
	fields := map[string]string{}
	// The first field of a name counts, because abort ends with free text.
	for _, field := range slices.Backward(fieldPattern.FindAllString(string(text), -1)) {
		if name, value, hasValue := strings.Cut(field, "="); hasValue {
			fields[name] = value
		}
	}
	return request{command: fields[commandField], fields: fields, size: len(text) + len(terminator)}, true
}
