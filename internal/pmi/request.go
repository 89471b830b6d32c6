package pmi

import (
	"bytes"
	"strings"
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
	terminator, separator, commandField := "\n", " ", "cmd"
	if bytes.HasPrefix(input, []byte("mcmd=")) {
		terminator, separator, commandField = "\nendcmd\n", "\n", "mcmd"
	}
	text, _, isComplete := bytes.Cut(input, []byte(terminator))
	if !isComplete {
		return request{}, false
	}
	fields := map[string]string{}
	for field := range strings.SplitSeq(string(text), separator) {
		if name, value, hasValue := strings.Cut(field, "="); hasValue {
			fields[name] = value
		}
	}
	return request{command: fields[commandField], fields: fields, size: len(text) + len(terminator)}, true
}
