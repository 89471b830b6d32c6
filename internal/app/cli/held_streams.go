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

// listHeldStreams returns the streams whose lines wait for their checkpoint. By default these are pipes and sockets: unlike
// a file, they cannot be corrected after a restart, and unlike at a terminal, nobody reads the message about it.
func (a *application) listHeldStreams(flagValue string) ([]gangpb.LogStream, error) {
	if value := cmp.Or(flagValue, os.Getenv(savedOutputVariable)); value != "" {
		isHeld, err := strconv.ParseBool(value)
		if err != nil {
			return nil, usageError{fmt.Errorf("--%s or %s is %q, expected true or false", savedOutputFlag, savedOutputVariable, value)}
		}
		if isHeld {
			return allStreams, nil
		}
		return nil, nil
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
