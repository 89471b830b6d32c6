package joblog

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc64"
	"io"
	"maps"
	"slices"

	"github.com/gang-cluster/gang/api/gangpb"
)

const (
	// recentLineCount is the number of last lines of a stream in which a replay's first difference is
	// found to the line. Before them it is found to within markSpacingBytes, which bounds the memory.
	recentLineCount  = 8 << 10
	markSpacingBytes = 16 << 10
)

var checksumTable = crc64.MakeTable(crc64.ECMA)

// PrinterConfig configures a Printer.
type PrinterConfig struct {
	Stdout io.Writer
	Stderr io.Writer
	// OnOutput, if set, receives the output instead of Stdout and Stderr.
	OnOutput func(rank int, isStderr bool, data []byte) error
	// Label prefixes each line with its rank.
	Label bool
	// OnDivergence, if set, is called before a replay that differs from what was printed is printed.
	OnDivergence func(rank int)
}

// Printer prints each line of each rank once, although every reading of a log starts at its
// beginning and a restart replays output. If a replay differs, it prints the replay from the first
// line that differs, so the output always ends with that of the history that survived.
type Printer struct {
	config  PrinterConfig
	streams map[streamKey]*printedStream
}

// position is a point in a stream, with a checksum of the bytes before it.
type position struct {
	offset, line, column, checksum uint64
}

func (p *position) advance(segment []byte) {
	p.checksum = crc64.Update(p.checksum, checksumTable, segment)
	p.offset += uint64(len(segment))
	p.column += uint64(len(segment))
	if bytes.HasSuffix(segment, []byte{'\n'}) {
		p.line, p.column = p.line+1, 0
	}
}

// hasReached reports whether p is at or past mark, in bytes or in lines.
func (p *position) hasReached(mark position) bool {
	return p.offset >= mark.offset || cmp.Or(cmp.Compare(p.line, mark.line), cmp.Compare(p.column, mark.column)) >= 0
}

type printedStream struct {
	// marks describe what was printed. The first is the beginning, and the last is the end. The first
	// sparseCount are at least markSpacingBytes apart, and the others are the ends of segments.
	marks       []position
	sparseCount int
	// isWithinLine means that the last byte that was printed is not a newline.
	isWithinLine bool

	// The current reading has matched marks[:matchedCount]. unmatched holds its bytes from there to
	// read, and lastMatched those between the two marks before.
	read                   position
	matchedCount           int
	unmatched, lastMatched []byte
}

func (s *printedStream) rewind() {
	s.read, s.matchedCount, s.unmatched, s.lastMatched = position{}, 1, nil, nil
}

func (s *printedStream) isReplaying() bool { return s.matchedCount < len(s.marks) }

// skipReplayed returns the part of data that follows the printed output, or the first difference from it.
func (s *printedStream) skipReplayed(data []byte) (rest []byte, hasDiverged bool) {
	for s.isReplaying() && len(data) > 0 {
		mark := s.marks[s.matchedCount]
		segment := data[:min(uint64(len(data)), mark.offset-s.read.offset)]
		if index := bytes.IndexByte(segment, '\n'); index >= 0 {
			segment = segment[:index+1]
		}
		s.read.advance(segment)
		s.unmatched, data = append(s.unmatched, segment...), data[len(segment):]
		if s.read == mark {
			s.matchedCount++
			s.lastMatched, s.unmatched = s.unmatched, s.lastMatched[:0]
		} else if s.read.hasReached(mark) {
			return append(s.dropUnmatchedMarks(), data...), true
		}
	}
	return data, false
}

// dropUnmatchedMarks forgets the output after the last match, and returns what was read in its place.
func (s *printedStream) dropUnmatchedMarks() []byte {
	unmatched := s.unmatched
	s.marks, s.sparseCount = s.marks[:s.matchedCount], min(s.sparseCount, s.matchedCount)
	s.read, s.unmatched = s.marks[s.matchedCount-1], nil
	return unmatched
}

// addMark records that segment, which is at most one line, was printed.
func (s *printedStream) addMark(segment []byte) {
	s.read.advance(segment)
	s.marks, s.isWithinLine = append(s.marks, s.read), s.read.column > 0
	if recentIndex := len(s.marks) - recentLineCount; recentIndex-s.sparseCount >= recentLineCount {
		for _, mark := range s.marks[s.sparseCount:recentIndex] {
			if mark.offset-s.marks[s.sparseCount-1].offset >= markSpacingBytes {
				s.marks[s.sparseCount] = mark
				s.sparseCount++
			}
		}
		s.marks = slices.Delete(s.marks, s.sparseCount, recentIndex)
	}
	s.matchedCount = len(s.marks)
}

// NewPrinter returns a Printer that has printed nothing.
func NewPrinter(config PrinterConfig) *Printer {
	return &Printer{config: config, streams: map[streamKey]*printedStream{}}
}

// Rewind begins a reading of the log.
func (p *Printer) Rewind() {
	for _, stream := range p.streams {
		stream.rewind()
	}
}

// Print writes the part of record that has not been printed yet.
func (p *Printer) Print(record *gangpb.LogRecord) error {
	key := streamKey{record.Rank, record.Stream}
	stream := p.streams[key]
	if stream == nil {
		stream = &printedStream{marks: []position{{}}, sparseCount: 1}
		p.streams[key] = stream
	}
	if record.Offset == 0 {
		stream.rewind()
	}
	data, hasDiverged := stream.skipReplayed(record.Data)
	return p.printData(key, data, hasDiverged)
}

// Finish ends a reading of the job's final log. A stream that is shorter there than what was printed
// has diverged. If all of it was printed before, its last line is printed again.
func (p *Printer) Finish() error {
	for _, key := range slices.SortedFunc(maps.Keys(p.streams), compareStreamKeys) {
		stream := p.streams[key]
		if !stream.isReplaying() {
			continue
		}
		if len(stream.unmatched) == 0 && stream.matchedCount > 1 {
			stream.matchedCount, stream.unmatched = stream.matchedCount-1, stream.lastMatched
		}
		if err := p.printData(key, stream.dropUnmatchedMarks(), true); err != nil {
			return err
		}
	}
	return nil
}

func compareStreamKeys(first, second streamKey) int {
	return cmp.Or(cmp.Compare(first.rank, second.rank), cmp.Compare(first.stream, second.stream))
}

func (p *Printer) printData(key streamKey, data []byte, hasDiverged bool) error {
	stream := p.streams[key]
	var output []byte
	if hasDiverged && p.config.OnDivergence != nil {
		p.config.OnDivergence(int(key.rank))
	}
	if hasDiverged && stream.isWithinLine {
		output, stream.isWithinLine = append(output, '\n'), false
	}
	for segment := range bytes.Lines(data) {
		if p.config.Label && !stream.isWithinLine {
			output = fmt.Appendf(output, "[%d] ", key.rank)
		}
		output = append(output, segment...)
		stream.addMark(segment)
	}
	if len(output) == 0 {
		return nil
	}
	isStderr := key.stream == gangpb.LogStream_LOG_STREAM_STDERR
	if p.config.OnOutput != nil {
		return p.config.OnOutput(int(key.rank), isStderr, output)
	}
	writer := p.config.Stdout
	if isStderr {
		writer = p.config.Stderr
	}
	_, err := writer.Write(output)
	return err
}
