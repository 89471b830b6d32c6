package joblog

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc64"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/gang-cluster/gang/api/gangpb"
)

const (
	// recentLineCount is the number of last lines of a stream in which a replay's first difference is
	// found to the line. Before them it is found to within markSpacingBytes, which bounds the memory.
	recentLineCount  = 8 << 10
	markSpacingBytes = 16 << 10
	// exactTailLineCount is the number of last lines of a stream in which no outdated number may stand.
	exactTailLineCount = 5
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
	// OnRevision, if set, receives replayed lines that differ from the printed ones only in their numbers.
	OnRevision func(rank int, lines []byte)
}

// Printer prints each line of each rank once, although every reading of a log starts at its
// beginning and a restart replays output. A replayed line that differs only in its numbers,
// such as a timing report, goes to OnRevision. After any other difference it prints the replay from
// that line on. The output always ends with that of the history that survived.
type Printer struct {
	config  PrinterConfig
	streams map[streamKey]*printedStream
}

// position is a point in a stream, with a checksum of the bytes before it.
type position struct {
	offset, line, column, checksum uint64
	// textChecksum omits numbers and their padding.
	textChecksum uint64
}

func isNumberOrPadding(character rune) bool {
	return '0' <= character && character <= '9' || character == '.' || character == '+' || character == '-' || character == ' '
}

func (p *position) advance(segment []byte) {
	p.checksum = crc64.Update(p.checksum, checksumTable, segment)
	for text := range bytes.FieldsFuncSeq(segment, isNumberOrPadding) {
		p.textChecksum = crc64.Update(p.textChecksum, checksumTable, text)
	}
	p.offset += uint64(len(segment))
	p.column += uint64(len(segment))
	if bytes.HasSuffix(segment, []byte{'\n'}) {
		p.line, p.column = p.line+1, 0
	}
}

// hasReached reports whether p is at or past mark in lines, or too far past it in bytes to match.
func (p *position) hasReached(mark position) bool {
	return p.offset > mark.offset+maxLineLength || cmp.Or(cmp.Compare(p.line, mark.line), cmp.Compare(p.column, mark.column)) >= 0
}

// tailLine is one of the last lines of the current reading.
type tailLine struct {
	data      []byte
	isRevised bool
}

type printedStream struct {
	// marks describe what was printed. The first is the beginning, and the last is the end. The first
	// sparseCount are at least markSpacingBytes apart, and the others are the ends of segments.
	marks       []position
	sparseCount int
	// isWithinLine means that the last byte that was printed is not a newline.
	isWithinLine bool
	// revisions holds the checksum of each revision that was reported, by the line of its mark.
	revisions map[uint64]uint64

	// The current reading has matched marks[:matchedCount]. unmatched holds its bytes from there to
	// read, and lastMatched those between the two marks before.
	read                   position
	matchedCount           int
	unmatched, lastMatched []byte
	// revisedTail is empty, or begins with a revised line among the last exactTailLineCount.
	revisedTail []tailLine
	// longLine holds the beginning of an overlong line, which read does not include yet, or is nil.
	longLine *os.File
}

func (s *printedStream) rewind() {
	s.read, s.matchedCount, s.unmatched, s.lastMatched, s.revisedTail = position{}, 1, nil, nil, nil
	s.discardLongLine()
}

func (s *printedStream) isReplaying() bool { return s.matchedCount < len(s.marks) }

// skipReplayed returns the part of data that follows the printed output, or the first difference from it.
func (s *printedStream) skipReplayed(data []byte, reportRevision func(lines []byte)) (rest []byte, hasDiverged bool) {
	for s.isReplaying() && len(data) > 0 {
		mark, segment := s.marks[s.matchedCount], data
		if index := bytes.IndexByte(segment, '\n'); index >= 0 {
			segment = segment[:index+1]
		}
		if s.read.line == mark.line {
			segment = segment[:min(uint64(len(segment)), mark.column-s.read.column)]
		}
		s.read.advance(segment)
		s.unmatched, data = append(s.unmatched, segment...), data[len(segment):]
		if !s.read.hasReached(mark) {
			continue
		}
		isRevised := s.read != mark
		if isRevised && (mark.column > 0 || s.read.column > 0 || s.read.line != mark.line || s.read.textChecksum != mark.textChecksum) {
			return append(s.dropUnmatchedMarks(), data...), true
		}
		if isRevised && s.revisions[mark.line] != s.read.checksum {
			s.revisions[mark.line] = s.read.checksum
			reportRevision(s.unmatched)
		}
		s.extendTail(s.unmatched, isRevised)
		// The later marks continue the checksums of what was printed.
		s.read, s.lastMatched, s.unmatched = mark, s.unmatched, s.lastMatched[:0]
		s.matchedCount++
	}
	return data, false
}

func (s *printedStream) extendTail(data []byte, isRevised bool) {
	if isRevised || len(s.revisedTail) > 0 {
		s.revisedTail = append(s.revisedTail, tailLine{bytes.Clone(data), isRevised})
	}
	for len(s.revisedTail) > exactTailLineCount || len(s.revisedTail) > 0 && !s.revisedTail[0].isRevised {
		s.revisedTail = s.revisedTail[1:]
	}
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
	s.extendTail(segment, false)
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
		stream = &printedStream{marks: []position{{}}, sparseCount: 1, revisions: map[uint64]uint64{}}
		p.streams[key] = stream
	}
	if record.Offset == 0 {
		stream.rewind()
	}
	return stream.holdLongLine(record.Data, func(data []byte) error { return p.printNewData(key, data) })
}

func (p *Printer) printNewData(key streamKey, data []byte) error {
	reportRevision := func(lines []byte) {
		if p.config.OnRevision != nil {
			p.config.OnRevision(int(key.rank), lines)
		}
	}
	data, hasDiverged := p.streams[key].skipReplayed(data, reportRevision)
	return p.printData(key, data, hasDiverged)
}

// Flush ends a reading after which no other follows. It prints the overlong lines that have no end.
func (p *Printer) Flush() error {
	for _, key := range slices.SortedFunc(maps.Keys(p.streams), compareStreamKeys) {
		if err := p.streams[key].releaseLongLine(func(data []byte) error { return p.printNewData(key, data) }); err != nil {
			return err
		}
	}
	return nil
}

// Finish follows Flush if that reading was of the job's final log. It prints the end of each stream
// that is shorter there than what was printed, or whose last lines were revised.
func (p *Printer) Finish() error {
	for _, key := range slices.SortedFunc(maps.Keys(p.streams), compareStreamKeys) {
		stream := p.streams[key]
		if !stream.isReplaying() && len(stream.revisedTail) == 0 {
			continue
		}
		var end []byte
		for _, line := range stream.revisedTail {
			end = append(end, line.data...)
		}
		if end = append(end, stream.dropUnmatchedMarks()...); len(end) == 0 {
			end = stream.lastMatched
		}
		if err := p.printData(key, end, true); err != nil {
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
