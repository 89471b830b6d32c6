package cli

import (
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"

	"github.com/gang-cluster/gang/api/gangpb"
)

const (
	savedOutputFlag     = "saved-output"
	savedOutputVariable = "GANG_SAVED_OUTPUT"
)

var allStreams = []gangpb.LogStream{gangpb.LogStream_LOG_STREAM_STDOUT, gangpb.LogStream_LOG_STREAM_STDERR}

// listHeldStreams returns the streams whose lines wait for their checkpoint: all with the flag, and with the variable only
// pipes and sockets, which cannot be corrected after a restart.
//
// Both are off by default. They make a pipe exact, but delay a large job's lines by up to an interval, which stalls any program
// that waits for one. Turn them on if a program consumes numbers that a replay can change. See journal/redirected-output.md.
func (a *application) listHeldStreams(flagValue string) ([]gangpb.LogStream, error) {
	value := cmp.Or(flagValue, os.Getenv(savedOutputVariable), "false")
	switch isHeld, err := strconv.ParseBool(value); {
	case err != nil:
		return nil, usageError{fmt.Errorf("--%s or %s is %q, expected true or false", savedOutputFlag, savedOutputVariable, value)}
	case !isHeld:
		return nil, nil
	case flagValue != "":
		return allStreams, nil
	}
	var streams []gangpb.LogStream
	for index, writer := range []io.Writer{a.stdout, a.stderr} {
		if file, isFile := writer.(*os.File); isFile {
			if info, err := file.Stat(); err == nil && info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0 {
				streams = append(streams, allStreams[index])
			}
		}
	}
	return streams, nil
}
