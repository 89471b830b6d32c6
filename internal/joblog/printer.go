package joblog

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/gang-cluster/gang/api/gangpb"
)

// PrinterConfig configures a Printer.
type PrinterConfig struct {
	Stdout io.Writer
	Stderr io.Writer
	// OnOutput, if set, receives the output instead of Stdout and Stderr.
	OnOutput func(rank int, isStderr bool, data []byte) error
	// Label prefixes each line with its rank.
	Label bool
	// OnDivergence, if set, is called when a rank's replayed output differs from what was printed.
	OnDivergence func(rank int)
}

// Printer prints each line of each rank once, although every reading of a log starts at its
// beginning and a restart replays output. It counts lines rather than bytes, so a replayed line of
// another length, such as a timing report, does not shift the output after it.
type Printer struct {
	config  PrinterConfig
	streams map[streamKey]*printedStream
}

// position is a point in a stream, with a checksum of the bytes before it.
type position struct {
	line     uint64
	column   uint64
	checksum uint32
}

func (p *position) advance(segment []byte) {
	p.checksum = crc32.Update(p.checksum, crc32.IEEETable, segment)
	p.column += uint64(len(segment))
	if bytes.HasSuffix(segment, []byte{'\n'}) {
		p.line, p.column = p.line+1, 0
	}
}

type printedStream struct {
	printed position
	// read trails printed during a replay.
	read      position
	replaying bool
}

// NewPrinter returns a Printer that has printed nothing.
func NewPrinter(config PrinterConfig) *Printer {
	return &Printer{config: config, streams: map[streamKey]*printedStream{}}
}

// Print writes the part of record that has not been printed yet.
func (p *Printer) Print(record *gangpb.LogRecord) error {
	key := streamKey{record.Rank, record.Stream}
	stream := p.streams[key]
	if stream == nil {
		stream = &printedStream{}
		p.streams[key] = stream
	}
	if record.Offset == 0 {
		stream.read = position{}
		stream.replaying = stream.printed != position{}
	}
	var output []byte
	for segment := range bytes.Lines(record.Data) {
		if stream.replaying {
			segment = p.skipReplayed(stream, segment, int(record.Rank))
		}
		if len(segment) > 0 && p.config.Label && stream.printed.column == 0 {
			output = fmt.Appendf(output, "[%d] ", record.Rank)
		}
		output = append(output, segment...)
		stream.printed.advance(segment)
	}
	if len(output) == 0 {
		return nil
	}
	isStderr := record.Stream == gangpb.LogStream_LOG_STREAM_STDERR
	if p.config.OnOutput != nil {
		return p.config.OnOutput(int(record.Rank), isStderr, output)
	}
	writer := p.config.Stdout
	if isStderr {
		writer = p.config.Stderr
	}
	_, err := writer.Write(output)
	return err
}

// skipReplayed returns the part of segment, which is at most one line, that follows the printed
// output. When the replay catches up, it compares the two.
func (p *Printer) skipReplayed(stream *printedStream, segment []byte, rank int) []byte {
	skipCount := uint64(len(segment))
	if stream.read.line == stream.printed.line {
		textLength := uint64(len(bytes.TrimSuffix(segment, []byte{'\n'})))
		skipCount = min(textLength, stream.printed.column-stream.read.column)
	}
	stream.read.advance(segment[:skipCount])
	rest := segment[skipCount:]
	if len(rest) > 0 || (stream.read.line == stream.printed.line && stream.read.column == stream.printed.column) {
		if stream.read != stream.printed && p.config.OnDivergence != nil {
			p.config.OnDivergence(rank)
		}
		stream.printed, stream.replaying = stream.read, false
	}
	return rest
}
