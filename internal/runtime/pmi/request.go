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
	terminator, cutField, commandField := "\n", cutLineField, "cmd"
	if bytes.HasPrefix(input, []byte("mcmd=")) {
		terminator, cutField, commandField = "\nendcmd\n", cutSpawnField, "mcmd"
	}
	text, _, isComplete := bytes.Cut(input, []byte(terminator))
	if !isComplete {
		return request{}, false
	}
	fields := map[string]string{}
	for rest := string(text); rest != ""; {
		var field string
		field, rest = cutField(rest)
		name, value, hasValue := strings.Cut(field, "=")
		// The first field of a name counts, because abort ends with free text.
		if _, isRepeated := fields[name]; hasValue && !isRepeated {
			fields[name] = value
		}
	}
	return request{command: fields[commandField], fields: fields, size: len(text) + len(terminator)}, true
}

// cutLineField splits text at its first space. As in MPICH, a backslash escapes the next byte, which may be a
// space. Values keep their backslashes, because the client that gets a value removes them.
func cutLineField(text string) (field, rest string) {
	for index := 0; index < len(text); index++ {
		switch text[index] {
		case '\\':
			index++
		case ' ':
			return text[:index], text[index+1:]
		}
	}
	return text, ""
}

func cutSpawnField(text string) (field, rest string) {
	field, rest, _ = strings.Cut(text, "\n")
	return field, rest
}
