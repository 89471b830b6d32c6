package joblog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
)

// holdLongLine keeps the parts of an overlong line in a temporary file until its end, so that no other stream's
// output appears within it. It passes all other data to printBytes, after the parts that precede it.
func (s *printedStream) holdLongLine(data []byte, printBytes func([]byte) error) error {
	length := bytes.LastIndexByte(data, '\n') + 1
	if len(data)-length < maxLineLength {
		length = len(data) // An incomplete line that is this short ends its stream.
	}
	if length > 0 {
		if err := s.releaseLongLine(printBytes); err != nil {
			return err
		}
		if err := printBytes(data[:length]); err != nil || length == len(data) {
			return err
		}
	}
	if err := s.appendToLongLine(data[length:]); err != nil {
		return fmt.Errorf("buffer a line of over %d bytes: %w", maxLineLength, err)
	}
	return nil
}

func (s *printedStream) appendToLongLine(data []byte) (err error) {
	if s.longLine == nil {
		if s.longLine, err = createUnlinkedFile(); err != nil {
			return err
		}
	}
	_, err = s.longLine.Write(data)
	return err
}

func createUnlinkedFile() (*os.File, error) {
	file, err := os.CreateTemp("", "gang-output-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (s *printedStream) releaseLongLine(printBytes func([]byte) error) error {
	if s.longLine == nil {
		return nil
	}
	defer s.discardLongLine()
	buffer := make([]byte, maxLineLength)
	for offset := int64(0); ; offset += maxLineLength {
		length, err := s.longLine.ReadAt(buffer, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if err := printBytes(buffer[:length]); err != nil || length < len(buffer) {
			return err
		}
	}
}

func (s *printedStream) discardLongLine() {
	if s.longLine != nil {
		s.longLine.Close()
		s.longLine = nil
	}
}
