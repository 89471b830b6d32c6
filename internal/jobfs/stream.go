package jobfs

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/gang-cluster/gang/internal/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/jobfs/wire"
	"github.com/gang-cluster/gang/internal/sparse"
)

// maxListingBytes bounds the paths and link targets of one stream.
const maxListingBytes = 1 << 30

// ErrInvalidStream reports an input or output stream that is malformed or truncated.
var ErrInvalidStream = errors.New("invalid job directory stream")

// isValidPath reports whether name is ".", or is relative and has only valid names as components.
func isValidPath(name []byte) bool {
	for component := range strings.SplitSeq(string(name), "/") {
		if !isValidName([]byte(component)) {
			return string(name) == "."
		}
	}
	return len(name) <= maxPathLength
}

// hasContents reports whether the stream carries data for entry after the listing.
func hasContents(entry *jobfspb.Entry) bool {
	return isRegular(entry.Mode) && len(entry.HardLinkTarget) == 0
}

// listing is the part of a stream that precedes the file contents.
type listing struct {
	inputID string
	// stdin describes the standard input that an input stream carries, or is nil.
	stdin *jobfspb.Entry
	// A directory precedes its contents in entries, and follows them in removals.
	entries  []*jobfspb.Entry
	removals []*jobfspb.Entry
	updates  []*jobfspb.Record_Update
	warnings []string
}

// listFiles returns the entries whose contents follow the listing, in order.
func (l *listing) listFiles() []*jobfspb.Entry {
	files := slices.DeleteFunc(slices.Clone(l.entries), func(entry *jobfspb.Entry) bool { return !hasContents(entry) || entry.SharedInput != 0 })
	if l.stdin != nil {
		files = append(files, l.stdin)
	}
	return files
}

// dataHandler receives a part of a file. offset is page-aligned.
type dataHandler func(data []byte, offset uint64) error

// writeStream writes contents, and calls readFile for each entry that has data.
func writeStream(ctx context.Context, w io.Writer, contents *listing, readFile func(*jobfspb.Entry, dataHandler) error) error {
	frames := wire.NewWriter(w)
	for _, record := range contents.encode() {
		if err := frames.WriteFrame(record, nil); err != nil {
			return err
		}
	}
	writeData := func(data []byte, offset uint64) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return frames.WriteFrame(&jobfspb.Record{Kind: &jobfspb.Record_DataOffset{DataOffset: offset}}, data)
	}
	for _, entry := range contents.listFiles() {
		if err := readFile(entry, writeData); err != nil {
			return fmt.Errorf("send %q: %w", entry.Path, err)
		}
		if err := frames.WriteFrame(&jobfspb.Record{Kind: &jobfspb.Record_EndOfFile{EndOfFile: true}, ContentDigest: entry.ContentDigest}, nil); err != nil {
			return err
		}
	}
	if err := frames.WriteFrame(&jobfspb.Record{Kind: &jobfspb.Record_EndOfStream{EndOfStream: true}}, nil); err != nil {
		return err
	}
	return frames.Flush()
}

func (l *listing) encode() []*jobfspb.Record {
	header := &jobfspb.Record_Header{FormatVersion: formatVersion, InputId: l.inputID}
	if l.stdin != nil {
		header.StdinSize = &l.stdin.Size
	}
	records := []*jobfspb.Record{{Kind: &jobfspb.Record_Header_{Header: header}}}
	for _, entry := range l.entries {
		records = append(records, &jobfspb.Record{Kind: &jobfspb.Record_Entry{Entry: entry}})
	}
	for _, entry := range l.removals {
		records = append(records, &jobfspb.Record{Kind: &jobfspb.Record_Removal{Removal: entry}})
	}
	for _, update := range l.updates {
		records = append(records, &jobfspb.Record{Kind: &jobfspb.Record_Update_{Update: update}})
	}
	for _, warning := range l.warnings {
		records = append(records, &jobfspb.Record{Kind: &jobfspb.Record_Warning{Warning: warning}})
	}
	return append(records, &jobfspb.Record{Kind: &jobfspb.Record_EndOfListing{EndOfListing: true}})
}

// streamReader parses what writeStream wrote.
type streamReader struct {
	ctx    context.Context
	frames *wire.Reader
	// payload belongs to the record that was read last.
	payload *wire.Buffer
}

func newStreamReader(ctx context.Context, r io.Reader) *streamReader {
	return &streamReader{ctx: ctx, frames: wire.NewReader(r)}
}

func (r *streamReader) readRecord() (*jobfspb.Record, error) {
	if err := r.ctx.Err(); err != nil {
		return nil, err
	}
	r.payload.Release()
	record := &jobfspb.Record{}
	var err error
	r.payload, err = r.frames.ReadFrame(record)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, wire.ErrInvalidFrame) {
		err = fmt.Errorf("%w: %w", ErrInvalidStream, err)
	}
	return record, err
}

// readListing reads at most maxRecordCount records. Every path in the result is valid, and every
// entry except the root follows the entry of its directory.
func (r *streamReader) readListing(maxRecordCount int) (*listing, error) {
	record, err := r.readRecord()
	if err != nil {
		return nil, err
	}
	if version := record.GetHeader().GetFormatVersion(); version != formatVersion {
		return nil, fmt.Errorf("%w: format version %d, expected %d", ErrInvalidStream, version, formatVersion)
	}
	result := &listing{inputID: record.GetHeader().InputId}
	if size := record.GetHeader().StdinSize; size != nil {
		if result.stdin, err = newStdinEntry(*size); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidStream, err)
		}
	}
	sizeBytes := 0
	for recordCount := 0; recordCount <= maxRecordCount && sizeBytes <= maxListingBytes; recordCount++ {
		if record, err = r.readRecord(); err != nil {
			return nil, err
		}
		if record.GetEndOfListing() {
			return result, checkEntries(result.entries)
		}
		if err := result.addRecord(record); err != nil {
			return nil, err
		}
		sizeBytes += r.frames.GetLastMessageSize()
	}
	return nil, fmt.Errorf("%w: the listing exceeds %d records or %d bytes", ErrInvalidStream, maxRecordCount, maxListingBytes)
}

func (l *listing) addRecord(record *jobfspb.Record) error {
	var entry *jobfspb.Entry
	switch kind := record.Kind.(type) {
	case *jobfspb.Record_Warning:
		l.warnings = append(l.warnings, kind.Warning)
		return nil
	case *jobfspb.Record_Entry:
		entry, l.entries = kind.Entry, append(l.entries, kind.Entry)
	case *jobfspb.Record_Removal:
		entry, l.removals = kind.Removal, append(l.removals, kind.Removal)
	case *jobfspb.Record_Update_:
		entry, l.updates = kind.Update.GetInput(), append(l.updates, kind.Update)
	}
	if !isValidPath(entry.GetPath()) || entry.Size > MaxFileSize || max(len(entry.SymlinkTarget), len(entry.SourceSymlinkTarget)) > maxPathLength {
		return fmt.Errorf("%w: unexpected record with path %.100q and size %d in the listing", ErrInvalidStream, entry.GetPath(), entry.GetSize())
	}
	return nil
}

func checkEntries(entries []*jobfspb.Entry) error {
	if len(entries) == 0 || string(entries[0].Path) != "." || !isDirectory(entries[0].Mode) {
		return fmt.Errorf("%w: the listing does not begin with the root directory", ErrInvalidStream)
	}
	modes := map[string]uint32{".": entries[0].Mode}
	for _, entry := range entries[1:] {
		name := string(entry.Path)
		isKnownType := isRegular(entry.Mode) || isPipe(entry.Mode) || isDirectory(entry.Mode) || isSymlink(entry.Mode) && len(entry.SymlinkTarget) > 0
		isValidLink := len(entry.HardLinkTarget) == 0 || isRegular(entry.Mode) && isRegular(modes[string(entry.HardLinkTarget)])
		if modes[name] != 0 || !isDirectory(modes[path.Dir(name)]) || !isKnownType || !isValidLink {
			return fmt.Errorf("%w: entry %q with mode %#o is duplicated, out of order or of an unknown type", ErrInvalidStream, name, entry.Mode)
		}
		modes[name] = entry.Mode
	}
	return nil
}

// readContents passes the data of the next file to handler, in increasing order of offset, and sets
// entry.ContentDigest.
func (r *streamReader) readContents(entry *jobfspb.Entry, handler dataHandler) error {
	for previousEnd := uint64(0); ; {
		record, err := r.readRecord()
		if err != nil {
			return err
		}
		if record.GetEndOfFile() && len(record.ContentDigest) <= sha256.Size {
			entry.ContentDigest = record.ContentDigest
			return nil
		}
		offset, length := record.GetDataOffset(), uint64(len(r.payload.Bytes()))
		if length == 0 || offset%sparse.PageSize != 0 || offset < previousEnd || offset > entry.Size || length > entry.Size-offset {
			return fmt.Errorf("%w: %d bytes at offset %d do not fit a file of %d bytes", ErrInvalidStream, length, offset, entry.Size)
		}
		if err := handler(r.payload.Bytes(), offset); err != nil {
			return err
		}
		previousEnd = offset + length
	}
}

func (r *streamReader) readEnd() error {
	record, err := r.readRecord()
	if err == nil && !record.GetEndOfStream() {
		return fmt.Errorf("%w: unexpected record after the last file", ErrInvalidStream)
	}
	return err
}
